package population

import (
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
)

// An assumption is a field whose default stands in for input that nobody had. An importer names
// such fields in a row's "assumed", and each stops counting once the row gives that field.
type assumption struct {
	name string
	bit  facts.Assumed
	// hopeful is set if a resolver may validate only because of it.
	hopeful bool
	// sentence has a place for a number of resolvers.
	sentence string
}

var assumptions = []assumption{
	{"users", facts.AssumedUsers, false,
		"For %s no users were given, so they count as one user each. Give users to weigh them."},
	{"updates", facts.AssumedUpdates, true,
		"For %s no state was read, or none with its hour, and RFC 5011 is assumed to work there. Import the state."},
	{"upstream", facts.AssumedUpstream, true,
		"For %s no forwarder was identified, so a fault there may not show. Give upstream."},
	// The gate asks no reason for these. The first is unknown once it needs a new key, and the second is usual.
	{"learned", facts.AssumedLearned, false,
		"For %s no state was read, so the keys that sign today are taken to be trusted there. Import the state."},
	{"drop-ins", facts.AssumedDropIns, false,
		"For %s the program reads a whole directory, and the copy is taken to have all of its files."},
	{"volume", facts.AssumedVolume, false,
		"For %s the users are assumed from the volume of queries at the root. Give users where you know them."},
	{"no-tcp", facts.AssumedNoTCP, false,
		"For %s no TCP was seen after a truncated reply, so it may be blocked. Capture every site again, with TCP."},
	{"anchor_refresh", facts.AssumedRefresh, false,
		"For %s a helper wrote the anchors, so they are known only if the state is kept. Give anchor_refresh."},
	// This one needs a reason, and naming the forwarder does not settle it.
	{"path", facts.AssumedPath, true,
		"For %s the way to the root is assumed, such as a forwarder's access rules or a single site. " +
			"Import whole copies, and capture every site."},
}

// unassumed reports whether a row has lost a hopeful assumption, and gives no value in its place.
func unassumed(was, is *value.Row) bool {
	kept := *is
	kept[value.Assumed] = was[value.Assumed]
	lost := facts.AssumedIn(was) & facts.AssumedIn(&kept) &^ facts.AssumedIn(is)
	return slices.ContainsFunc(assumptions, func(a assumption) bool { return a.hopeful && lost&a.bit != 0 })
}

// addAssumed counts the assumptions that hold for a row so many times. The counts may be nil, and none is zero.
func addAssumed(counts map[string]int, row *value.Row, times int) map[string]int {
	open := facts.AssumedIn(row)
	if open != 0 && counts == nil {
		counts = map[string]int{}
	}
	for _, a := range assumptions {
		if open&a.bit == 0 {
			continue
		}
		counts[a.name] += times
		if counts[a.name] <= 0 {
			delete(counts, a.name)
		}
	}
	return counts
}

func (m *Manifest) assumedCounts() map[string]int {
	counts := map[string]int{}
	for _, g := range m.Groups {
		addAssumed(counts, new(value.RowOf(string(g.Fields))), g.Count)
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

// assuming has a bit for each candidate of an opaque resolver, which is set if that assumes something. One that assumes
// the upstream stands for a fault of the forwarder, and not of the resolver.
func (d *drawing) assuming(what facts.Assumed) (bits uint64) {
	candidates, behaviour := d.field(value.Candidates), 0
	for i := range int(candidates.count) {
		c := d.child(candidates, i)
		if !c.given() {
			continue
		}
		names := d.child(c, value.Assumed-value.Software)
		for j := range int(names.count) {
			if name := d.child(names, j); name.given() && 1<<name.value == what {
				bits |= 1 << behaviour
			}
		}
		behaviour++
	}
	return bits
}
