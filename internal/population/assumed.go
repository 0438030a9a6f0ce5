package population

import (
	"encoding/binary"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/value"
)

// An assumption is a field whose default stands in for input that nobody had. An importer names
// such fields in a row's "assumed", and each stops counting once the row gives that field.
type assumption struct {
	name string
	// field is fieldCount if no field can settle it.
	field int
	// hopeful is set if a resolver may validate only because of it.
	hopeful bool
	// defaults are the ways to spell out what a hopeful one assumes.
	defaults []value.Node
	// sentence has a place for a number of resolvers.
	sentence string
}

var assumptions = []assumption{
	{"users", value.Users, false, nil,
		"For %s no users were given, so they count as one user each. Give users to weigh them."},
	{"updates", value.Updates, true, []value.Node{{Shape: value.Scalar, Text: "automatic"}},
		"For %s no state was read, and RFC 5011 is assumed to work there. Import the state."},
	{"upstream", value.Upstream, true, []value.Node{{Shape: value.Scalar, Text: "none"}, {Shape: value.Sequence}},
		"For %s no forwarder was identified, so a fault there may not show. Give upstream."},
	// The gate asks no reason for these. The first is unknown once it needs a new key, and the second is usual.
	{"learned", value.Learned, false, nil,
		"For %s no state was read, so the keys that sign today are taken to be trusted there. Import the state."},
	{"drop-ins", value.FieldCount, false, nil,
		"For %s the program reads a whole directory, and the copy is taken to have all of its files."},
}

// isDefault reports whether a stored value of its field is one of its defaults.
func (a *assumption) isDefault(stored string) bool {
	return stored != "" && slices.ContainsFunc(a.defaults, func(value value.Node) bool {
		encoded, err := encodeValue(a.field, &value)
		return err == nil && encoded == stored
	})
}

// assumedIn returns the assumptions that hold for the encoded fields of a row or a group.
func assumedIn(encoded string) (names []string) {
	var given [value.FieldCount + 1]bool
	var listed value.Node
	for f, stored := range value.Cells(encoded) {
		if f < value.FieldCount {
			given[f] = true
		}
		if f == value.Assumed {
			listed, _ = value.DecodeCell(f, stored) // A damaged value is reported when it is bound.
		}
	}
	for _, a := range assumptions {
		if !given[a.field] && slices.ContainsFunc(listed.Children,
			func(n value.Node) bool { return n.Text == a.name }) {
			names = append(names, a.name)
		}
	}
	return names
}

// unmarked returns what a row lists as assumed, without the marks that only an update heeds.
func (v *fieldValues) unmarked() []string {
	return slices.DeleteFunc(v.names(value.Assumed), func(name string) bool {
		return name == UndatedMark || name == LoggedMark || name == SignalMark
	})
}

// takeMark takes one of those marks out of a row's list, and reports whether it was there.
func (v *fieldValues) takeMark(mark string) bool {
	listed := v.names(value.Assumed)
	if !slices.Contains(listed, mark) {
		return false
	}
	v[value.Assumed] = ""
	if rest := slices.DeleteFunc(listed, func(name string) bool { return name == mark }); len(rest) > 0 {
		v.set(value.Assumed, listOfNames(rest))
	}
	return true
}

// unassumed reports whether a row has lost a hopeful assumption, and gives no value in its place.
func unassumed(was, is *fieldValues) bool {
	before, after := assumedIn(was.encode()), assumedIn(is.encode())
	return slices.ContainsFunc(assumptions, func(a assumption) bool {
		return a.hopeful && is[a.field] == "" && slices.Contains(before, a.name) && !slices.Contains(after, a.name)
	})
}

// countAssumed counts rows by the assumptions that hold for them. It returns nil if there are none.
func countAssumed(rows []row, listed *column) map[string]int {
	if len(listed.values) == 0 {
		return nil
	}
	counts, known := map[string]int{}, map[string][]string{}
	for _, r := range rows {
		names, ok := known[r.cells]
		if !ok {
			names = assumedIn(r.cells)
			known[r.cells] = names
		}
		for _, name := range names {
			counts[name]++
		}
	}
	return counts
}

func (m *Manifest) assumedCounts() map[string]int {
	counts := map[string]int{}
	for _, g := range m.Groups {
		for _, name := range assumedIn(string(g.Fields)) {
			counts[name] += g.Count
		}
	}
	for _, c := range m.Inventory {
		for name, rows := range c.Assumed {
			counts[name] += rows
		}
	}
	return counts
}

// Assumptions has a sentence for each thing that was assumed for want of input.
func (m *Manifest) Assumptions() (sentences []string) {
	counts := m.assumedCounts()
	for _, a := range assumptions {
		if counts[a.name] > 0 {
			sentences = append(sentences, fmt.Sprintf(a.sentence, display.Plural(counts[a.name], "resolver")))
		}
	}
	return sentences
}

// Guessed reports whether some resolver may validate only because of an assumption.
func (m *Manifest) Guessed() bool {
	counts := m.assumedCounts()
	return slices.ContainsFunc(assumptions, func(a assumption) bool { return a.hopeful && counts[a.name] > 0 })
}

// assumedForwarders has a bit for each behaviour of an opaque resolver. It is set for a candidate that assumes
// the upstream, and so stands for a fault of the forwarder and not of the resolver.
func (d *drawing) assumedForwarders() (bits uint64) {
	candidates, behaviour := d.field(value.Candidates), 0
	upstream := slices.IndexFunc(assumptions, func(a assumption) bool { return a.field == value.Upstream })
	for i := range int(candidates.count) {
		c := d.child(candidates, i)
		if !c.given() {
			continue
		}
		names := d.child(c, value.Assumed-value.Software)
		for j := range int(names.count) {
			if name := d.child(names, j); name.given() && int(name.value) == upstream {
				bits |= 1 << behaviour
			}
		}
		behaviour++
	}
	return bits
}

// settleUnanswered makes the rows of one file opaque that say neither what they run nor how they update, if the
// file asks for the software. The default, a flawless RFC 5011 resolver, must not stand in for a missing answer.
func settleUnanswered(batches [][]row, asked bool) {
	cell := string(value.AppendCell(nil, value.Updates, opaqueValue))
	parallel.For(len(batches), func(b int) {
		for i := range batches[b] {
			r := &batches[b][i]
			r.unanswered = asked && r.given&(1<<value.Software|1<<value.Updates) == 0
			if r.unanswered {
				r.cells += cell
			}
		}
	})
}

// opaqueValue is how "updates: opaque" is stored.
var opaqueValue = string(binary.AppendVarint([]byte{byte(value.OpNumber)}, value.Opaque))
