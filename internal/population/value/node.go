package value

import (
	"encoding/json"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// Node is a value as it was written, in YAML, JSON or a spreadsheet's cell.
type Node struct {
	Shape shape
	// Name is set for the children of a mapping.
	Name     string
	Text     string
	Children []Node
	// Line is zero in an inventory, where the row has the line.
	Line int
}

type shape uint8

// The shapes of a Node.
const (
	Null shape = iota
	Scalar
	Sequence
	Mapping
)

// FromYAML converts a value of a YAML file, and keeps its lines.
func FromYAML(v input.Value) Node {
	n := Node{Line: v.Line()}
	switch {
	case v.IsMap():
		n.Shape = Mapping
		for _, entry := range v.Entries() {
			child := FromYAML(entry.Value)
			child.Name, child.Line = entry.Name, entry.Key.Line()
			n.Children = append(n.Children, child)
		}
	case v.IsList():
		n.Shape = Sequence
		for _, item := range v.List() {
			n.Children = append(n.Children, FromYAML(item))
		}
	case v.Present():
		n.Shape, n.Text = Scalar, v.Text()
	}
	return n
}

// LineOf returns the first line within n on which text is written, or zero.
func (n *Node) LineOf(text string) int {
	if n.Shape == Scalar && n.Text == text {
		return n.Line
	}
	for i := range n.Children {
		if line := n.Children[i].LineOf(text); line != 0 {
			return line
		}
	}
	return 0
}

// FlowReader reads JSON, and YAML's flow style, which is JSON with optional quotes.
// An inventory holds millions of such values, and the YAML library is too slow for that.
type FlowReader struct {
	rest string
	err  *fault.Error
	// open holds the children of the values being read, and closed those of finished ones.
	open, closed []Node
}

const maxNesting = 64

// Read returns a node that is valid until the next call.
func (r *FlowReader) Read(text string) (Node, *fault.Error) {
	r.rest = text
	r.err = nil
	r.open = r.open[:0]
	r.closed = r.closed[:0]
	n := r.value(0)
	r.skipSpace()
	if r.rest != "" {
		r.fail("the end")
	}
	return n, r.err
}

func (r *FlowReader) value(depth int) Node {
	switch {
	case depth > maxNesting:
		r.fail("fewer levels of brackets")
		return Node{}
	case r.take('['):
		return Node{Shape: Sequence, Children: r.children(']', depth)}
	case r.take('{'):
		return Node{Shape: Mapping, Children: r.children('}', depth)}
	}
	text, quoted := r.scalar(false)
	if !quoted && (text == "" || text == "null" || text == "~") {
		return Node{}
	}
	return Node{Shape: Scalar, Text: text}
}

func (r *FlowReader) children(end byte, depth int) []Node {
	first := len(r.open)
	for r.err == nil && !r.take(end) {
		var name string
		if end == '}' {
			name, _ = r.scalar(true)
			if !r.take(':') {
				r.fail("a name and a colon")
			}
		}
		child := r.value(depth + 1)
		child.Name = name
		r.open = append(r.open, child)
		if !r.take(',') && (r.rest == "" || r.rest[0] != end) {
			r.fail("a comma or " + string(end))
		}
	}
	start := len(r.closed)
	r.closed, r.open = append(r.closed, r.open[first:]...), r.open[:first]
	return r.closed[start:]
}

func (r *FlowReader) scalar(isName bool) (text string, quoted bool) {
	r.skipSpace()
	if r.rest != "" && (r.rest[0] == '"' || r.rest[0] == '\'') {
		return strings.TrimSpace(r.quoted()), true
	}
	end := 0
	for ; end < len(r.rest); end++ {
		if c := r.rest[end]; c == ',' || c == ']' || c == '}' || c == '[' || c == '{' || c == ':' && isName {
			break
		}
	}
	text, r.rest = strings.TrimSpace(r.rest[:end]), r.rest[end:]
	return text, false
}

func (r *FlowReader) quoted() string {
	quote, escaped := r.rest[0], false
	for i := 1; i < len(r.rest); i++ {
		switch c := r.rest[i]; {
		case c == '\\' && quote == '"':
			i, escaped = i+1, true
		case c == quote && escaped:
			return r.unescape(i + 1)
		case c == quote:
			text := r.rest[1:i]
			r.rest = r.rest[i+1:]
			return text
		}
	}
	r.fail("a closing quote")
	return ""
}

func (r *FlowReader) unescape(length int) (text string) {
	if json.Unmarshal([]byte(r.rest[:length]), &text) != nil {
		r.fail("a JSON string")
		return ""
	}
	r.rest = r.rest[length:]
	return text
}

func (r *FlowReader) take(c byte) bool {
	r.skipSpace()
	if r.rest == "" || r.rest[0] != c {
		return false
	}
	r.rest = r.rest[1:]
	return true
}

func (r *FlowReader) skipSpace() {
	for r.rest != "" && r.rest[0] <= ' ' {
		r.rest = r.rest[1:]
	}
}

func (r *FlowReader) fail(expected string) {
	if r.err != nil {
		return
	}
	found := "the text ends"
	if r.rest != "" {
		found = "found " + input.Quote(r.rest)
	}
	r.err = fault.BadInputf("expected %s, but %s", expected, found).WithFix("check the brackets, commas and quotes")
	r.rest = ""
}
