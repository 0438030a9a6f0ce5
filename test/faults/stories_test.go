//go:build linux

package faults

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// stage is a cluster, mostly of three replicas, on which a test makes one fault at the worst moment.
type stage struct {
	*bench
	*rig.Cluster
	clients.Client
	t   *testing.T
	ctx context.Context
	dir string
}

func newStage(t *testing.T) *stage {
	t.Helper()
	return newStageOf(t, 3, 1)
}

// newStageOf makes a stage for a test that is as long as so many stories.
func newStageOf(t *testing.T, replicas int, stories int) *stage {
	t.Helper()
	return newSizedStage(t, rig.Size{Replicas: replicas, Coordinators: 2, Workers: 3}, 1, stories)
}

// newBusyStage makes a stage for a test that computes much, and whose nodes can be probed.
func newBusyStage(t *testing.T) *stage {
	t.Helper()
	const stories = 5
	return newSizedStage(t, rig.Size{Replicas: 3, Coordinators: 2, Workers: 3}, busyCores, stories)
}

func newSizedStage(t *testing.T, size rig.Size, cores, stories int) *stage {
	t.Helper()
	t.Parallel()
	s := &stage{bench: newBench(t, "testdata", 1), t: t, dir: evidenceDir(t)}
	s.cores, s.distance = cores, size.Distance
	s.Cluster = s.startSized(t, s.dir, size)
	s.Client = s.newSession(*patienceFlag, s.Operators[0]).Client("operator", 0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(2*stories)**patienceFlag)
	t.Cleanup(cancel)
	s.ctx = ctx
	return s
}

func (s *stage) expect(outcome record.Outcome, answer *record.Call) *record.Call {
	s.t.Helper()
	if answer.Outcome != outcome {
		s.t.Fatalf("want %s: %v", outcome, answer)
	}
	return answer
}

func (s *stage) do(call record.Call, flags ...string) *record.Call {
	s.t.Helper()
	return s.expect(record.Done, s.Command(s.ctx, call, flags...))
}

func (s *stage) audit(runs ...string) {
	s.t.Helper()
	for _, run := range runs {
		if err := s.Audit(s.ctx, run); err != nil {
			s.t.Fatal(err)
		}
	}
}

// conclude checks the whole record, which ends with these runs as they are now.
func (s *stage) conclude(runs ...string) {
	s.t.Helper()
	s.audit(runs...)
	s.judge(s.t, s.Session, s.dir)
}

func rehearsal(run string, through int) record.Call {
	return record.Call{Kind: record.Rehearse, Run: run, Phase: through, Inputs: record.Inputs{Seed: 1}}
}

func addNewcomers(run string) record.Call {
	return record.Call{Kind: record.Amend, Run: run, Inputs: record.Inputs{Plan: record.Keep, Population: 1}}
}

// With the gate closed, `step revoke` gets stuck between a follower and the leader, and its repeat
// is refused. The gate opens, and then the first copy arrives. A rehearsal's step names no seal to stop it.
func TestALateCopyOfARefusedStepIsNotSaved(t *testing.T) {
	s := newStage(t)
	gate := slices.Index(s.files.Script.Irreversible, true)
	s.do(rehearsal("rehearsal", gate-1))
	s.do(record.Call{Kind: record.Rehearse, Run: "real", Actual: true, Inputs: record.Inputs{Seed: 1}})
	for phase := 1; phase < gate; phase++ {
		s.do(s.files.Perform("real", phase, record.OnTime, nil))
	}
	performed := s.files.Perform("real", gate, record.OnTime, nil)
	performed.Reason = "The plan has no limits"

	for _, step := range []record.Call{{Kind: record.Step, Run: "rehearsal", Phase: gate}, performed} {
		resume := s.StopComputing()
		s.do(addNewcomers(step.Run), "--no-wait")
		replicas := s.Replicas(s.ctx)
		through := func(replica rig.Replica) clients.Client {
			member, err := replica.Through(s.Operators[0])
			if err != nil {
				t.Fatal(err)
			}
			return s.As(member)
		}
		deliver := replicas[1].DelayWrites()
		s.expect(record.Unknown, through(replicas[1]).Command(s.ctx, step, "--no-wait", "--timeout", "1s"))
		// The follower still answers reads, so it was the step that got stuck, and not the checks before it.
		s.expect(record.Done, s.Ask(s.ctx, replicas[1].Address, record.Call{Kind: record.ReadRun, Run: step.Run}))
		s.expect(record.Refused, through(replicas[0]).Command(s.ctx, step, "--no-wait"))

		resume()
		for !s.do(record.Call{Kind: record.ReadReport, Run: step.Run}).Report.Complete() {
			clients.Sleep(s.ctx, 50*time.Millisecond)
		}
		deliver()
		s.expect(record.Done, through(replicas[1]).Command(s.ctx, rehearsal("after-"+step.Run, 0)))
		if saved := len(s.do(record.Call{Kind: record.ReadReport, Run: step.Run}).Report.Phases) - 1; saved >= gate {
			t.Errorf("%s: the refused step was saved", step.Run)
		}
	}
	s.conclude("rehearsal", "real", "after-rehearsal", "after-real")
}

// The reports change, and are complete again, between an operator's reading them and taking the step.
func TestAStepOnOutdatedReportsIsRefused(t *testing.T) {
	s := newStage(t)
	gate := slices.Index(s.files.Script.Irreversible, true)
	read := s.do(record.Call{Kind: record.Rehearse, Run: "real", Actual: true, Inputs: record.Inputs{Seed: 1}})
	for phase := 1; phase < gate; phase++ {
		read = s.do(s.files.Perform("real", phase, record.OnTime, nil))
	}
	amended := s.do(addNewcomers("real"))
	perform := func(saw *record.Call) *record.Call {
		step := s.files.Perform("real", gate, record.AnHourLate, saw.Report)
		step.Reason = "The plan has no limits"
		return s.Command(s.ctx, step)
	}
	s.expect(record.Refused, perform(read))
	s.expect(record.Done, perform(amended))
	s.conclude("real")
}

// A command that has saved its write, and is waiting for the report, must not call a cancellation a refusal.
func TestACancellationUnsavesNothing(t *testing.T) {
	s := newStage(t)
	for _, run := range []string{"stepped", "amended"} {
		s.do(rehearsal(run, 0))
	}
	resume := s.StopComputing()
	var waiting sync.WaitGroup
	for _, write := range []record.Call{
		{Kind: record.Step, Run: "stepped", Phase: 1}, addNewcomers("amended"), rehearsal("new", 1),
	} {
		waiting.Go(func() { s.Command(s.ctx, write) })
		for saved := false; !saved && clients.Sleep(s.ctx, 20*time.Millisecond); {
			report := s.Command(s.ctx, record.Call{Kind: record.ReadReport, Run: write.Run}).Report
			saved = report != nil && !report.Complete()
		}
		s.do(record.Call{Kind: record.Cancel, Run: write.Run})
	}
	waiting.Wait()
	resume()
	s.conclude("stepped", "amended", "new")
}

// Large rehearsals that nobody waits for neither hold up a small one, nor take anything of it when they go.
func TestAbandonedRunsHarmNoOther(t *testing.T) {
	s := newStage(t)
	crowd := filepath.Join(s.dir, "crowd.yaml")
	const restless = "groups: [{name: restless, count: 20000000, state: lost, restarts: [{mean_gap: 1d}]}]\n"
	if err := os.WriteFile(crowd, []byte(restless), 0o600); err != nil {
		t.Fatal(err)
	}
	command := func(args ...string) *exec.Cmd {
		return exec.CommandContext(s.ctx, s.binary, append(args, "--cluster", s.Operators[0].File)...)
	}
	// The record knows no such population, so these runs have a session of their own.
	outsider := s.newSession(*patienceFlag, s.Operators[0]).Client("outsider", 0)
	large := []string{"large-1", "large-2", "large-3"}
	for i, run := range large {
		rehearse := command("rehearse", "testdata/plan.yaml", "--population", crowd, "--name", run,
			"--seed", fmt.Sprint(i))
		if err := rehearse.Start(); err != nil {
			t.Fatal(err)
		}
		for outsider.Command(s.ctx, record.Call{Kind: record.ReadReport, Run: run}).Report == nil &&
			s.ctx.Err() == nil {
			continue
		}
		_, _ = rehearse.Process.Kill(), rehearse.Wait() // its client walks away
	}

	last := s.files.Script.Last()
	s.do(rehearsal("small", last))
	for _, run := range large {
		report := s.expect(record.Done, outsider.Command(s.ctx, record.Call{Kind: record.ReadReport, Run: run})).Report
		if report.Complete() {
			t.Errorf("the small rehearsal waited for %s", run)
		}
		s.expect(record.Done, outsider.Command(s.ctx, record.Call{Kind: record.Delete, Run: run}))
	}
	s.do(record.Call{Kind: record.ReadVerdicts, Run: "small", Phase: last})
	s.do(addNewcomers("small"))
	s.conclude("small")
}

// Revoke is late. Destroy is put off, and then performed on its first date after all, so both steps
// end up with one plan.
func TestTwoStepsThatLeadToOnePlanAreBothRecorded(t *testing.T) {
	s := newStage(t)
	script := s.files.Script
	revoke, destroy := slices.Index(script.Irreversible, true), script.Last()
	perform := func(phase int, timing record.Timing) {
		s.audit("real")
		call := s.files.Perform("real", phase, timing, s.do(record.Call{Kind: record.ReadReport, Run: "real"}).Report)
		call.Reason = "The plan has no limits"
		s.do(call)
	}
	s.do(record.Call{Kind: record.Rehearse, Run: "real", Actual: true, Inputs: record.Inputs{Seed: 1}})
	for phase := 1; phase < destroy; phase++ {
		perform(phase, map[int]record.Timing{revoke: record.AnHourLate}[phase])
	}
	s.do(record.Call{
		Kind: record.Amend, Run: "real", Inputs: record.Inputs{
			Plan: script.Late(revoke) | script.Late(destroy), Population: record.Keep,
		},
	})
	perform(destroy, record.OnTime)
	s.conclude("real")
}

// The newcomers are a thirtieth of the population, however often they leave.
func TestResolversThatComeBackAreNotLostAgain(t *testing.T) {
	s := newStage(t)
	s.do(rehearsal("run", 0))
	removal := addNewcomers("run")
	removal.Inputs.Population = 0
	for range 4 {
		s.do(addNewcomers("run"))
		s.do(removal)
	}
	s.conclude("run")
}
