package sensitivity

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/service/analysis"
	"halvard.example/rollcall/internal/service/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/report"
)

// screenSize is the most resolvers of a group and its neighbours on which an assumption is screened, roughly.
const screenSize = 50_000

// A part is one in so many of some resolvers, under a plan with sites to match, and their report as they are.
type part struct {
	plan     *plan.Plan
	manifest *population.Manifest
	oneIn    int64
	base     report.Report
}

// partFor returns a group and its neighbours, thinned if they are many and can be.
func (s *study) partFor(ctx context.Context, group string) (p part, err error) {
	whole := s.manifest.Around(group)
	p.oneIn = int64(whole.Len() / screenSize)
	if p.oneIn > 1 {
		p.plan = sweep.ThinnedSites(s.plan, p.oneIn)
		if p.manifest, err = sweep.Thinned(whole, p.oneIn); err == nil {
			p.base, err = s.scratch.Rehearse(ctx, p.plan, p.manifest, s.seed)
		}
		if fault.KindOf(err) != fault.BadInput { // It may lack a cache that is named.
			return p, err
		}
	}
	p = part{plan: s.plan, manifest: whole, oneIn: 1}
	p.base, err = s.scratch.Rehearse(ctx, p.plan, p.manifest, s.seed)
	return p, err
}

// screen returns the given number of assumptions that do most to their own groups, and lists the rest as minor.
func (s *study) screen(ctx context.Context, assumptions []sweep.Assumption, keep int) ([]sweep.Assumption, error) {
	parts := memo.New[string, part](len(assumptions))
	var mu sync.Mutex
	// moves holds each one's largest change in any phase. Its weight is that, less the phase's distance from the worst.
	moves, weights := map[string]int64{}, map[string]int64{}
	err := s.each(ctx, 1, 2*len(assumptions), "trying each group alone", func(ctx context.Context, i int) error {
		a := assumptions[i/2]
		p, err := parts.Get(a.Group, func() (part, error) { return s.partFor(ctx, a.Group) })
		if err != nil {
			return err
		}
		r, err := s.rehearseIn(ctx, p, a, a.Scaled(s.factors()[i%2]))
		mu.Lock()
		defer mu.Unlock()
		for number, phase := range r.Phases {
			change := p.oneIn * (analysis.WorstUsers(phase) - analysis.WorstUsers(p.base.Phases[number]))
			distance := s.WorstUsers - analysis.WorstUsers(s.base.Phases[number])
			moves[a.Path] = max(moves[a.Path], change, -change)
			weights[a.Path] = max(weights[a.Path], max(change, -change)-distance)
		}
		return err
	})
	slices.SortStableFunc(assumptions, func(a, b sweep.Assumption) int {
		return cmp.Or(cmp.Compare(weights[b.Path], weights[a.Path]), cmp.Compare(moves[b.Path], moves[a.Path]))
	})
	for _, a := range assumptions[keep:] {
		s.Minor = append(s.Minor, Minor{a.Path, a.Value, moves[a.Path]})
	}
	slices.SortStableFunc(s.Minor, func(a, b Minor) int { return cmp.Compare(b.Users, a.Users) })
	return assumptions[:keep], err
}
