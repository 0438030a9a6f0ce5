//go:build linux

package faults

import (
	"encoding/json"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// TestContests has the faults of TestSchedules, and clients who reuse names, lose keys and race each other.
func TestContests(t *testing.T) {
	eachSchedule(t, 1, func(t *testing.T, b *bench, cluster *rig.Cluster, seed uint64, dir string) {
		contests := b.newContests(cluster, seed)
		underSchedule(t, cluster, contests, contests.Run)
		conclude(t, contests.Calls(), record.CheckContests(contests.Calls()), dir)
	})
}

func (b *bench) newContests(cluster *rig.Cluster, seed uint64) *clients.Contests {
	session := b.newSession(3*time.Second, cluster.Operators...)
	session.Site = cluster.Site()
	return &clients.Contests{Session: session, Seed: seed}
}

// The first run of a sweep is saved and computed, and the sweep is cancelled, before its command gets any answer.
func TestCancelEndsASweepWhoseFirstAnswerWasLost(t *testing.T) {
	s := newStage(t)
	sweeper := s.Operators[1]
	heal := s.LoseAnswers(sweeper)
	sweep := s.start(sweeper, "sweep testdata/plan.yaml --population testdata/population.yaml --seeds 1..20")
	for s.start(s.Operators[0], "cancel "+s.computedSweep()).exitCode() != 0 && s.ctx.Err() == nil {
		continue
	}
	heal()
	if code := sweep.exitCode(); code != 3 {
		t.Errorf("the sweep exits with %d: %s", code, &sweep.stderr)
	}
}

// computedSweep waits until a sweep's first run has its last report, and returns the sweep's name.
func (s *stage) computedSweep() string {
	for clients.Sleep(s.ctx, 20*time.Millisecond) {
		var list struct {
			Runs []struct {
				Sweeps []string
				Phases []struct{ Seal *struct{} }
			}
		}
		_, body, _ := s.Operators[0].Get(s.ctx, s.Operators[0].Replicas[0], "/v1/runs") // It is asked again.
		begun := json.Unmarshal(body, &list) == nil && len(list.Runs) > 0
		if begun && list.Runs[0].Phases[s.files.Script.Last()].Seal != nil {
			return list.Runs[0].Sweeps[0]
		}
	}
	s.t.Fatal("no sweep began")
	return ""
}

// A step is saved by the leader and one follower. The leader dies, and that follower forgets the step.
// With the replica that never had it, they are a majority, which must neither answer nor elect a leader.
func TestAReplicaThatForgotAStepDoesNotVote(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(rig.Replica){"old": rig.Replica.RollBack, "empty": rig.Replica.Wipe} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.do(rehearsal("run", 0))
			replicas := s.Replicas(s.ctx)
			leader := replicas[0]
			forgetful := replicas[1]
			lagging := replicas[2]
			forgetful.CopyDisk()
			heal := lagging.Lag()
			s.do(record.Call{Kind: record.Step, Run: "run", Phase: 1})
			restart := leader.Stop()
			forget(forgetful)
			heal()
			s.expect(record.Unknown, s.Command(s.ctx, addNewcomers("run"), "--no-wait", "--timeout", "4s"))
			read := record.Call{Kind: record.ReadJournal, Run: "run"}
			s.expect(record.Unknown, s.Command(s.ctx, read, "--timeout", "1s"))
			restart()
			s.conclude("run")
		})
	}
}
