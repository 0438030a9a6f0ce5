package input

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/base/fault"
)

// Limits on a document with its aliases expanded.
const (
	maxNodes = 4_000_000
	maxDepth = 64
	// A text that is longer than a timestamp may be a list in short form, such as "1d;2d;3d",
	// which is read anew for each alias. It counts as the values that it could hold.
	oneValueBytes, bytesPerValue = 24, 4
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

// Tree returns the outermost node, for a caller that edits the file. It is nil if the file did not parse.
func (d *Document) Tree() *yaml.Node { return d.root }

// Err returns the first error met so far.
func (d *Document) Err() error {
	if d.err == nil {
		return nil
	}
	return d.err
}

func parse(file string, data []byte) (*yaml.Node, *fault.Error) {
	var root *yaml.Node
	decoder := yaml.NewDecoder(Text(bytes.NewReader(AsYAML(data))))
	for {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			if err := checkSize(file, root); err != nil {
				return nil, err
			}
			return root, nil
		case err != nil:
			return nil, syntaxError(file, data, err)
		case len(document.Content) == 0 || isNull(document.Content[0]):
		case root != nil:
			return nil, fault.BadInputf("the file holds a second document").At(file, document.Line).
				WithFix("keep one in each file")
		default:
			root = document.Content[0]
			root.HeadComment = document.HeadComment
		}
	}
}

// jsonEscape matches each escape in turn, so that an escaped backslash does not start another.
var jsonEscape = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|\\.`)

// AsYAML readies JSON for a parser of YAML, and leaves all else. It spells out the one thing that YAML lacks:
// a character escaped as a UTF-16 pair.
func AsYAML(data []byte) []byte {
	if !json.Valid(data) {
		return data
	}
	// Without the marker the whole object might be a key, so the parser would hold all its tokens until it ends.
	if data[0] == '{' {
		data = append([]byte("--- "), data...)
	}
	return jsonEscape.ReplaceAllFunc(data, func(escape []byte) []byte {
		var character string
		if len(escape) == len(`\n`) || json.Unmarshal([]byte(`"`+string(escape)+`"`), &character) != nil {
			return escape
		}
		return []byte(character)
	})
}

func syntaxError(file string, data []byte, cause error) *fault.Error {
	message, line := cause.Error(), 0
	if loadErr, ok := errors.AsType[*yaml.LoadError](cause); ok {
		message, line = loadErr.Message, loadErr.Mark.Line
	}
	err := fault.BadInputf("not valid YAML or JSON: %s", message).At(file, line)
	lines := strings.Split(string(data), "\n")
	line = min(line, len(lines))
	switch near := "\n" + strings.Join(lines[max(line-2, 0):line], "\n"); {
	case !utf8.Valid(data):
		return err.WithFix("check that the file is text, saved as UTF-8")
	case strings.Contains(near, "\u00a0"):
		return err.WithFix("replace the no-break space on this line or the one above with an ordinary space")
	case strings.Contains(near, "\n```"):
		return err.WithFix("remove the Markdown fence")
	case strings.Contains(near, "\n\t") && !strings.HasPrefix(lines[0], "{"):
		return err.WithFix("indent with spaces, not tabs")
	}
	return err.WithFix("check the brackets, quotes and indentation here and just above")
}

// checkSize refuses an empty document, and one whose aliases loop or multiply without bound.
func checkSize(file string, root *yaml.Node) *fault.Error {
	if root == nil {
		return fault.BadInputf("the file is empty").At(file, 0).WithFix("`rollcall init` writes files to start from")
	}
	nodes := 0
	var fits func(node *yaml.Node, depth int) bool
	fits = func(node *yaml.Node, depth int) bool {
		nodes += 1 + max(len(resolve(node).Value)-oneValueBytes, 0)/bytesPerValue
		ok := nodes <= maxNodes && depth <= maxDepth
		for _, child := range resolve(node).Content {
			ok = ok && fits(child, depth+1)
		}
		return ok
	}
	if !fits(root, 0) {
		return fault.BadInputf("the document is over the limit of %d values or %d levels", maxNodes, maxDepth).
			At(file, 0).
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
