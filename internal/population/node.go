package population

import (
	"encoding/json"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// node is a value as it was written, in YAML, JSON or a spreadsheet's cell.
type node struct {
	shape shape
	// name is set for the children of a mapping.
	name     string
	text     string
	children []node
	// line is zero in an inventory, where the row has the line.
	line int
}

type shape uint8

const (
	null shape = iota
	scalar
	sequence
	mapping
)

func fromYAML(v input.Value) node {
	n := node{line: v.Line()}
	switch {
	case v.IsMap():
		n.shape = mapping
		for _, entry := range v.Entries() {
			child := fromYAML(entry.Value)
			child.name, child.line = entry.Name, entry.Key.Line()
			n.children = append(n.children, child)
		}
	case v.IsList():
		n.shape = sequence
		for _, item := range v.List() {
			n.children = append(n.children, fromYAML(item))
		}
	case v.Present():
		n.shape, n.text = scalar, v.Text()
	}
	return n
}

// lineOf returns the first line within n on which text is written, or zero.
func (n *node) lineOf(text string) int {
	if n.shape == scalar && n.text == text {
		return n.line
	}
	for i := range n.children {
		if line := n.children[i].lineOf(text); line != 0 {
			return line
		}
	}
	return 0
}

// flowReader reads JSON, and YAML's flow style, which is JSON with optional quotes.
// An inventory holds millions of such values, and the YAML library is too slow for that.
type flowReader struct {
	rest string
	err  *fault.Error
	// open holds the children of the values being read, and closed those of finished ones.
	open, closed []node
}

const maxNesting = 64

// read returns a node that is valid until the next call.
func (r *flowReader) read(text string) (node, *fault.Error) {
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

func (r *flowReader) value(depth int) node {
	switch {
	case depth > maxNesting:
		r.fail("fewer levels of brackets")
		return node{}
	case r.take('['):
		return node{shape: sequence, children: r.children(']', depth)}
	case r.take('{'):
		return node{shape: mapping, children: r.children('}', depth)}
	}
	text, quoted := r.scalar(false)
	if !quoted && (text == "" || text == "null" || text == "~") {
		return node{}
	}
	return node{shape: scalar, text: text}
}

func (r *flowReader) children(end byte, depth int) []node {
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
		child.name = name
		r.open = append(r.open, child)
		if !r.take(',') && (r.rest == "" || r.rest[0] != end) {
			r.fail("a comma or " + string(end))
		}
	}
	start := len(r.closed)
	r.closed, r.open = append(r.closed, r.open[first:]...), r.open[:first]
	return r.closed[start:]
}

func (r *flowReader) scalar(isName bool) (text string, quoted bool) {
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

func (r *flowReader) quoted() string {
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

func (r *flowReader) unescape(length int) (text string) {
	if json.Unmarshal([]byte(r.rest[:length]), &text) != nil {
		r.fail("a JSON string")
		return ""
	}
	r.rest = r.rest[length:]
	return text
}

func (r *flowReader) take(c byte) bool {
	r.skipSpace()
	if r.rest == "" || r.rest[0] != c {
		return false
	}
	r.rest = r.rest[1:]
	return true
}

func (r *flowReader) skipSpace() {
	for r.rest != "" && r.rest[0] <= ' ' {
		r.rest = r.rest[1:]
	}
}

func (r *flowReader) fail(expected string) {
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
