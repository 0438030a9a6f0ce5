package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/report"
)

// Report implements Service. The caller must not change the phases' maps and slices.
func (l *Local) Report(ctx context.Context, name string) (report.Report, error) {
	for {
		run, err := l.shownRun(ctx, name)
		if err != nil {
			return report.Report{}, err
		}
		if result, err := l.report(ctx, run); !errors.Is(err, journal.ErrStale) {
			return result, err
		}
	}
}

func (l *Local) report(ctx context.Context, run journal.Run) (report.Report, error) {
	result := report.Report{
		Run: run.Name, Seed: run.Seed, Resolvers: run.Resolvers, Users: run.Users,
		Basis: run.Basis, Seal: run.Approval, Amendments: run.Amendments, Signals: run.Signals, Watch: run.Watch,
		ApprovalsNeeded: run.ApprovalsNeeded, Approvals: run.Approvals, Overdue: run.OverdueAt(time.Now()),
	}
	err := l.object(ctx, run, &result)
	if err != nil {
		return report.Report{}, err
	}
	ofOrigins, err := Scope(ctx, l, run.MadeFrom(), run.AllSeeds())
	if err != nil {
		return report.Report{}, err
	}
	result.Scope = run.Scope(ofOrigins)
	if run.Model != jobs.Model {
		result.EarlierModel = run.Model
	}
	if stopped := run.Stopped(); stopped != nil {
		result.Stopped = stopped.Error()
	}
	for i, phase := range run.Phases {
		var shown report.Phase
		switch {
		case phase.Latest() != nil:
			shown, err = l.SealedReport(ctx, phase.Latest().Report)
		case run.Awaits(i):
			shown, err = l.blank(ctx, run.Inputs, i)
		default:
			continue
		}
		if err != nil {
			return report.Report{}, err
		}
		if i <= run.Saved {
			result.Phases = append(result.Phases, shown)
		} else {
			result.Forecast = append(result.Forecast, shown)
		}
	}
	if err := l.judgeOnSeeds(ctx, run, &result); err != nil {
		return report.Report{}, err
	}
	result.Decide()
	result.Outlook = l.outlook(ctx, run)
	return result, nil
}

// outlook waits only a moment, since a report is worth having without it.
func (l *Local) outlook(ctx context.Context, run journal.Run) *report.Outlook {
	if !run.Computing() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	headway, _ := l.compute.Progress(ctx, run.Name)
	return headway.OutlookFor(run)
}

// SealedReport implements Service.
func (l *Local) SealedReport(ctx context.Context, hash string) (report.Phase, error) {
	return l.reports.Get(hash, func() (report.Phase, error) { return l.store.Report(ctx, hash) })
}

// blank counts everybody as not computed, which is true under any version of the model.
func (l *Local) blank(ctx context.Context, inputs journal.Inputs, phase int) (report.Phase, error) {
	inputs.Model = jobs.Model
	job, err := l.jobs.Get(ctx, inputs)
	if err != nil {
		return report.Phase{}, err
	}
	return job.Blank(phase), nil
}

// Blocks implements Service.
func (l *Local) Blocks(ctx context.Context, name, step, digest string) ([][]byte, error) {
	run, err := l.store.Run(ctx, name)
	if err != nil {
		return nil, err
	}
	inputs, phase, err := l.sealedUnder(ctx, run, step, digest)
	if err != nil {
		return nil, err
	}
	if err := l.checkModel(ctx, inputs); err != nil {
		return nil, err
	}
	var shares []string
	if inputs == run.Inputs {
		shares = sharesHashes(run, 0)
	}
	return l.compute.Blocks(ctx, inputs, phase, digest, shares)
}

// sharesHashes lists those of the leading phases that have a report on the seed with some index.
func sharesHashes(run journal.Run, seed int) (hashes []string) {
	for i := 0; i < len(run.Phases) && run.ReportsFor(i)[seed] != nil; i++ {
		hashes = append(hashes, run.ReportsFor(i)[seed].SharesHash)
	}
	return hashes
}

// sealedUnder returns the inputs under which a step's phase had a digest, and its place in their plan. A superseded
// seal counts too, so that an amendment does not break an export that has begun.
func (l *Local) sealedUnder(
	ctx context.Context, run journal.Run, step, digest string,
) (_ journal.Inputs, phase int, _ error) {
	phase, unknown := findPhase(run.Phases, step)
	if seal := run.Phases[phase].Latest(); unknown == nil && seal != nil && seal.Digest == digest {
		return run.Inputs, phase, nil
	}
	history, err := l.Journal(ctx, run.Name)
	if err != nil {
		return journal.Inputs{}, 0, err
	}
	for _, entry := range slices.Backward(history.Entries) {
		sealed := entry.Kind == journal.KindReport || entry.Kind == journal.KindForecast
		if sealed && entry.Step == step && entry.Seal.Digest == digest {
			p, err := jobs.Plan(ctx, l.store, entry.Plan)
			if err != nil {
				return journal.Inputs{}, 0, err
			}
			return entry.Inputs, p.StepIndex(step) + 1, nil // The baseline is no step, and comes first.
		}
	}
	return journal.Inputs{}, 0, cmp.Or[error](unknown,
		fault.Refusedf("the phase %s of run %s was never sealed with that digest", step, run.Name).
			WithFix("`rollcall report --json` shows its digest"))
}

// Explain implements Service.
func (l *Local) Explain(ctx context.Context, name, resolver string) (*engine.Story, error) {
	run, err := l.shownRun(ctx, name)
	if err != nil {
		return nil, err
	}
	if err := l.checkModel(ctx, run.Inputs); err != nil {
		return nil, err
	}
	job, err := l.jobs.Get(ctx, run.Inputs)
	if err != nil {
		return nil, err
	}
	shares, err := l.firstShares(ctx, run, run.Reported())
	if err != nil {
		return nil, err
	}
	return job.Explain(ctx, shares, run.Saved+1, resolver)
}

// Shares implements Service.
func (l *Local) Shares(ctx context.Context, name string) ([]engine.Shares, error) {
	run, err := l.shownRun(ctx, name)
	if err != nil {
		return nil, err
	}
	return l.firstShares(ctx, run, run.Reported())
}

// firstShares returns those of the first few phases, each of which has a seal or a forecast.
func (l *Local) firstShares(ctx context.Context, run journal.Run, phases int) (shares []engine.Shares, err error) {
	if phases == 0 {
		return nil, run.NoReport()
	}
	shares = make([]engine.Shares, phases)
	for phase := range shares {
		shares[phase], err = l.sealedShares(ctx, run, phase)
		if err != nil {
			return nil, err
		}
	}
	return shares, nil
}

func (l *Local) sealedShares(ctx context.Context, run journal.Run, phase int) (engine.Shares, error) {
	hash := run.Phases[phase].Latest().SharesHash
	return l.shares.Await(ctx, hash, func() (engine.Shares, error) {
		return FetchShares(ctx, l.store, l.compute, run, phase)
	})
}

// FetchShares returns those of a phase that has a seal or a forecast.
func FetchShares(
	ctx context.Context, blobs jobs.Blobs, compute Compute, run journal.Run, phase int,
) (engine.Shares, error) {
	hash := run.Phases[phase].Latest().SharesHash
	shares, err := blobs.Blob(ctx, hash)
	if fault.KindOf(err) == fault.NotFound {
		shares, err = compute.Shares(ctx, run.Inputs, phase, hash)
	}
	if err == nil && journal.Hash(shares) != hash {
		return nil, fmt.Errorf("the shares of phase %s do not match their seal", run.Phases[phase].Step)
	}
	return shares, err
}

// findPhase returns the index of the phase that a step begins, or suggests the step that was meant.
func findPhase(phases []journal.Phase, step string) (int, error) {
	var known []string
	for i, phase := range phases {
		if phase.Step == step {
			return i, nil
		}
		known = append(known, phase.Step)
	}
	return 0, input.Unknown("step", step, known)
}
