package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/base/parallel"
)

const sweepDates = 10

// sweepRate runs ten switch dates with many seeds, and rehearses in the foreground meanwhile.
// The rate includes the time that the foreground takes from it.
func (b *bench) sweepRate(ctx context.Context) error {
	return b.withCluster(ctx, usualSize, func(c *cluster) error {
		alone, err := b.repeat(func() (time.Duration, error) { return c.rehearse(ctx, halvard) })
		if err != nil {
			return err
		}
		b.show("a rehearsal alone", alone)
		before, err := c.usage(ctx)
		if err != nil {
			return err
		}
		took, meanwhile, err := c.sweepWithForeground(ctx, median(alone))
		if err != nil {
			return err
		}
		after, err := c.usage(ctx)
		b.show("a rehearsal during the sweep", meanwhile)
		b.show(fmt.Sprint("sweep of ", b.sweep), []time.Duration{took}, fmt.Sprintf("%.0f an hour", float64(b.sweep)/took.Hours()),
			fmt.Sprintf("%.1f cores busy", (after.busy-before.busy).Seconds()/took.Seconds()), after.memory(), c.disk())
		return err
	})
}

func (c *cluster) sweepWithForeground(ctx context.Context, usual time.Duration) (took time.Duration, meanwhile []time.Duration, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	sweeping, ended := context.WithCancel(ctx)
	group.Go(func() error {
		defer ended()
		done, err := c.command(ctx, time.Duration(c.sweep)*c.limit, "sweep", halvard.plan, "--population", halvard.population,
			"--json", "--at", "switch=-90d..+0d/10d", "--seeds", fmt.Sprint("1..", c.sweep/sweepDates))
		took = done.took
		return err
	})
	group.Go(func() (err error) {
		// The gaps add up to a quarter of what the sweep's rehearsals would take one by one.
		gap := usual * time.Duration(c.sweep) / time.Duration(4*c.runs)
		meanwhile, err = c.repeat(func() (time.Duration, error) {
			if !parallel.Sleep(sweeping, gap) {
				return 0, errors.New("the sweep ended before the foreground's turn")
			}
			return c.rehearse(ctx, halvard)
		})
		return err
	})
	err := group.Wait()
	return took, meanwhile, err
}
