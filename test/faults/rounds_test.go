//go:build linux

package faults

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

var everyRoundFlag = flag.String("every-round", "", "rehearse the plan and population in this `folder` under `rollcall up`, with a fault in every round")

// TestEveryRound reaches the rounds that only a large population has, and the work that only
// long rounds share out. Each fault makes a round's shards land on workers that lack their past.
func TestEveryRound(t *testing.T) {
	if *everyRoundFlag == "" {
		t.Skip("needs -every-round")
	}
	b, dir := newBench(t, *everyRoundFlag, *seedFlag), evidenceDir(t)
	member := b.up(t, dir, 3, 16)
	session, seed := b.newSession(*patienceFlag, member), *seedFlag
	for _, latest := range []time.Duration{20 * time.Millisecond, 400 * time.Millisecond} {
		for _, role := range []string{"worker", "coordinator"} {
			for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
				s := striker{member: member, random: rand.New(rand.NewPCG(seed, 0)), role: role, signal: signal, latest: latest}
				run, began := fmt.Sprint(session.Prefix, "-", seed), time.Now()
				strikes := s.rehearse(t, session.Client("operator", 0), run, seed)
				t.Logf("%d times a %s %v within %v of a round's start: %.1f s, with long rounds %s",
					strikes, role, signal, latest, time.Since(began).Seconds(), longRounds(t, dir, run))
				seed++
			}
		}
	}
	b.judge(t, session, dir)
}

// striker harms a worker, or the leading coordinator, soon after each round begins.
type striker struct {
	member *clients.Member
	random *rand.Rand
	role   string
	signal syscall.Signal
	latest time.Duration
}

// rehearse runs a whole plan under faults, and exports the phase that the most rounds have touched.
func (s *striker) rehearse(t *testing.T, operator clients.Client, run string, seed uint64) (strikes int) {
	t.Helper()
	const fewestStrikes, mostStrikes = 2, 20
	ctx, cancel := context.WithTimeout(t.Context(), 3**patienceFlag)
	defer cancel()
	running, finish := context.WithCancel(ctx)
	last := operator.Files.Script.Last()
	var answer *record.Call
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer finish()
		answer = operator.Command(ctx, record.Call{Kind: record.Rehearse, Run: run, Phase: last, Inputs: record.Inputs{Seed: seed}})
	}()
	for running.Err() == nil && strikes < mostStrikes {
		if s.strike(running) {
			strikes++
		}
	}
	if <-done; answer.Outcome != record.Done || len(answer.Report.Phases) != last+1 {
		t.Fatalf("the rehearsal did not reach its end: %v", answer)
	}
	if strikes < fewestStrikes {
		t.Errorf("%s ended after %d faults; use a larger population", run, strikes)
	}
	if err := operator.Audit(ctx, run, last); err != nil {
		t.Error(err)
	}
	return strikes
}

// strike makes one fault, if a coordinator leads, and returns once another round has ended.
func (s *striker) strike(ctx context.Context) (struck bool) {
	clients.Sleep(ctx, s.latest/4+time.Duration(s.random.Int64N(int64(s.latest*3/4))))
	nodes := s.nodes(ctx)
	leader, ok := leaderOf(nodes)
	if !ok {
		return false
	}
	victim := leader
	if s.role == "worker" {
		workers := slices.DeleteFunc(nodes, func(n rig.NodeStatus) bool { return n.Role != s.role || !n.Up })
		victim = workers[s.random.IntN(len(workers))]
	}
	rounds := s.rounds(ctx, leader)
	if victim.PID <= 0 || syscall.Kill(victim.PID, s.signal) != nil {
		return false
	}
	// A frozen node wakes in a later round, with results and orders that are out of date.
	defer func() { _ = syscall.Kill(victim.PID, syscall.SIGCONT) }() // it may be dead
	for s.role == "coordinator" && (!ok || leader.PID == victim.PID) && clients.Sleep(ctx, 5*time.Millisecond) {
		if leader, ok = leaderOf(slices.DeleteFunc(s.nodes(ctx), func(n rig.NodeStatus) bool { return n.PID == victim.PID })); ok {
			rounds = s.rounds(ctx, leader)
		}
	}
	for s.rounds(ctx, leader) == rounds && clients.Sleep(ctx, 2*time.Millisecond) {
	}
	return true
}

func leaderOf(nodes []rig.NodeStatus) (leader rig.NodeStatus, ok bool) {
	for _, n := range nodes {
		if n.Role == "coordinator" && n.Up && n.Leader {
			return n, true
		}
	}
	return leader, false
}

// nodes is rig.Status without the cost of a process, which is that of a short round.
func (s *striker) nodes(ctx context.Context) []rig.NodeStatus {
	var status struct{ Nodes []rig.NodeStatus }
	if _, body, err := s.member.Get(ctx, s.member.Replicas[0], "/v1/status"); err != nil || json.Unmarshal(body, &status) != nil {
		return nil
	}
	return status.Nodes
}

var roundsMetric = regexp.MustCompile(`rollcall_coordinator_round_seconds_count \d+`)

// rounds returns a line that changes whenever the coordinator ends a round.
func (s *striker) rounds(ctx context.Context, coordinator rig.NodeStatus) string {
	_, body, _ := s.member.Get(ctx, coordinator.Address, "/metrics") // no answer is a change too
	return string(roundsMetric.Find(body))
}

// longRounds lists the rounds of a run that its leaders have logged, to show which ones a test has reached.
func longRounds(t *testing.T, dir, run string) string {
	t.Helper()
	logs, err := filepath.Glob(filepath.Join(dir, "cluster", "logs", "coordinator*"))
	if err != nil {
		t.Fatal(err)
	}
	line, counts := regexp.MustCompile(`"run":"`+run+`","task":"([^"]+)"`), map[string]int{}
	for _, log := range logs {
		text, err := os.ReadFile(log)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range line.FindAllSubmatch(text, -1) {
			counts[string(match[1])]++
		}
	}
	return fmt.Sprint(counts)
}
