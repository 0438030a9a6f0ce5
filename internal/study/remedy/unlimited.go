package remedy

import (
	"context"
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// screened returns a report that says whether a trial is a go on one seed. Playing overload is the dear part of a
// rehearsal, so it first asks a root that drops nothing. That settles it, unless it is a go and some site is short.
func (s *search) screened(ctx context.Context, by sweep.Manner, t *trial, seed uint64) (report.Report, error) {
	asItIs := t.key == inputs{s.plan.Hash(), s.unchanged.population} && slices.Contains(s.seeds, seed)
	if s.strained && !s.onlyOverload && !asItIs {
		r, err := s.rehearseBy(ctx, by, sweep.Unlimited(t.plan), t.manifest, seed)
		if err != nil || r.Decision != report.Go || s.hopeful || s.capacityFrom() == 0 && s.isAmple(t.plan, r) {
			return r, err
		}
	}
	return s.rehearseBy(ctx, by, t.plan, t.manifest, seed)
}

// playLast is beyondLuck, but where overload is not the only trouble it first searches as if there were none. Only the
// answer is then played. If that does not stand, it searches again and plays every go on the way.
func (s *search) playLast(ctx context.Context, l lever) (*trial, error) {
	if !s.overloadIsAside(l) {
		return s.beyondLuck(ctx, l)
	}
	s.hopeful = true
	defer func() { s.hopeful = false }()
	hope, err := s.beyondLuck(ctx, l)
	if hope == nil || err != nil {
		return nil, err
	}
	s.show(1, "playing the overload")
	t, err := s.playHope(ctx, hope)
	var others luck
	if t.isGo() {
		others, err = s.luckOf(ctx, l, t)
	}
	if err != nil {
		return nil, err
	}
	if others.goes() >= enoughSeeds {
		t.goes, t.rough = others.goes(), hope.rough
		return t, nil
	}
	s.hope = hope
	if t.isGo() {
		s.hope = t
	}
	if s.halfSpent() { // A mixture will add capacity to it.
		return nil, nil
	}
	return s.beyondLuck(ctx, l)
}

// playHope is worth its work whatever is left, since all that went before would be lost without it.
func (s *search) playHope(ctx context.Context, hope *trial) (*trial, error) {
	s.hopeful = false
	s.holdTo(nil)
	s.left, s.stopAt = s.allowance, math.MaxInt64
	return s.try(ctx, hope.change)
}

// overloadIsAside reports whether a run has some, but that is not what a lever is to mend.
func (s *search) overloadIsAside(l lever) bool {
	return s.strained && !s.onlyOverload && l.name != Capacity && l.name != Mixture
}

// luckOf returns how a go fares with other seeds. If those are too dear to play, and overload is aside, their margins
// without any must cover what it takes on the run's own. That sets roomy.
func (s *search) luckOf(ctx context.Context, l lever, t *trial) (luck, error) {
	if !s.overloadIsAside(l) || s.hopeful || !s.isDearToPlay(t.own) {
		return s.trySeeds(ctx, t, false)
	}
	hope, err := s.rehearse(ctx, sweep.Unlimited(t.plan), t.manifest, t.own.Seed)
	if err != nil {
		return nil, err
	}
	taken := make([]int64, len(t.own.Phases))
	for i, phase := range t.own.Phases {
		taken[i] = room(hope.Phases[i]) - room(phase)
	}
	others := make(luck, otherSeeds)
	t.roomy = true
	return others, parallel.Limited(ctx, otherSeeds, otherSeeds, func(ctx context.Context, i int) (err error) {
		others[i], err = s.withRoom(ctx, t, s.otherSeed(i), taken)
		return err
	})
}

func (s *search) trySeedsUnlimited(ctx context.Context, t *trial) (luck, error) {
	unlimited := *t
	unlimited.plan = sweep.Unlimited(t.plan)
	return s.trySeeds(ctx, &unlimited, true)
}

// findStrain sets strained and onlyOverload.
func (s *search) findStrain(ctx context.Context) error {
	s.strained, s.onlyOverload = sweep.Strained(s.base.Report), s.base.isGo()
	if !s.strained || s.base.isGo() {
		return nil
	}
	if s.run.Resolvers >= worthwhile*screenSize {
		if g, r, err := s.firstPoll(ctx); err != nil || slices.ContainsFunc(r.Phases, g.rulesOut) {
			return err
		}
	}
	r, err := s.rehearseBy(ctx, sweep.Manner{Keep: true}, sweep.Unlimited(s.plan), s.manifest, s.base.Seed)
	s.onlyOverload = r.Decision == report.Go
	return err
}

func (s *search) isAmple(p *plan.Plan, r report.Report) bool {
	return !slices.ContainsFunc(lanesOf(p), func(l lane) bool { return s.lowest(p, l) < needed(r, l) })
}

// played returns the report on the worst of the run's seeds, with no screen. Every go that is shown has passed it.
func (s *search) played(ctx context.Context, p *plan.Plan, m *population.Manifest) (report.Report, error) {
	return s.onWorstSeed(ctx, func(ctx context.Context, seed uint64) (report.Report, error) {
		return s.rehearse(ctx, p, m, seed)
	})
}

// effortFor says how far to play the overload of some inputs.
func (s *search) effortFor(key inputs) journal.Effort {
	switch {
	case key == s.unchanged: // It has been computed.
		return s.run.Effort
	case s.past > s.performed || s.run.Trouble().Step != "": // A budget would end the play for what is past.
		return journal.Effort{NoBudget: true}
	case s.strained && s.past == 0:
		return journal.Effort{StopEarly: true}
	}
	return journal.Effort{}
}
