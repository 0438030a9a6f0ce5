package engine

import (
	"slices"

	"halvard.example/rollcall/internal/draw"
	"halvard.example/rollcall/internal/load"
	"halvard.example/rollcall/internal/model"
	"halvard.example/rollcall/internal/root"
)

// Limits on moving in step. Past them, a gathering is quicker.
const (
	mostKnownMoments = 1000
	mostSteps        = 4000
	mostCutoffBytes  = 64 << 10
)

// settlement leads the rounds that find better cut-offs. It need not find the right ones: the next pass tests them.
type settlement struct {
	*rationer
	wrong []wrongSecond
	// contested holds the moments still to come at which a lane was overloaded under the old cut-offs.
	contested []model.Moment
	steps     int
	// split is set if a gathering may cut time into segments.
	split bool
}

// settle orders a settlement's first round.
func (r *Rehearsal) settle(wrong []wrongSecond) {
	watched := r.chooseWatch(wrong)
	s := &settlement{rationer: newRationer(r.job.world, watched), wrong: wrong, split: r.last == nil || 2*len(wrong) <= len(r.last.wrong)}
	for _, x := range wrong {
		s.contested = append(s.contested, x.lane.Moment(x.second))
	}
	for lane, cutoffs := range r.guess.Cutoffs {
		for _, cutoff := range cutoffs {
			if inside, _ := root.Within(watched[lane], int64(cutoff.Second)); inside {
				s.contested = append(s.contested, model.Lane(lane).Moment(int64(cutoff.Second)))
			}
		}
	}
	slices.Sort(s.contested)
	s.contested = slices.Compact(s.contested)

	brief := len(s.contested) <= mostKnownMoments && len(r.encoded) <= mostCutoffBytes && (r.last == nil || r.last.steps < mostSteps)
	r.last = s
	if brief && r.job.Shards() >= r.job.leastShardsInStep {
		r.orderStep(s.contested[0], false)
	} else {
		r.order(orders{Units: r.job.Shards(), Watched: watched, RollCall: true})
	}
}

func (r *Rehearsal) orderStep(open model.Moment, forecast bool) {
	s := r.last
	s.steps++
	step := &stepOrders{Open: open, Settled: s.cutoffs.Encode(root.Span{To: root.Never}), Forecast: forecast}
	r.order(orders{Units: r.job.Shards(), Watched: s.watched, Step: step})
}

// acceptStep decides the open moment, and picks the next at which a lane may be overloaded.
func (r *Rehearsal) acceptStep(done *stepOrders, found *stepFindings) {
	s, stirred := r.last, found.Stirring
	for lane, draws := range found.Draws {
		if !done.Forecast && s.decide(model.Lane(lane), done.Open.Second(), draws) {
			stirred = true
		}
	}
	next := model.Never
	switch {
	case stirred:
		next = s.watchedAfter(done.Open)
	case found.NextShaken != 0 || done.Forecast:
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

// crowded reports whether so many attempts at a moment, shared among the sites, would half fill one.
func (s *settlement) crowded(moment model.Moment, attempts int64) bool {
	for lane := range model.Lane(s.world.Lanes()) {
		expected := attempts * s.world.Sites[lane.Site()].Share / draw.Billion
		if capacity := s.world.Capacity(lane); lane.Moment(moment.Second()) == moment && capacity > 0 && expected > capacity/2 {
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

// acceptRollCall cuts the watched time into segments with about the same number of wrong seconds.
func (r *Rehearsal) acceptRollCall(involved map[int]load.Members) {
	// Each segment starts every resolver anew, which costs about as much as this many attempts.
	const attemptsPerStart, mostSegments = 20, 64
	s := r.last
	var resolvers, attempts int64
	byShard := make([]load.Members, r.job.Shards())
	for shard, members := range involved {
		byShard[shard] = members
		resolvers += int64(members.Len())
	}
	for _, x := range s.wrong {
		attempts += x.attempts
	}
	count := 1
	if s.split {
		count = int(min(max(attempts/(attemptsPerStart*resolvers+1), 1), mostSegments))
	}
	var segments []root.Span
	rest := s.watched.Hull()
	for i := 1; i < count; i++ {
		if cut := s.contested[i*len(s.contested)/count].Second(); cut > rest.From+runUp {
			segments, rest.From = append(segments, root.Span{From: rest.From, To: cut}), cut
		}
	}
	segments = append(segments, rest)
	r.order(orders{Units: len(segments), Watched: s.watched, Gather: &gatherOrders{byShard, segments}})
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
