package sweep

import (
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// An editor makes the settings of one variant. Since they are its label, none may undo another.
type editor struct {
	// making names the setting at hand, and made the one that wrote each value.
	making string
	made   map[*yaml.Node]string
}

func newEditor() *editor { return &editor{made: map[*yaml.Node]string{}} }

// setter names a setting that wrote a value or a part of it. It is empty if none did.
func (e *editor) setter(node *yaml.Node) string {
	if node == nil {
		return ""
	}
	name := e.made[node]
	for i := 0; name == "" && i < len(node.Content); i++ {
		name = e.setter(node.Content[i])
	}
	return name
}

func variedTwice(first, second string) error {
	return fault.BadInputf("%s and %s vary the same value", first, second).WithFix("leave one of them out")
}

// overwrite puts a text in the place of a value.
func overwrite(node *yaml.Node, text string) {
	comment := node.LineComment
	*node = *scalar(text)
	node.LineComment = comment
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
func (e *editor) vary(root *yaml.Node, s Setting) error {
	e.making = s.Name
	write := to(s.Value)
	if isShift(s.Value) && !isSigned(s.Name) {
		write = shiftBy(s.Value)
	}
	section, rest, _ := strings.Cut(s.Name, ".")
	for name, entry := range ownNames {
		if named := field(root, name); named != nil && named == field(root, section) && rest != "" {
			return e.setInEntry(named, entry, rest, write)
		}
	}
	return e.set(root, s.Name, write)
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
func (e *editor) setInEntry(named *yaml.Node, entry, path string, write rewrite) error {
	var names []string
	for pair := range slices.Chunk(named.Content, 2) {
		names = append(names, pair[0].Value)
	}
	if i, rest := longestName(names, path); i >= 0 {
		return e.set(named.Content[2*i+1], rest, write)
	}
	name, _, _ := strings.Cut(path, ".")
	if field(named, name) == nil {
		return input.Unknown(entry, name, names)
	}
	return e.set(named, path, write)
}

// set rewrites the field at a path. It adds the names that a map lacks.
func (e *editor) set(node *yaml.Node, path string, write rewrite) error {
	name, rest, _ := strings.Cut(path, ".")
	switch mix := field(node, "mix"); {
	case path == "" && e.setter(node) != "":
		return variedTwice(e.setter(node), e.making)
	case path == "":
		value, err := write(node.Value)
		overwrite(node, value)
		e.made[node] = e.making
		return err
	case mix != nil && name != "mix":
		return e.setInMix(mix, path, write)
	case node.Kind == yaml.SequenceNode:
		i, rest, err := item(node, path)
		if err != nil {
			return err
		}
		return e.set(node.Content[i], rest, write)
	case node.Kind != yaml.MappingNode:
		return fault.BadInputf("the value %s has no part %s", input.Quote(node.Value), input.Quote(name)).
			WithFix("to vary a share, write the field as a mix first")
	}
	if field(node, name) == nil {
		node.Content = append(node.Content, scalar(name), &yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle})
	}
	return e.set(field(node, name), rest, write)
}

// setInMix gives one choice of a mix a new share.
func (e *editor) setInMix(mix *yaml.Node, path string, write rewrite) error {
	chosen, rest, err := item(mix, path)
	if err != nil {
		return err
	}
	if rest != "" && rest != "share" {
		return e.set(mix.Content[chosen], rest, write)
	}
	value, err := write("")
	if err != nil {
		return err
	}
	share, err := input.ParseShare(value)
	if err != nil {
		return err
	}
	if err := e.set(mix.Content[chosen], "share", to(input.FormatShare(share))); err != nil {
		return err
	}
	return e.shareOutRest(mix)
}

// shareOutRest gives what the settings leave of a mix to its other choices, which keep their proportions.
func (e *editor) shareOutRest(mix *yaml.Node) error {
	var others []*yaml.Node
	var weights []int64
	var weightLeft int64
	left := input.Whole
	for _, choice := range mix.Content {
		node := field(choice, "share")
		if node == nil { // Another setting has replaced the choice, which the population's reader will refuse.
			continue
		}
		share, _ := input.ParseShare(node.Value) // The population's reader judges it.
		if e.made[node] != "" {
			left -= share
			continue
		}
		others, weights = append(others, node), append(weights, share)
		weightLeft += share
	}
	if left < 0 || left > 0 && len(others) == 0 {
		return fault.BadInputf("the shares that are set in one mix add up to %s", input.FormatShare(input.Whole-left)).
			WithFix("vary fewer of them, and the others take the rest")
	}
	for i, node := range others {
		part := left * weights[i] / max(weightLeft, 1)
		left, weightLeft = left-part, weightLeft-weights[i]
		overwrite(node, input.FormatShare(part))
	}
	return nil
}
