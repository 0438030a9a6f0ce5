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
	}
	return &q
}

// Strained reports whether a rehearsal had to play overload.
func Strained(r report.Report) bool {
	return slices.ContainsFunc(r.Phases, func(p report.Phase) bool {
		return p.Played != nil || !p.PlayedUntil.IsZero()
	})
}
