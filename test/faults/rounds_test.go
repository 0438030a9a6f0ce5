//go:build linux

package faults

import (
	"context"
	"flag"
	"slices"
	"syscall"
	"testing"

	"halvard.example/rollcall/test/faults/rig"
)

// This strikes long rounds, which alone are raced, given back and handed in by instalments; its gain was not measured.
// It is off because that takes minutes. Turn it on after a change to how rounds are resumed. See journal/fault-test.md.
var everyRoundFlag = flag.String("every-round", "testdata/shards",
	"rehearse the plan and population in this `folder` with a fault in every round")

// TestEveryRound kills and freezes a worker and the leading coordinator as each round
// begins, after half of its results, and again and again in one rehearsal.
func TestEveryRound(t *testing.T) {
	t.Parallel()
	b, dir := newBench(t, *everyRoundFlag, *seedFlag), evidenceDir(t)
	b.cores = busyCores
	s := b.newStriker(t, dir, rig.Size{Replicas: 5, Coordinators: 3, Workers: 16})
	lengths := s.measure()
	for _, role := range []string{"worker", "coordinator"} {
		for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
			for round, length := range lengths {
				s.hit(role, signal, round, s.afterResults(0))
				s.hit(role, signal, round, s.afterResults(length/2))
			}
			s.keepHitting(role, signal, slices.Min(lengths)/2)
		}
	}
	b.judge(t, s.operator.Session, dir)
}

func (s *striker) afterResults(count int) aim {
	return func(ctx context.Context, _ rig.NodeStatus, misses int) { s.pass(ctx, count>>misses) }
}

// measure counts the results of each round without a fault, and fails if the engine has other rounds.
// On a busy machine the lead may change by itself, and that rehearsal tells nothing.
// Nor do the two in three whose census ends within a few results, so those have more tries.
func (s *striker) measure() (lengths []int) {
	const several, mostShort = 4, 40
	for misses, short := 0, 0; misses < tries && short < mostShort; {
		var leader rig.NodeStatus
		ended, leads := 0, false
		lengths = nil
		s.rehearse(func(ctx context.Context) {
			leader = s.awaitLeader(ctx, 0)
			for round := range usualRounds {
				lengths = append(lengths, s.awaitRound(ctx, leader, round+1))
			}
		}, func(ctx context.Context) { ended, leads = s.look(ctx, leader) })
		s.t.Logf("%d rounds, with %v results", ended, lengths)
		if leads && ended > usualRounds {
			break
		}
		if ended == usualRounds && slices.Min(lengths) >= several {
			return lengths
		}
		if ended == usualRounds && lengths[0] > 0 && slices.Min(lengths[1:]) >= several {
			short++
		} else {
			misses++
		}
	}
	s.t.Fatalf("no rehearsal had %d rounds of several results each", usualRounds)
	return nil
}

// keepHitting makes fault after fault, so that each meets the recovery from the last.
// Fewer than gap results pass between two.
func (s *striker) keepHitting(role string, signal syscall.Signal, gap int) {
	const most = 12
	for ; gap > 0; gap /= 2 {
		hits := 0
		took := s.rehearse(func(ctx context.Context) {
			for hits < most && s.pass(ctx, s.random.IntN(gap)) {
				if leader := s.awaitLeader(ctx, 0); s.strike(ctx, s.choose(ctx, role, leader), leader, signal) {
					hits++
				}
			}
		})
		s.t.Logf("a %s %v %d times: %.1f s", role, signal, hits, took.Seconds())
		if hits >= 2 {
			return
		}
	}
	s.t.Errorf("never a %s %v twice in one rehearsal", role, signal)
}
