//go:build linux

package faults

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// This shows what only a crowd does, such as heartbeats that come too late. It is off because a thousand workers took
// 14 GB, and 96 s on 8 cores. Turn it on after a change to how workers attend. See journal/crowded-workers.md.
var workersFlag = flag.Int("workers", 0,
	"start this many workers with `rollcall up`, and kill coordinators while they report")

const killsPerRehearsal = 4

// TestManyWorkers is about the known danger at scale: that a coordinator's crash makes a result count
// twice, or a phase advance twice.
func TestManyWorkers(t *testing.T) {
	if *workersFlag == 0 {
		t.Skip("needs -workers")
	}
	b, dir := newBench(t, "../../examples/halvard", *seedFlag), evidenceDir(t)
	member := b.up(t, dir, max(2, *workersFlag/100), *workersFlag)
	session := b.newSession(*patienceFlag, member)
	operator, last := session.Client("operator", 0), b.files.Script.Last()
	ctx, cancel := context.WithTimeout(t.Context(), 10**patienceFlag)
	defer cancel()

	run := session.Prefix
	done := make(chan *record.Call, 1)
	go func() {
		done <- operator.Command(ctx, record.Call{
			Kind: record.Rehearse, Run: run, Phase: last, Inputs: record.Inputs{Seed: *seedFlag},
		})
	}()
	random := rand.New(rand.NewPCG(*seedFlag, 0))
	leadersKilled := 0
	for kill := range killsPerRehearsal {
		// Each kill comes later in the work than the last, which begins again after it.
		fraction := awaitFraction(ctx, t, member, run, (float64(kill)+0.2+0.8*random.Float64())/(killsPerRehearsal+1))
		killed, leaders := b.killCoordinators(ctx, t, member, random)
		t.Logf("%.1f s: at %.0f%%, killed %v, of which %d led",
			time.Since(session.Start).Seconds(), 100*fraction, killed, leaders)
		leadersKilled += leaders
	}
	if leadersKilled == 0 {
		t.Error("no coordinator was killed while it led")
	}
	if answer := <-done; answer.Outcome != record.Done || len(answer.Report.Phases) != last+1 {
		t.Fatalf("the rehearsal did not reach its end: %v", answer)
	}
	t.Logf("%.1f s: the rehearsal has ended", time.Since(session.Start).Seconds())

	for phase := range last + 1 {
		if answer := operator.Command(ctx,
			record.Call{Kind: record.ReadVerdicts, Run: run, Phase: phase}); answer.Outcome != record.Done {
			t.Errorf("no export: %v", answer)
		}
	}
	if err := operator.Audit(ctx, run); err != nil {
		t.Error(err)
	}
	b.judge(t, session, dir)
}

// up starts a cluster with `rollcall up`, and waits until it is ready.
func (b *bench) up(t *testing.T, dir string, coordinators, workers int) *clients.Member {
	t.Helper()
	data := filepath.Join(dir, "cluster")
	cmd := exec.Command(b.binary, "up", "--data", data, "--replicas", "5",
		"--coordinators", strconv.Itoa(coordinators), "--workers", strconv.Itoa(workers))
	cmd.Stderr = t.Output()
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()); err != nil {
			t.Errorf("stopping the cluster: %v", err)
		}
	})
	for deadline := time.Now().Add(*patienceFlag); ; time.Sleep(100 * time.Millisecond) {
		member, err := clients.LoadMember(filepath.Join(data, "cluster.json"))
		if err == nil {
			return member
		}
		if !errors.Is(err, os.ErrNotExist) || time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// awaitFraction waits until results have carried the run's progress up past a mark.
func awaitFraction(ctx context.Context, t *testing.T, member *clients.Member, run string, mark float64) float64 {
	t.Helper()
	for before := 1.0; clients.Sleep(ctx, 20*time.Millisecond); {
		var progress struct{ Fraction float64 }
		_, body, err := member.Get(ctx, member.Replicas[0], fmt.Sprintf("/v1/runs/%s/progress", run))
		if err != nil || json.Unmarshal(body, &progress) != nil {
			continue
		}
		switch now := progress.Fraction; {
		case now == 1:
			t.Fatal("the rehearsal ended before a coordinator could be killed; use a larger population")
		case now >= mark && now > before:
			return now
		default:
			before = now
		}
	}
	t.Fatalf("the rehearsal never reached %.0f%%", 100*mark)
	return 0
}

// killCoordinators kills the one that leads, and a third of the others, which pass results on to it.
func (b *bench) killCoordinators(
	ctx context.Context, t *testing.T, member *clients.Member, random *rand.Rand,
) (killed []string, leaders int) {
	t.Helper()
	for _, node := range rig.Status(ctx, b.binary, member.File) {
		if node.Role == "coordinator" && node.Up && node.PID > 0 && (node.Leader || random.IntN(3) == 0) {
			if err := syscall.Kill(node.PID, syscall.SIGKILL); err != nil {
				t.Error(err)
			}
			killed = append(killed, node.Name)
			if node.Leader {
				leaders++
			}
		}
	}
	return killed, leaders
}
