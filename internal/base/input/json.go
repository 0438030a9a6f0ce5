package input

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// DecodeJSON reads one document as encoding/json does, but passes over none of it. It refuses an unknown field, a field
// that is given twice in any letter case, text that is not UTF-8, and anything after the document.
func DecodeJSON(data []byte, v any) error {
	return json.Unmarshal(data, v, jsonv1.DefaultOptionsV1(),
		jsontext.AllowDuplicateNames(false), jsontext.AllowInvalidUTF8(false), json.RejectUnknownMembers(true))
}
