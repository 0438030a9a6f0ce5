package engine

import (
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// patientSettlements is how many settlements may take short cuts. The later ones gather everything.
const patientSettlements = 4

// settlement leads the rounds that find better cut-offs for some wrong seconds.
// It need not find the right ones: the next pass tests them.
type settlement struct {
	watched load.Spans
	// cutoffs holds what the steps have decided so far.
	cutoffs load.Cutoffs
	// contested holds the seconds in which a lane was overloaded under the old cut-offs.
	contested []int64
	steps     int
	// deviations is how far the bands of the open window reach.
	deviations int64
}

// settle orders the settlements that the wrong seconds call for. Starved sites and storms are taken apart.
// Storms come first, because they move more of a starved site's resolvers than it does of theirs.
func (r *Rehearsal) settle(wrong []wrongSecond) {
	starved := starvedSites(wrong)
	var chronic, stormy []wrongSecond
	for _, x := range wrong {
		if starved[x.lane.Site()] || r.settlements >= patientSettlements {
			chronic = append(chronic, x)
		} else {
			stormy = append(stormy, x)
		}
	}
	r.unsettled = slices.DeleteFunc([][]wrongSecond{stormy, chronic}, func(w []wrongSecond) bool { return len(w) == 0 })
	r.divide(wrong)
}

// starvedSites returns those with a lane whose wrong seconds are too scattered to be worth a window each.
func starvedSites(wrong []wrongSecond) map[int]bool {
	// A window takes about as long as gathering so many attempts. A few are cheaper than starting every resolver in one place.
	const fewWindows, crowd = 100, 10_000
	var lanes [2 * plan.MaxSites]struct{ windows, attempts, until int64 }
	for _, x := range wrong {
		l := &lanes[x.lane]
		if l.attempts += x.attempts; x.second >= l.until || x.second < l.until-windowLength {
			l.windows, l.until = l.windows+1, x.second+windowLength
		}
	}
	starved := map[int]bool{}
	for lane, l := range lanes {
		if l.windows > fewWindows && l.attempts < crowd*l.windows || l.windows > mostSteps/4 {
			starved[resolver.Lane(lane).Site()] = true
		}
	}
	return starved
}

func (r *Rehearsal) beginSettlement() {
	wrong, tired := r.unsettled[0], r.last != nil && r.last.steps >= mostSteps
	s := &settlement{watched: r.chooseWatch(wrong), cutoffs: make(load.Cutoffs, len(r.guess.Cutoffs))}
	r.last, r.unsettled = s, r.unsettled[1:]
	for _, x := range wrong {
		s.contested = append(s.contested, x.second)
	}
	for lane, cutoffs := range r.guess.Cutoffs {
		for _, cutoff := range cutoffs {
			if inside, _ := keyset.Within(s.watched[lane], int64(cutoff.Second)); inside {
				s.contested = append(s.contested, int64(cutoff.Second))
			}
		}
	}
	slices.Sort(s.contested)
	s.contested = slices.Compact(s.contested)

	// Every step carries all cut-offs, so many of them make each one slow.
	const mostCutoffBytes = 256 << 10
	brief := len(starvedSites(wrong)) == 0 && len(r.encoded) <= mostCutoffBytes && r.settlements < patientSettlements
	if brief && !tired && r.job.Shards() >= r.job.large {
		r.openWindow(s.contested[0])
	} else {
		r.order(orders{Units: r.job.Shards(), Watched: s.watched, RollCall: true})
	}
}

// adopt takes what a settlement found. After the last, it orders the test of the new guess.
func (r *Rehearsal) adopt(watched load.Spans, settled load.Cutoffs) {
	if r.guess.Cutoffs = r.guess.Cutoffs.Replace(watched, settled); len(r.unsettled) > 0 {
		r.encoded = r.guess.Encode(keyset.Span{To: r.job.world.End})
		r.beginSettlement()
		return
	}
	if r.background != nil { // a settlement of the sample's guess, before any test, does not count
		r.settlements++
	}
	r.testGuess(true)
}

func (r *Rehearsal) acceptRollCall(involved map[int]load.Members) {
	byShard := make([]load.Members, r.job.Shards())
	for shard, members := range involved {
		byShard[shard] = members
	}
	r.order(orders{Units: 1, Watched: r.last.watched, Gather: &gatherOrders{byShard}})
}

func (r *Rehearsal) acceptGathering(settled []byte) error {
	cutoffs, err := load.DecodeCutoffs(len(r.guess.Cutoffs), settled)
	if err == nil {
		r.adopt(r.last.watched, cutoffs)
	}
	return err
}
