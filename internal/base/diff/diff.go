// Package diff says how two YAML documents differ, value by value.
package diff

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// A Value is one that differs. Was or Is is empty where a document lacks it.
type Value struct {
	// Path is as in "sites.north.share". A list's items go by their id or name.
	Path string `json:"path"`
	Was  string `json:"was"`
	Is   string `json:"is"`
}

func (v Value) String() string {
	return fmt.Sprintf("%s: %s -> %s", v.Path, cmp.Or(v.Was, "none"), cmp.Or(v.Is, "none"))
}

// Documents lists the differences in the documents' order. Of a list of unnamed records, such as outages, it gives
// those that only one has.
func Documents(before, after []byte) ([]Value, error) {
	var was, is yaml.Node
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
		v := Value{path, beyond(was, is), beyond(is, was)}
		if v.Was == v.Is { // Only the order may differ.
			v.Was, v.Is = flow(was), flow(is)
		}
		return slices.DeleteFunc([]Value{v}, func(v Value) bool { return v.Was == v.Is })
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

// beyond writes a value on one line. From a list of records it leaves out those that another value has too.
func beyond(node, other *yaml.Node) string {
	if node == nil || node.Kind != yaml.SequenceNode || other == nil {
		return flow(node)
	}
	shared := map[string]int{}
	for _, item := range other.Content {
		shared[flow(item)]++
	}
	own := slices.DeleteFunc(slices.Clone(node.Content), func(item *yaml.Node) bool {
		shared[flow(item)]--
		return item.Kind == yaml.MappingNode && shared[flow(item)] >= 0
	})
	if len(own) == 0 {
		return ""
	}
	return flow(&yaml.Node{Kind: node.Kind, Content: own})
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
