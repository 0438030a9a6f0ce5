//go:build linux

package faults

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/rig"
)

// This holds fair shares to a time, where otherwise only the work is counted. It is off because a crowded machine
// moves that figure. Turn it on after a change to the scheduling. See journal/bugs/many-sweeps-took-most-of-the-work.md.
var timedFlag = flag.Bool("timed", false, "fail if a sweep takes over three times as long beside a colleague's")

// One operator keeps crowdingSweeps going that never end. A colleague's has smallSweep rehearsals of the same size.
const crowdingSweeps, endlessSweep, smallSweep = 8, 1000, 32

func sweepOf(first, seeds int, flags ...string) []string {
	return append(strings.Fields(fmt.Sprintf("sweep testdata/plan.yaml --population testdata/population.yaml "+
		"--population testdata/bystanders.yaml --format csv --seeds %d..%d", first, first+seeds-1)), flags...)
}

// TestFairShares holds a small sweep to two sevenths of the work, and to its answer under faults. A machine may slow
// down by itself, so the colleague is blamed for its time only if she also got over two thirds of the work.
func TestFairShares(t *testing.T) {
	s := newBusyStage(t)
	crowding, modest := s.Operators[0], s.Operators[1]
	timed := func(first int) time.Duration {
		began := time.Now()
		s.insistOn(s.ctx, sweepOf(first, smallSweep, "--cluster", modest.File))
		if s.ctx.Err() != nil {
			t.Fatal("no progress: the small sweep starves")
		}
		return time.Since(began)
	}
	alone := timed(1)

	busy, rest := context.WithCancel(t.Context())
	var sweeping sync.WaitGroup
	defer sweeping.Wait()
	defer rest()
	for n := range crowdingSweeps {
		// Sweeps of the same files would count as one.
		own := writeFile(t, "own.yaml", fmt.Appendf(nil, "groups: [{name: own, count: %d}]", n+1))
		sweep := sweepOf(1, endlessSweep, "--population", own, "--cluster", crowding.File)
		sweeping.Go(func() { s.insistOn(busy, sweep) })
	}
	await(t, "a line of runs", func() bool {
		return s.finishedBy(crowding) > 0 &&
			slices.ContainsFunc(s.Activities(s.ctx), func(a rig.Activity) bool { return a.Place > crowdingSweeps })
	})
	before := s.finishedBy(crowding)
	beside := timed(1 + smallSweep)
	hers := s.finishedBy(crowding) - before
	t.Logf("%d rehearsals took %v alone, and %v beside %d of a colleague's", smallSweep, alone, beside, hers)
	if 2*hers > 5*smallSweep || *timedFlag && beside > 3*alone && hers > 2*smallSweep {
		t.Error("the colleague took more than her share")
	}

	storm, calm := context.WithTimeout(busy, *durationFlag)
	defer calm()
	sweeping.Go(func() { t.Log(s.Break(storm, *seedFlag, time.Now())) })
	const first, seeds = 1 + 2*smallSweep, smallSweep / 2
	got := s.insistOn(s.ctx, sweepOf(first, seeds, "--cluster", modest.File))
	rest()
	if want := succeed(t, s.binary, sweepOf(first, seeds, "--data", t.TempDir())...); !bytes.Equal(got, want) {
		t.Errorf("under faults, beside a colleague:\n%s\nalone:\n%s", got, want)
	}
}

// insistOn repeats a command while it gets no answer, and returns its output.
func (s *stage) insistOn(ctx context.Context, args []string) []byte {
	for {
		output, code, message := clients.Outside(ctx, s.binary, args...)
		if code == 0 || ctx.Err() != nil {
			return output
		}
		if code != 4 {
			s.t.Errorf("rollcall %v: exit code %d: %s", args, code, message)
			return nil
		}
	}
}

// finishedBy counts an operator's runs that have their last report.
func (s *stage) finishedBy(operator *clients.Member) (count int) {
	type run struct {
		CreatedBy string `json:"created_by"`
		Phases    []struct{ Seal *struct{} }
	}
	for _, r := range decode[struct{ Runs []run }](s.t, fetch(s.t, operator, operator.Replicas[0], "/v1/runs")).Runs {
		if r.CreatedBy == operator.Name && r.Phases[len(r.Phases)-1].Seal != nil {
			count++
		}
	}
	return count
}
