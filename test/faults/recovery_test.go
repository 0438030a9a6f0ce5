//go:build linux

package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

var recoveriesFlag = flag.Int("recoveries", 2, "lose a majority and recover this many times, -parallel at a time")

// TestRecovery loses a majority of the disks under the load of TestSchedules, which goes on all through the recovery.
// So do the coordinators and the workers. With an odd seed the cluster has grown to five, and loses its founders.
func TestRecovery(t *testing.T) {
	t.Parallel()
	b := newBench(t, "testdata", 1)
	b.cores = busyCores
	for _, seed := range seedRange(*seedFlag, *recoveriesFlag) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			dir := evidenceDir(t)
			cluster := b.startCluster(t, dir, 3)
			if seed%2 == 1 {
				calmly(t, cluster, cluster.Add("replica-4"))
				calmly(t, cluster, cluster.Add("replica-5"))
			}
			d := &disaster{bench: b, Cluster: cluster, t: t, dir: dir, load: b.newLoad(cluster, seed)}
			d.run()
			if !t.Failed() {
				b.runSchedule(t, cluster, seed, dir)
			}
		})
	}
}

// A disaster is the loss of a majority, and the way on from it.
type disaster struct {
	*bench
	*rig.Cluster
	t    *testing.T
	dir  string
	load *clients.Load

	lost, survivors []rig.Replica
	record.Recovery
}

// staged is the run whose steps the disaster comes between.
const staged = "staged"

func (d *disaster) run() {
	t, replicas := d.t, d.Replicas(d.t.Context())
	slices.SortFunc(replicas, func(a, b rig.Replica) int { return strings.Compare(a.Name, b.Name) })
	d.lost, d.survivors = replicas[:len(replicas)/2+1], replicas[len(replicas)/2+1:]
	expectVoid := d.approveTwice(t, d.Cluster, d.dir)
	guest := d.load.Issue("guest", "operator")
	oldKey := must.Have(clients.LoadMember(d.lostMemberFile()))
	d.do(rehearsal(staged, 0))

	busy, rest := context.WithCancel(t.Context())
	var working sync.WaitGroup
	defer working.Wait()
	defer rest()
	working.Go(func() { d.load.Run(busy) })
	await(t, "a step", func() bool { return hasStepped(d.load) })
	oldDisks := d.strike(guest)
	time.Sleep(*durationFlag / 2) // The survivors and the empty replicas have time to elect a leader, and must not.
	d.recover(oldDisks)
	time.Sleep(*durationFlag / 10)
	rest()
	working.Wait()

	settle(t, d.load)
	calls := d.load.Calls()
	conclude(t, calls, record.CheckRecovery(calls, d.files.Script, d.Recovery), d.dir)
	d.repeatLostStep()
	expectVoid()
	for _, member := range []*clients.Member{guest, oldKey} {
		expectShutOut(t, member, d.survivors[0].Address)
	}
}

func (d *disaster) lostMemberFile() string {
	return filepath.Join(d.Site(), "members", d.lost[0].Name, "cluster.json")
}

func (d *disaster) do(call record.Call) *record.Call {
	d.t.Helper()
	answer := d.load.Client("stager", 0).Command(d.t.Context(), call, "--timeout", patienceFlag.String())
	if answer.Outcome != record.Done {
		d.t.Fatal(answer)
	}
	return answer
}

// strike saves one step that only the last survivor has, and then a step and a revocation that none has.
// It returns the folder of the disks that are lost.
func (d *disaster) strike(guest *clients.Member) (oldDisks string) {
	var heals []func()
	last := len(d.survivors) - 1
	for _, survivor := range d.survivors[:last] {
		heals = append(heals, survivor.Lag())
	}
	d.do(record.Call{Kind: record.Step, Run: staged, Phase: 1})
	fetch(d.t, d.Operators[0], d.survivors[last].Address, "/v1/runs/"+staged)
	heals = append(heals, d.survivors[last].Lag())
	d.do(record.Call{Kind: record.Step, Run: staged, Phase: 2})
	succeed(d.t, d.binary, "cluster", "revoke", d.Site(), guest.Name)

	oldDisks = d.t.TempDir()
	d.LoseDisks(d.lost, oldDisks, func() { d.Lost = time.Since(d.load.Start) })
	for _, heal := range heals {
		heal()
	}
	return oldDisks
}

// recover also offers an old disk to a replica with its new key.
func (d *disaster) recover(oldDisks string) {
	ctx, cancel := context.WithTimeout(d.t.Context(), *patienceFlag)
	defer cancel()
	output, err := d.Recover(ctx, d.survivors, func() {
		briefly, cancel := context.WithTimeout(ctx, *durationFlag)
		defer cancel()
		_, code, message := clients.Outside(briefly, d.binary, "serve", "journal", "--cluster", d.lostMemberFile(),
			"--data", filepath.Join(oldDisks, d.lost[0].Name), "--listen", "127.0.0.1:0")
		if code != 2 || !strings.Contains(message, "the journal belongs to") {
			d.t.Errorf("a disk from before the recovery is not refused: exit code %d: %.300s", code, message)
		}
		d.Restarted = time.Since(d.load.Start)
	})
	check(d.t, err)
	check(d.t, json.Unmarshal(output, &d.Recovery))
	awaitReady(d.t, d.Cluster)
}

func (d *disaster) repeatLostStep() {
	i := slices.IndexFunc(d.Runs, func(gap record.Gap) bool { return gap.Run == staged })
	if want := d.files.Script.Phases[2:]; i < 0 || !slices.Equal(d.Runs[i].MayLack, want) {
		d.t.Errorf("the longest journal lacks just %q, but the recovery says %v", want, d.Runs)
		return
	}
	got := d.do(record.Call{Kind: record.Step, Run: staged, Phase: 2}).Report.Phases
	if want := d.truth.Report(record.Inputs{Seed: 1}).Phases[:3]; !slices.Equal(got, want) {
		d.t.Errorf("the repeated step gives %v, and without a fault %v", got, want)
	}
}

// expectShutOut demands that a replica refuses a member for its key, whatever its role.
func expectShutOut(t *testing.T, member *clients.Member, replica string) {
	t.Helper()
	got := askEach(t, member, replica, "/v1/ready")[0]
	if got.status != http.StatusForbidden || !bytes.Contains(got.body, []byte("revoked")) {
		t.Errorf("%s is not shut out: %d %s", member.Name, got.status, got.body)
	}
}
