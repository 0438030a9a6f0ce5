//go:build linux

package faults

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

var stormsFlag = flag.Int("storms", 1, "rehearse each kind of overload under this many fault schedules")

// TestStorms has the faults of TestSchedules, and inputs whose load takes further rounds, or is solved in legs.
// The seeds of a plan share what the workers have learned, and an amendment computes only the last phases again.
// The reference does neither, and has other cores.
func TestStorms(t *testing.T) {
	for _, folder := range []string{"doubtful", "nightly"} {
		b := newBench(t, "testdata/"+folder, 1)
		for _, seed := range seedRange(*seedFlag, *stormsFlag) {
			t.Run(fmt.Sprint(folder, "-", seed), func(t *testing.T) {
				t.Parallel()
				b.runStorm(t, seed)
			})
		}
	}
}

func (b *bench) runStorm(t *testing.T, seed uint64) {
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
	t.Log(cluster.Break(storm, seed, session.Start))
	working.Wait()
	b.judge(t, session, dir)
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
		answer := operator.Command(ctx, call)
		for answer.Outcome == record.Unknown && ctx.Err() == nil {
			answer = operator.Command(ctx, call)
		}
		if answer.Outcome != record.Done {
			return fmt.Errorf("no progress: %v", answer)
		}
	}
	return operator.Audit(ctx, run, 1, last)
}

// TestEveryFurtherRound kills a worker and the leading coordinator in each round that settles a go in doubt.
func TestEveryFurtherRound(t *testing.T) {
	t.Parallel()
	b, dir := newBench(t, "testdata/doubtful", *seedFlag), evidenceDir(t)
	s := b.newStriker(t, b.up(t, dir, 3, 3))
	session := s.operator.Session
	for round := usualRounds; round < len(rounds); round++ {
		s.hit("worker", syscall.SIGKILL, round, 0)
		s.hit("coordinator", syscall.SIGKILL, round, 0)
	}
	isGo := func(c *record.Call) bool { return c.Report != nil && c.Report.Decision == "go" }
	if !slices.ContainsFunc(session.Calls(), isGo) {
		t.Error("no doubt was settled")
	}
	b.judge(t, session, dir)
}

// A worker sleeps through a correction, and so keeps blocks of the verdicts that failed the check, under the
// run's keys. Then it is the only one who answers.
func TestVerdictsThatFailedTheCheckAreNeverServed(t *testing.T) {
	t.Parallel()
	b, dir := newBench(t, "testdata/doubtful", *seedFlag), evidenceDir(t)
	s := b.newStriker(t, b.up(t, dir, 1, 2))
	workers := slices.DeleteFunc(s.nodes(t.Context()), func(n rig.NodeStatus) bool { return n.Role != "worker" })
	signal := func(worker int, signal syscall.Signal) {
		if err := syscall.Kill(workers[worker].PID, signal); err != nil {
			t.Error(err)
		}
	}
	defer signal(0, syscall.SIGCONT)
	defer signal(1, syscall.SIGCONT)
	s.rehearse(func(ctx context.Context) {
		s.awaitRound(ctx, s.awaitLeader(ctx, 0), usualRounds)
		signal(0, syscall.SIGSTOP)
	})
	signal(0, syscall.SIGCONT)
	await(t, "the worker's return", func() bool { return slices.Contains(s.nodes(t.Context()), workers[0]) })
	signal(1, syscall.SIGSTOP)
	await(t, "an export that meets those blocks", func() bool {
		storm := record.Call{Kind: record.ReadVerdicts, Run: fmt.Sprint(s.operator.Prefix, "-", s.seed), Phase: 1}
		s.operator.Command(t.Context(), storm)
		log, err := os.ReadFile(filepath.Join(dir, "cluster", "logs", "coordinator-1.log"))
		return err == nil && bytes.Contains(log, []byte("do not match their seal"))
	})
	b.judge(t, s.operator.Session, dir)
}
