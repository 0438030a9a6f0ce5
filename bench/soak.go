package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const soakRuns, soakStretch, inventoryEvery = 500, 100, 10

var (
	// ownKilobytes leaves out the pages of files, such as a replica's journal, which the system can take back.
	ownKilobytes = regexp.MustCompile(`RssAnon:\s*(\d+) kB`)
	// liveMiB finds what a garbage collection has left, in the runtime's trace.
	liveMiB = regexp.MustCompile(`\d+->\d+->(\d+) MB`)
)

// soak gives one cluster with small budgets 500 different rehearsals, a tenth of them inventories of 200,000 rows,
// and deletes none. Its note has, for each role and each hundred runs, the MiB that the median garbage collection
// left in the fullest node, and then the most that a node held after any run, garbage included.
func soak(ctx context.Context, t trial) (figure, error) {
	rows := int(200_000 * t.scale)
	t.scale /= 200
	t.nodeEnv = []string{"GOMEMLIMIT=896MiB", "GODEBUG=gctrace=1"}
	generated, err := t.prepare(example)
	if err != nil {
		return figure{}, err
	}
	return t.onCluster(ctx, size{coordinators: 1, workers: 2}, func(c cluster) (total figure, _ error) {
		gauge := memoryGauge{cluster: c, logRead: map[string]int{}, byRole: map[string]*levels{}}
		for i := range soakRuns {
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
			gauge.read(i)
			if t.verbose && i%soakStretch == soakStretch-1 {
				fmt.Println("   ", gauge)
			}
		}
		total.note = gauge.String()
		return total, nil
	})
}

// A memoryGauge follows the memory of a cluster's nodes.
type memoryGauge struct {
	cluster
	logRead map[string]int // bytes, by node
	byRole  map[string]*levels
}

// levels are in MiB.
type levels struct {
	live [soakRuns / soakStretch]int
	most int64
}

// read takes the figures after a run.
func (g memoryGauge) read(run int) {
	for _, n := range g.started {
		l := cmp.Or(g.byRole[n.Role], new(levels))
		g.byRole[n.Role] = l
		l.most = max(l.most, sumIn(fmt.Sprintf("/proc/%d/status", n.PID), ownKilobytes)>>10)
		if run%soakStretch == soakStretch-1 {
			l.live[run/soakStretch] = max(l.live[run/soakStretch], g.medianLive(n))
		}
	}
}

// medianLive sums up a node's collections since the last call. It is zero if there were none.
func (g memoryGauge) medianLive(n node) int {
	log, _ := os.ReadFile(filepath.Join(filepath.Dir(g.clientFile), "logs", n.Name+".log"))
	var sizes []int
	for _, match := range liveMiB.FindAllSubmatch(log[min(g.logRead[n.Name], len(log)):], -1) {
		size, _ := strconv.Atoi(string(match[1]))
		sizes = append(sizes, size)
	}
	g.logRead[n.Name] = len(log)
	if len(sizes) == 0 {
		return 0
	}
	slices.Sort(sizes)
	return percentile(sizes, 50)
}

func (g memoryGauge) String() string {
	var notes []string
	for _, role := range slices.Sorted(maps.Keys(g.byRole)) {
		notes = append(notes, fmt.Sprint(role, " ", g.byRole[role].live, " ", g.byRole[role].most))
	}
	return strings.Join(notes, ", ") + " MiB"
}
