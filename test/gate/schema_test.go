package gate_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/must"
)

type object = map[string]any

// A grammar draws values from a JSON Schema.
type grammar struct{ root object }

func grammarOf(schema []byte) grammar { return grammar{decoded[object](schema)} }

func decoded[T any](text []byte) (v T) {
	must.Have(0, json.Unmarshal(text, &v))
	return v
}

func encoded(v any) []byte { return must.Have(json.Marshal(v)) }

func copyOf(o object) object { return decoded[object](encoded(o)) }

func objectIn(o object, name string) object {
	inner, _ := o[name].(object)
	return inner
}

func listIn(o object, name string) []any {
	list, _ := o[name].([]any)
	return list
}

func oneOf[T any](random *rand.Rand, all ...T) T { return all[random.IntN(len(all))] }

func (g grammar) target(ref any) (node object) {
	node = g.root
	for _, name := range strings.Split(ref.(string), "/")[1:] {
		node = objectIn(node, name)
	}
	return node
}

// properties includes those that a node takes from another.
func (g grammar) properties(node object) object {
	all := object{}
	if node["$ref"] != nil {
		all = g.properties(g.target(node["$ref"]))
	}
	maps.Copy(all, objectIn(node, "properties"))
	if allowed := listIn(objectIn(node, "propertyNames"), "enum"); allowed != nil {
		maps.DeleteFunc(all, func(name string, _ any) bool { return !slices.Contains(allowed, any(name)) })
	}
	return all
}

func isDraw(name string) bool {
	return slices.Contains([]string{"mix", "uniform", "lognormal", "zipf"}, name)
}

// A field is a path of names, in which "*" is any name and "[]" any item, and the schema at its end.
type field struct {
	path []string
	// parents has the schema of what holds each name.
	parents []object
	schema  object
}

func (f field) String() string { return strings.Join(f.path, ".") }

// fields lists every place below a node. A draw is only another way to write a value.
func (g grammar) fields(at field, node object, refs ...any) (all []field) {
	below := func(name string, inner object) {
		next := field{append(slices.Clip(at.path), name), append(slices.Clip(at.parents), node), inner}
		if name != "[]" && name != "*" {
			all = append(all, next)
		}
		all = append(all, g.fields(next, inner, refs...)...)
	}
	if ref := node["$ref"]; ref != nil && node["type"] == nil && !slices.Contains(refs, ref) {
		return g.fields(at, g.target(ref), append(slices.Clip(refs), ref)...)
	}
	for _, choice := range listIn(node, "anyOf") {
		all = append(all, g.fields(at, choice.(object), refs...)...)
	}
	if node["type"] == "object" {
		properties := g.properties(node)
		for _, name := range slices.Sorted(maps.Keys(properties)) {
			if !isDraw(name) {
				below(name, properties[name].(object))
			}
		}
	}
	if inner := objectIn(node, "items"); inner != nil {
		below("[]", inner)
	}
	if inner := objectIn(node, "additionalProperties"); inner != nil {
		below("*", inner)
	}
	return all
}

func (g grammar) isLeaf(f field) bool { return g.fields(f, f.schema) == nil }

// words has what a field of some name may say, where the schema takes any text or number.
var words = map[string][]any{
	"software": {"knot", "bind", "dnsmasq"}, "base": {"knot", "bind"}, "site": {"north", "south"},
	"upstream": {"cache", "pool", "unidentified"}, "owner": {"ann", "bob"}, "owners": {"bank"},
	"name": {"east"}, "id": {"later"},
	"assumed": {"upstream", "drop-ins", "path"}, "except": {"offline", "clock", "read-only-state"},
	"when_read_only": {"continues"}, "when_all_revoked": {"stays-bogus"}, "failed_probe": {"leaves-cache"},
	"after_pause": {"forgotten"}, "algorithms": {"RSASHA256"}, "bits": {1024, 1536}, "tag": {3613},
	"dnskey": {"257 3 15 l02Woi0iS8Aa25FQkUd9RMzZHJpBoRQwAQEX1SxZJA4="},
	"ds":     {"3613 15 2 3aa5ab37efce57f737fc1627013fee07bdf241bd10f3b1964ab55c78e79a304b"},
}

// draw returns a value for a field of some name. No number, share or time that it draws is anybody's default.
func (g grammar) draw(random *rand.Rand, name string, node object) any {
	ref, _ := node["$ref"].(string)
	kind := node["type"]
	if kinds, several := kind.([]any); several {
		kind = kinds[0]
	}
	switch choices := listIn(node, "anyOf"); {
	case words[name] != nil && kind == "array":
		return []any{oneOf(random, words[name]...)}
	case words[name] != nil:
		return oneOf(random, words[name]...)
	case strings.HasSuffix(ref, "/time"):
		return fmt.Sprintf("%dd7m", 1+random.IntN(119))
	case strings.HasSuffix(ref, "/date"):
		return "2025-01-02"
	case strings.HasSuffix(ref, "/duration"):
		return oneOf(random, "7s", "1h7m", "30h7m", "100h7m", "400h7m")
	case strings.HasSuffix(ref, "/share"):
		return fmt.Sprintf("%d%%", oneOf(random, 1, 7, 33, 60))
	case kind == "object":
		return g.drawObject(random, node)
	case ref != "":
		return g.draw(random, name, g.target(ref))
	case choices != nil && random.IntN(8) == 0:
		return g.draw(random, name, oneOf(random, choices...).(object))
	case choices != nil:
		return g.draw(random, name, choices[0].(object))
	case node["enum"] != nil:
		return oneOf(random, listIn(node, "enum")...)
	case kind == "array":
		return []any{g.draw(random, name, objectIn(node, "items"))}
	case kind == "boolean":
		return random.IntN(2) == 0
	case kind == "integer" || kind == "number":
		return oneOf(random, 2, 7, 701, 1301, 9001)
	case kind == "string":
		return oneOf(random, "K0", "K1", "K2", "K3")
	}
	return node["const"]
}

// drawObject gives what is required, and at times more.
func (g grammar) drawObject(random *rand.Rand, node object) object {
	required, drawn := listIn(node, "required"), object{}
	if ways := slices.Concat(listIn(node, "oneOf"), listIn(node, "anyOf")); ways != nil {
		required = slices.Concat(required, listIn(oneOf(random, ways...).(object), "required"))
	}
	properties := g.properties(node)
	for _, name := range slices.Sorted(maps.Keys(properties)) {
		if slices.Contains(required, any(name)) || random.IntN(1+len(properties)) == 0 {
			drawn[name] = g.draw(random, name, properties[name].(object))
		}
	}
	return drawn
}

// set gives a field a drawn value in what holds its path from some depth on. It takes any series of ZSKs, the last
// of any other list, and the entry "K3" or "own" of a map.
func (g grammar) set(random *rand.Rand, in any, f field, depth int) any {
	if depth == len(f.path) {
		return g.draw(random, f.path[depth-1], f.schema)
	}
	name := f.path[depth]
	if name == "[]" {
		list, _ := in.([]any)
		if list == nil {
			list = []any{in}
		}
		i := len(list) - 1
		if f.path[depth-1] == "zsk" {
			i = random.IntN(len(list))
		}
		list[i] = g.set(random, list[i], f, depth+1)
		return list
	}
	holder, exists := in.(object)
	if !exists || depth > 1 && random.IntN(4) == 0 {
		holder = g.drawObject(random, f.parents[depth])
	}
	if name == "*" {
		name = map[string]string{"keys": "K3", "profiles": "own"}[f.path[0]]
	}
	holder[name] = g.set(random, holder[name], f, depth+1)
	return holder
}
