package main

import (
	"context"
	"fmt"
	"time"
)

// A move is one way to ask again with a new date for revoke.
type move struct {
	name string
	// through is added to the arguments of the first rehearsal.
	through []string
	// again returns the commands to time, given the first rehearsal with the edited plan.
	again func(edited rehearsal) [][]string
}

var moves = []move{
	{"amending the run", []string{"--through", "review"}, func(edited rehearsal) [][]string {
		return [][]string{{"amend", edited.name, edited.plan}, edited.args()}
	}},
	{"rehearsing anew", nil, func(edited rehearsal) [][]string {
		edited.name += "-moved"
		return [][]string{edited.args()}
	}},
}

// amend moves revoke by a day, and waits for all the reports.
func (b *bench) amend(ctx context.Context) error {
	edited, err := b.rewrite(halvard.plan, edit{`2028-10-10T`, "2028-10-11T"})
	if err != nil {
		return err
	}
	return b.withCluster(ctx, usualSize, func(c *cluster) error {
		for _, m := range moves {
			if err := c.showMove(ctx, m, edited); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *cluster) showMove(ctx context.Context, m move, editedPlan string) error {
	var first []time.Duration
	var reused []int64
	again, err := c.repeat(func() (total time.Duration, _ error) {
		r, before := c.newRehearsal(halvard), c.computed()
		took, err := c.timed(ctx, r.args(m.through...)...)
		if err != nil {
			return 0, err
		}
		phases := c.computed() - before
		r.plan = editedPlan
		for _, args := range m.again(r) {
			took, err := c.timed(ctx, args...)
			if err != nil {
				return 0, err
			}
			total += took
		}
		recomputed := c.computed() - before - phases
		first, reused = append(first, took), append(reused, phases-recomputed)
		return total, nil
	})
	if err == nil {
		c.show("before "+m.name, first)
		c.show(m.name, again, fmt.Sprint("phases reused ", reused))
	}
	return err
}
