package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// While every site has what it needs, no query is dropped and the records are exact. From the first phase in which
// one is short, they rest on the shares, which are an approximation. That holds for every later phase too, since
// those who were dropped come back at other times ever after. There a go stands only if it is one when every query is
// played, with the most that anybody unknown could send. A no-go that is too dear to play must be a clear
// one, or show in as much of a play as can be afforded. These plays never change a record.

// gate settles the decisions of the phases from firstPhase on, and marks those that are not confirmed.
func (r *Rehearsal) gate(
	ctx context.Context, phases []report.Phase, tallies []*judge.Tally, progress func(share float64),
) error {
	shortages, short := r.shortages()
	player := player{job: r.job, from: short, progress: inTurn(progress)}
	for i := short; i < r.job.Phases(); i++ {
		cost := r.job.holdingCost() + r.costUpTo(short, r.job.root.Phases[i].To)
		k := i - r.firstPhase
		switch {
		case k < 0 || r.job.unplayed:
		case phases[k].Decision == report.Go && cost <= playBudget,
			phases[k].Decision == report.NoGo && cost <= noGoBudget && r.job.frames[i].RestsOnOverload(tallies[k]):
			clumps := slices.Contains(r.solved.Clumping[:i+1], true)
			player.trials = append(player.trials, &trial{phase: i, report: &phases[k], clumps: clumps})
		}
		if k >= 0 {
			phases[k].Unconfirmed = shortages[i]
		}
	}
	if err := player.play(ctx); err != nil {
		return err
	}
	for _, t := range player.trials {
		t.conclude()
	}
	var unclear []int
	for k := range phases {
		switch p, frame := &phases[k], r.job.frames[r.firstPhase+k]; {
		case p.Unconfirmed == nil:
		case p.Decision == report.Go:
			p.Decision = report.Undecided
		case p.Decision == report.NoGo && p.Played == nil && !frame.BreaksLimitsClearly(tallies[k]):
			p.Decision, p.Unconfirmed.Kind = report.Undecided, report.EstimatedBreach
			if r.breachIsWithinReach(short, r.firstPhase+k, p.Limit) {
				unclear = append(unclear, r.firstPhase+k)
			}
		}
	}
	shown, err := player.showBreaches(ctx, unclear)
	for _, i := range shown {
		p := &phases[i-r.firstPhase]
		p.Decision, p.Unconfirmed.Kind = report.NoGo, report.NotPlayed
	}
	return err
}

// costUpTo estimates what it costs to play from the start of a phase up to a second, without holding the resolvers.
func (r *Rehearsal) costUpTo(first int, second int64) (cost int64) {
	for i, phase := range r.job.root.Phases {
		if i < first || phase.From >= second {
			continue
		}
		length := max(phase.To-phase.From, 1)
		for _, site := range r.solved.Loads[i] {
			whole := reference.CostOf(&site.UDP, length)
			cost += whole - whole/length*max(phase.To-second, 0)
		}
	}
	return cost
}

// A lane is one transport of a site.
type lane struct {
	site      int
	transport keyset.Transport
}

// shortages returns the first phase in which a site is short, or the number of phases, and a finding for each from
// then on. It names the lane that lacks the greatest part of what it needs, in any phase so far.
func (r *Rehearsal) shortages() (findings []*report.Unconfirmed, first int) {
	findings, first = make([]*report.Unconfirmed, r.job.Phases()), r.job.Phases()
	worst := map[lane]report.Unconfirmed{}
	var named lane
	for i, sites := range r.solved.Loads {
		for site := range sites {
			for transport, load := range [...]report.Load{keyset.UDP: sites[site].UDP, keyset.TCP: sites[site].TCP} {
				at := lane{site, keyset.Transport(transport)}
				found, short := shortageOf(&load)
				if !short || found.Needed <= worst[at].Needed {
					continue
				}
				found.Site, found.Transport = sites[site].Name, at.transport.String()
				if len(worst) == 0 || lack(found) > lack(worst[named]) {
					named = at
				}
				worst[at], first = found, min(first, i)
			}
		}
		if len(worst) > 0 {
			findings[i] = new(worst[named])
			findings[i].Others = len(worst) - 1
		}
	}
	return findings, first
}

// shortageOf reports whether a lane has less than it needs, or drops queries because another does.
func shortageOf(l *report.Load) (_ report.Unconfirmed, short bool) {
	found := report.Unconfirmed{Kind: report.NotPlayed, At: l.NeededAt, Seconds: 1, Needed: l.Needed}
	switch {
	case l.Capacity == nil:
		return found, false
	case l.Needed <= *l.Capacity:
		found.At, found.Needed = l.PeakAt, max(l.Peak, *l.Capacity+1)
	}
	found.Capacity = *l.Capacity
	return found, l.Needed > *l.Capacity || l.Dropped > 0 || l.OverloadedSeconds > 0
}

func lack(u report.Unconfirmed) float64 { return 1 - float64(u.Capacity)/float64(u.Needed) }
