package engine

import (
	"slices"

	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/judge"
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

// mayBeShortBy reports whether a phase has such a second, or any time before it.
func (s *solution) mayBeShortBy(phase int) bool {
	return slices.Min(s.mostFrom()[:phase+2]) != keyset.Never
}

// needsLotteries reports whether a phase's report by the records must also stand in further ones.
func (s *solution) needsLotteries(phase int, p *report.Phase) bool {
	return p.Decision == report.Go && s.mayBeShortBy(phase)
}

// upTo leaves out the play of all but so many phases.
func (s *solution) upTo(phases int) *solution { return &solution{s.Census, s.held.upTo(phases)} }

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
	s.countDenials(p, phase)
}

// countDenials takes the users whose denials may find no room off the margin of a go.
func (s *solution) countDenials(p *report.Phase, phase int) {
	if s.Census.Denials == nil || p.Decision != report.Go {
		return
	}
	d, l := &s.Census.Denials[phase], p.Limit
	users := d.UsersAgainst(l)
	l.NotePossible(l.MostUsers() + users)
	l.UsersUnknown, l.Margin = l.UsersUnknown+users, l.Margin-users
	if d.Displaces || l.Margin < 0 {
		p.Decision, p.Denials = report.Undecided, new(d.Denials)
	}
}

// withDenials returns the tally of such a go with those users in doubt.
func (s *solution) withDenials(j *Job, phase int, l *report.Limit, t *judge.Tally) *judge.Tally {
	if s.Census.Denials == nil || s.Census.Denials[phase].UsersAgainst(l) == 0 {
		return t
	}
	crowded := new(judge.Tally)
	crowded.Merge(t)
	crowded.AddDoubts(j.frames[phase], []keyset.Span{j.root.Phases[phase].Span}, s.Census.Denials[phase].Users)
	return crowded
}
