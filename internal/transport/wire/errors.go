package wire

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"halvard.example/rollcall/internal/base/fault"
)

// ErrUnreachable marks a call that got no whole answer. The server may or may
// not have acted on it.
var ErrUnreachable = errors.New("no answer")

// errorBody is the body of every response that reports a failure.
type errorBody struct {
	Error *fault.Error `json:"error"`
}

func unreachable(address string, cause error) error {
	return fault.Unavailablef("%w from %s: %w", ErrUnreachable, address, cause)
}

func forbidden(format string, args ...any) error {
	return fault.New(fault.Forbidden, format, args...)
}

// WriteError answers with the status and the words of an error.
func WriteError(w http.ResponseWriter, err error) {
	failure := fault.From(err)
	status := failure.Kind.HTTPStatus()
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		failure = fault.BadInputf("the request is larger than the limit of %d bytes", tooLarge.Limit)
		status = http.StatusRequestEntityTooLarge
	}
	writeFailure(w, status, failure)
}

func writeFailure(w http.ResponseWriter, status int, failure *fault.Error) {
	w.Header().Del("Content-Length") // These may be set for an answer that did not begin.
	w.Header().Del("Content-Encoding")
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(errorBody{failure}) // A client that has gone needs no answer.
}

func readError(status int, body answer) error {
	data, err := io.ReadAll(io.LimitReader(body, DefaultLimit))
	if err != nil {
		return err
	}
	var decoded errorBody
	if json.Unmarshal(data, &decoded) != nil || decoded.Error == nil {
		if status == http.StatusNotFound {
			return fault.NotFoundf("the node at %s does not know this request", body.address).
				WithFix("check that it runs this release")
		}
		return fault.New(fault.Internal, "the node answered %d %s", status, http.StatusText(status))
	}
	return decoded.Error
}
