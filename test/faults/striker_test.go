//go:build linux

package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// thePlay is what status calls the round in which overload is played, and each further lottery.
const thePlay = "overload"

// A round is one of a rehearsal, by its name in status and the number of earlier ones with that name.
type round struct {
	name    string
	earlier int
}

// tries bounds the rehearsals that may miss one aim.
const tries = 5

// striker rehearses with one new seed after another, and harms nodes meanwhile.
//
// While it does, a worker's result passes only when the striker lets it, and it looks before each.
// So no round ends unseen, however fast the machine is or however small the population.
type striker struct {
	t        *testing.T
	cluster  *rig.Cluster
	member   *clients.Member
	operator clients.Client
	random   *rand.Rand
	seed     uint64
	before   map[int]int // the rounds that each coordinator had ended when this rehearsal began, by process
	results  chan struct{}
	// truth is computed beside the later rehearsals, which mostly wait.
	truth    *clients.Reference
	learning sync.WaitGroup
}

func (b *bench) newStriker(t *testing.T, dir string, size rig.Size) *striker {
	t.Helper()
	cluster := b.startSized(t, dir, size)
	member := cluster.Operators[0]
	s := &striker{
		t: t, cluster: cluster, member: member, operator: b.newSession(*patienceFlag, member).Client("operator", 0),
		seed: *seedFlag, random: rand.New(rand.NewPCG(*seedFlag, 0)), results: make(chan struct{}), truth: b.truth,
	}
	t.Cleanup(s.learning.Wait)
	s.awaitWorkers(size.Workers)
	return s
}

func (s *striker) awaitWorkers(count int) {
	s.t.Helper()
	await(s.t, "the workers", func() bool { return len(s.up(s.t.Context(), "worker")) == count })
}

// step lets one result pass, or waits a moment if none has come. It returns how many passed.
func (s *striker) step(ctx context.Context) int {
	select {
	case <-s.results:
		return 1
	case <-time.After(2 * time.Millisecond):
	case <-ctx.Done():
	}
	return 0
}

// An aim waits for its moment in a round that has begun. With each miss it must aim earlier.
type aim func(ctx context.Context, leader rig.NodeStatus, misses int)

// hit makes one fault within a round. If the round ends too soon, it tries again in the next rehearsal.
func (s *striker) hit(role string, signal syscall.Signal, target round, moment aim) {
	s.during(fmt.Sprintf("a %s %v", role, signal), target, moment, func(ctx context.Context, leader rig.NodeStatus) bool {
		return s.strike(ctx, s.choose(ctx, role, leader), leader, signal)
	})
}

// during does something within a round, and reports an error if it never could.
func (s *striker) during(what string, target round, moment aim, act func(context.Context, rig.NodeStatus) bool) {
	for misses := range tries {
		hit := false
		took := s.rehearse(func(ctx context.Context) {
			leader := s.awaitLeader(ctx, 0)
			var before int
			for r, ended := range s.rounds(ctx, leader) {
				if r == target {
					before = ended
					break
				}
			}
			moment(ctx, leader, misses)
			if ended, leads := s.look(ctx, leader); leads && ended == before {
				hit = act(ctx, leader)
			}
		})
		if hit {
			s.t.Logf("%s in the round %v, after %d misses: %.1f s", what, target, misses, took.Seconds())
			return
		}
	}
	s.t.Errorf("never %s in the round %v", what, target)
}

// rehearse runs a whole plan, and exports its last phase. The context of meanwhile ends with the rehearsal.
func (s *striker) rehearse(meanwhile func(context.Context)) time.Duration {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 3**patienceFlag)
	defer cancel()
	s.before = nil
	before := map[int]int{}
	for _, n := range s.nodes(ctx) {
		if n.Role == "coordinator" {
			before[n.PID], _ = s.look(ctx, n)
		}
	}
	s.before = before

	s.seed++
	last := s.operator.Files.Script.Last()
	call := record.Call{
		Kind: record.Rehearse, Run: s.run(), Phase: last,
		Inputs: record.Inputs{Seed: s.seed},
	}
	running, finish := context.WithCancel(ctx)
	done := make(chan *record.Call, 1)
	holding, release := context.WithCancel(running)
	defer release()
	defer s.cluster.BeforeResults(func() {
		select {
		case s.results <- struct{}{}:
		case <-holding.Done():
		}
	})()
	go func() {
		defer finish()
		done <- s.operator.Command(ctx, call)
	}()
	meanwhile(running)
	release()
	answer := <-done
	if answer.Outcome != record.Done || len(answer.Report.Phases) != last+1 {
		s.t.Fatalf("the rehearsal did not reach its end: %v", answer)
	}
	if err := s.operator.Audit(ctx, call.Run, last); err != nil {
		s.t.Error(err)
	}
	s.learning.Go(func() { s.truth.Export(call.Inputs, last) })
	return answer.Answered - answer.Sent
}

func (s *striker) choose(ctx context.Context, role string, leader rig.NodeStatus) rig.NodeStatus {
	if role == leader.Role {
		return leader
	}
	nodes := s.up(ctx, role)
	if len(nodes) == 0 {
		return rig.NodeStatus{}
	}
	return nodes[s.random.IntN(len(nodes))]
}

// run names the latest rehearsal.
func (s *striker) run() string { return fmt.Sprint(s.operator.Prefix, "-", s.seed) }

func (s *striker) up(ctx context.Context, role string) []rig.NodeStatus {
	return slices.DeleteFunc(s.nodes(ctx), func(n rig.NodeStatus) bool { return n.Role != role || !n.Up })
}

// strike makes one fault. A killed node starts again. A frozen one wakes in a later
// round or under another leader, with results and orders that are out of date.
func (s *striker) strike(ctx context.Context, victim, leader rig.NodeStatus, signal syscall.Signal) (struck bool) {
	node, alive := s.cluster.Process(victim.PID)
	if ctx.Err() != nil || !alive {
		return false
	}
	if signal == syscall.SIGSTOP {
		defer node.Pause()()
	} else {
		node.Stop()()
	}
	if victim == leader {
		s.awaitLeader(ctx, victim.PID)
	} else if signal == syscall.SIGSTOP {
		ended, _ := s.look(ctx, leader)
		s.awaitRound(ctx, leader, ended+1)
	}
	return true
}

// awaitLeader lets no result pass, so it finds a leader before that has ended a round with them.
func (s *striker) awaitLeader(ctx context.Context, exceptPID int) rig.NodeStatus {
	for {
		for _, n := range s.up(ctx, "coordinator") {
			if n.Leader && n.PID != exceptPID {
				return n
			}
		}
		if !clients.Sleep(ctx, 5*time.Millisecond) {
			return rig.NodeStatus{}
		}
	}
}

// rounds yields each round of this rehearsal as it begins, with the number that have ended.
func (s *striker) rounds(ctx context.Context, leader rig.NodeStatus) iter.Seq2[round, int] {
	return func(yield func(round, int) bool) {
		seen := map[string]int{}
		for ended, leads := s.look(ctx, leader); leads; ended, leads = s.look(ctx, leader) {
			name := s.roundUnderWay(ctx, leader)
			if again, _ := s.look(ctx, leader); name == "" || again != ended {
				clients.Sleep(ctx, 2*time.Millisecond)
				continue
			}
			if !yield(round{name, seen[name]}, ended) {
				return
			}
			seen[name]++
			s.awaitRound(ctx, leader, ended+1)
		}
	}
}

func (s *striker) roundUnderWay(ctx context.Context, leader rig.NodeStatus) string {
	var node struct{ Runs []struct{ Round string } }
	_, body, err := s.member.Get(ctx, leader.Address, "/v1/node")
	if err != nil || json.Unmarshal(body, &node) != nil || len(node.Runs) == 0 {
		return ""
	}
	return node.Runs[0].Round
}

// awaitRound waits until a coordinator has ended so many rounds of this rehearsal, or stops leading.
// It returns how many results passed meanwhile.
func (s *striker) awaitRound(ctx context.Context, leader rig.NodeStatus, count int) (passed int) {
	for ended, leads := s.look(ctx, leader); leads && ended < count; ended, leads = s.look(ctx, leader) {
		passed += s.step(ctx)
	}
	return passed
}

// pass lets so many results pass, unless the rehearsal ends first. It reports whether that still goes on.
func (s *striker) pass(ctx context.Context, results int) bool {
	for results > 0 && ctx.Err() == nil {
		results -= s.step(ctx)
	}
	return ctx.Err() == nil
}

var (
	roundsEnded = regexp.MustCompile(`(?m)^rollcall_coordinator_round_seconds_count (\d+)$`)
	leading     = regexp.MustCompile(`(?m)^rollcall_coordinator_runs_computing 1$`)
)

// look counts the rounds that a coordinator has ended since this rehearsal began.
func (s *striker) look(ctx context.Context, coordinator rig.NodeStatus) (ended int, leads bool) {
	if coordinator.Address == "" {
		return 0, false
	}
	_, body, _ := s.member.Get(ctx, coordinator.Address, "/metrics") // one that gives no answer does not lead
	if match := roundsEnded.FindSubmatch(body); match != nil {
		ended, _ = strconv.Atoi(string(match[1])) // the pattern admits only digits
	}
	return ended - s.before[coordinator.PID], leading.Match(body)
}

// nodes is rig.Status without the cost of a process, which is that of a short round.
func (s *striker) nodes(ctx context.Context) []rig.NodeStatus {
	var status struct{ Nodes []rig.NodeStatus }
	_, body, err := s.member.Get(ctx, s.member.Replicas[0], "/v1/status")
	if err != nil || json.Unmarshal(body, &status) != nil {
		return nil
	}
	return status.Nodes
}
