package engine

import (
	"context"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A trial takes a job through the two passes of package overload: the census, and then the verdicts.
type trial struct {
	job        *Job
	firstPhase int
	// candidate is the one of each opaque resolver that adds load.
	candidate int
	// provisional is set if its verdicts are not the run's.
	provisional bool
	// solved holds what each candidate's census comes to without a surplus. All of a rehearsal's trials share it.
	solved map[int]solution
	// surplus is nil, unless a check has failed. Then census is kept too, once it has been taken again.
	surplus, census *overload.Count

	// next is nil once there are verdicts.
	next     *Task
	solution solution
	// findings holds the solver's, and then those of the check.
	findings []report.Unconfirmed
	verdicts *Result
	// phases holds the reports from firstPhase on. Their load has yet to be confirmed.
	phases []report.Phase
}

// begin sets the first task: the verdicts if the load is solved, and otherwise the census.
func (t *trial) begin() {
	t.next = &Task{shards: t.job.Shards(), candidate: t.candidate}
	if s, solved := t.solved[t.candidate]; solved && t.surplus == nil {
		t.follow(s)
	}
}

// follow makes the verdicts under a solution the next task.
func (t *trial) follow(s solution) {
	t.solution, t.findings = s, slices.Clone(s.Unconfirmed)
	t.next = &Task{
		shards: t.job.Shards(), shares: s.Shares, firstPhase: t.firstPhase, candidate: t.candidate,
		provisional: t.provisional,
	}
}

func (t *trial) accept(ctx context.Context, result *Result, progress func(share float64)) error {
	if whole := t.next.Shards(); whole.To > 0 && !slices.Equal(result.covered, []Range{whole}) {
		return fmt.Errorf("the result covers positions %v, not %v", result.covered, whole)
	}
	if t.next.IsCensus() {
		return t.solve(ctx, &result.load, progress)
	}
	t.verdicts, t.next = result, nil
	t.judge()
	return t.check(ctx, progress)
}

func (t *trial) solve(ctx context.Context, census *overload.Count, progress func(share float64)) error {
	if t.surplus != nil {
		t.census, census = census, census.Plus(t.surplus)
	}
	found, err := overload.Solve(ctx, t.job.calendar, census, progress)
	if err != nil {
		return err
	}
	phases := t.job.root.Phases
	shares := make([]Shares, len(phases))
	parallel.For(len(phases), func(i int) { shares[i] = found.Shares.Encode(phases[i].Span) })
	t.follow(solution{shares, found.Loads, append(found.Unconfirmed, t.job.thinMargins(found.Loads)...)})
	if t.surplus == nil {
		t.solved[t.candidate] = t.solution
	}
	return nil
}

// thinMargins returns a finding for each phase in which a site is short of room. It names the transport that most is.
func (j *Job) thinMargins(loads [][]report.Site) (findings []report.Unconfirmed) {
	for i, phase := range j.root.Phases {
		found := report.Unconfirmed{Kind: report.ThinMargin, At: j.plan.Time(phase.From)}
		found.Seconds = phase.To - phase.From
		var most int64
		for _, site := range loads[i] {
			for transport, load := range [...]report.Load{keyset.UDP: site.UDP, keyset.TCP: site.TCP} {
				if short := max(load.Dropped, load.OverloadedSeconds); short > most {
					most = short
					found.Site, found.Transport = site.Name, keyset.Transport(transport).String()
				}
			}
		}
		if most > 0 {
			findings = append(findings, found)
		}
	}
	return findings
}

// check holds what was served to the shares that the verdicts were computed under.
// Another candidate's load can only keep a phase from being a go, so it is counted in no other.
func (t *trial) check(ctx context.Context, progress func(share float64)) error {
	shares, err := overload.Decode(t.job.root.Timeline, t.solution.Shares...)
	if err != nil {
		return err
	}
	others := make([]bool, t.job.Phases())
	for k := range t.phases {
		others[t.firstPhase+k] = t.candidate == 0 && t.phases[k].Decision == report.Go
	}
	found, err := overload.Check(ctx, t.job.calendar, shares, &t.verdicts.load, others, progress)
	t.findings = append(t.findings, found...)
	return err
}

// judge turns the verdicts into reports.
func (t *trial) judge() {
	j := t.job
	t.phases = make([]report.Phase, len(t.verdicts.tallies))
	parallel.For(len(t.phases), func(k int) {
		hashes := make([][32]byte, j.Shards())
		for shard := range hashes {
			hashes[shard] = t.verdicts.hashes[shard][k]
		}
		t.phases[k] = j.frames[t.firstPhase+k].Complete(t.verdicts.tallies[k], j.roster.Groups())
		t.phases[k].Digest, t.phases[k].Sites = Digest(hashes), t.solution.Loads[t.firstPhase+k]
	})
}

// confirmed returns one of the phases, held to some findings of its load.
func (t *trial) confirmed(k int, findings []report.Unconfirmed) report.Phase {
	phase := t.phases[k]
	t.job.frames[t.firstPhase+k].Confirm(&phase, t.verdicts.tallies[k], findings)
	return phase
}

// beginAgain adds to the load what was served beyond the capacity before a second, and sets the next task.
func (t *trial) beginAgain(ctx context.Context, until int64, progress func(share float64)) error {
	shares, err := overload.Decode(t.job.root.Timeline, t.solution.Shares...)
	if err != nil {
		return err
	}
	surplus, err := overload.Surplus(ctx, t.job.calendar, shares, &t.verdicts.load, until)
	if err != nil {
		return err
	}
	if t.surplus != nil {
		surplus.Merge(t.surplus)
	}
	t.surplus = surplus
	if t.census == nil {
		t.begin()
		return nil
	}
	return t.solve(ctx, t.census, progress)
}
