//go:build linux

package faults

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// These strike a node for the part that it has in a play on small workers. Its log shows the part, and the leader's
// shows that the play was still going on once the fault had been made.

// TestACoordinatorThatConducts strikes each that conducts for the leader, and last the leader in their place.
func TestACoordinatorThatConducts(t *testing.T) {
	size := rig.Size{Replicas: 3, Coordinators: 3, Workers: 8, Small: true, CoordinatorThreads: 8}
	strikeARole(t, "doubtful", size, func(p *stagedPlay, fault nodeFault) bool {
		for left := p.cluster.Coordinators(); ; {
			conductor, found := p.awaitLogged(left, "conducting a play", p.names)
			if !found {
				return false
			}
			if p.isLedBy(conductor) {
				others := len(p.undos)
				p.heal()
				return others > 0 && p.strike(conductor, fault)
			}
			p.strike(conductor, fault)
			left = slices.DeleteFunc(left, func(n rig.Node) bool { return n.Name == conductor.Name })
		}
	})
}

// TestACoordinatorThatAddsUp has so many workers that one of two must. A worker conducts.
func TestACoordinatorThatAddsUp(t *testing.T) {
	size := rig.Size{Replicas: 3, Coordinators: 2, Workers: 14, Small: true, CoordinatorThreads: 1}
	strikeARole(t, "doubtful", size, func(p *stagedPlay, fault nodeFault) bool {
		adder, found := p.awaitLogged(p.cluster.Coordinators(), "added up answers")
		return found && p.strike(adder, fault)
	})
}

// TestASpare strikes one, and then the whole crew, so that the other spares must take over.
func TestASpare(t *testing.T) {
	size := rig.Size{Replicas: 3, Coordinators: 2, Workers: 18, Small: true, CoordinatorThreads: 8}
	strikeARole(t, "spares", size, func(p *stagedPlay, fault nodeFault) bool {
		spare, found := p.awaitLogged(p.cluster.Workers(), casts, `"spare":true`)
		if !found || !p.strike(spare, fault) {
			return false
		}
		if _, found := p.awaitLogged(p.cluster.Coordinators(), "finished an exchange", `"afresh":false`); !found {
			return false
		}
		for _, worker := range p.cluster.Workers() {
			if p.hasLogged(worker, casts, `"spare":false`) {
				p.strike(worker, fault)
			}
		}
		_, found = p.awaitLogged(p.cluster.Coordinators(), takesOver)
		return found
	})
}

// TestAWorkerWithASpare strikes one of the crew after another, until a spare takes over. So the conductor mostly stays,
// and what that spare plays reaches the report. After the loss of a whole crew, another often plays it all again.
func TestAWorkerWithASpare(t *testing.T) {
	size := rig.Size{Replicas: 3, Coordinators: 2, Workers: 24, Small: true, CoordinatorThreads: 8}
	strikeARole(t, "spares", size, func(p *stagedPlay, fault nodeFault) bool {
		coordinators := p.cluster.Coordinators()
		conductor, found := p.awaitLogged(coordinators, "finished an exchange", `"afresh":false`)
		for _, worker := range p.cluster.Workers() {
			if !found || !p.hasLogged(worker, casts, `"spare":false`) || p.hasLogged(worker, casts, `"spare":true`) {
				continue
			}
			p.strike(worker, fault)
			named := `"worker":"` + nodeName.FindStringSubmatch(worker.Log())[1]
			_, found = p.awaitLogged(coordinators, named)
			if p.hasLogged(conductor, takesOver) {
				return true
			}
		}
		return false
	})
}

const casts, takesOver = "cast a troupe", "a spare has taken a troupe over"

var nodeName = regexp.MustCompile(`"node":"([^"]+)"`)

// A stagedPlay is that of the records, in the striker's latest rehearsal.
type stagedPlay struct {
	*striker
	// ctx ends with the rehearsal.
	ctx context.Context
	// names is how the logs name it.
	names string
	// earlier holds the size of each node's log before the rehearsal.
	earlier map[string]int
	// undos are for the faults that have been made.
	undos []func()
}

// strikeARole tells a story with each fault, until it reports that the fault has hit.
func strikeARole(t *testing.T, folder string, size rig.Size, story func(*stagedPlay, nodeFault) (hit bool)) {
	t.Parallel()
	b := newBench(t, "testdata/"+folder, *seedFlag)
	b.cores = 2
	for name, fault := range nodeFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := evidenceDir(t)
			s, hit := b.newStriker(t, dir, size), false
			for try := 0; try < tries && !hit; try++ {
				s.awaitWorkers(size.Workers)
				hit = s.stage(func(p *stagedPlay) bool { return story(p, fault) })
				t.Logf("hit: %t", hit)
			}
			if !hit {
				t.Error("no node was struck in that role")
			}
			s.expectNoOverlap()
			b.judge(t, s.operator.Session, dir)
		})
	}
}

// stage has a rehearsal come to its end, with a play that is slow for as long as a story goes on.
func (s *striker) stage(story func(*stagedPlay) bool) (hit bool) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 3**patienceFlag)
	defer cancel()
	s.seed++
	last := s.operator.Files.Script.Last()
	call := record.Call{Kind: record.Rehearse, Run: s.run(), Phase: last, Inputs: record.Inputs{Seed: s.seed}}
	running, finish := context.WithCancel(ctx)
	defer finish()
	p := &stagedPlay{
		striker: s, ctx: running, names: fmt.Sprintf(`"run":%q,"play":"lottery 0"`, call.Run), earlier: map[string]int{},
	}
	for _, n := range slices.Concat(s.cluster.Coordinators(), s.cluster.Workers()) {
		p.earlier[n.Name] = len(n.Log())
	}
	hasten, done := slowThePlay(s.cluster), make(chan *record.Call, 1)
	go func() {
		defer finish()
		done <- s.operator.Repeat(ctx, call)
	}()
	hit = story(p)
	hasten()
	answer := <-done
	p.heal()
	if answer.Outcome != record.Done {
		s.t.Fatalf("the rehearsal did not reach its end: %v", answer)
	}
	check(s.t, s.operator.Audit(ctx, call.Run, 1, last))
	s.learning.Go(func() { s.truth.Export(call.Inputs, last) })
	return hit
}

// awaitLogged returns one of some nodes that has logged a line with all of some texts, unless the play ends first.
func (p *stagedPlay) awaitLogged(nodes []rig.Node, texts ...string) (_ rig.Node, found bool) {
	for !p.isOver() && clients.Sleep(p.ctx, 5*time.Millisecond) {
		if i := slices.IndexFunc(nodes, func(n rig.Node) bool { return p.hasLogged(n, texts...) }); i >= 0 {
			return nodes[i], true
		}
	}
	return rig.Node{}, false
}

func (p *stagedPlay) hasLogged(n rig.Node, texts ...string) bool {
	for line := range strings.Lines(n.Log()[p.earlier[n.Name]:]) {
		if !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(line, text) }) {
			return true
		}
	}
	return false
}

func (p *stagedPlay) isOver() bool {
	return slices.ContainsFunc(p.cluster.Coordinators(), func(n rig.Node) bool {
		return p.hasLogged(n, "finished a play", p.names)
	})
}

func (p *stagedPlay) isLedBy(n rig.Node) bool { return p.hasLogged(n, "claiming a run", p.run()) }

// strike makes a fault, which lasts until the end unless it is healed. It reports whether that was within the play.
func (p *stagedPlay) strike(victim rig.Node, fault nodeFault) bool {
	p.undos = append(p.undos, fault(victim))
	return !p.isOver()
}

func (p *stagedPlay) heal() {
	for _, undo := range p.undos {
		undo()
	}
	p.undos = nil
}
