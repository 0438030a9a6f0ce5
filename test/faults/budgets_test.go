//go:build linux

package faults

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// This breaks a cluster during plays that end at their budget, which no other test reaches. It is off because
// each takes ten processor seconds. Turn it on after a change to the play or the cluster. See journal/promises.md.
var budgetsFlag = flag.Int("budgets", 0, "play to the budget, and size the sites, under this many fault schedules")

func eachLongPlay(t *testing.T, folder string, run func(t *testing.T, b *bench, seed uint64), flags ...string) {
	if *budgetsFlag == 0 {
		t.Skip("needs -budgets")
	}
	t.Parallel()
	b := newBench(t, folder, 1)
	b.cores, b.files.RehearseFlags = busyCores, flags
	for _, seed := range seedRange(*seedFlag, *budgetsFlag) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			run(t, b, seed)
		})
	}
}

// TestBudgets is TestStorms for a play that ends early, while a reader looks for a no-go that is told before that.
func TestBudgets(t *testing.T) {
	eachLongPlay(t, "testdata/hopeless", func(t *testing.T, b *bench, seed uint64) {
		calls := b.runStorm(t, seed, func(ctx context.Context, reader clients.Client) {
			replicas := reader.Members[0].Replicas
			for n := 0; clients.Sleep(ctx, 100*time.Millisecond); n++ {
				briefly, cancel := context.WithTimeout(ctx, time.Second)
				kind := []record.Kind{record.ReadReport, record.ReadProgress}[n%2]
				seen := reader.Ask(briefly, replicas[n%len(replicas)], record.Call{Kind: kind, Run: "run-1"}).Report
				cancel()
				if seen != nil && seen.Complete() && len(seen.Phases) > reader.Files.Script.Last() {
					return
				}
			}
		})
		if !slices.ContainsFunc(calls, endedEarly) {
			t.Error("no play ended at its budget")
		}
	})
}

// TestPlayAll breaks a cluster during a play that would end at its budget without that flag.
func TestPlayAll(t *testing.T) {
	eachLongPlay(t, "testdata/lasting", func(t *testing.T, b *bench, seed uint64) {
		dir := evidenceDir(t)
		cluster := b.startCluster(t, dir, 3)
		operator := b.newSession(*patienceFlag, cluster.Operators[0]).Client("operator", 0)
		finish := beginRehearsal(t, operator)
		awaitThePlay(t, cluster)
		storm, calm := context.WithTimeout(t.Context(), *durationFlag)
		defer calm()
		t.Log(cluster.Break(storm, seed, operator.Start))
		finish()
		if slices.ContainsFunc(operator.Calls(), endedEarly) {
			t.Error("a play ended at its budget")
		}
		b.judge(t, operator.Session, dir)
	}, "--play-all")
}

func endedEarly(c *record.Call) bool { return c.Report != nil && c.Report.PlayedUntil != "" }

// The play is slowed until a no-go is told, since one of a few seconds is not polled. While it still goes on, the
// power is cut, or the limits are taken out of the plan.
func TestAnEarlyNoGo(t *testing.T) {
	eachLongPlay(t, "testdata/hopeless", func(t *testing.T, b *bench, seed uint64) {
		dir := evidenceDir(t)
		cluster := b.startCluster(t, dir, 3)
		operator := b.newSession(*patienceFlag, cluster.Operators[0]).Client("operator", 0)
		hasten := slowThePlay(cluster)
		creation := rehearsal("run", b.files.Script.Last())
		ctx, cancel := context.WithTimeout(t.Context(), 2**patienceFlag)
		defer cancel()
		var waiting sync.WaitGroup
		waiting.Go(func() { operator.Repeat(ctx, creation) })
		await(t, "an early no-go", func() bool {
			progress := record.Call{Kind: record.ReadProgress, Run: creation.Run}
			return operator.Ask(ctx, cluster.Operators[0].Replicas[0], progress).CertainNoGo() != nil
		})
		t.Logf("told after %.1f s", time.Since(operator.Start).Seconds())
		awaitThePlay(t, cluster)
		if seed%2 == 0 {
			cluster.CutPower()
		} else {
			unlimited := record.Inputs{Plan: b.files.Script.OtherLimits(), Population: record.Keep}
			operator.Command(ctx, record.Call{Kind: record.Amend, Run: creation.Run, Inputs: unlimited}, "--no-wait")
		}
		hasten()
		check(t, patiently(t, func(ctx context.Context) error { return operator.Audit(ctx, creation.Run, 1) }))
		waiting.Wait()
		b.judge(t, operator.Session, dir)
	})
}

func awaitThePlay(t *testing.T, cluster *rig.Cluster) {
	t.Helper()
	await(t, "the play", func() bool {
		return slices.ContainsFunc(cluster.Activities(t.Context()), func(a rig.Activity) bool { return a.Round == thePlay })
	})
}

// slowThePlay lets results pass only for a moment now and then, but too often for their workers to seem lost.
func slowThePlay(cluster *rig.Cluster) (hasten func()) {
	const moment, every = 30 * time.Millisecond, 200 * time.Millisecond
	began := time.Now()
	return cluster.BeforeResults(func() {
		if late := time.Since(began) % every; late > moment {
			time.Sleep(every - late)
		}
	})
}

// TestSizes is TestStorms beside a search for the least capacity, whose tries end once they can be no go.
func TestSizes(t *testing.T) {
	eachLongPlay(t, "testdata/played", func(t *testing.T, b *bench, seed uint64) {
		b.runStorm(t, seed, func(ctx context.Context, analyst clients.Client) {
			run := rehearsal("sized", analyst.Files.Script.Last())
			analyst.Repeat(ctx, run)
			if answer := analyst.Repeat(ctx, record.Call{Kind: record.Size, Run: run.Run}); answer.Outcome != record.Done {
				t.Errorf("no progress: %v", answer)
			}
			if err := analyst.Audit(ctx, run.Run); err != nil {
				t.Error(err)
			}
		})
	})
}
