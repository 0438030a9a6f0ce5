package main

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
)

// ownKilobytes leaves out the pages of files, such as a replica's journal, which the system can take back.
var ownKilobytes = regexp.MustCompile(`RssAnon:\s*(\d+) kB`)

// soak gives one cluster with small budgets 500 different rehearsals, a tenth of them inventories of 200,000 rows,
// and deletes none. Its note has the most MiB that a node of each role held after a run, in each hundred runs.
func soak(ctx context.Context, t trial) (figure, error) {
	const runs, stretch, inventoryEvery = 500, 100, 10
	rows := int(200_000 * t.scale)
	t.scale /= 200
	t.nodeEnv = []string{"GOMEMLIMIT=128MiB"}
	generated, err := t.prepare(example)
	if err != nil {
		return figure{}, err
	}
	return t.onCluster(ctx, size{coordinators: 1, workers: 2}, func(c cluster) (total figure, _ error) {
		most := map[string]*[runs / stretch]int64{"journal": {}, "coordinator": {}, "worker": {}}
		for i := range runs {
			r := generated
			r.name, r.seed = fmt.Sprint("soak-", i), t.seed+int64(i)
			if i%inventoryEvery == inventoryEvery-1 {
				r.population = filepath.Join(t.scratch, "inventory.csv")
				if err := writeInventory(r.population, rows, uint64(r.seed)); err != nil {
					return total, err
				}
			}
			f, err := c.measure(ctx, r.args())
			if err != nil {
				return total, fmt.Errorf("run %d: %w", i+1, err)
			}
			total.wait += f.wait
			for _, n := range c.started {
				held := sumIn(fmt.Sprintf("/proc/%d/status", n.PID), ownKilobytes) >> 10
				most[n.Role][i/stretch] = max(most[n.Role][i/stretch], held)
			}
		}
		var notes []string
		for _, role := range []string{"journal", "coordinator", "worker"} {
			notes = append(notes, fmt.Sprint(role, " ", *most[role]))
		}
		total.note = strings.Join(notes, ", ") + " MiB"
		return total, nil
	})
}
