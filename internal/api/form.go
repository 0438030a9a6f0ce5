package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/wire"
)

// decodeRequest reads an operator's request from JSON, or from a form as `curl -F` sends it.
func decodeRequest[Request any](r *http.Request, body []byte, request *Request) (err error) {
	if form := formOf(r.Header, bytes.NewReader(body)); form != nil {
		body, err = formAsJSON(form, reflect.TypeFor[Request]())
		if err != nil {
			return err
		}
	}
	if len(body) == 0 {
		body = []byte("{}")
	}
	// The intake has allowed for its copies, but a list of very short objects takes more, and cannot be interrupted.
	const objectBytes = 400
	more := objectBytes*int64(bytes.Count(body, []byte("{"))) - bodyCopies*int64(len(body))
	if err := memory.Fits(more); err != nil {
		return fault.From(err).WithFix("raise the budget, or send less")
	}
	full := memory.Allocate(r.Context(), more, func() { err = wire.DecodeJSON(r, body, request) })
	return cmp.Or(full, err)
}

func formAsJSON(form *multipart.Reader, request reflect.Type) ([]byte, error) {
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
		name := strings.ToLower(part.FormName())
		if _, repeated := fields[name]; repeated {
			return nil, fault.BadInputf("the form has the field %s twice", input.Quote(name))
		}
		fields[name] = formValue(request, name, part.FileName(), value)
		if _, isFile := fields[name].(service.File); !isFile && !utf8.Valid(value) { // JSON would replace such bytes.
			return nil, fault.BadInputf("the field %s is not UTF-8", input.Quote(name)).WithFix("convert it to UTF-8")
		}
	}
	return json.Marshal(fields)
}

// formValue gives a field the JSON type that the request has for it. A value
// that does not fit stays a string, and the decoder then says what is wrong.
func formValue(request reflect.Type, name, file string, value []byte) any {
	switch name {
	case "plan", "population", "update", "retract", "totals":
		if file != "" {
			return service.File{Name: file, Data: value}
		}
	default:
		if !isText(request, name) && json.Valid(value) {
			return json.RawMessage(value)
		}
	}
	return string(value)
}

func isText(request reflect.Type, name string) bool {
	return slices.ContainsFunc(reflect.VisibleFields(request), func(field reflect.StructField) bool {
		tag, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		return tag == name && field.Type.Kind() == reflect.String
	})
}
