// Package fault sorts errors into the few kinds that a caller can act on.
//
// A kind decides the exit code of a command and the status of an HTTP response.
// An Error encodes as JSON, so it keeps its kind and position across the network.
package fault

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
)

// Kind says what a caller should do about an error.
type Kind string

// The kinds of error. Any error that does not say otherwise is Internal.
const (
	Internal    Kind = "internal"    // report it
	BadInput    Kind = "bad-input"   // correct the input
	NotFound    Kind = "not-found"   // correct the name
	Refused     Kind = "refused"     // a gate, rule or limit says no
	Forbidden   Kind = "forbidden"   // use a certificate with another role
	Unavailable Kind = "unavailable" // no quorum, or time ran out: try again
	Interrupted Kind = "interrupted" // a signal ended the command
)

// ExitCode is the status with which a command ends.
func (k Kind) ExitCode() int {
	switch k {
	case BadInput, NotFound:
		return 2
	case Refused, Forbidden:
		return 3
	case Unavailable:
		return 4
	case Interrupted:
		return 130 // Shells report that for Ctrl-C.
	default:
		return 1
	}
}

// HTTPStatus is the status with which the API answers.
func (k Kind) HTTPStatus() int {
	switch k {
	case BadInput:
		return http.StatusBadRequest
	case NotFound:
		return http.StatusNotFound
	case Refused:
		return http.StatusConflict
	case Forbidden:
		return http.StatusForbidden
	case Unavailable:
		return http.StatusServiceUnavailable
	default:
		return http.StatusInternalServerError
	}
}

// A Code names a cause that a program can mend by itself. Unlike a message or a fix, a code is never reworded.
type Code string

// Error is an error of a known kind, with its place and likely fix if it has them.
type Error struct {
	Kind    Kind   `json:"kind"`
	Code    Code   `json:"code,omitempty"`
	Message string `json:"message"`
	File    string `json:"file,omitempty"`
	Line    int    `json:"line,omitempty"`
	Fix     string `json:"fix,omitempty"`

	cause error
}

// New formats an error of the given kind. The verb %w wraps, as in fmt.Errorf.
func New(kind Kind, format string, args ...any) *Error {
	cause := fmt.Errorf(format, args...)
	return &Error{Kind: kind, Message: cause.Error(), cause: cause}
}

// BadInputf returns a BadInput error.
func BadInputf(format string, args ...any) *Error { return New(BadInput, format, args...) }

// NotFoundf returns a NotFound error.
func NotFoundf(format string, args ...any) *Error { return New(NotFound, format, args...) }

// Refusedf returns a Refused error.
func Refusedf(format string, args ...any) *Error { return New(Refused, format, args...) }

// Unavailablef returns an Unavailable error.
func Unavailablef(format string, args ...any) *Error { return New(Unavailable, format, args...) }

// At sets the file and line, and returns e. Line 0 stands for the whole file.
func (e *Error) At(file string, line int) *Error {
	e.File, e.Line = file, line
	return e
}

// WithFix sets the likely fix, and returns e.
func (e *Error) WithFix(format string, args ...any) *Error {
	e.Fix = fmt.Sprintf(format, args...)
	return e
}

// WithCode sets the code, and returns e.
func (e *Error) WithCode(code Code) *Error {
	e.Code = code
	return e
}

// Error reads "file:line: message; fix".
func (e *Error) Error() string {
	text := e.Message
	if e.Fix != "" {
		text += "; " + e.Fix
	}
	switch {
	case e.File == "":
		return text
	case e.Line == 0:
		return e.File + ": " + text
	default:
		return e.File + ":" + strconv.Itoa(e.Line) + ": " + text
	}
}

// Unwrap returns what New formatted, so that errors.Is sees through an Error.
func (e *Error) Unwrap() error { return e.cause }

// IsFinal reports whether there is an error that no repeat would mend. It promises that a write was not saved, which
// the other kinds leave open.
func IsFinal(err error) bool {
	kind := KindOf(err)
	return err != nil && kind != Unavailable && kind != Internal
}

// KindOf returns the kind of err, or "" for nil. An expired or cancelled context is Unavailable.
func KindOf(err error) Kind {
	if err == nil {
		return ""
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Kind
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return Unavailable
	}
	return Internal
}

// CodeOf returns the code of err, or "" if there is none.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

// From returns err, which is not nil, as an Error that prints the same text.
func From(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok && e.Error() == err.Error() {
		return e
	}
	return New(KindOf(err), "%w", err).WithCode(CodeOf(err))
}

// ExitCode is the status with which a command that returned err ends.
func ExitCode(err error) int {
	if err == nil {
		return 0
	}
	return KindOf(err).ExitCode()
}
