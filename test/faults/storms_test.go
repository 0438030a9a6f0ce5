//go:build linux

package faults

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

var stormsFlag = flag.Int("storms", 1, "rehearse each kind of overload under this many fault schedules")

// TestStorms has the faults of TestSchedules, and inputs whose sites are overloaded once or every night.
// The seeds of a plan share what the workers have learned, and an amendment computes only the last phases again.
// The reference does neither, and has other cores.
func TestStorms(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"doubtful", "played", "nightly"} {
		b := newBench(t, "testdata/"+folder, 1)
		b.cores = busyCores
		for _, seed := range seedRange(*seedFlag, *stormsFlag) {
			t.Run(fmt.Sprint(folder, "-", seed), func(t *testing.T) {
				t.Parallel()
				b.runStorm(t, seed)
			})
		}
	}
}

// runStorm gives each of the other jobs a client, and returns the record.
func (b *bench) runStorm(t *testing.T, seed uint64, others ...func(context.Context, clients.Client)) []*record.Call {
	dir := evidenceDir(t)
	cluster := b.startCluster(t, dir, 3+2*int(seed%2))
	session := b.newSession(*patienceFlag, cluster.Operators...)
	ctx, cancel := context.WithTimeout(t.Context(), *durationFlag+*patienceFlag)
	defer cancel()
	storm, calm := context.WithTimeout(ctx, *durationFlag)
	defer calm()
	var working sync.WaitGroup
	const operators = 2
	for n := range operators {
		working.Go(func() {
			for runSeed := uint64(1 + n); storm.Err() == nil; runSeed += operators {
				if err := rehearseAndAmend(ctx, session.Client("operator", n), runSeed); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for n, job := range others {
		working.Go(func() { job(ctx, session.Client("colleague", operators+n)) })
	}
	t.Log(cluster.Break(storm, seed, session.Start))
	working.Wait()
	member := cluster.Operators[0]
	if !bytes.Contains(fetch(t, member, member.Replicas[0], "/v1/runs/run-1/report"), []byte(`"played"`)) {
		t.Error("no overload was played")
	}
	b.judge(t, session, dir)
	return session.Calls()
}

// rehearseAndAmend puts the last step off, takes it, and exports the first storm and the end.
func rehearseAndAmend(ctx context.Context, operator clients.Client, seed uint64) error {
	run, last := fmt.Sprint("run-", seed), operator.Files.Script.Last()
	late := record.Inputs{Plan: operator.Files.Script.Late(last), Population: record.Keep}
	for _, call := range []record.Call{
		{Kind: record.Rehearse, Run: run, Phase: last - 1, Inputs: record.Inputs{Seed: seed}},
		{Kind: record.Amend, Run: run, Inputs: late},
		{Kind: record.Step, Run: run, Phase: last},
	} {
		if answer := operator.Repeat(ctx, call); answer.Outcome != record.Done {
			return fmt.Errorf("no progress: %v", answer)
		}
	}
	return operator.Audit(ctx, run, 1, last)
}

// TestThePlay kills a worker and the leading coordinator in the play, and in the lottery that confirms its go.
// Last, the run is amended during its play.
func TestThePlay(t *testing.T) {
	t.Parallel()
	b, dir := newBench(t, "testdata/doubtful", *seedFlag), evidenceDir(t)
	b.cores = busyCores
	s := b.newStriker(t, dir, rig.Size{Replicas: 5, Coordinators: 3, Workers: 3})
	session := s.operator.Session
	for round, results := range map[round]int{{thePlay, 0}: 16, {thePlay, 1}: 0} {
		s.hit("worker", syscall.SIGKILL, round, s.afterResults(results))
		s.hit("coordinator", syscall.SIGKILL, round, s.afterResults(results))
	}
	s.during("an amendment", round{thePlay, 0}, s.afterResults(0), func(ctx context.Context, _ rig.NodeStatus) bool {
		answer := s.operator.Command(context.WithoutCancel(ctx), addNewcomers(s.run()), "--no-wait")
		return answer.Outcome == record.Done && ctx.Err() == nil
	})
	isGo := func(c *record.Call) bool { return c.Report != nil && c.Report.Decision == "go" }
	if !slices.ContainsFunc(session.Calls(), isGo) {
		t.Error("no doubt was settled")
	}
	b.judge(t, session, dir)
}
