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
	rehearse := func(s striker) (strikes int) {
		s.member, s.random = member, rand.New(rand.NewPCG(seed, 0))
		run, began := fmt.Sprint(session.Prefix, "-", seed), time.Now()
		strikes = s.rehearse(t, session.Client("operator", 0), run, seed)
		t.Logf("a %s %v %d times, from round %d on, within %v: %.1f s, with long rounds %s",
			s.role, s.signal, strikes, s.spared+1, s.latest, time.Since(began).Seconds(), longRounds(t, dir, run))
		seed++
		return strikes
	}
	const early, late, mostRounds = 20 * time.Millisecond, 400 * time.Millisecond, 12
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		for _, latest := range []time.Duration{early, late} {
			if rehearse(striker{role: "worker", signal: signal, latest: latest, most: 2 * mostRounds}) < 2 {
				t.Error("the rehearsal ended too soon; use a larger population")
			}
		}
		// A run that loses one leader after another starts afresh, and the faults would
		// never get past its first rounds. So each round gets a rehearsal of its own.
		for spared := range mostRounds {
			if rehearse(striker{role: "coordinator", signal: signal, latest: early, spared: spared, most: 1}) == 0 {
				break
			}
		}
	}
	rehearse(striker{role: "coordinator", signal: syscall.SIGKILL, latest: late, most: mostRounds})
	b.judge(t, session, dir)
}

// striker harms a worker, or the leading coordinator, soon after a round begins.
type striker struct {
	role   string
	signal syscall.Signal
	latest time.Duration
	// It lets some rounds pass first, and then strikes so many times at most.
	spared, most int

	member *clients.Member
	random *rand.Rand
}

// rehearse runs a whole plan under faults, and exports its last phase.
func (s *striker) rehearse(t *testing.T, operator clients.Client, run string, seed uint64) (strikes int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3**patienceFlag)
	defer cancel()
	running, finish := context.WithCancel(ctx)
	last, done := operator.Files.Script.Last(), make(chan *record.Call, 1)
	go func() {
		defer finish()
		done <- operator.Command(ctx, record.Call{Kind: record.Rehearse, Run: run, Phase: last, Inputs: record.Inputs{Seed: seed}})
	}()
	leader := s.awaitLeader(running, 0)
	for range s.spared {
		s.awaitRound(running, leader)
	}
	for running.Err() == nil && strikes < s.most {
		if s.strike(running) {
			strikes++
		}
	}
	if answer := <-done; answer.Outcome != record.Done || len(answer.Report.Phases) != last+1 {
		t.Fatalf("the rehearsal did not reach its end: %v", answer)
	}
	if err := operator.Audit(ctx, run, last); err != nil {
		t.Error(err)
	}
	return strikes
}

// strike makes one fault, if a coordinator leads, and returns once the round has ended.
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
	if victim.PID <= 0 || syscall.Kill(victim.PID, s.signal) != nil {
		return false
	}
	// A frozen node wakes in a later round, with results and orders that are out of date.
	defer func() { _ = syscall.Kill(victim.PID, syscall.SIGCONT) }() // it may be dead
	if victim == leader {
		leader = s.awaitLeader(ctx, victim.PID)
	}
	s.awaitRound(ctx, leader)
	return true
}

func (s *striker) awaitLeader(ctx context.Context, exceptPID int) rig.NodeStatus {
	for {
		leader, ok := leaderOf(s.nodes(ctx))
		if ok && leader.PID != exceptPID || !clients.Sleep(ctx, 5*time.Millisecond) {
			return leader
		}
	}
}

var roundMetrics = regexp.MustCompile(`(?m)^rollcall_coordinator_(round_seconds_count|runs_computing) \d+`)

// awaitRound waits until a coordinator ends a round, or stops leading.
func (s *striker) awaitRound(ctx context.Context, leader rig.NodeStatus) {
	read := func() []string {
		_, body, _ := s.member.Get(ctx, leader.Address, "/metrics") // no answer ends the wait too
		return roundMetrics.FindAllString(string(body), -1)
	}
	for before := read(); slices.Contains(before, "rollcall_coordinator_runs_computing 1") && slices.Equal(before, read()); {
		clients.Sleep(ctx, 2*time.Millisecond)
	}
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
