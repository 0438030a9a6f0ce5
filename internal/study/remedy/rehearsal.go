package remedy

import (
	"cmp"
	"context"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

type rehearsal struct {
	inputs
	seed   uint64
	polled grain
}

// rehearse is safe for concurrent use, and does each rehearsal once.
func (s *search) rehearse(
	ctx context.Context, p *plan.Plan, m *population.Manifest, seed uint64,
) (report.Report, error) {
	return s.rehearseBy(ctx, sweep.Manner{}, p, m, seed)
}

func (s *search) rehearseBy(
	ctx context.Context, by sweep.Manner, p *plan.Plan, m *population.Manifest, seed uint64,
) (report.Report, error) {
	key := rehearsal{inputs{p.Hash(), m.Hash()}, seed, 0}
	r, err := s.reports.Await(ctx, key, func() (report.Report, error) {
		by.Effort = s.effortFor(key.inputs)
		if p.Limits == nil { // It only asks how long the play is.
			by.Effort = journal.Effort{StopEarly: true}
		}
		r, err := s.scratch.Rehearse(ctx, by, p, m, seed)
		if err != nil || p.Limits == nil {
			return r, err
		}
		r = sweep.Ahead(r, s.past) // First, so that its reason is the one that a report gives.
		for i, phase := range r.Phases {
			r.Phases[i].Limit = decidingLimit(phase)
		}
		return r, nil
	})
	if err == nil {
		s.bill.add(key, r)
	}
	return r, err
}

// decidingLimit is the harder of a phase's two. Where the play had ended, the unknown say nothing of what is lacking.
func decidingLimit(p report.Phase) *report.Limit {
	if p.MarginNeeded > 0 {
		thin := *p.Limit
		thin.Margin -= p.MarginNeeded
		return &thin
	}
	if p.Limit == nil || p.PlayedUntil.IsZero() {
		return cmp.Or(p.Stressed, p.Limit)
	}
	known := *p.Limit
	known.Margin += known.UsersUnknown
	known.UsersUnknown = 0
	if p.Decision != report.NoGo {
		known.Margin = max(known.Margin, 0)
	}
	return &known
}

func (s *search) open(ctx context.Context, t *trial) (*records.Run, error) {
	return records.OpenNamed(ctx, s.scratch.Service, t.Run)
}
