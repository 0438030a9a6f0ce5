package facts

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/population/value"
)

// A doubt is a fact too: a sign of a fault that may have another explanation. It makes no resolver fail and lets none
// validate that the fault would stop, so it only ever adds a way. What a host's files leave in doubt is such a way
// already, among the candidates of its row.

var blockedPath = Fact{Field: value.TCP, Value: tcpBlocked}

// doubtsTCP reports whether the resolver may lack TCP although its row has it. Only a later value that is no guess
// lifts the doubt.
func (d *derivation) doubtsTCP() bool {
	if tcp := d.row[value.TCP]; d.tcpDoubt == nil || tcp == tcpOff || tcp == tcpBlocked {
		return false
	}
	known := d.latest[value.TCP]
	return known == nil || known.isGuess() || byRank(d.tcpDoubt, known) >= 0
}

// withLiftedDoubts keeps each doubt for its time. TCP is taken to be blocked a second after the value before the
// doubt. The value after it then changes that at some time between the two, which may also be at once.
func (d *derivation) withLiftedDoubts(events []event) []event {
	if d.tcpDoubt == nil {
		return events
	}
	var kept []event
	var before, doubt event
	for _, e := range events {
		if e.Field == fieldTCPDoubt {
			doubt = e
			continue
		}
		if e.Field == value.TCP && doubt.Fact != nil && doubt.at < e.at {
			if before.Fact == nil {
				before = event{e.Fact, min(doubt.at, d.start)}
				kept = append(kept, before)
			}
			if before.Value != tcpBlocked && e.Value != tcpBlocked {
				kept = append(kept, event{&blockedPath, before.at + 1})
			}
			doubt = event{}
		}
		if e.Field == value.TCP {
			before = e
		}
		kept = append(kept, e)
	}
	slices.SortStableFunc(kept, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	return kept
}
