package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// The overload rule deals in expected amounts, which say least about a few resolvers at a small site. But there it is
// cheap to play every query. So a small run in which anything may be dropped is played as well, as far as a budget
// goes. That never changes a record. It settles whether a go may stand, in place of the allowances for lasting overload
// and for chance.

const (
	// mostPlayed is resolvers, and mostSeconds is of the plan. playBudget is in the units of reference.Play.Budget:
	// a few seconds' work. No play is begun that has more queries than that by the solver's figures.
	mostPlayed  = 20_000
	mostSeconds = 5_000_000
	playBudget  = 20_000_000
	// lotteries is how many a phase must be a go in, if its margin is thin.
	lotteries = 4
)

// NeverPlay has the job decided like one that is too large to be played, so that small inputs can test that too.
// It must come before any other use.
func (j *Job) NeverPlay() { j.unplayed = true }

// playIfSmall replaces the allowances with what playing every query shows, with each candidate's load in turn.
func (r *Rehearsal) playIfSmall(ctx context.Context) error {
	wanted := r.phasesToPlay()
	for candidate, candidates := 0, 1; candidate < candidates && len(wanted) > 0; candidate++ {
		first, err := r.play(ctx, wanted, candidate, 0)
		if err != nil {
			return err
		}
		candidates = first.Candidates()
		wanted = r.goes(first, wanted)
		thin := slices.DeleteFunc(slices.Clone(wanted), func(i int) bool { return !r.isThin(first, i) })
		if len(thin) == 0 {
			continue
		}
		others := make([]played, lotteries-1)
		err = parallel.Try(len(others), func(i int) (err error) {
			others[i], err = r.play(ctx, thin, candidate, 1+i)
			return err
		})
		if err != nil {
			return err
		}
		standing := thin
		for _, other := range others {
			standing = r.goes(other, standing)
		}
		wanted = slices.DeleteFunc(wanted, func(i int) bool {
			return slices.Contains(thin, i) && !slices.Contains(standing, i)
		})
	}
	for _, i := range wanted {
		d := &r.doubts[i-r.first.firstPhase]
		d.played, d.findings = true, without(d.findings, allowances...)
	}
	return nil
}

// allowances are the kinds of finding that playing settles.
var allowances = []report.UnconfirmedKind{report.LastingOverload, report.ThinMargin}

// played is one lottery, and its reports from the plan's first phase on, as far as the budget went.
type played struct {
	*reference.Yardstick
	phases []report.Phase
}

// play holds one lottery up to the last of some phases.
func (r *Rehearsal) play(ctx context.Context, phases []int, candidate, lottery int) (played, error) {
	j := r.first.job
	y, err := reference.PlayEveryQuery(ctx, j.root.Timeline, j.roster, reference.Play{
		Seed: ^j.seed - uint64(lottery), Candidate: candidate, Phases: slices.Max(phases) + 1, Budget: playBudget,
	})
	if err != nil {
		return played{}, err
	}
	return played{y, y.Reports(j.frames)}, nil
}

// goes returns those of some phases that a lottery shows to be a go. Any that it shows not to be gets a finding.
func (r *Rehearsal) goes(p played, phases []int) (goes []int) {
	j := r.first.job
	for _, i := range phases {
		switch d := &r.doubts[i-r.first.firstPhase]; {
		case i >= len(p.phases):
		case p.phases[i].Limit.Margin < 0:
			d.findings = append(slices.Clip(d.findings), p.Finding(j.frames[i], j.root.Timeline, i))
		default:
			goes = append(goes, i)
		}
	}
	return goes
}

// isThin reports whether another lottery might turn a phase, going by the records and by a first one.
// No margin is safe from the luck of a shared cache, which decides for all its clients.
func (r *Rehearsal) isThin(p played, phase int) bool {
	k := phase - r.first.firstPhase
	tally := r.first.verdicts.tallies[k]
	return p.HasClients() || tally.IsThin(r.first.phases[k].Limit) || tally.IsThin(p.phases[phase].Limit)
}

// phasesToPlay returns those that are a go by their records, once a site has been short of room, and within the budget.
// None depends on a later one.
func (r *Rehearsal) phasesToPlay() (wanted []int) {
	if r.first.job.roster.Len() > mostPlayed || r.first.job.unplayed {
		return nil
	}
	offered, short := int64(0), false
	for i, loads := range r.first.solution.Loads {
		phase := r.first.job.root.Phases[i]
		for site, load := range loads {
			offered += load.UDP.Offered
			short = short || shortOfRoom(&r.first.job.root.Sites[site], load, phase.From)
		}
		if phase.To > mostSeconds || offered > playBudget {
			break
		}
		k := i - r.first.firstPhase
		if k >= 0 && r.first.phases[k].Decision == report.Go && (short || r.otherCandidateOverloads(k)) {
			wanted = append(wanted, i)
		}
	}
	return wanted
}

// otherCandidateOverloads reports whether a site is short of room in a phase with any but the first candidate's load.
func (r *Rehearsal) otherCandidateOverloads(k int) bool {
	return r.first.confirmed(k, ofKind(r.first.findings, report.OtherCandidate)).Unconfirmed != nil
}

// shortOfRoom reports whether a site drops queries in a phase, or might by chance or if they all came over TCP.
func shortOfRoom(site *keyset.Site, load report.Site, from int64) bool {
	udp, _ := site.CapacityAt(keyset.UDP, from)
	tcp, _ := site.CapacityAt(keyset.TCP, from)
	return load.UDP.OverloadedSeconds+load.TCP.OverloadedSeconds > 0 ||
		min(udp, tcp) < max(load.UDP.Needed, load.TCP.Needed)
}
