package sweep

import (
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/base/input"
)

// A variant is made by editing the operator's own YAML, as they would by hand, and reading it
// again. So every field can be varied, defaults follow, and the readers remain the only judges.

// load returns the outermost node of a file that a reader has already accepted, free of aliases.
func load(data []byte) (*yaml.Node, error) {
	document := input.Load("", data)
	if err := document.Err(); err != nil {
		return nil, err
	}
	return clone(document.Tree()), nil
}

// clone copies a tree, and spells out its aliases so that an edit changes only one place.
func clone(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	copied := *node
	copied.Anchor, copied.Content = "", make([]*yaml.Node, len(node.Content))
	for i, child := range node.Content {
		copied.Content[i] = clone(child)
	}
	if merged := field(&copied, "<<"); merged != nil {
		spellOut(&copied, merged)
	}
	return &copied
}

// spellOut replaces a map's merge key by the fields that it brings in.
func spellOut(node, merged *yaml.Node) {
	at := slices.Index(node.Content, merged)
	node.Content = slices.Delete(node.Content, at-1, at+1)
	sources := []*yaml.Node{merged}
	if merged.Kind == yaml.SequenceNode {
		sources = merged.Content
	}
	for _, source := range sources {
		for pair := range slices.Chunk(source.Content, 2) {
			if field(node, pair[0].Value) == nil {
				node.Content = append(node.Content, pair...)
			}
		}
	}
}

func dump(root *yaml.Node) ([]byte, error) {
	return yaml.Dump(root, yaml.WithIndent(2), yaml.WithCompactSeqIndent(false), yaml.WithLineWidth(-1))
}

func scalar(text string) *yaml.Node { return &yaml.Node{Kind: yaml.ScalarNode, Value: text} }

// field returns the value of a name in a map, or nil.
func field(node *yaml.Node, name string) *yaml.Node {
	for i := 0; node != nil && node.Kind == yaml.MappingNode && i < len(node.Content); i += 2 {
		if _, same := input.Match(node.Content[i].Value, []string{name}); same {
			return node.Content[i+1]
		}
	}
	return nil
}

// items returns those of a list. As for the readers, a map stands for a list of one.
func items(list *yaml.Node) []*yaml.Node {
	if list.Kind == yaml.MappingNode {
		return []*yaml.Node{list}
	}
	return list.Content
}

// label is how a path names the i-th item of a list: by its id, name or value, or else by its position from 1.
func label(list *yaml.Node, i int) string {
	for _, name := range []string{"id", "name", "value"} {
		if value := field(list.Content[i], name); value != nil && value.Value != "" {
			return value.Value
		}
	}
	return strconv.Itoa(i + 1)
}

// byPosition marks a position in a path, where the number alone would be taken for another item's label.
const byPosition = "#"

// longestName finds the longest of some names that a path begins with, and returns the rest of the path.
// A name may itself hold a dot, as a host name does.
func longestName(names []string, path string) (found int, rest string) {
	found = -1
	for i, name := range names {
		if after, ok := strings.CutPrefix(path+".", name+"."); ok && (found < 0 || len(name) > len(names[found])) {
			found, rest = i, strings.TrimSuffix(after, ".")
		}
	}
	return found, rest
}

// item finds the item of a list that a path begins with, and returns the rest of the path.
// A label goes before a position.
func item(list *yaml.Node, path string) (i int, rest string, err error) {
	var labels []string
	for i := range list.Content {
		labels = append(labels, label(list, i))
	}
	if i, rest := longestName(labels, path); i >= 0 {
		return i, rest, nil
	}
	name, rest, _ := strings.Cut(path, ".")
	if n, err := strconv.Atoi(strings.TrimPrefix(name, byPosition)); err == nil && n >= 1 && n <= len(labels) {
		return n - 1, rest, nil
	}
	if len(list.Content) == 1 && labels[0] == "1" {
		return 0, path, nil
	}
	return 0, "", input.Unknown("item", name, labels)
}
