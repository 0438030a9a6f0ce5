package api

import (
	"bufio"
	"encoding/json"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"strings"
)

const (
	idField = "request_id"
	// maxIDText is more than any valid id takes, however it is spelled.
	maxIDText = 4 << 10
)

// findRequestID returns the id in the body of a write, whatever else is wrong with it. It keeps nothing else in memory.
func findRequestID(header http.Header, body io.Reader) (id string) {
	form := formOf(header, body)
	if form == nil {
		return idInJSON(bufio.NewReader(body))
	}
	for {
		part, err := form.NextPart()
		if err != nil {
			return id
		}
		if strings.EqualFold(part.FormName(), idField) {
			text, _ := io.ReadAll(io.LimitReader(part, maxIDText)) // The next part fails too.
			id = string(text)
		}
	}
}

// formOf returns nil unless the body is a form.
func formOf(header http.Header, body io.Reader) *multipart.Reader {
	kind, parameters, err := mime.ParseMediaType(header.Get("Content-Type"))
	if err != nil || !strings.HasPrefix(kind, "multipart/") {
		return nil
	}
	return multipart.NewReader(body, parameters["boundary"])
}

// idInJSON looks at the strings of the outermost object. A json.Decoder would hold a whole inventory to pass over it.
func idInJSON(text *bufio.Reader) (id string) {
	var last, field string
	for depth := 0; ; {
		c, err := text.ReadByte()
		switch {
		case err != nil:
			return id
		case c == '{' || c == '[':
			depth++
		case c == '}' || c == ']':
			depth--
		case c == ':':
			field = last
		case c == ',':
			field = ""
		case c == '"':
			last = restOfString(text)
			if depth == 1 && strings.EqualFold(field, idField) {
				id, field = last, ""
			}
		}
	}
}

// restOfString reads a JSON string past its opening quote. It returns nothing for a long or invalid one.
func restOfString(text *bufio.Reader) (value string) {
	literal := []byte{'"'}
	for escaped := false; ; {
		c, err := text.ReadByte()
		if err != nil {
			return ""
		}
		if len(literal) < maxIDText {
			literal = append(literal, c)
		}
		if c == '"' && !escaped {
			_ = json.Unmarshal(literal, &value) // It stays empty.
			return value
		}
		escaped = c == '\\' && !escaped
	}
}
