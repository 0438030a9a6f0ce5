//go:build linux

package faults

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// This strikes every round of one large rehearsal, by a gain that was not measured. It is off because it needs inputs
// that outlast its faults. Turn it on after a change to how rounds are resumed. See journal/fault-test.md.
var everyRoundFlag = flag.String("every-round", "",
	"rehearse the plan and population in this `folder` under `rollcall up`, with a fault in every round")

// rounds names those of a rehearsal. After the usualRounds, the leader may play every query.
var rounds = []string{"census", "verdicts", "play"}

const usualRounds = 2

// TestEveryRound kills and freezes a worker and the leading coordinator as each round begins, and in
// its middle. It needs a large population, since only long rounds are raced, given back and held.
func TestEveryRound(t *testing.T) {
	if *everyRoundFlag == "" {
		t.Skip("needs -every-round")
	}
	b, dir := newBench(t, *everyRoundFlag, *seedFlag), evidenceDir(t)
	s := b.newStriker(t, b.up(t, dir, 3, 16))
	lengths := s.measure()
	for _, role := range []string{"worker", "coordinator"} {
		for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
			for round, length := range lengths {
				s.hit(role, signal, round, 0)
				s.hit(role, signal, round, length/2)
			}
			s.keepHitting(role, signal, slices.Min(lengths)/2)
		}
	}
	b.judge(t, s.operator.Session, dir)
}

// striker rehearses with one new seed after another, and harms nodes meanwhile.
type striker struct {
	t        *testing.T
	member   *clients.Member
	operator clients.Client
	random   *rand.Rand
	seed     uint64
	before   map[int]int // the rounds that each coordinator had ended when this rehearsal began, by process
}

func (b *bench) newStriker(t *testing.T, member *clients.Member) *striker {
	t.Helper()
	return &striker{
		t: t, member: member, operator: b.newSession(*patienceFlag, member).Client("operator", 0), seed: *seedFlag,
		random: rand.New(rand.NewPCG(*seedFlag, 0)),
	}
}

// measure times the rounds without a fault, and fails if the engine has others.
func (s *striker) measure() (lengths []time.Duration) {
	var leader rig.NodeStatus
	s.rehearse(func(ctx context.Context) {
		leader = s.awaitLeader(ctx, 0)
		for round := range usualRounds {
			began := time.Now()
			s.awaitRound(ctx, leader, round+1)
			lengths = append(lengths, time.Since(began))
		}
	}, func(ctx context.Context) {
		if ended, _ := s.look(ctx, leader); ended != usualRounds {
			s.t.Fatalf("a rehearsal has %d rounds, not %d", ended, usualRounds)
		}
	})
	s.t.Logf("%v take %v", rounds[:usualRounds], lengths)
	return lengths
}

// hit makes one fault within a round. If the round ends too soon, it aims earlier in the next rehearsal.
func (s *striker) hit(role string, signal syscall.Signal, round int, delay time.Duration) {
	const tries = 5
	for range tries {
		hit := false
		took := s.rehearse(func(ctx context.Context) {
			leader := s.awaitLeader(ctx, 0)
			victim := s.choose(ctx, role, leader)
			s.awaitRound(ctx, leader, round)
			clients.Sleep(ctx, delay)
			if ended, leads := s.look(ctx, leader); leads && ended == round {
				hit = s.strike(ctx, victim, leader, signal)
			}
		})
		if hit {
			s.t.Logf("a %s %v, %v into the %s: %.1f s",
				role, signal, delay.Round(time.Millisecond), rounds[round], took.Seconds())
			return
		}
		delay /= 2
	}
	s.t.Errorf("no %s was %v during the %s; use a larger population", role, signal, rounds[round])
}

// keepHitting makes fault after fault, so that each meets the recovery from the last.
func (s *striker) keepHitting(role string, signal syscall.Signal, gap time.Duration) {
	const most = 12
	hits := 0
	took := s.rehearse(func(ctx context.Context) {
		for hits < most && clients.Sleep(ctx, time.Duration(s.random.Int64N(int64(gap)))) {
			if leader := s.awaitLeader(ctx, 0); s.strike(ctx, s.choose(ctx, role, leader), leader, signal) {
				hits++
			}
		}
	})
	s.t.Logf("a %s %v %d times: %.1f s", role, signal, hits, took.Seconds())
	if hits < 2 {
		s.t.Error("the rehearsal ended too soon; use a larger population")
	}
}

// rehearse runs a whole plan, and exports its last phase. The context of meanwhile ends with the rehearsal.
func (s *striker) rehearse(meanwhile func(context.Context), afterwards ...func(context.Context)) time.Duration {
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
		Kind: record.Rehearse, Run: fmt.Sprint(s.operator.Prefix, "-", s.seed), Phase: last,
		Inputs: record.Inputs{Seed: s.seed},
	}
	running, finish := context.WithCancel(ctx)
	done := make(chan *record.Call, 1)
	go func() {
		defer finish()
		done <- s.operator.Command(ctx, call)
	}()
	meanwhile(running)
	answer := <-done
	if answer.Outcome != record.Done || len(answer.Report.Phases) != last+1 {
		s.t.Fatalf("the rehearsal did not reach its end: %v", answer)
	}
	for _, check := range afterwards {
		check(ctx)
	}
	if err := s.operator.Audit(ctx, call.Run, last); err != nil {
		s.t.Error(err)
	}
	return answer.Answered - answer.Sent
}

func (s *striker) choose(ctx context.Context, role string, leader rig.NodeStatus) rig.NodeStatus {
	if role == leader.Role {
		return leader
	}
	nodes := slices.DeleteFunc(s.nodes(ctx), func(n rig.NodeStatus) bool { return n.Role != role || !n.Up })
	if len(nodes) == 0 {
		return rig.NodeStatus{}
	}
	return nodes[s.random.IntN(len(nodes))]
}

// strike makes one fault. A frozen node wakes in a later round or under another leader, with
// results and orders that are out of date.
func (s *striker) strike(ctx context.Context, victim, leader rig.NodeStatus, signal syscall.Signal) (struck bool) {
	if ctx.Err() != nil || victim.PID <= 0 || syscall.Kill(victim.PID, signal) != nil {
		return false
	}
	defer func() { _ = syscall.Kill(victim.PID, syscall.SIGCONT) }() // it may be dead
	if victim == leader {
		s.awaitLeader(ctx, victim.PID)
	} else if signal == syscall.SIGSTOP {
		ended, _ := s.look(ctx, leader)
		s.awaitRound(ctx, leader, ended+1)
	}
	return true
}

func (s *striker) awaitLeader(ctx context.Context, exceptPID int) rig.NodeStatus {
	for {
		for _, n := range s.nodes(ctx) {
			if n.Role == "coordinator" && n.Up && n.Leader && n.PID != exceptPID {
				return n
			}
		}
		if !clients.Sleep(ctx, 5*time.Millisecond) {
			return rig.NodeStatus{}
		}
	}
}

// awaitRound waits until a coordinator has ended so many rounds of this rehearsal, or stops leading.
func (s *striker) awaitRound(ctx context.Context, leader rig.NodeStatus, count int) {
	for ended, leads := s.look(ctx, leader); leads && ended < count; ended, leads = s.look(ctx, leader) {
		clients.Sleep(ctx, 2*time.Millisecond)
	}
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
