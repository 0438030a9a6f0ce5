package value

import (
	"encoding/json"
	"regexp"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/input"
)

// DecodeCells undoes encoder.cell for all of a group's or a promise's fields.
func DecodeCells(encoded []byte) (fields []Node, err error) {
	for f, value := range Cells(string(encoded)) {
		if f >= FieldCount {
			return nil, Damaged()
		}
		n, err := DecodeCell(f, value)
		if err != nil {
			return nil, err
		}
		fields = append(fields, n)
	}
	return fields, nil
}

// DecodeCell returns a value that encodes to the given bytes again. It is named after its field.
func DecodeCell(field int, encoded string) (Node, error) {
	in := CursorAt(encoded)
	n, _ := DecodeValue(&in, Fields[field].Kind, 0)
	if !in.Done() {
		return n, Damaged()
	}
	n.Name = FieldNames[field]
	return n, nil
}

// Written returns a stored cell as a file has it, on one line. An empty one stays empty.
func Written(field int, encoded string) (string, error) {
	if encoded == "" {
		return "", nil
	}
	n, err := DecodeCell(field, encoded)
	return n.Flow(), err
}

// DecodeValue reads one value of a kind, and reports whether it was written at all.
func DecodeValue(in *Cursor, k *Kind, depth int) (n Node, written bool) {
	switch o := Op(in.Byte()); {
	case o <= OpNull:
		return Node{}, o == OpNull
	case in.Damaged || o >= OpCount || k == nil || depth > MaxDepth:
	case o == OpNumber && k.format != nil:
		return Node{Shape: Scalar, Text: k.format(in.Int())}, true
	case o == OpDate:
		return Node{Shape: Scalar, Text: input.FormatDate(time.Unix(in.Int(), 0).UTC())}, true
	case o == OpName:
		return Node{Shape: Scalar, Text: in.Text()}, true
	case o == OpList:
		n.Shape = Sequence
		for range in.Small(MaxItems) {
			item, _ := DecodeValue(in, k.Item, depth+1)
			n.Children = append(n.Children, item)
		}
		return n, true
	case o == OpRecord:
		n.Shape = Mapping
		for _, f := range k.Fields[:in.Small(len(k.Fields))] {
			if value, written := DecodeValue(in, f.Kind, depth+1); written {
				value.Name = f.Name
				n.Children = append(n.Children, value)
			}
		}
		return n, true
	case k.Draws[o] != nil:
		arguments, _ := DecodeValue(in, k.Draws[o], depth+1)
		for name, drawOp := range DrawOps {
			if drawOp == o {
				arguments.Name = name
			}
		}
		return Node{Shape: Mapping, Children: []Node{arguments}}, true
	}
	in.Damaged = true
	return Node{}, false
}

// Flow writes a value on one line, in a form that both YAML and FlowReader read.
func (n *Node) Flow() string {
	parts := make([]string, len(n.Children))
	for i := range n.Children {
		parts[i] = n.Children[i].Flow()
		if n.Shape == Mapping {
			parts[i] = n.Children[i].Name + ": " + parts[i]
		}
	}
	switch n.Shape {
	case Scalar:
		return QuoteIfNeeded(n.Text)
	case Sequence:
		return "[" + strings.Join(parts, ", ") + "]"
	case Mapping:
		return "{" + strings.Join(parts, ", ") + "}"
	default:
		return "null"
	}
}

// PlainWord matches text that needs no quotes.
var PlainWord = regexp.MustCompile(`^-?\w([\w.%:-]*[\w%])?$`)

// QuoteIfNeeded writes text as a scalar that both YAML and FlowReader read.
func QuoteIfNeeded(text string) string {
	if PlainWord.MatchString(text) && !strings.EqualFold(text, "null") {
		return text
	}
	quoted, _ := json.Marshal(text) // A string always encodes.
	return string(quoted)
}
