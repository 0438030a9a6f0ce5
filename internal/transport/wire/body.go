package wire

import (
	"bytes"
	"encoding/json"
	"net/http"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// ReadBytes reads a request's whole body, which its rule has bounded.
func ReadBytes(r *http.Request) ([]byte, error) {
	var body bytes.Buffer
	if _, err := body.ReadFrom(r.Body); err != nil {
		return nil, fault.Unavailablef("reading the request: %w", err)
	}
	return body.Bytes(), nil
}

// ReadJSON decodes a request's body into v. An unknown or repeated field is bad input.
func ReadJSON(r *http.Request, v any) error {
	body, err := ReadBytes(r)
	if err != nil {
		return err
	}
	return DecodeJSON(r, body, v)
}

// DecodeJSON is ReadJSON for a body that has been read.
func DecodeJSON(r *http.Request, body []byte, v any) error {
	if err := input.DecodeJSON(body, v); err != nil {
		return fault.BadInputf("the request is not the JSON that %s takes: %w", r.Pattern, err)
	}
	return nil
}

// WriteBytes answers with data.
func WriteBytes(w http.ResponseWriter, data []byte) error {
	w.Header().Set("Content-Type", "application/octet-stream")
	_, err := w.Write(data)
	return err
}

// WriteJSON answers with v.
func WriteJSON(w http.ResponseWriter, v any) error {
	w.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(w).Encode(v)
}
