//go:build linux

package faults

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/rig"
)

var changesFlag = flag.Int("changes", 1, "change every member under this many fault schedules, -parallel at a time")

// TestChanges grows three replicas to five, replaces each of the first three and a coordinator, and rotates the
// authority. The load and the faults are those of TestSchedules.
func TestChanges(t *testing.T) {
	t.Parallel()
	b := newBench(t, "testdata", 1)
	b.cores = busyCores
	for _, seed := range seedRange(*seedFlag, *changesFlag) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			dir := evidenceDir(t)
			b.runChanges(t, b.startCluster(t, dir, 3), seed, dir)
		})
	}
}

func (b *bench) runChanges(t *testing.T, cluster *rig.Cluster, seed uint64, dir string) {
	load := b.newLoad(cluster, seed)
	load.Site = "" // The end of a rotation would shut guests out whom nobody has revoked.
	busy, rest := context.WithCancel(t.Context())
	var working sync.WaitGroup
	defer working.Wait()
	defer rest()
	working.Go(func() { load.Run(busy) })

	stage := uint64(0)
	underFaults := func(change rig.Change) {
		stage++
		storm, calm := context.WithTimeout(t.Context(), *durationFlag/4)
		defer calm()
		var breaking sync.WaitGroup
		breaking.Go(func() { t.Log(stage, cluster.Break(storm, seed+stage<<32, load.Start)) })
		clients.Sleep(storm, *durationFlag/8)
		err := patiently(t, change.Do)
		breaking.Wait()
		check(t, err)
		change.End()
	}
	// These return with disks and files that name only the first three.
	revertTwo, revertLast := cluster.Snapshot("replica-1", "replica-2"), cluster.Snapshot("replica-3")
	underFaults(cluster.Add("replica-4"))
	underFaults(cluster.Add("replica-5"))
	underFaults(cluster.Add("coordinator-3"))
	awaitVoters(t, cluster)
	revertTwo()
	underFaults(cluster.Rotate())
	awaitVoters(t, cluster)
	underFaults(cluster.Remove("replica-1"))
	underFaults(cluster.Add("replica-6"))
	underFaults(cluster.FinishRotation())
	awaitVoters(t, cluster)
	underFaults(cluster.Remove("replica-2"))
	awaitVoters(t, cluster)
	revertLast()
	underFaults(cluster.Remove("coordinator-1"))
	awaitVoters(t, cluster)
	underFaults(cluster.Remove("replica-3"))
	replicas := awaitVoters(t, cluster)
	await(t, "a step", func() bool { return hasStepped(load) })
	rest()
	working.Wait()

	for _, operator := range cluster.Operators {
		operator.Replicas = replicas
	}
	settle(t, load)
	b.judge(t, load.Session, dir)
}

func patiently(t *testing.T, do func(context.Context) error) error {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), *patienceFlag)
	defer cancel()
	return do(ctx)
}

func awaitVoters(t *testing.T, cluster *rig.Cluster) (addresses []string) {
	t.Helper()
	check(t, patiently(t, func(ctx context.Context) (err error) {
		addresses, err = cluster.AwaitVoters(ctx)
		return err
	}))
	return addresses
}

// calmly makes a change without faults.
func calmly(t *testing.T, cluster *rig.Cluster, change rig.Change) {
	t.Helper()
	check(t, patiently(t, change.Do))
	change.End()
	replicas := awaitVoters(t, cluster)
	for _, operator := range cluster.Operators {
		operator.Replicas = replicas
	}
}

// TestTheRulesOfAChange stages the moment at which each rule alone stands in the way, under the load of TestSchedules.
func TestTheRulesOfAChange(t *testing.T) {
	t.Parallel()
	b, dir := newBench(t, "testdata", 1), evidenceDir(t)
	b.cores = busyCores
	cluster := b.startCluster(t, dir, 3)
	load := b.newLoad(cluster, *seedFlag)
	load.Site = ""
	expectVoid := b.approveTwice(t, cluster, dir)
	busy, rest := context.WithCancel(t.Context())
	var working sync.WaitGroup
	defer working.Wait()
	defer rest()
	working.Go(func() { load.Run(busy) })
	growBesideADeadReplica(t, b.binary, cluster)
	rotateBesideAnOldFolder(t, b.binary, cluster)
	await(t, "a step", func() bool { return hasStepped(load) })
	rest()
	working.Wait()

	expectVoid()
	settle(t, load)
	b.judge(t, load.Session, dir)
}

func growBesideADeadReplica(t *testing.T, binary string, cluster *rig.Cluster) {
	t.Helper()
	const ample = 3 * time.Second // for a leader to miss a replica, or to give a vote
	expectNoVote := func(name, why string) {
		time.Sleep(ample)
		if cluster.Votes(t.Context(), name) {
			t.Fatalf("%s votes, although %s", name, why)
		}
	}
	fourth := cluster.Add("replica-4")
	check(t, patiently(t, fourth.Do))
	expectNoVote("replica-4", "it has never started")

	restart := cluster.Node("replica-3").Stop()
	time.Sleep(ample)
	_, code, message := clients.Outside(t.Context(), binary, "cluster", "remove", cluster.Site(), "replica-2",
		"--timeout", patienceFlag.String())
	if code != 3 {
		t.Fatalf("a removal that loses the quorum is not refused: exit code %d: %s", code, message)
	}
	fourth.End()
	await(t, "the fourth vote", func() bool { return cluster.Votes(t.Context(), "replica-4") })

	fifth := cluster.Add("replica-5")
	check(t, patiently(t, fifth.Do))
	fifth.End()
	fetch(t, cluster.Operators[0], cluster.Node("replica-5").Address, "/v1/ready")
	expectNoVote("replica-5", "a voter has never heard of it")
	restart()
	awaitVoters(t, cluster)
}

func rotateBesideAnOldFolder(t *testing.T, binary string, cluster *rig.Cluster) {
	t.Helper()
	operator, own := cluster.Operators[0], t.TempDir()
	check(t, os.CopyFS(own, os.DirFS(filepath.Dir(operator.File))))
	old, export := must.Have(clients.LoadMember(filepath.Join(own, "cluster.json"))), filepath.Join(own, "export.json")
	succeed(t, binary, "rehearse", "testdata/plan.yaml", "--population=testdata/population.yaml", "--cluster", old.File)
	succeed(t, binary, "journal", "faults", "--export", export, "--cluster", old.File)

	check(t, patiently(t, cluster.Rotate().Do))
	time.Sleep(node.RenewedWithin)
	succeed(t, binary, "runs", "--cluster", old.File)
	expectNoStranger(t, cluster)
	check(t, patiently(t, cluster.FinishRotation().Do))
	_, code, message := clients.Outside(t.Context(), binary, "runs", "--cluster", old.File)
	if !strings.Contains(message, "revoked") {
		t.Errorf("the old authority is not shut out: exit code %d: %s", code, message)
	}
	succeed(t, binary, "journal", "--verify", export, "--ca", operator.Authority)
}

// expectNoStranger calls with a certificate from the rotation of another cluster of the same name.
func expectNoStranger(t *testing.T, cluster *rig.Cluster) {
	t.Helper()
	operator, own := cluster.Operators[0], t.TempDir()
	check(t, os.CopyFS(own, os.DirFS(filepath.Dir(operator.File))))
	namesake := must.Have(pki.NewNamedAuthority(operator.TLS.Certificates[0].Leaf.Issuer.CommonName))
	identity := must.Have(must.Have(namesake.Successor()).Issue(pki.Peer{Name: operator.Name, Role: pki.Operator}))
	check(t, identity.Save(pki.Files{
		CA: filepath.Join(own, "namesake.pem"), Cert: filepath.Join(own, "cert.pem"), Key: filepath.Join(own, "key.pem"),
	}))
	stranger := must.Have(clients.LoadMember(filepath.Join(own, "cluster.json")))
	status, _, _ := stranger.Get(t.Context(), cluster.Node("replica-1").Unrelayed(), "/metrics") // It may hang up.
	if status == http.StatusOK {
		t.Error("a stranger's endorsement is taken")
	}
}

// TestNoWriteWaitsForAChange makes such changes without faults, beside a client that has only its first cluster file.
// Whichever replica leads, it is removed at some time. It runs alone, since any other test would be timed too.
func TestNoWriteWaitsForAChange(t *testing.T) {
	const longest = 2 * time.Second
	b := newBench(t, "testdata", 1)
	cluster := b.startCluster(t, evidenceDir(t), 3)
	own := t.TempDir()
	check(t, os.CopyFS(own, os.DirFS(filepath.Dir(cluster.Operators[0].File))))
	file := filepath.Join(own, "cluster.json")
	succeed(t, b.binary, "rehearse", "testdata/plan.yaml", "--population=testdata/population.yaml", "--cluster", file)
	client := node.Connect(must.Have(config.Load(file)), nil)
	defer client.Close()

	busy, rest := context.WithCancel(t.Context())
	var waits []time.Duration
	var writing sync.WaitGroup
	defer writing.Wait()
	defer rest()
	writing.Go(func() {
		for clients.Sleep(busy, 10*time.Millisecond) {
			began := time.Now()
			if _, err := client.Cancel(t.Context(), service.RunRequest{Run: "faults"}); err != nil {
				t.Error(err)
			}
			waits = append(waits, time.Since(began))
		}
	})
	for _, name := range []string{"replica-4", "replica-5", "replica-6"} {
		calmly(t, cluster, cluster.Add(name))
	}
	calmly(t, cluster, cluster.Rotate())
	time.Sleep(node.RenewedWithin)
	for _, name := range []string{"replica-1", "replica-2", "replica-3"} {
		calmly(t, cluster, cluster.Remove(name))
	}
	time.Sleep(node.RevokedWithin)
	rest()
	writing.Wait()
	t.Logf("the longest of %d writes took %v", len(waits), slices.Max(waits))
	if slices.Max(waits) > longest {
		t.Errorf("that is over %v", longest)
	}
}
