//go:build linux

package faults

import (
	"context"
	"flag"
	"maps"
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
			s.keepHitting(role, signal, shortest(lengths)/2)
		}
	}
	b.judge(t, s.operator.Session, dir)
}

func (s *striker) afterResults(count int) aim {
	return func(ctx context.Context, _ rig.NodeStatus, misses int) { s.pass(ctx, count>>misses) }
}

func shortest(lengths map[round]int) int { return slices.Min(slices.Collect(maps.Values(lengths))) }

// measure counts the results of the first census, the play and the verdicts without a fault, and fails if the engine
// has other kinds of round. On a busy machine the lead may change by itself, and that rehearsal tells nothing.
// Nor do those whose census ends within a few results, so those have more tries.
func (s *striker) measure() map[round]int {
	const kinds, several, mostShort = 3, 4, 40
	for misses, short := 0, 0; misses < tries && short < mostShort; {
		lengths := map[round]int{}
		s.rehearse(func(ctx context.Context) {
			leader := s.awaitLeader(ctx, 0)
			for r, ended := range s.rounds(ctx, leader) {
				if r.earlier == 0 {
					lengths[r] = s.awaitRound(ctx, leader, ended+1)
				}
			}
		})
		s.t.Logf("the rounds have these results: %v", lengths)
		switch {
		case len(lengths) != kinds:
			misses++
		case shortest(lengths) < several:
			short++
		default:
			return lengths
		}
	}
	s.t.Fatalf("no rehearsal had %d kinds of round, of several results each", kinds)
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
