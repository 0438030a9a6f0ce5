// Package diff says how two YAML documents differ, value by value.
package diff

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/base/input"
)

// A Value is one that differs. Was or Is is empty where a document lacks it.
type Value struct {
	// Path is as in "sites.north.share". A list's items go by their id or name, or else as in "mends.#2".
	Path string `json:"path"`
	Was  string `json:"was"`
	Is   string `json:"is"`
}

func (v Value) String() string {
	return fmt.Sprintf("%s: %s -> %s", v.Path, cmp.Or(v.Was, "none"), cmp.Or(v.Is, "none"))
}

// Documents lists the differences in the documents' order. Of a list of unnamed records, such as outages, it gives
// each that only one has, by its place there.
func Documents(before, after []byte) ([]Value, error) {
	var was, is yaml.Node
	before, after = input.AsYAML(before), input.AsYAML(after)
	if err := cmp.Or(yaml.Unmarshal(before, &was), yaml.Unmarshal(after, &is)); err != nil {
		return nil, fmt.Errorf("comparing documents: %w", err)
	}
	empty := &yaml.Node{Kind: yaml.MappingNode} // It stands for a document without content.
	return between("", append(was.Content, empty)[0], append(is.Content, empty)[0]), nil
}

// Bytes is about the most memory that Documents takes.
func Bytes(before, after []byte) int64 {
	const forEachByte = 40
	return forEachByte * int64(len(before)+len(after))
}

func between(path string, was, is *yaml.Node) (values []Value) {
	oldNames, oldParts := parts(was)
	newNames, newParts := parts(is)
	if oldParts == nil || newParts == nil {
		values = unshared(path, was, is)
		if len(values) == 0 && flow(was) != flow(is) {
			values = []Value{{path, flow(was), flow(is)}}
		}
		return values
	}
	gone := func(name string) bool { return newParts[name] == nil }
	known := func(name string) bool { return oldParts[name] != nil }
	for _, name := range slices.Concat(oldNames, slices.DeleteFunc(slices.Clone(newNames), known)) {
		values = append(values, between(strings.TrimPrefix(path+"."+name, "."), oldParts[name], newParts[name])...)
	}
	stayed := slices.DeleteFunc(slices.Clone(newNames), func(name string) bool { return !known(name) })
	if was.Kind == yaml.SequenceNode && !slices.Equal(stayed, slices.DeleteFunc(slices.Clone(oldNames), gone)) {
		values = append(values, Value{path, strings.Join(oldNames, ", "), strings.Join(newNames, ", ")})
	}
	return values
}

// parts returns those of a map, or of a list whose items all have names. Anything else has none.
func parts(node *yaml.Node) (names []string, byName map[string]*yaml.Node) {
	if node == nil || node.Kind == yaml.ScalarNode {
		return nil, nil
	}
	byName = map[string]*yaml.Node{}
	for i, part := range node.Content {
		var name *yaml.Node
		switch {
		case node.Kind == yaml.SequenceNode:
			_, fields := parts(part)
			name = cmp.Or(fields["id"], fields["name"])
		case i%2 == 0:
			continue
		default:
			name = node.Content[i-1]
		}
		if name == nil {
			return nil, nil
		}
		names, byName[name.Value] = append(names, name.Value), part
	}
	return names, byName
}

// unshared returns the items in which two lists of records differ, if they also have some in common.
func unshared(path string, was, is *yaml.Node) (values []Value) {
	gone, come := beyond(was, is), beyond(is, was)
	if !slices.Contains(gone, "") {
		return nil
	}
	for i := range max(len(gone), len(come)) {
		v := Value{Path: fmt.Sprintf("%s.#%d", path, i+1)}
		if i < len(gone) {
			v.Was = gone[i]
		}
		if i < len(come) {
			v.Is = come[i]
		}
		if v.Was != v.Is {
			values = append(values, v)
		}
	}
	return values
}

// beyond writes each item of a list on one line, but leaves the records empty that another list has too.
func beyond(node, other *yaml.Node) (items []string) {
	if node == nil || other == nil || node.Kind != yaml.SequenceNode || other.Kind != yaml.SequenceNode {
		return nil
	}
	shared := map[string]int{}
	for _, item := range other.Content {
		shared[flow(item)]++
	}
	for _, item := range node.Content {
		text := flow(item)
		shared[text]--
		if item.Kind == yaml.MappingNode && shared[text] >= 0 {
			text = ""
		}
		items = append(items, text)
	}
	return items
}

func flow(node *yaml.Node) string {
	if node == nil {
		return ""
	}
	var items []string
	for i, item := range node.Content {
		if node.Kind == yaml.MappingNode && i%2 == 1 {
			items[len(items)-1] += ": " + flow(item)
		} else {
			items = append(items, flow(item))
		}
	}
	switch node.Kind {
	case yaml.MappingNode:
		return "{" + strings.Join(items, ", ") + "}"
	case yaml.SequenceNode:
		return "[" + strings.Join(items, ", ") + "]"
	}
	return node.Value
}
