package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

// patience is how long to wait for a report that the command can do without, once it has stopped advancing.
// Embedded, it waits as long as for any other, since nobody would compute it afterwards.
func patience(ctx context.Context) time.Duration {
	if embedded.Hosting(ctx) {
		return 0
	}
	return service.Patience
}

// noteEvery is the gap between lines of progress where no bar can be drawn, as in a log.
const noteEvery = 10 * time.Second

// await waits for a run's reports behind a progress bar. It gives up once they have
// not advanced for limit. If that is zero it first only says so, and then waits as long as [service.Wait] allows.
func (a *app) await(
	ctx context.Context, svc service.Service, run journal.Run, limit time.Duration,
) (journal.Run, error) {
	waited, err := a.watch(ctx, svc, run, cmp.Or(limit, patience(ctx)))
	if limit == 0 && errors.Is(err, service.ErrStalled) {
		a.notef("Still waiting, but %v.", err)
		return a.watch(ctx, svc, waited, 0)
	}
	return waited, err
}

// awaitSaved is await after a write. If the reports will not come, it
// prints those that there are, since exit code 3 without a report says that nothing was saved.
func (a *app) awaitSaved(
	ctx context.Context, svc service.Service, run journal.Run, limit time.Duration,
) (journal.Run, error) {
	run, err := a.await(ctx, svc, run, limit)
	if fault.KindOf(err) == fault.Refused {
		_, unprinted := a.printReport(ctx, svc, run, "")
		err = cmp.Or(unprinted, err)
	}
	return run, err
}

// awaitReport waits for a run's reports after a write, and prints them. It returns them with the state that they
// are of, so it waits again if somebody has changed the run in between.
func (a *app) awaitReport(
	ctx context.Context, svc service.Service, run journal.Run,
) (journal.Run, report.Report, error) {
	for {
		awaited, err := a.awaitSaved(ctx, svc, run, 0)
		if err != nil {
			return awaited, report.Report{}, err
		}
		result, latest, err := service.ReportAndState(ctx, svc, awaited)
		if err != nil {
			return awaited, result, err
		}
		if latest.Head == awaited.Head {
			return latest, result, a.showReport(ctx, svc, latest, result, "")
		}
		run = latest
	}
}

func (a *app) watch(
	ctx context.Context, svc service.Service, run journal.Run, limit time.Duration,
) (journal.Run, error) {
	if !run.Computing() {
		return run, run.Stopped()
	}
	bar := a.startBar(progressLabel(run))
	defer bar.stop()
	var heard time.Time
	var pace estimate
	noted, certain := time.Now(), ""
	show := func(p service.Progress) {
		heard = time.Now()
		if p.Run.Inputs != run.Inputs {
			certain = ""
		} else if p.Outlook != nil && certain == "" {
			certain, noted = "; no-go is certain in "+p.Outlook.Step, time.Time{}
		}
		label := progressLabel(p.Run) + pace.left(heard, p.Fraction) + certain
		bar.set(p.Fraction, label)
		if bar.bar == nil && heard.Sub(noted) >= noteEvery {
			noted = heard
			a.notef("%.0f%% %s", 100*p.Fraction, label)
		}
	}
	run, err := service.Await(ctx, svc, run, service.Wait{Patience: limit, Show: show})
	if err != nil && ctx.Err() != nil && time.Since(heard) < time.Second {
		// The request that was cut short would blame a journal that has been answering all along.
		err = fault.Unavailablef("run %s is still being computed", run.Name)
	}
	return run, err
}

func progressLabel(run journal.Run) string {
	if run.AwaitsSeeds() && !run.Pending() {
		return run.Name + ": waiting for its other seeds"
	}
	phases := max(run.Target, run.Saved) + 1
	return fmt.Sprintf("%s: %d of %s sealed",
		run.Name, min(run.FirstUnsealed(), phases), display.Plural(phases, "phase"))
}

// currentRun reads a run for a command that shows it. A cluster's run is shown as it
// stands. An embedded one advances only while a command runs, so it is finished
// first, unless another release began it.
func (a *app) currentRun(ctx context.Context, svc service.Service, name string) (journal.Run, error) {
	run, err := svc.Run(ctx, name)
	if err != nil || !embedded.Hosting(ctx) || !run.Computing() || run.Model != jobs.Model {
		return run, err
	}
	return a.await(ctx, svc, run, 0)
}

// completeRuns offers the names of runs to shell completion, for the first n arguments.
func (a *app) completeRuns(n int) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
		if len(args) >= n {
			return nil, cobra.ShellCompDirectiveDefault
		}
		var names []string
		a.readEnvironment(cmd)
		ctx, cancel := context.WithTimeout(cmd.Context(), 2*time.Second)
		defer cancel()
		// Without a journal there is nothing to offer.
		_ = a.useService(ctx, func(ctx context.Context, svc service.Service) error {
			runs, err := svc.Runs(ctx)
			for _, run := range runs {
				names = append(names, run.Name)
			}
			return err
		})
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

// awaitIfAdvancing waits for the report after a write that has succeeded whether or not the report arrives.
func (a *app) awaitIfAdvancing(
	ctx context.Context, svc service.Service, run journal.Run, noWait bool,
) (journal.Run, error) {
	if noWait {
		return run, nil
	}
	run, err := a.awaitSaved(ctx, svc, run, patience(ctx))
	if errors.Is(err, service.ErrStalled) {
		a.notef("But %v.", err)
		return run, nil
	}
	return run, err
}
