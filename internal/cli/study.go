package cli

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/sweep"
)

// tidyingUp bounds the time that an interrupted search takes to delete its runs.
const tidyingUp = 700 * time.Millisecond

// clusterThreads is what a search takes a cluster to have.
const clusterThreads = 128

// study runs a search about a run behind a progress bar, and keeps its result for the console. A search that is stopped
// may have something to show for it, which it returns with its error. However it ends, its own runs are deleted.
func study[Result any](
	a *app, cmd *cobra.Command, kind, name string,
	find func(context.Context, *sweep.Scratch, journal.Run) (*Result, error), show func(*Result) error,
) error {
	scratch, tidy := sweep.NewScratch(kind), false
	if a.cluster != "" {
		scratch.Threads = clusterThreads
	}
	a.allow(tidyGrace)
	var whole *Result
	err := a.withService(cmd, func(ctx context.Context, svc service.Service) error {
		run, err := svc.Run(ctx, name)
		if err == nil {
			run, err = service.Shown(ctx, svc, run)
		}
		if err != nil {
			return err
		}
		scope, err := service.Scope(ctx, svc, run.AsOrigin(), run.AllSeeds())
		if err != nil {
			return err
		}
		for _, sentence := range scope {
			a.notef("%s", sentence)
		}
		bar := a.startBar("rehearsing")
		stopNotes := a.noteProgress(bar, scratch)
		scratch.Service, scratch.Progress = svc, bar.set
		result, err := find(ctx, scratch, run)
		stopNotes()
		bar.stop()
		stopped := fault.Unavailablef("the search had not ended") // A request that was cut short would blame a cluster.
		switch {
		case err == nil:
		case result != nil: // At once, since an interrupt leaves little time.
			return cmp.Or[error](show(result), stopped)
		case ctx.Err() != nil && a.cluster == "":
			return stopped
		default:
			return err
		}
		if err := service.KeepResult(ctx, svc, run, kind, result); err != nil {
			a.notef("The console and the record will not show this result: %v", err)
		}
		whole, tidy = result, scratch.Discard(ctx) == nil
		return nil
	})
	if !tidy && scratch.Rehearsals() > 0 {
		a.discard(cmd, scratch)
	}
	if err != nil {
		return err
	}
	return show(whole)
}

// noteProgress writes a line now and then where no bar can be drawn, until it is stopped.
func (a *app) noteProgress(bar *progressBar, scratch *sweep.Scratch) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var noting sync.WaitGroup
	noting.Go(func() {
		for bar.bar == nil && parallel.Sleep(ctx, noteEvery) {
			begun := display.Plural(scratch.Rehearsals(), "rehearsal")
			a.notef("%d%% %s, %s begun", bar.percent.Load(), bar.label.Load(), begun)
		}
	})
	return func() {
		cancel()
		noting.Wait()
	}
}

func (a *app) discard(cmd *cobra.Command, scratch *sweep.Scratch) {
	limit := tidyingUp
	if !errors.Is(context.Cause(cmd.Context()), context.Canceled) && a.cluster == "" {
		limit = tidyGrace // The folder must first be opened again.
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(cmd.Context()), limit)
	defer cancel()
	discard := func(ctx context.Context, svc service.Service) error {
		scratch.Service = svc
		return scratch.Discard(ctx)
	}
	if a.connect(ctx, discard) != nil {
		a.notef("The search's own runs may be left. To remove them, run: rollcall delete %s", scratch.Name)
	}
}
