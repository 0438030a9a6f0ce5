package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// withInventory is like with, for the example's plan and 2 million rows of which no two are alike.
func (t trial) withInventory(ctx context.Context, use func(cluster, rehearsal) (figure, error)) (figure, error) {
	return t.with(ctx, example, func(c cluster, r rehearsal) (figure, error) {
		r.population = filepath.Join(t.scratch, "inventory.csv")
		if err := writeInventory(r.population, int(2e6*t.scale), uint64(t.seed)); err != nil {
			return figure{}, err
		}
		return use(c, r)
	})
}

func rehearseInventory(ctx context.Context, t trial) (figure, error) {
	return t.withInventory(ctx, func(c cluster, r rehearsal) (figure, error) { return c.measure(ctx, r.args()) })
}

// importInventory times the saving of an inventory in a run that has a small population.
func importInventory(ctx context.Context, t trial) (figure, error) {
	return t.withInventory(ctx, func(c cluster, r rehearsal) (figure, error) {
		small := rehearsal{r.name, r.plan, "examples/textbook/population.yaml", r.seed}
		if f, err := c.measure(ctx, small.args()); err != nil {
			return f, err
		}
		return c.measure(ctx, []string{
			"amend", r.name, "--population", r.population, "--reason", "a new inventory", "--no-wait",
		})
	})
}

// export writes one phase's verdicts.
func export(format string) measure {
	return func(ctx context.Context, t trial) (figure, error) {
		return t.withInventory(ctx, func(c cluster, r rehearsal) (figure, error) {
			if f, err := c.measure(ctx, r.args()); err != nil {
				return f, err
			}
			return c.measure(ctx, []string{
				"verdicts", r.name, "--phase", "switch", "--format", format, "--output",
				filepath.Join(t.scratch, "output"),
			})
		})
	}
}

func writeInventory(path string, rows int, seed uint64) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	random, out := rand.New(rand.NewPCG(seed, 0)), bufio.NewWriter(file)
	software := []string{"unbound", "bind", "bind", "knot", "rfc5011"}
	fmt.Fprintln(out, "id,group,owner,users,software,state,restarts,clock_offset,edns,tcp")
	for i := range rows {
		state := "kept"
		if random.IntN(50) == 0 {
			state = "lost"
		}
		fmt.Fprintf(out, "r%08x-%d.example,region-%d,owner-%d,%d,%s,%s,mean_gap %dh,%ds,%d,%t\n",
			random.Uint32(), i, random.IntN(40), int(random.ExpFloat64()*3000), int(random.ExpFloat64()*90),
			software[random.IntN(len(software))],
			state, 240+random.IntN(4000), random.IntN(600)-300, 1232+random.IntN(2)*random.IntN(2864),
			random.IntN(60) > 0)
	}
	return errors.Join(out.Flush(), file.Close())
}
