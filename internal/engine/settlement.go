package engine

import (
	"slices"

	"halvard.example/rollcall/internal/load"
	"halvard.example/rollcall/internal/model"
	"halvard.example/rollcall/internal/root"
)

// Limits on moving in step. Past them, a gathering is quicker.
const (
	mostKnownMoments = 1000
	mostSteps        = 12000
	mostCutoffBytes  = 256 << 10
)

// shortLull is the longest wait for a shaken resolver that needs no forecast of the others.
const shortLull = 30

// patientSettlements is how many settlements may take short cuts. The later ones gather everything in one place.
const patientSettlements = 4

// settlement leads the rounds that find better cut-offs for some wrong seconds.
// It need not find the right ones: the next pass tests them.
type settlement struct {
	*rationer
	wrong []wrongSecond
	// contested holds the moments at which a lane was overloaded under the old cut-offs.
	contested []model.Moment
	steps     int
}

// settle orders the settlements that the wrong seconds call for. Starved lanes and storms are taken apart.
func (r *Rehearsal) settle(wrong []wrongSecond) {
	perLane := countByLane(wrong)
	var chronic, stormy []wrongSecond
	for _, x := range wrong {
		if perLane[x.lane] > mostKnownMoments || r.settlements >= patientSettlements {
			chronic = append(chronic, x)
		} else {
			stormy = append(stormy, x)
		}
	}
	r.better, r.unsettled = r.guess.Cutoffs, slices.DeleteFunc([][]wrongSecond{chronic, stormy}, func(w []wrongSecond) bool { return len(w) == 0 })
	r.beginSettlement()
}

func countByLane(wrong []wrongSecond) map[model.Lane]int {
	counts := map[model.Lane]int{}
	for _, x := range wrong {
		counts[x.lane]++
	}
	return counts
}

func (r *Rehearsal) beginSettlement() {
	wrong, tired := r.unsettled[0], r.last != nil && r.last.steps >= mostSteps
	s := &settlement{rationer: newRationer(r.job.world, r.chooseWatch(wrong)), wrong: wrong}
	r.last, r.unsettled = s, r.unsettled[1:]
	for _, x := range wrong {
		s.contested = append(s.contested, x.lane.Moment(x.second))
	}
	for lane, cutoffs := range r.guess.Cutoffs {
		for _, cutoff := range cutoffs {
			if inside, _ := root.Within(s.watched[lane], int64(cutoff.Second)); inside && len(s.contested) <= mostSteps {
				s.contested = append(s.contested, model.Lane(lane).Moment(int64(cutoff.Second)))
			}
		}
	}
	slices.Sort(s.contested)
	s.contested = slices.Compact(s.contested)

	// Every step carries all cut-offs, so many of them make each one slow.
	starved := countByLane(wrong)[wrong[0].lane] > mostKnownMoments
	brief := !starved && len(s.contested) <= mostSteps/3 && len(r.encoded) <= mostCutoffBytes
	if brief && !tired && r.job.Shards() >= r.job.large {
		r.orderStep(s.contested[0], false)
	} else {
		r.order(orders{Units: r.job.Shards(), Watched: s.watched, RollCall: true})
	}
}

// adopt takes what a settlement found. After the last, it orders the test of the new guess.
func (r *Rehearsal) adopt(watched load.Spans, settled load.Cutoffs) {
	if r.better = r.better.Replace(watched, settled); len(r.unsettled) > 0 {
		r.beginSettlement()
		return
	}
	r.guess.Cutoffs = r.better
	if r.background != nil { // a settlement of the sample's guess, before any test, does not count
		r.settlements++
	}
	r.testGuess(true)
}

func (r *Rehearsal) orderStep(open model.Moment, forecast bool) {
	s := r.last
	s.steps++
	step := &stepOrders{Open: open, Settled: s.cutoffs.Encode(root.Span{To: root.Never}), Forecast: forecast}
	r.order(orders{Units: r.job.Shards(), Watched: s.watched, Step: step})
}

// acceptStep decides the open moment, and picks the next at which a lane may be overloaded.
func (r *Rehearsal) acceptStep(done *stepOrders, found *stepFindings) {
	s, stirred := r.last, found.Stirring > 0
	for lane, draws := range found.Draws {
		if !done.Forecast && s.decide(model.Lane(lane), done.Open.Second(), draws) {
			stirred = true
		}
	}
	var next model.Moment
	switch {
	case stirred:
		next = s.watchedAfter(done.Open)
	case done.Forecast || found.NextShaken != 0 && found.NextShaken.Second() < done.Open.Second()+shortLull:
		next = s.nextContested(done.Open, found)
	default:
		r.orderStep(done.Open, true)
		return
	}
	if next != model.Never && s.steps < mostSteps {
		r.orderStep(next, false)
		return
	}
	r.adopt(s.watched.Clip(root.Span{To: next.Second()}), s.cutoffs)
}

// crowded reports whether so many attempts at a moment would half fill a lane, if they all went there.
func (s *settlement) crowded(moment model.Moment, attempts int64) bool {
	for lane := range model.Lane(s.world.Lanes()) {
		if capacity := s.world.Capacity(lane); lane.Moment(moment.Second()) == moment && capacity > 0 && attempts > capacity/2 {
			return true
		}
	}
	return false
}

// watchedAfter returns the first later moment at which any lane is watched.
func (s *settlement) watchedAfter(moment model.Moment) model.Moment {
	next := model.Never
	for lane := range model.Lane(len(s.watched)) {
		second := moment.Second()
		if lane.Moment(second) <= moment {
			second++
		}
		if inside, until := root.Within(s.watched[lane], second); !inside {
			second = until
		}
		next = min(next, lane.Moment(second))
	}
	return next
}

func (s *settlement) nextContested(open model.Moment, found *stepFindings) model.Moment {
	next := model.Never
	if i, _ := slices.BinarySearch(s.contested, open+1); i < len(s.contested) {
		next = s.contested[i]
	}
	if found.NextShaken != 0 {
		next = min(next, found.NextShaken)
	}
	for moment, attempts := range found.Forecast {
		if moment < next && s.crowded(moment, attempts) {
			next = moment
		}
	}
	return next
}

func (r *Rehearsal) acceptRollCall(involved map[int]load.Members) {
	var resolvers int
	byShard := make([]load.Members, r.job.Shards())
	for shard, members := range involved {
		byShard[shard], resolvers = members, resolvers+members.Len()
	}
	var segments []root.Span
	rest := r.last.watched.Hull()
	for _, cut := range r.chooseCuts(resolvers) {
		if cut > rest.From+runUp {
			segments, rest.From = append(segments, root.Span{From: rest.From, To: cut}), cut
		}
	}
	segments = append(segments, rest)
	r.order(orders{Units: len(segments), Watched: r.last.watched, Gather: &gatherOrders{byShard, segments}})
}

// chooseCuts returns where a gathering's segments start. The first attempt
// shares the work evenly. Later ones cut only after a lull, where that attempt was right.
func (r *Rehearsal) chooseCuts(resolvers int) (cuts []int64) {
	const mostSegments, lull = 32, 2 * 24 * 3600
	if r.settlements >= patientSettlements {
		return nil
	}
	seconds := make([]int64, len(r.last.wrong))
	for i, x := range r.last.wrong {
		seconds[i] = x.second
	}
	slices.Sort(seconds)
	// Each segment starts every resolver anew, so it must have enough to do.
	least := max(len(seconds)/mostSegments, resolvers/2, 1)
	for i := least; i < len(seconds); i++ {
		if r.settlements == 0 || seconds[i]-seconds[i-1] > lull {
			cuts, i = append(cuts, seconds[i]), i+least
		}
	}
	return cuts
}

func (r *Rehearsal) acceptGathering(settled map[int][]byte) error {
	parts := make([][]byte, len(settled))
	for segment := range parts {
		parts[segment] = settled[segment]
	}
	cutoffs, err := load.DecodeCutoffs(len(r.guess.Cutoffs), parts...)
	if err == nil {
		r.adopt(r.last.watched, cutoffs)
	}
	return err
}
