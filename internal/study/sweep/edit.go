package sweep

import (
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/base/fault"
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

// A rewrite returns a field's new text. A field that is missing, or has parts, has the empty text.
type rewrite func(old string) (string, error)

func to(value string) rewrite { return func(string) (string, error) { return value, nil } }

// ownNames holds the sections whose names are the operator's own, with the word for one entry.
var ownNames = map[string]string{"keys": "key", "profiles": "profile"}

// signedFields hold values of which the sign is a part.
var signedFields = []string{"clock_offset", "clock_drift_ppm"}

func isSigned(path string) bool {
	return slices.ContainsFunc(strings.Split(path, "."), func(name string) bool {
		_, ok := input.Match(name, signedFields)
		return ok
	})
}

// vary makes a setting as `sweep` reads it: a value with a sign shifts the time that the file has.
func vary(root *yaml.Node, s Setting) error {
	write := to(s.Value)
	if isShift(s.Value) && !isSigned(s.Name) {
		write = shiftBy(s.Value)
	}
	section, rest, _ := strings.Cut(s.Name, ".")
	for name, entry := range ownNames {
		if named := field(root, name); named != nil && named == field(root, section) && rest != "" {
			return setInEntry(named, entry, rest, write)
		}
	}
	return set(root, s.Name, write)
}

func shiftBy(value string) rewrite {
	return func(old string) (string, error) {
		shift, shiftErr := parseShift(value)
		at, err := input.ParseTime(old)
		if shiftErr != nil || err != nil {
			return "", fault.BadInputf("a value with a sign is a shift, which takes a duration and one time to move").
				WithFix("write the value itself, without a sign, or a date like 2027-07-12")
		}
		at.Seconds += shift
		return at.String(), nil
	}
}

// setInEntry is set for a key or a profile. It adds none, since nothing would use it.
func setInEntry(named *yaml.Node, entry, path string, write rewrite) error {
	var names []string
	for pair := range slices.Chunk(named.Content, 2) {
		names = append(names, pair[0].Value)
	}
	if i, rest := longestName(names, path); i >= 0 {
		return set(named.Content[2*i+1], rest, write)
	}
	name, _, _ := strings.Cut(path, ".")
	if field(named, name) == nil {
		return input.Unknown(entry, name, names)
	}
	return set(named, path, write)
}

// set rewrites the field at a path. It adds the names that a map lacks.
func set(node *yaml.Node, path string, write rewrite) error {
	name, rest, _ := strings.Cut(path, ".")
	switch mix := field(node, "mix"); {
	case path == "":
		value, err := write(node.Value)
		comment := node.LineComment
		*node = *scalar(value)
		node.LineComment = comment
		return err
	case mix != nil && name != "mix":
		return setInMix(mix, path, write)
	case node.Kind == yaml.SequenceNode:
		i, rest, err := item(node, path)
		if err != nil {
			return err
		}
		return set(node.Content[i], rest, write)
	case node.Kind != yaml.MappingNode:
		return fault.BadInputf("the value %s has no part %s", input.Quote(node.Value), input.Quote(name)).
			WithFix("to vary a share, write the field as a mix first")
	}
	if field(node, name) == nil {
		node.Content = append(node.Content, scalar(name), &yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle})
	}
	return set(field(node, name), rest, write)
}

// setInMix gives one choice of a mix a new share. The others keep their proportions.
func setInMix(mix *yaml.Node, path string, write rewrite) error {
	chosen, rest, err := item(mix, path)
	if err != nil {
		return err
	}
	if rest != "" && rest != "share" {
		return set(mix.Content[chosen], rest, write)
	}
	value, err := write("")
	if err != nil {
		return err
	}
	share, err := input.ParseShare(value)
	if err != nil {
		return err
	}
	others := slices.Delete(slices.Clone(mix.Content), chosen, chosen+1)
	weights := make([]int64, len(others))
	var weightLeft int64
	for i, choice := range others {
		if node := field(choice, "share"); node != nil {
			weights[i], _ = input.ParseShare(node.Value) // The population's reader has accepted it.
		}
		weightLeft += weights[i]
	}
	left := input.Whole - share
	for i, choice := range others {
		part := left * weights[i] / max(weightLeft, 1)
		left, weightLeft = left-part, weightLeft-weights[i]
		if err := set(choice, "share", to(input.FormatShare(part))); err != nil {
			return err
		}
	}
	return set(mix.Content[chosen], "share", to(input.FormatShare(share)))
}
