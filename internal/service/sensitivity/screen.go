package sensitivity

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/service/analysis"
	"halvard.example/rollcall/internal/service/sweep"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/report"
)

// screen returns the given number of assumptions that do most to their own groups, and lists the rest as minor.
func (s *study) screen(ctx context.Context, assumptions []sweep.Assumption, keep int) ([]sweep.Assumption, error) {
	type part struct {
		manifest *population.Manifest
		base     report.Report
	}
	parts := memo.New[string, part](len(assumptions))
	var mu sync.Mutex
	// moves holds each one's largest change in any phase. Its weight is that, less the phase's distance from the worst.
	moves, weights := map[string]int64{}, map[string]int64{}
	err := s.each(ctx, 1, 2*len(assumptions), "trying each group alone", func(ctx context.Context, i int) error {
		a := assumptions[i/2]
		p, err := parts.Get(a.Group, func() (p part, err error) {
			p.manifest = s.manifest.Around(a.Group)
			p.base, err = s.scratch.Rehearse(ctx, s.plan, p.manifest, s.seed)
			return p, err
		})
		if err != nil {
			return err
		}
		r, err := s.rehearseWith(ctx, p.manifest, a, a.Scaled(s.factors()[i%2]))
		mu.Lock()
		defer mu.Unlock()
		for number, phase := range r.Phases {
			change := analysis.WorstUsers(phase) - analysis.WorstUsers(p.base.Phases[number])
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
