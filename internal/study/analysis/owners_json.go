package analysis

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
)

// WriteJSON writes the ranking as one document, but an owner at a time, since the text may not fit in memory.
func (o Owners) WriteJSON(w io.Writer, indent string) error {
	encode, newline := json.Marshal, ""
	if indent != "" {
		encode = func(v any) ([]byte, error) { return json.MarshalIndent(v, "", indent) }
		newline = "\n" + indent
	}
	owners := o.Owners
	o.Owners = nil
	frame, err := encode(o)
	if err != nil {
		return err
	}
	name := bytes.LastIndex(frame, []byte(`"owners":`))
	null := name + bytes.Index(frame[name:], []byte("null"))
	out := bufio.NewWriterSize(w, 64<<10) // It keeps its first error.
	_, _ = out.WriteString(string(frame[:null]) + "[")
	for i, owner := range owners {
		text, err := encode(owner)
		if err != nil {
			return err
		}
		before, after := newline+indent, ","
		if i == len(owners)-1 {
			after = newline
		}
		text = bytes.ReplaceAll(text, []byte("\n"), []byte(before))
		if _, err := out.WriteString(before + string(text) + after); err != nil {
			return err
		}
	}
	_, _ = out.WriteString("]" + string(frame[null+len("null"):]) + "\n")
	return out.Flush()
}
