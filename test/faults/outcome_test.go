//go:build linux

package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
)

// These stories are of runs that the record cannot follow, such as two with one name, so each makes its own checks.

// A process is a command that has been started.
type process struct {
	*exec.Cmd
	stdout, stderr bytes.Buffer
}

func (s *stage) start(member *clients.Member, line string) *process {
	s.t.Helper()
	return startProcess(s.ctx, s.t, s.binary, append(strings.Fields(line), "--cluster", member.File)...)
}

func startProcess(ctx context.Context, t *testing.T, binary string, args ...string) *process {
	t.Helper()
	p := &process{Cmd: exec.CommandContext(ctx, binary, args...)}
	p.Stdout, p.Stderr = &p.stdout, &p.stderr
	p.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // It may be suspended, as nodes are.
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	return p
}

func (p *process) exitCode() int {
	_ = p.Wait() // The code says it all.
	return p.ProcessState.ExitCode()
}

func (s *stage) run(member *clients.Member, line string) {
	s.t.Helper()
	if p := s.start(member, line); p.exitCode() != 0 {
		s.t.Fatalf("%s: %s", line, &p.stderr)
	}
}

// saved counts a run's steps, or returns -1 if there is no such run.
func (s *stage) saved(run string) int {
	var report struct{ Phases []struct{} }
	p := s.start(s.Operators[0], "report --json "+run)
	if p.exitCode() != 0 || json.Unmarshal(p.stdout.Bytes(), &report) != nil {
		return -1
	}
	return len(report.Phases) - 1
}

func (s *stage) awaitSaved(run string, steps int) {
	for s.saved(run) < steps && clients.Sleep(s.ctx, 20*time.Millisecond) {
		continue
	}
}

func (s *stage) administer(verb string, args ...string) {
	s.t.Helper()
	args = append([]string{"cluster", verb, s.Site()}, args...)
	if output, err := exec.CommandContext(s.ctx, s.binary, args...).CombinedOutput(); err != nil {
		s.t.Fatalf("cluster %s: %v: %s", verb, err, output)
	}
}

func (s *stage) newOperator(name string) *clients.Member {
	s.t.Helper()
	s.administer("issue", name, "--role", "operator")
	return must.Have(clients.LoadMember(filepath.Join(s.Site(), "members", name, "cluster.json")))
}

const rehearseUsual = "rehearse testdata/plan.yaml --population testdata/population.yaml "

func TestAnOperatorWhoIsRevokedAfterAStepIsNotToldThatNothingWasSaved(t *testing.T) {
	s := newStage(t)
	eve := s.newOperator("eve")
	s.run(eve, rehearseUsual+"--name r --through switch")
	defer s.StopComputing()()
	step := s.start(eve, "step r revoke")
	s.awaitSaved("r", 3)
	s.administer("revoke", "eve")
	if code := step.exitCode(); code != 4 || !strings.Contains(step.stderr.String(), "is saved, but") {
		t.Errorf("the step is saved, and its command exits with %d: %s", code, &step.stderr)
	}
}

func TestNoWriteOfAKeyIsAppliedAfterItsRevocation(t *testing.T) {
	s := newStage(t)
	eve := s.newOperator("eve")
	s.run(eve, rehearseUsual+"--name r --through switch")
	replicas := s.Replicas(s.ctx)
	follower := replicas[1]
	deliver := follower.DelayWrites()
	step := s.start(must.Have(follower.Through(eve)), "step r revoke --no-wait")
	clients.Sleep(s.ctx, 500*time.Millisecond)
	s.Session.Site = s.Site()
	var revoking sync.WaitGroup
	defer revoking.Wait()
	revoking.Go(func() { s.Revoke(s.ctx, "eve") })
	// The command returns only after two seconds, by when the follower would have given up its message.
	list := record.Call{Kind: record.ReadRevocations}
	for len(s.Ask(s.ctx, replicas[0].Address, list).Revoked) == 0 && clients.Sleep(s.ctx, 10*time.Millisecond) {
		continue
	}
	deliver()
	if code := step.exitCode(); code != 3 {
		t.Errorf("the step exits with %d: %s", code, &step.stderr)
	}
	s.run(must.Have(follower.Through(s.Operators[0])), rehearseUsual+"--name behind-it --through baseline")
	if saved := s.saved("r"); saved != 2 {
		t.Errorf("the run has %d steps, though the third arrived after its key was revoked", saved)
	}
}

func TestASuspendedRehearsalDoesNotReportOnALaterRunOfItsName(t *testing.T) {
	s := newStage(t)
	operator, resume := s.Operators[0], s.StopComputing()
	first := s.start(operator, rehearseUsual+"--name r --seed 1")
	s.awaitSaved("r", 0)
	clients.Sleep(s.ctx, 300*time.Millisecond)
	if err := first.Process.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	clients.Sleep(s.ctx, 500*time.Millisecond) // Its last question is answered meanwhile.
	s.run(operator, "delete r")
	resume()
	s.run(operator, rehearseUsual+"--name r --seed 2")
	if err := first.Process.Signal(syscall.SIGCONT); err != nil {
		t.Fatal(err)
	}
	const allThatIsLeft = "Run r Stopped run r was deleted, and another run has its name now"
	if code := first.exitCode(); code != 3 || strings.Join(strings.Fields(first.stdout.String()), " ") != allThatIsLeft {
		t.Errorf("it exits with %d, and prints: %s%s", code, &first.stdout, &first.stderr)
	}
}

// The rehearsal finds its chunks in the journal, and they are deleted before its own write arrives.
func TestAnInventoryIsNotRefusedForChunksThatADeletionTook(t *testing.T) {
	s := newStage(t)
	inventory := filepath.Join(s.dir, "inventory.csv")
	if err := os.WriteFile(inventory, []byte("id\na\nb\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	rehearse := fmt.Sprintf("rehearse testdata/plan.yaml --population %s --through baseline --name ", inventory)
	operator := s.Operators[0]
	s.run(operator, rehearse+"old")
	replicas := s.Replicas(s.ctx)
	toLeader, deliver := must.Have(replicas[0].Through(operator)), sync.OnceFunc(replicas[1].DelayWrites())
	defer deliver()
	second := s.start(must.Have(replicas[1].Through(operator)), rehearse+"new")
	clients.Sleep(s.ctx, 500*time.Millisecond)
	s.run(toLeader, "delete old")
	deliver()
	if code := second.exitCode(); code != 0 {
		t.Errorf("it exits with %d: %s", code, &second.stderr)
	}
}
