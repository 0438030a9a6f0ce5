package remedy

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// A change is a plan to follow in place of the run's, and the owners who do their tasks.
type change struct {
	plan   *plan.Plan
	owners []string
	// tasks may also have those of owners who are not asked. It is replaced, never changed.
	tasks map[string][]task
}

func (c change) withPlan(p *plan.Plan) change {
	c.plan = p
	return c
}

// inputs tells changes apart, by the hashes of their plan and population.
type inputs struct {
	plan       string
	population [sha256.Size]byte
}

// A trial is a change and how it came out.
type trial struct {
	change
	key      inputs
	manifest *population.Manifest
	// own is the report on the worst of the run's seeds. Report is that or a bar's, whichever is blocked first.
	own report.Report
	report.Report
	// goes counts the other seeds with which it is a go, once they have been tried. See Option.Rough for rough.
	goes  int
	rough bool
	// roomy is set if they stand for Option.SeedsWithRoom.
	roomy bool
	// hoped is set if it was judged against a root that drops nothing.
	hoped bool
}

// try judges a change, once only. It returns nil if the change is not allowed or the allowance is spent.
func (s *search) try(ctx context.Context, c change) (*trial, error) {
	return s.tryBy(ctx, sweep.Manner{}, c)
}

// examine is try for a change whose records will be read.
func (s *search) examine(ctx context.Context, c change) (*trial, error) {
	return s.tryBy(ctx, sweep.Manner{Keep: true}, c)
}

func (s *search) tryBy(ctx context.Context, by sweep.Manner, c change) (*trial, error) {
	if !s.allows(c.plan) {
		return nil, nil
	}
	manifest, err := s.mended(c)
	if err != nil || manifest == nil {
		return nil, err
	}
	t := &trial{change: c, key: inputs{c.plan.Hash(), manifest.Hash()}, manifest: manifest}
	if known := s.trials[t.key]; known != nil {
		return known, nil
	}
	spent := !by.Keep && s.bill.total() >= s.stopAt
	if s.paid[t.key] && s.lastResort && spent || !s.paid[t.key] && (s.left == 0 || spent) {
		s.cutShort = true
		return nil, nil
	}
	if !s.paid[t.key] {
		s.show(1-float64(s.left)/float64(s.allowance), s.progress.doing)
		s.paid[t.key] = true
		s.left--
	}
	screened := func(ctx context.Context, seed uint64) (report.Report, error) { return s.screened(ctx, by, t, seed) }
	if err := s.judge(ctx, t, screened); err != nil {
		return nil, err
	}
	s.trials[t.key] = t
	if s.bars == nil && (!s.hopeful || !t.isGo()) {
		s.noteClosest(t)
	}
	t.hoped = s.hopeful
	if t.own.Decision == report.Go {
		s.latest = t
	} else if s.latest != nil && s.latest.key == t.key {
		s.latest = nil
	}
	return t, nil
}

func (s *search) noteClosest(t *trial) {
	if s.closest == nil || shortfall(t.own) < shortfall(s.closest.own) {
		s.closest = t
	}
}

type bySeed func(ctx context.Context, seed uint64) (report.Report, error)

// judge fills in a trial's reports.
func (s *search) judge(ctx context.Context, t *trial, on bySeed) (err error) {
	t.own, err = s.onWorstSeed(ctx, on)
	if err != nil {
		return err
	}
	t.Report = t.own
	for _, b := range slices.Backward(s.bars) {
		other, err := on(ctx, b.seed)
		if err != nil {
			return err
		}
		other = cushioned(other, b.cushion)
		if cmp.Or(cmp.Compare(firstBlocked(other), t.blocked()),
			cmp.Compare(shortfall(t.Report), shortfall(other))) < 0 {
			t.Report = other
		}
	}
	return nil
}

// onWorstSeed returns a report that has the decision on all of the run's seeds.
func (s *search) onWorstSeed(ctx context.Context, rehearse bySeed) (report.Report, error) {
	reports, decision, err := sweep.UntilDecided(ctx, s.seeds, rehearse)
	if err != nil {
		return report.Report{}, err
	}
	reports = slices.DeleteFunc(reports, func(r report.Report) bool { return r.Decision != decision })
	return slices.MinFunc(reports, func(a, b report.Report) int {
		return cmp.Or(cmp.Compare(firstBlocked(a), firstBlocked(b)), cmp.Compare(s.margin(a), s.margin(b)))
	}), nil
}

// eachSeed visits a trial as it was judged, and then on the run's other seeds, for as long as visit wants more.
func (s *search) eachSeed(ctx context.Context, t *trial, visit func(*trial) (more bool, err error)) error {
	more, err := visit(t)
	for _, seed := range s.seeds {
		if err != nil || !more || seed == t.Seed {
			continue
		}
		other := *t
		other.Report, err = s.screened(ctx, sweep.Manner{}, t, seed)
		if err == nil {
			more, err = visit(&other)
		}
	}
	return err
}

// isGo is false for a change that was not rehearsed.
func (t *trial) isGo() bool { return t != nil && t.Decision == report.Go }

// blocked returns the first phase that keeps it from being a go, or the number of phases.
func (t *trial) blocked() int { return firstBlocked(t.Report) }

func (t *trial) breaksRules() bool { return breaksRules(t.Report) }
