package record

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// Check returns every violation that the calls show. They must end with a read of each run's
// journal and deletions. A run that is deleted must have had its journal read after its last write.
//
// It works in three stages. All the journals of a run that anybody saw must be prefixes of one chain.
// That chain is replayed against the rules for steps, seals and the gate, which gives the run's state
// after each entry. Last, each answer must fit one of those states, in an order that respects real time.
func Check(calls []*Call, script Script, truth Truth) []Violation {
	c := &checker{
		script: script, truth: truth, byNote: map[string]*Call{}, copies: map[write][]*Call{},
		runs: map[string]*history{},
	}
	c.checkGuests(calls)
	c.checkStudies(calls)
	calls = slices.DeleteFunc(slices.Clone(calls), func(call *Call) bool {
		return call.Run == "" || call.Kind.aboutStudy()
	})
	for _, call := range calls {
		c.gather(call)
	}
	for _, call := range calls {
		c.checkAlone(call)
	}
	if len(c.violations) > 0 {
		return c.violations // without one history, the later stages would only repeat these
	}

	names := slices.Sorted(maps.Keys(c.runs))
	for _, name := range names {
		c.replay(c.runs[name])
	}
	if len(c.violations) > 0 {
		return c.violations
	}

	for _, call := range calls {
		c.place(call)
	}
	for _, name := range names {
		c.checkOrder(c.runs[name])
	}
	return c.violations
}

type checker struct {
	script     Script
	truth      Truth
	byNote     map[string]*Call
	copies     map[write][]*Call
	runs       map[string]*history
	violations []Violation
}

// history is all that is known about one run.
type history struct {
	name      string
	known     time.Duration // when a client first learned that the run exists
	entries   []Entry       // the longest journal that was seen
	deletions []Deletion    // likewise
	states    []state       // states[n] holds after n entries; those of a deleted run go on past the last
	sightings []*sighting   // what the answers say about it
}

func (c *checker) broke(promise Promise, format string, args ...any) {
	c.violations = append(c.violations, Violation{promise, fmt.Sprintf(format, args...)})
}

func (c *checker) run(name string) *history {
	if c.runs[name] == nil {
		c.runs[name] = &history{name: name, known: never}
	}
	return c.runs[name]
}

func (c *checker) gather(call *Call) {
	if call.Note != "" {
		c.byNote[call.Note] = call
	}
	if call.Kind.Writes() {
		c.copies[call.write()] = append(c.copies[call.write()], call)
	}
	if call.Kind == Branch {
		c.run(call.Parent)
	}
	h := c.run(call.Run)
	if call.Outcome == Done && call.Kind != ReadDeletions {
		h.known = min(h.known, call.Answered)
	}
	if call.Journal != nil && len(call.Journal.Entries) > len(h.entries) {
		h.entries = call.Journal.Entries
	}
	if len(call.Deletions) > len(h.deletions) {
		h.deletions = call.Deletions
	}
}

// checkAlone checks what must hold of an answer whenever it was given.
func (c *checker) checkAlone(call *Call) {
	if call.Outcome == Broken {
		c.broke(OnlyTime, "%v", call)
	}
	if call.Journal != nil {
		for i, entry := range call.Journal.Entries {
			if other := c.runs[call.Run].entries[i]; entry.text != other.text {
				c.broke(OneChain, "%v saw %s, and another client %s", call, entry.text, other.text)
				break
			}
		}
	}
	if report := call.Report; report != nil {
		if report.Decision == "go" && !allGo(report.everyPhase()) {
			c.broke(Gated, "%v is a go, but not in every phase", call)
		}
		for _, p := range report.everyPhase() {
			if sum := p.Validates + p.Fails + p.Unknown; sum != report.Resolvers {
				c.broke(Counted, "%v counts %d of %d resolvers in %s", call, sum, report.Resolvers, p.Step)
			}
		}
	}
	if e := call.Export; e != nil && (e.Distinct != e.Rows || e.Validates+e.Fails+e.Unknown != e.Rows) {
		c.broke(Counted, "%v has %+v", call, *e)
	}
}
