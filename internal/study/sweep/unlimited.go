package sweep

import (
	"slices"

	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// Unlimited returns a plan whose root drops nothing, so that its rehearsal has no overload to play.
// What is no go even so is not worth playing.
func Unlimited(p *plan.Plan) *plan.Plan {
	q := *p
	q.Sites = slices.Clone(p.Sites)
	for i := range q.Sites {
		site := &q.Sites[i]
		site.UDPPerSecond, site.TCPPerSecond = nil, nil
		site.TCPConnections, site.TCPIdle = nil, 0
		site.Changes = nil
		for _, c := range p.Sites[i].Changes {
			c.UDPPerSecond, c.TCPPerSecond = nil, nil
			c.TCPConnections, c.TCPIdle = nil, 0
			if c != (plan.Change{At: c.At}) {
				site.Changes = append(site.Changes, c)
			}
		}
	}
	return &q
}

// AtFault returns the phases that are no go on their own account, and not for want of lotteries that were given up.
func AtFault(r report.Report) (phases []int) {
	for i, p := range r.Phases {
		if p.Decision != report.Go && (p.Played == nil || !p.Played.Unfinished) {
			phases = append(phases, i)
		}
	}
	return phases
}

// Strained reports whether a rehearsal had to play overload, or lacked room for denials.
func Strained(r report.Report) bool {
	return slices.ContainsFunc(r.Phases, func(p report.Phase) bool {
		return p.Played != nil || !p.PlayedUntil.IsZero() || p.Denials != nil
	})
}

// Ahead returns a report as the gate sees it. The phases that are past keep their places, but decide nothing.
func Ahead(r report.Report, past int) report.Report {
	phases := slices.Clone(r.Phases)
	r.Phases = phases[past:]
	r.Decide()
	for i, p := range phases[:past] {
		phases[i] = report.Phase{Step: p.Step, Decision: report.Go, Sites: p.Sites, Played: p.Played}
	}
	r.Phases = phases
	return r
}
