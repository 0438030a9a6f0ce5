//go:build linux

package faults

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// A nodeFault lasts until it is undone.
type nodeFault = func(rig.Node) (undo func())

var nodeFaults = map[string]nodeFault{"killed": rig.Node.Stop, "frozen": rig.Node.Pause, "cut-off": rig.Node.Isolate}

// TestConductors has two rehearsals play at once. It strikes the worker that conducts the first, and then the one that
// takes its place. Each has troupes of either play. Both come back while the plays go on, with all that they held.
func TestConductors(t *testing.T) {
	t.Parallel()
	b := newBench(t, "testdata/doubtful", *seedFlag)
	b.cores = busyCores
	for name, fault := range nodeFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := evidenceDir(t)
			s := b.newStriker(t, dir, rig.Size{Replicas: 3, Coordinators: 2, Workers: 5})
			struck := false
			for try := 0; try < tries && !struck; try++ {
				struck = s.strikeConductors(fault)
			}
			if !struck {
				t.Error("no conductor was replaced during a play")
			}
			b.judge(t, s.operator.Session, dir)
		})
	}
}

// strikeConductors reports whether it has struck two, while both rehearsals were under way.
func (s *striker) strikeConductors(fault nodeFault) (struck bool) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 3**patienceFlag)
	defer cancel()
	hasten := slowThePlay(s.cluster)
	both, oneEnded := context.WithCancel(ctx)
	defer oneEnded()
	var runs []string
	var running sync.WaitGroup
	for n := range 2 {
		s.seed++
		operator, last := s.operator.Client("operator", 1+n), s.operator.Files.Script.Last()
		call := record.Call{Kind: record.Rehearse, Run: s.run(), Phase: last, Inputs: record.Inputs{Seed: s.seed}}
		runs = append(runs, call.Run)
		running.Go(func() {
			answer := operator.Repeat(ctx, call)
			oneEnded()
			if answer.Outcome != record.Done {
				s.t.Errorf("the rehearsal did not reach its end: %v", answer)
			} else if err := operator.Audit(ctx, call.Run, 1, last); err != nil {
				s.t.Error(err)
			}
		})
	}
	defer running.Wait()
	defer hasten()
	s.awaitConductor(both, runs[1], nil)
	var victims []string
	for range 2 {
		conductor, found := s.awaitConductor(both, runs[0], victims)
		if !found {
			return false
		}
		victims = append(victims, conductor.Name)
		defer fault(conductor)()
	}
	_, struck = s.awaitConductor(both, runs[0], victims)
	return struck
}

// awaitConductor returns a further worker that has taken on the records' play of a run.
func (s *striker) awaitConductor(ctx context.Context, run string, except []string) (_ rig.Node, found bool) {
	for clients.Sleep(ctx, 5*time.Millisecond) {
		for _, worker := range s.cluster.Workers() {
			if !slices.Contains(except, worker.Name) && worker.Logged(fmt.Sprintf(`"run":%q,"play":"lottery 0"`, run)) {
				return worker, true
			}
		}
	}
	return rig.Node{}, false
}
