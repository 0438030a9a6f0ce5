package input

import (
	"bytes"
	"errors"
	"io"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/fault"
)

// Limits on a document with its aliases expanded.
const (
	maxNodes = 4_000_000
	maxDepth = 64
)

// Document is a YAML or JSON file being read.
//
// Its values do not return errors. The document keeps the first one and a bad
// value reads as zero, so a reader is a plain list of fields and one call to Err:
//
//	doc := input.Load("plan.yaml", data)
//	fields := doc.Root().Fields("name", "ttl")
//	name, ttl := fields.Need("name").Text(), fields.Get("ttl").Duration()
//	if err := doc.Err(); err != nil { ... }
type Document struct {
	file string
	root *yaml.Node
	err  *fault.Error
}

// Load parses data. The file's name is only for messages.
func Load(file string, data []byte) *Document {
	doc := &Document{file: file}
	if len(data) > MaxFileBytes {
		doc.err = TooLarge(file, MaxFileBytes)
		return doc
	}
	doc.root, doc.err = parse(file, data)
	return doc
}

// Root returns the document's outermost value.
func (d *Document) Root() Value { return Value{doc: d, line: 1}.child(d.root, "") }

// Err returns the first error met so far.
func (d *Document) Err() error {
	if d.err == nil {
		return nil
	}
	return d.err
}

func parse(file string, data []byte) (*yaml.Node, *fault.Error) {
	var root *yaml.Node
	decoder := yaml.NewDecoder(Text(bytes.NewReader(data)))
	for {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return root, checkSize(file, root)
		case err != nil:
			return nil, syntaxError(file, err)
		case len(document.Content) == 0 || isNull(document.Content[0]):
		case root != nil:
			return nil, fault.BadInputf("the file holds a second document").At(file, document.Line).WithFix("keep one in each file")
		default:
			root = document.Content[0]
		}
	}
}

func syntaxError(file string, err error) *fault.Error {
	message, line := err.Error(), 0
	if loadErr, ok := errors.AsType[*yaml.LoadError](err); ok {
		message, line = loadErr.Message, loadErr.Mark.Line
	}
	return fault.BadInputf("not valid YAML or JSON: %s", message).At(file, line).
		WithFix("check the brackets, quotes and indentation (spaces, not tabs) here and just above, and that the file is saved as UTF-8")
}

// checkSize refuses an empty document, and one whose aliases loop or multiply without bound.
func checkSize(file string, root *yaml.Node) *fault.Error {
	if root == nil {
		return fault.BadInputf("the file is empty").At(file, 0).WithFix("`rollcall init` writes files to start from")
	}
	nodes := 0
	var fits func(node *yaml.Node, depth int) bool
	fits = func(node *yaml.Node, depth int) bool {
		nodes++
		ok := nodes <= maxNodes && depth <= maxDepth
		for _, child := range resolve(node).Content {
			ok = ok && fits(child, depth+1)
		}
		return ok
	}
	if !fits(root, 0) {
		return fault.BadInputf("the document is over the limit of %d values or %d levels", maxNodes, maxDepth).At(file, 0).
			WithFix("look for an alias that refers to itself or is repeated many times")
	}
	return nil
}

func resolve(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func isNull(node *yaml.Node) bool {
	return node.Kind == yaml.ScalarNode && node.ShortTag() == "!!null"
}
