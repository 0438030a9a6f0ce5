package engine

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/load"
	"halvard.example/rollcall/internal/root"
)

// A settlement changes cut-offs only in the spans that it watches. Most resolvers
// have no attempt there, and nor has any cache above them, so what it finds cannot
// touch them. The pass that tests it is therefore divided in two:
//
//   - The first half comes before the settlement. It judges the untouched resolvers,
//     and pauses the others at their first watched attempt.
//   - The second half takes those others up from there, as the settlement does.
//
// The sum of the halves is a whole pass. While further settlements keep within the
// same spans, only the second half is repeated.

// half says which part of a pass to compute.
type half uint8

const (
	wholePass half = iota
	firstHalf
	secondHalf
)

// division is a rehearsal's record of its latest first half.
type division struct {
	key              Key
	watched, counted load.Spans
	cutoffs          load.Cutoffs
	found            *findings
}

// divisionKey is the hash of all that decides a first half, which the watched cut-offs do not.
func (r *Rehearsal) divisionKey(watched load.Spans) Key {
	outside, hash := r.guess, sha256.New()
	outside.Cutoffs = outside.Cutoffs.Replace(watched, make(load.Cutoffs, len(watched)))
	_, _ = fmt.Fprintln(hash, r.firstPhase, watched, sha256.Sum256(outside.Encode(root.Span{To: root.Never})))
	return Key(hash.Sum(nil))
}

func (d *division) unwatched(x wrongSecond) bool {
	watched, _ := root.Within(d.watched[x.lane], x.second)
	return !watched
}

// divide orders a first half for the settlements that are due, unless the last one will do.
func (r *Rehearsal) divide(wrong []wrongSecond) {
	if r.division != nil && !slices.ContainsFunc(wrong, r.division.unwatched) {
		r.beginSettlement()
		return
	}
	watched := make(load.Spans, len(r.suspected))
	for _, wrong := range r.unsettled {
		watched = watched.Union(r.chooseWatch(wrong))
	}
	r.division = &division{key: r.divisionKey(watched), watched: watched, counted: r.suspected, cutoffs: r.guess.Cutoffs}
	r.orderHalf(firstHalf)
}

func (r *Rehearsal) orderHalf(which half) {
	r.order(orders{Units: r.job.Shards(), Watched: r.division.watched, Pass: &passOrders{
		Survey: load.Survey{Bounds: true, Daily: true, Counted: r.division.counted, Columns: r.columns},
		Judge:  true, FirstPhase: r.firstPhase, Half: which,
	}})
}

func (r *Rehearsal) acceptHalf(done *passOrders, found *findings) {
	if done.Half == firstHalf {
		r.division.found = found
		r.beginSettlement()
		return
	}
	first := *r.division.found
	first.Audit = first.Audit.Moved(r.division.cutoffs, r.guess.Cutoffs)
	found.add(&first)
	r.acceptPass(done, found)
}
