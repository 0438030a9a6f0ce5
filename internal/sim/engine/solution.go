package engine

import (
	"slices"

	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// solution is the census, and the lottery that the records come from.
type solution struct {
	Census *census.Census
	held
}

// mostFrom is the census's, and also takes in the first phase in which the play found drops that a sample hid.
// None comes after the second from which the records were played.
func (s *solution) mostFrom() []int64 {
	from, first := slices.Clone(s.Census.MostFrom), slices.IndexFunc(s.Played, (*playedPhase).dropped)
	hid := first >= 0 && slices.Min(from[:first+2]) == keyset.Never
	for i := range from {
		if from[i] != keyset.Never || hid && i == 1+first {
			from[i] = min(from[i], s.Census.ShortFrom[i])
		}
	}
	return from
}

// shortOfMost says which phases have such a second.
func (s *solution) shortOfMost() (short []bool) {
	for _, from := range s.mostFrom() {
		short = append(short, from != keyset.Never)
	}
	return short
}

// describe adds the load to a phase's report. One in or before which the play ended is no go,
// and nor is one without room for its denials.
func (s *solution) describe(p *report.Phase, phase int, schedule *load.Schedule) {
	p.Sites = slices.Clone(s.Census.Sites[phase])
	if played := s.Played[phase]; played != nil {
		p.Played = &report.Played{Lotteries: 1, Events: played.Events}
		p.Sites = slices.Clone(played.Sites)
	}
	p.Sites = p.Sites[:min(len(p.Sites), schedule.SitesIn(phase))]
	if s.Until < schedule.Phases[phase].To {
		p.PlayedUntil = schedule.Time(s.Until)
		for i := range p.Sites { // A busier second may have come since.
			p.Sites[i].UDP.PeakExact, p.Sites[i].TCP.PeakExact = false, false
		}
		if p.Decision == report.Go {
			p.Decision = report.Undecided
		}
	}
	if d := s.Census.Denials; d != nil && p.Decision == report.Go && d[phase].Threatens(p.Limit) {
		p.Decision, p.Denials = report.Undecided, new(d[phase].Denials)
	}
}
