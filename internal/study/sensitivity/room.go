package sensitivity

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// sortOutByRoom lists as minor the assumptions that cannot overload a site, and returns the others.
// One cannot if everybody as they are fits in half of each capacity, and its varied part fits in the other half.
func (s *study) sortOutByRoom(
	ctx context.Context, all []sweep.Assumption, moves map[string]int64,
) (loud []sweep.Assumption, err error) {
	if sweep.Strained(s.base) || !s.fits(s.base, 2) {
		return all, nil
	}
	// Only a rehearsal bounds what unknown resolvers could send.
	halved, err := s.ahead(ctx, sweep.Manner{}, sweep.ThinnedSites(s.plan, 2), s.manifest, s.seed)
	if err != nil || sweep.Strained(halved) {
		return all, err
	}
	quiet := make([]bool, len(all))
	err = s.each(ctx, stage{0, "weighing each group's load", s.inFlight()}, len(all),
		func(ctx context.Context, i int) (err error) {
			quiet[i], err = s.hasRoomFor(ctx, all[i])
			return err
		})
	for i, a := range all {
		if quiet[i] {
			s.Minor = append(s.Minor, Minor{a.Path, a.Value, moves[a.Path]})
		} else {
			loud = append(loud, a)
		}
	}
	return loud, err
}

// hasRoomFor reports whether an assumption's part, scaled up, fits in half of each capacity with either value.
// What a site needs has only an opaque resolver's first candidate, so a part with any never fits.
func (s *study) hasRoomFor(ctx context.Context, a sweep.Assumption) (bool, error) {
	p, err := s.partOf(ctx, a)
	if err != nil {
		return false, err
	}
	hasOpaque := func(p report.Phase) bool { return p.UnknownCauses[verdict.Opaque.String()] > 0 }
	for _, factor := range s.factors() {
		m, err := s.with(p.manifest, a, a.Scaled(factor))
		if err != nil {
			return false, err
		}
		r, err := s.withoutDrops(ctx, m, s.seed)
		if fault.KindOf(err) == fault.BadInput { // It may lack something that the population names.
			return false, nil
		}
		if err != nil || !s.fits(r, 2*p.oneIn) || slices.ContainsFunc(r.Phases, hasOpaque) {
			return false, err
		}
	}
	return true, nil
}

// fits reports whether each site, in each phase, has some times what a rehearsal needs.
func (s *study) fits(r report.Report, times int64) bool {
	return s.inEachLane(r, func(own, runs report.Load) bool {
		return runs.Capacity == nil || times*own.Needed <= *runs.Capacity
	})
}
