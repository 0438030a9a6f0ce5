package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// readers times whole commands, process start included, from 20 operators at once.
func (b *bench) readers(ctx context.Context) error {
	groups := []string{"enterprise", "home-router", "container", "appliance", "set-top-box"}
	return b.withCluster(ctx, usualSize, func(c *cluster) error {
		for range b.runs {
			r := b.newRehearsal(halvard)
			if _, err := c.timed(ctx, r.args()...); err != nil {
				return err
			}
			explain := func(i int) []string {
				return []string{"explain", r.name, fmt.Sprint(groups[i%len(groups)], "-", 1+i*151)}
			}
			report := func(int) []string { return []string{"report", r.name} }
			if err := errors.Join(c.showReads(ctx, explain), c.showReads(ctx, report)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *cluster) showReads(ctx context.Context, command func(i int) []string) error {
	const operators, each = 20, 25
	times := make([]time.Duration, operators*each)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(operators)
	for i := range times {
		group.Go(func() (err error) { times[i], err = c.timed(ctx, command(i)...); return err })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	slices.Sort(times)
	c.show(command(0)[0], nil, fmt.Sprintf("median %d ms, 99th percentile %d ms, worst %d ms",
		median(times).Milliseconds(), times[len(times)*99/100].Milliseconds(), slices.Max(times).Milliseconds()))
	return nil
}

// inventory times 2 million rows of which no two are alike: saving them, exporting a phase, and rehearsing them.
func (b *bench) inventory(ctx context.Context) error {
	in := inputs{halvard.plan, filepath.Join(b.scratch, "inventory.csv")}
	return b.withCluster(ctx, usualSize, func(c *cluster) error {
		r := b.newRehearsal(inputs{halvard.plan, "examples/textbook/population.yaml"})
		if _, err := c.timed(ctx, r.args()...); err != nil {
			return err
		}
		imports, err := b.repeat(func() (time.Duration, error) { return c.importInto(ctx, r.name, in.population) })
		if err != nil {
			return err
		}
		b.show("importing an inventory", imports)
		for _, format := range []string{"csv", "jsonl", "parquet"} {
			exports, err := b.repeat(func() (time.Duration, error) {
				return c.timed(ctx, "verdicts", r.name, "--phase", "switch", "--format", format, "--force", "--output", filepath.Join(b.scratch, "export"))
			})
			if err != nil {
				return err
			}
			b.show("exporting a phase as "+format, exports)
		}
		return c.showWaits(ctx, "reading and rehearsing it", in)
	})
}

// importInto times the saving of a new inventory, and returns once the run's reports are of that inventory.
func (c *cluster) importInto(ctx context.Context, run, file string) (time.Duration, error) {
	c.seed++
	if err := writeInventory(file, uint64(c.seed)); err != nil {
		return 0, err
	}
	took, err := c.timed(ctx, "amend", run, "--population", file, "--no-wait")
	if err == nil {
		_, err = c.timed(ctx, "step", run, "destroy") // Repeating the last step waits for its report.
	}
	return took, err
}

func writeInventory(path string, seed uint64) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	random, out := rand.New(rand.NewPCG(seed, 0)), bufio.NewWriter(file)
	software := []string{"unbound", "bind", "bind", "knot", "rfc5011"}
	fmt.Fprintln(out, "id,group,owner,users,software,state,restarts,clock_offset,edns,tcp")
	for i := range 2_000_000 {
		state := "kept"
		if random.IntN(50) == 0 {
			state = "lost"
		}
		fmt.Fprintf(out, "r%08x-%d.example,region-%d,owner-%d,%d,%s,%s,mean_gap %dh,%ds,%d,%t\n",
			random.Uint32(), i, random.IntN(40), int(random.ExpFloat64()*3000), int(random.ExpFloat64()*90), software[random.IntN(len(software))],
			state, 240+random.IntN(4000), random.IntN(600)-300, 1232+random.IntN(2)*random.IntN(2864), random.IntN(60) > 0)
	}
	return errors.Join(out.Flush(), file.Close())
}
