package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/report"
)

// The overload rule deals in expected amounts, which say least about a few resolvers at a small site. But there it is
// cheap to play every query. So a small run in which anything is dropped is played as well, as far as a budget goes.
// That never changes a record. It settles whether a go may stand, in place of the allowance for lasting overload.

const (
	// mostPlayed is resolvers, and playBudget is in the units of reference.Play.Budget: about a second's work.
	mostPlayed = 20_000
	playBudget = 5_000_000
)

// playIfSmall replaces the solver's doubts with what playing every query shows.
func (r *Rehearsal) playIfSmall(ctx context.Context) error {
	j, wanted := r.job, r.phasesToPlay()
	if len(wanted) == 0 {
		return nil
	}
	played, err := reference.PlayEveryQuery(ctx, j.root.Timeline, j.roster, reference.Play{
		Seed: ^j.seed, Candidate: r.candidate, Phases: wanted[len(wanted)-1] + 1, Budget: playBudget,
	})
	if err != nil {
		return err
	}
	for i, phase := range played.Reports(j.frames) {
		if !slices.Contains(wanted, i) {
			continue
		}
		if phase.Limit.Margin < 0 {
			r.findings = append(r.findings, played.Finding(j.frames[i], j.root.Timeline, i))
			continue
		}
		r.findings = slices.DeleteFunc(r.findings, func(u report.Unconfirmed) bool {
			return u.Kind == report.LastingOverload && !u.At.Before(phase.From) && u.At.Before(phase.To)
		})
	}
	return nil
}

// phasesToPlay returns those that are a go by their records, after a drop and within the budget.
// None depends on a later one.
func (r *Rehearsal) phasesToPlay() (wanted []int) {
	if r.job.roster.Len() > mostPlayed {
		return nil
	}
	var offered, overloaded int64
	for i, sites := range r.solved[r.candidate].Loads {
		for _, site := range sites {
			offered += site.UDP.Offered
			overloaded += site.UDP.OverloadedSeconds + site.TCP.OverloadedSeconds
		}
		if offered+r.job.root.Phases[i].To/reference.SecondsPerUnit > playBudget {
			break
		}
		if overloaded > 0 && i >= r.firstPhase && r.phases[i-r.firstPhase].Decision == report.Go {
			wanted = append(wanted, i)
		}
	}
	return wanted
}
