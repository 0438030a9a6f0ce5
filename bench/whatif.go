package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
)

const sweepDates = 50

// moveRevoke rehearses the example, and then anew with revoke a day later.
func moveRevoke(ctx context.Context, t trial) (figure, error) {
	return t.askAgain(ctx, nil, func(_ string, moved rehearsal) [][]string { return [][]string{moved.args()} })
}

// amendRevoke does the same within a run that has stopped before revoke.
func amendRevoke(ctx context.Context, t trial) (figure, error) {
	return t.askAgain(ctx, []string{"--through", "review"}, func(run string, moved rehearsal) [][]string {
		moved.name = run
		return [][]string{{"amend", run, moved.plan}, moved.args()}
	})
}

func (t trial) askAgain(
	ctx context.Context, through []string, again func(run string, moved rehearsal) [][]string,
) (figure, error) {
	moved, err := t.prepare("later-revoke")
	if err != nil {
		return figure{}, err
	}
	return t.with(ctx, example, func(c cluster, r rehearsal) (figure, error) {
		first, err := c.measure(ctx, r.args(through...))
		if err != nil {
			return first, err
		}
		f, err := c.measure(ctx, again(r.name, moved)...)
		f.note = fmt.Sprintf("%.0f%% of the first", 100*f.wait.Seconds()/first.wait.Seconds())
		return f, err
	})
}

func (t trial) sweepArgs(r rehearsal) []string {
	return []string{
		"sweep", r.plan, "--population", r.population, "--json",
		"--at", fmt.Sprintf("switch=-%dd..+0d/1d", sweepDates-1), "--seeds",
		fmt.Sprint(r.seed+1, "..", r.seed+int64(t.seeds)),
	}
}

// sweep tries 50 dates for switch, each with many seeds.
func sweep(ctx context.Context, t trial) (figure, error) {
	return t.with(ctx, example, func(c cluster, r rehearsal) (figure, error) {
		f, err := c.measure(ctx, t.sweepArgs(r))
		if err == nil {
			f.note = fmt.Sprintf("%.0f an hour", float64(sweepDates*t.seeds)/f.wait.Hours())
		}
		return f, err
	})
}

// duringSweep rehearses the example while that sweep has the workers.
func duringSweep(ctx context.Context, t trial) (figure, error) {
	const headStart = 3 * time.Second
	return t.with(ctx, example, func(c cluster, r rehearsal) (figure, error) {
		sweeping, stop := context.WithCancel(ctx)
		defer stop()
		ended := make(chan error, 1)
		go func() {
			_, _, err := c.command(sweeping, t.sweepArgs(r)...)
			ended <- err
		}()
		parallel.Sleep(ctx, headStart)
		_, f, err := c.command(ctx, r.args()...)
		stop()
		if sweepErr := <-ended; !errors.Is(sweepErr, context.Canceled) {
			err = errors.Join(err, errors.New("the sweep ended first"), sweepErr)
		}
		return figure{wait: f.wait}, err
	})
}
