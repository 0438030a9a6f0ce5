package population

import (
	"encoding/json"
	"regexp"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/input"
)

// decodeCells undoes encoder.cell for all of a group's or a mend's fields.
func decodeCells(encoded []byte) (fields []node, err error) {
	for f, value := range cells(string(encoded)) {
		if f >= fieldCount {
			return nil, damaged()
		}
		n, err := decodeCell(f, value)
		if err != nil {
			return nil, err
		}
		fields = append(fields, n)
	}
	return fields, nil
}

// decodeCell returns a value that encodes to the given bytes again. It is named after its field.
func decodeCell(field int, encoded string) (node, error) {
	in := cursorAt(encoded)
	n, _ := decodeValue(&in, resolverFields[field].kind, 0)
	if !in.Done() {
		return n, damaged()
	}
	n.name = fieldNames[field]
	return n, nil
}

func decodeValue(in *cursor, k *kind, depth int) (n node, written bool) {
	switch o := op(in.Byte()); {
	case o <= opNull:
		return node{}, o == opNull
	case in.Damaged || o >= ops || k == nil || depth > maxDepth:
	case o == opNumber && k.format != nil:
		return node{shape: scalar, text: k.format(in.Int())}, true
	case o == opDate:
		return node{shape: scalar, text: input.FormatDate(time.Unix(in.Int(), 0).UTC())}, true
	case o == opName:
		return node{shape: scalar, text: in.text()}, true
	case o == opList:
		n.shape = sequence
		for range in.upTo(maxItems) {
			item, _ := decodeValue(in, k.item, depth+1)
			n.children = append(n.children, item)
		}
		return n, true
	case o == opRecord:
		n.shape = mapping
		for _, f := range k.fields[:in.upTo(len(k.fields))] {
			if value, written := decodeValue(in, f.kind, depth+1); written {
				value.name = f.name
				n.children = append(n.children, value)
			}
		}
		return n, true
	case k.draws[o] != nil:
		arguments, _ := decodeValue(in, k.draws[o], depth+1)
		for name, drawOp := range drawOps {
			if drawOp == o {
				arguments.name = name
			}
		}
		return node{shape: mapping, children: []node{arguments}}, true
	}
	in.Damaged = true
	return node{}, false
}

// flow writes a value on one line, in a form that both YAML and flowReader read.
func (n *node) flow() string {
	parts := make([]string, len(n.children))
	for i := range n.children {
		parts[i] = n.children[i].flow()
		if n.shape == mapping {
			parts[i] = n.children[i].name + ": " + parts[i]
		}
	}
	switch n.shape {
	case scalar:
		return quoteIfNeeded(n.text)
	case sequence:
		return "[" + strings.Join(parts, ", ") + "]"
	case mapping:
		return "{" + strings.Join(parts, ", ") + "}"
	default:
		return "null"
	}
}

var plainWord = regexp.MustCompile(`^-?\w([\w.%:-]*[\w%])?$`)

func quoteIfNeeded(text string) string {
	if plainWord.MatchString(text) && !strings.EqualFold(text, "null") {
		return text
	}
	quoted, _ := json.Marshal(text) // A string always encodes.
	return string(quoted)
}
