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
	const operators, each = 20, 25
	groups := []string{"enterprise", "home-router", "container", "appliance", "set-top-box"}
	return b.withCluster(ctx, usualWorkers, func(t *target) error {
		args, name := t.rehearsal(halvard)
		if _, err := t.timed(ctx, args...); err != nil {
			return err
		}
		for _, command := range []string{"explain", "report"} {
			times := make([]time.Duration, operators*each)
			var group errgroup.Group
			group.SetLimit(operators)
			for i := range times {
				args := []string{command, name}
				if command == "explain" {
					args = append(args, fmt.Sprint(groups[i%len(groups)], "-", 1+i*211))
				}
				group.Go(func() (err error) { times[i], err = t.timed(ctx, args...); return err })
			}
			if err := group.Wait(); err != nil {
				return err
			}
			slices.Sort(times)
			show(command+", 20 readers", nil, fmt.Sprintf("median %d ms, 99th percentile %d ms, worst %d ms",
				median(times).Milliseconds(), times[len(times)*99/100].Milliseconds(), slices.Max(times).Milliseconds()))
		}
		return nil
	})
}

// inventory times 2 million rows of which no two are alike: saving them, rehearsing them, and exporting a phase.
func (b *bench) inventory(ctx context.Context) error {
	in := inputs{halvard.plan, filepath.Join(b.scratch, "inventory.csv")}
	return b.withCluster(ctx, usualWorkers, func(t *target) error {
		small, name := t.rehearsal(inputs{halvard.plan, "examples/textbook/population.yaml"})
		if _, err := t.timed(ctx, small...); err != nil {
			return err
		}
		imports, err := t.repeat(func() (time.Duration, error) {
			if err := writeInventory(in.population, uint64(b.seed)); err != nil {
				return 0, err
			}
			b.seed++
			took, err := t.timed(ctx, "amend", name, "--population", in.population, "--no-wait")
			_, waitErr := t.timed(ctx, "step", name, "destroy") // Repeating the last step waits for its report.
			return took, errors.Join(err, waitErr)
		})
		if err != nil {
			return err
		}
		show("importing an inventory", imports)
		rehearsals, err := t.rehearsals(ctx, in)
		show("reading and rehearsing it", rehearsals)
		for _, format := range []string{"csv", "jsonl", "parquet"} {
			exports, exportErr := t.repeat(func() (time.Duration, error) {
				return t.timed(ctx, "verdicts", name, "--phase", "switch", "--format", format, "--output", filepath.Join(b.scratch, "export"))
			})
			show("exporting a phase as "+format, exports)
			err = errors.Join(err, exportErr)
		}
		return err
	})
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
