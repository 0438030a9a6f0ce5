package analysis

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/parallel"
)

// WriteJSON writes the ranking as one document, but a few owners at a time, since the text may not fit in memory.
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
	const atOnce = 256
	batches, between := slices.Collect(slices.Chunk(owners, atOnce)), ""
	err = parallel.InOrder(context.Background(), len(batches), func(i int) (parallel.Commit, error) {
		list, err := encode(batches[i])
		if err != nil {
			return nil, err
		}
		items := strings.ReplaceAll(strings.TrimSuffix(string(list[1:len(list)-1]), "\n"), "\n", newline)
		return func() error {
			_, err := out.WriteString(between + items)
			between = ","
			return err
		}, nil
	})
	if err != nil {
		return err
	}
	if len(owners) > 0 {
		_, _ = out.WriteString(newline)
	}
	_, _ = out.WriteString("]" + string(frame[null+len("null"):]) + "\n")
	return out.Flush()
}
