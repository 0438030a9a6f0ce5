package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"mime/multipart"
	"net/http"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/wire"
)

// readRequest reads an operator's request from JSON, or from a form as `curl -F` sends it.
func readRequest(r *http.Request, request any) error {
	// A browser presents its certificate to whichever page posts a form.
	if err := new(http.CrossOriginProtection).Check(r); err != nil {
		return fault.New(fault.Forbidden, "%w", err)
	}
	if form, err := r.MultipartReader(); err == nil {
		encoded, err := formAsJSON(form)
		if err != nil {
			return err
		}
		r.Body = io.NopCloser(bytes.NewReader(encoded))
	}
	return wire.ReadJSON(r, request)
}

func formAsJSON(form *multipart.Reader) ([]byte, error) {
	const mostFields = 32
	fields := map[string]any{}
	for len(fields) <= mostFields {
		part, err := form.NextPart()
		if errors.Is(err, io.EOF) {
			break
		}
		var value []byte
		if err == nil {
			value, err = io.ReadAll(part)
		}
		if err != nil {
			return nil, fault.BadInputf("the form cannot be read: %w", err)
		}
		name := part.FormName()
		if _, repeated := fields[name]; repeated {
			return nil, fault.BadInputf("the form has the field %s twice", input.Quote(name))
		}
		fields[name] = formValue(name, part.FileName(), value)
	}
	return json.Marshal(fields)
}

// formValue gives a field the JSON type that the request has for it. A value
// that does not fit stays a string, and the decoder then says what is wrong.
func formValue(name, file string, value []byte) any {
	switch name {
	case "plan", "population", "update":
		if file != "" {
			return service.File{Name: file, Data: value}
		}
	case "seed", "actual", "background", "new_model", "rehearse", "inputs", "seeds", "correct", "signals":
		if json.Valid(value) {
			return json.RawMessage(value)
		}
	}
	return string(value)
}
