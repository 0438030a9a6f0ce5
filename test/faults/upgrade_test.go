//go:build linux

package faults

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// This tests the upgrade with a real earlier release, by a gain that was not measured. It is off because it needs
// that binary. Turn it on before a release. See journal/mixed-releases.md.
var oldFlag = flag.String("old-binary", "", "upgrade a cluster of this earlier release")

func oldBench(t *testing.T) *bench {
	t.Helper()
	if *oldFlag == "" {
		t.Skip("needs -old-binary")
	}
	t.Parallel()
	return &bench{binary: absolute(t, *oldFlag), cores: busyCores}
}

// TestUpgrade follows docs/guides/cluster.md. Meanwhile a replica of each release loses its disk, and the other has to
// fill it.
func TestUpgrade(t *testing.T) {
	old := oldBench(t)
	b, dir := newBench(t, "testdata", 1), evidenceDir(t)
	cluster := old.startCluster(t, dir, 3)
	stored := addBallast(t, old.binary, cluster.Operators[0], 500)
	replicas := cluster.Replicas(t.Context())
	slices.Reverse(replicas) // The leader is the last.
	for _, step := range []func(){
		func() { replicas[0].Upgrade(b.binary) }, replicas[0].Wipe,
		func() { replicas[1].Upgrade(b.binary) }, replicas[2].Wipe,
		func() { replicas[2].Upgrade(b.binary) },
		func() { cluster.UpgradeComputing(b.binary) },
	} {
		step()
		awaitReady(t, cluster)
		for _, replica := range replicas {
			stored.expectOn(replica, b.binary)
		}
	}
	b.runSchedule(t, cluster, *seedFlag, dir)
	for _, replica := range replicas {
		stored.expectOn(replica, b.binary)
	}
}

// TestUpgradeUnderLoad has the clerks of TestBooks keep the older command line, and faults after each restart.
func TestUpgradeUnderLoad(t *testing.T) {
	old, b := oldBench(t), newBench(t, "testdata", 1)
	for _, seed := range seedRange(*seedFlag, *schedulesFlag) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			dir := evidenceDir(t)
			cluster := old.startCluster(t, dir, 3+2*int(seed%2))
			books := b.newBooks(cluster, seed)
			books.Binary, books.Upgrade = old.binary, &clients.Upgrade{Binary: b.binary, Model: modelOf(t, b.binary)}
			ctx, cancel := context.WithTimeout(t.Context(), 3**durationFlag+3**patienceFlag)
			defer cancel()
			var began time.Duration
			carryOver := books.KeepDuring(ctx, func() { began = upgradeUnderFaults(t, cluster, b.binary, books.Contests) })
			carryOver()
			conclude(t, books.Calls(), record.CheckUpgrade(books.Calls(), began, books.Replay), dir)
		})
	}
}

func modelOf(t *testing.T, binary string) string {
	data := "--data=" + t.TempDir()
	succeed(t, binary, "rehearse", "testdata/plan.yaml", "--name=r", data,
		"--population", writeFile(t, "few.yaml", []byte(fewResolvers)))
	type journal struct{ Entries []struct{ Model string } }
	return decode[journal](t, succeed(t, binary, "journal", "r", "--json", data)).Entries[0].Model
}

// upgradeUnderFaults returns when the first replica's turn came.
func upgradeUnderFaults(t *testing.T, cluster *rig.Cluster, binary string, load *clients.Contests) time.Duration {
	var began time.Duration
	steps := []func(){func() {}}
	for _, replica := range cluster.Replicas(t.Context()) {
		steps = append(steps, func() { replica.Upgrade(binary) })
	}
	for n, step := range append(steps, func() { cluster.UpgradeComputing(binary) }) {
		step()
		awaitReady(t, cluster)
		clients.Sleep(t.Context(), *durationFlag/10)
		storm, calm := context.WithTimeout(t.Context(), *durationFlag/3)
		t.Log("after step", n, cluster.Break(storm, load.Seed+uint64(n)<<32, load.Start))
		calm()
		awaitReady(t, cluster)
		began = cmp.Or(began, time.Since(load.Start))
	}
	return began
}

// After each replica's upgrade, one of the new release leads, and all the older ones are paused while each of the
// newer ones has a write to save. None may end for that, and every write must be saved once they are back.
func TestPausesDuringAnUpgrade(t *testing.T) {
	old := oldBench(t)
	cluster := old.startCluster(t, evidenceDir(t), 5)
	operator, replicas := cluster.Operators[0], cluster.Replicas(t.Context())
	rehearse := []string{"rehearse", "testdata/plan.yaml", "--population", writeFile(t, "few.yaml", []byte(fewResolvers))}
	var runs []string
	for upgraded := 1; upgraded < len(replicas); upgraded++ {
		newer, older := replicas[:upgraded], replicas[upgraded:]
		replicas[upgraded-1].Upgrade(absolute(t, *binaryFlag))
		awaitReady(t, cluster)
		if leader := cluster.Replicas(t.Context())[0]; !slices.Contains(newer, leader) {
			t.Fatalf("all pass for healthy, although the older %s leads", leader.Name)
		}
		var resumes []func()
		for _, replica := range older {
			resumes = append(resumes, replica.Pause())
		}
		first := len(runs)
		var writes []*process
		for _, replica := range newer {
			runs = append(runs, fmt.Sprint("run-", len(runs)))
			writes = append(writes, startProcess(t.Context(), t, old.binary, slices.Concat(rehearse, []string{
				"--name", runs[len(runs)-1], "--timeout", "6s", "--cluster", must.Have(replica.Through(operator)).File,
			})...))
		}
		clients.Sleep(t.Context(), 4*time.Second)
		for _, resume := range resumes {
			resume()
		}
		for i, write := range writes {
			if code := write.exitCode(); code != 0 && code != 4 {
				t.Errorf("a write exits with %d: %s", code, &write.stderr)
			}
			succeed(t, old.binary, slices.Concat(rehearse, []string{"--name", runs[first+i], "--cluster", operator.File})...)
		}
		awaitReady(t, cluster)
		for _, run := range runs {
			want := fetch(t, operator, older[0].Address, "/v1/runs/"+run+"/journal")
			for _, replica := range replicas {
				if got := fetch(t, operator, replica.Address, "/v1/runs/"+run+"/journal"); !slices.Equal(got, want) {
					t.Errorf("%s has\n%s\nand %s has\n%s", replica.Name, got, older[0].Name, want)
				}
			}
		}
	}
}

// The older replicas take the writes, and their own gate is open. No replica may save the step for an HTTP client.
func TestNoIrreversibleStepDuringAnUpgrade(t *testing.T) {
	old, binary := oldBench(t), absolute(t, *binaryFlag)
	cluster := old.startCluster(t, evidenceDir(t), 3)
	operator, replicas := cluster.Operators[0], cluster.Replicas(t.Context())
	slices.Reverse(replicas) // The leader is the last.
	on := "--cluster=" + operator.File
	succeed(t, old.binary, "rehearse", "testdata/plan.yaml", on, "--name=real", "--actual",
		"--population", writeFile(t, "few.yaml", []byte(fewResolvers)))
	succeed(t, old.binary, "step", "real", "publish", on, "--performed=2027-01-11", "--note=Done")
	revoke := func(at rig.Replica) int {
		seal := decode[struct{ Seal string }](t, fetch(t, operator, at.Address, "/v1/runs/real")).Seal
		status, _, err := operator.Post(t.Context(), at.Address, "/v1/runs/real/steps", fmt.Appendf(nil,
			`{"step": "revoke", "performed_at": "2027-04-01T00:00:00Z", "note": "Done", "reason": "Due", "seal": %q}`, seal))
		check(t, err)
		return status
	}
	for upgraded, next := range replicas {
		next.Upgrade(binary)
		awaitReady(t, cluster)
		if upgraded == 0 {
			succeed(t, old.binary, "step", "real", "switch", on, "--performed=2027-02-20", "--note=Done")
		}
		for _, replica := range replicas {
			if revoke(replica) == http.StatusOK {
				t.Fatalf("with %d replicas upgraded, %s saved the step", upgraded+1, replica.Name)
			}
		}
	}
	cluster.UpgradeComputing(binary)
	awaitReady(t, cluster)
	succeed(t, binary, "amend", "real", "--new-model", on)
	if status := revoke(replicas[0]); status != http.StatusOK {
		t.Errorf("after the upgrade, the step gets status %d", status)
	}
}
