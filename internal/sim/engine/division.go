package engine

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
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
// same spans, only the second half is repeated. Where a few small lanes are
// likely to need that, the very first pass is divided.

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

// divisionKey is the hash of all that decides a first half, which the watched cut-offs and pressure do not.
func (r *Rehearsal) divisionKey(watched load.Spans) Key {
	outside, hash := r.guess, sha256.New()
	outside.Cutoffs = outside.Cutoffs.Replace(watched, make(load.Cutoffs, len(watched)))
	outside.Pressure = outside.Pressure.Outside(watched, r.job.world.End)
	_, _ = fmt.Fprintln(hash, r.firstPhase, watched, sha256.Sum256(outside.Encode(keyset.Span{To: keyset.Never})))
	return Key(hash.Sum(nil))
}

func (d *division) unwatched(x wrongSecond) bool {
	watched, _ := keyset.Within(d.watched[x.lane], x.second)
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
	r.orderDivision(watched)
}

// smallLanes returns all the open time of the lanes whose overload a sample would not show.
// It returns none if their sites have most of the resolvers, since little would be left for a first half.
func (r *Rehearsal) smallLanes() load.Spans {
	w := r.job.world
	small, shares := make(load.Spans, w.Lanes()), int64(0)
	for i, site := range w.Sites {
		var share int64
		for transport := range keyset.Transports {
			if lane := resolver.LaneOf(i, transport); w.Capacity(lane) > 0 && w.Capacity(lane) < leastSampledCapacity {
				small[lane], share = []keyset.Span{{From: r.open().From, To: w.End}}, site.Share
			}
		}
		shares += share
	}
	if shares > draw.Billion/2 || r.open().From == w.End {
		clear(small)
	}
	return small
}

func (r *Rehearsal) orderDivision(watched load.Spans) {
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
		if r.division.found = found; len(r.unsettled) > 0 {
			r.beginSettlement()
		} else {
			r.orderHalf(secondHalf)
		}
		return
	}
	first := *r.division.found
	first.Audit = first.Audit.Moved(r.division.cutoffs, r.guess.Cutoffs)
	found.add(&first)
	r.acceptPass(done, found)
}
