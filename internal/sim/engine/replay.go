package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// The overload rule deals in expected amounts, which say least about a few resolvers at a small site. But there it is
// cheap to play every query. So a small run in which anything may be dropped is played as well, as far as a budget
// goes. That never changes a record. It settles whether a go may stand, in place of the allowance for lasting overload.

const (
	// mostPlayed is resolvers, and playBudget is in the units of reference.Play.Budget: about a second's work.
	mostPlayed = 20_000
	playBudget = 5_000_000
)

// playIfSmall replaces the solver's doubts with what playing every query shows, with each candidate's load in turn.
func (r *Rehearsal) playIfSmall(ctx context.Context) error {
	j, wanted := r.job, r.phasesToPlay()
	for candidate, candidates := r.candidate, r.candidate+1; candidate < candidates && len(wanted) > 0; candidate++ {
		played, err := reference.PlayEveryQuery(ctx, j.root.Timeline, j.roster, reference.Play{
			Seed: ^j.seed, Candidate: candidate, Phases: wanted[len(wanted)-1] + 1, Budget: playBudget,
		})
		if err != nil {
			return err
		}
		if r.candidate == 0 {
			candidates = played.Candidates()
		}
		phases := played.Reports(j.frames)
		wanted = slices.DeleteFunc(wanted, func(i int) bool {
			worse := i < len(phases) && phases[i].Limit.Margin < 0
			if worse {
				r.findings = append(r.findings, played.Finding(j.frames[i], j.root.Timeline, i))
			}
			return worse || i >= len(phases)
		})
	}
	r.findings = slices.DeleteFunc(r.findings, func(u report.Unconfirmed) bool {
		return u.Kind == report.LastingOverload &&
			slices.ContainsFunc(wanted, func(i int) bool { return isGoAt(r.phases[i-r.firstPhase], u) })
	})
	return nil
}

// phasesToPlay returns those that are a go by their records, once a site has been short of room, and within the budget.
// None depends on a later one.
func (r *Rehearsal) phasesToPlay() (wanted []int) {
	if r.job.roster.Len() > mostPlayed {
		return nil
	}
	offered, short := int64(0), false
	for i, loads := range r.solved[r.candidate].Loads {
		phase := r.job.root.Phases[i]
		for site, load := range loads {
			offered += load.UDP.Offered
			short = short || shortOfRoom(&r.job.root.Sites[site], load, phase.From)
		}
		if offered+phase.To > playBudget {
			break
		}
		if short && i >= r.firstPhase && r.phases[i-r.firstPhase].Decision == report.Go {
			wanted = append(wanted, i)
		}
	}
	return wanted
}

// shortOfRoom reports whether a site drops queries in a phase, or might by chance or if they all came over TCP.
func shortOfRoom(site *keyset.Site, load report.Site, from int64) bool {
	udp, _ := site.CapacityAt(keyset.UDP, from)
	tcp, _ := site.CapacityAt(keyset.TCP, from)
	return load.UDP.OverloadedSeconds+load.TCP.OverloadedSeconds > 0 ||
		min(udp, tcp) < max(load.UDP.Needed, load.TCP.Needed)
}
