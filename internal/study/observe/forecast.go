package observe

import (
	"context"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/holdings"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/keyset"
)

// A keptForecast is that of some inputs in a window, under the shares with some hashes.
type keptForecast struct {
	*holdings.Forecast
	inputs journal.Inputs
	shares []string
	window keyset.Span
}

func wantedFor(run *records.Run, window keyset.Span) keptForecast {
	wanted := keptForecast{inputs: run.Inputs, window: window}
	for _, phase := range run.Phases[:run.FirstUnsealed()] {
		wanted.shares = append(wanted.shares, phase.Seal.SharesHash)
	}
	return wanted
}

func (k keptForecast) key() string { return journal.Hash(fmt.Append(nil, k.inputs, k.shares)) }

// forecast has the workers replay everybody, unless the run's last differs only by updates of a few rows.
func (r *Reviewer) forecast(ctx context.Context, run *records.Run, window keyset.Span) (*holdings.Forecast, error) {
	wanted, name := wantedFor(run, window), run.Name
	if run.Seed != run.Whole.Seed {
		name = fmt.Sprint(name, " on seed ", run.Seed)
	}
	kept, found := takeOver(r.forecasts, name)
	found = found && kept.window == window && slices.Equal(kept.shares, wanted.shares)
	if found && kept.inputs == run.Inputs {
		return kept.Forecast, nil
	}
	shares, err := sharesAt(ctx, r.node, run)
	if err == nil && found {
		wanted.Forecast, err = r.revised(ctx, kept, run, shares)
	}
	if err == nil && wanted.Forecast == nil {
		wanted.Forecast, err = run.Job.Holdings(ctx, shares, window, roundAt(r.node, run))
	}
	if err == nil {
		r.forecasts.Replace(name, wanted)
	}
	return wanted.Forecast, err
}

// sharesAt is run.Shares at a coordinator.
func sharesAt(ctx context.Context, node Coordinator, run *records.Run) (_ []engine.Shares, err error) {
	shares := make([]engine.Shares, run.FirstUnsealed())
	for phase := 0; err == nil && phase < len(shares); phase++ {
		shares[phase], err = service.FetchShares(ctx, node, node, run.Run, phase)
	}
	return shares, err
}

type round func(context.Context, *engine.Task) (*engine.Result, error)

// roundAt has a coordinator's workers do a run's tasks.
func roundAt(node Coordinator, run *records.Run) round {
	return func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
		return node.Round(ctx, run.Inputs, task)
	}
}

// revised returns nil if that cannot be done, or is not worth it.
func (r *Reviewer) revised(
	ctx context.Context, kept keptForecast, run *records.Run, shares []engine.Shares,
) (*holdings.Forecast, error) {
	const partOfAll = 6
	earlier, err := r.node.Job(ctx, kept.inputs)
	if err != nil {
		return nil, ctx.Err() // It may have been that of a deleted run.
	}
	revision := run.Job.RevisionOf(earlier, max(run.Job.Roster().Len()/partOfAll, population.ShardSize))
	if revision == nil {
		return nil, nil
	}
	forecast, err := revision.Holdings(ctx, kept.Forecast, shares, kept.window)
	if err != nil {
		return nil, ctx.Err()
	}
	return forecast, nil
}

// MostLent bounds the bytes of a forecast that is lent, since a replica must pass it on.
const MostLent = 64 << 20

// Lend returns the sheets of a kept forecast that covers what is asked for, or nil.
func (r *Reviewer) Lend(request service.HoldingsRequest) (sheets [][]byte) {
	kept, found := takeOver(r.forecasts, request.Run)
	if !found || kept.key() != request.Key || kept.window.From > request.From || kept.window.To < request.To ||
		kept.Bytes() > MostLent {
		return nil
	}
	for _, sheet := range kept.Sheets {
		sheets = append(sheets, []byte(sheet))
	}
	return sheets
}

// forecastFor returns that of a command. One that saves a log at the gate borrows the last review's, if it can.
func (c *comparing) forecastFor(
	ctx context.Context, given Signals, shares []engine.Shares,
) (*holdings.Forecast, error) {
	window, borrowed := c.window(dayRange{c.first, c.last()}), new(holdings.Forecast)
	if given.SaveIn != nil && c.isAtGate() && c.run.Whole.Signals != nil {
		sheets, _ := given.SaveIn.Holdings(ctx, service.HoldingsRequest{ // An earlier release has none to lend.
			Run: c.run.Name, Key: wantedFor(c.run, window).key(), From: max(window.From, 0), To: window.To,
		})
		for _, sheet := range sheets {
			borrowed.Sheets = append(borrowed.Sheets, holdings.Sheet(sheet))
		}
	}
	if len(borrowed.Sheets) > 0 {
		return borrowed, nil
	}
	return c.run.Job.Holdings(ctx, shares, window, nil)
}
