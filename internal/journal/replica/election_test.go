package replica_test

import (
	"fmt"
	"testing"
	"time"

	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// A timedScript has each write of some replicas, and each message, take a number of ticks.
type timedScript struct {
	*script
	now, way int
	takes    map[string]int
	due      map[int][]func()
	down     map[string]bool
	ways     func(replica.Message) []int // what each copy of a message takes
}

func newTimedScript(t *testing.T, names string) *timedScript {
	s := &timedScript{takes: map[string]int{}, due: map[int][]func(){}, down: map[string]bool{}}
	s.ways = func(replica.Message) []int { return []int{s.way} }
	s.script = newScriptWith(t, names, func(cfg *replica.CoreConfig) {
		name := cfg.Identity.Name
		cfg.RoundTrip = func(string) time.Duration { return time.Duration(2*s.way) * replica.TickInterval }
		cfg.Aside = func(work func() func()) { s.after(s.takes[name], name, func() { work()() }) }
	})
	return s
}

func (s *timedScript) after(ticks int, name string, do func()) {
	if ticks == 0 {
		do()
		return
	}
	s.due[s.now+ticks] = append(s.due[s.now+ticks], func() {
		if !s.down[name] {
			do()
			check(s.t, s.actors[name].Flush())
		}
	})
}

func (s *timedScript) tick() {
	s.now++
	for _, do := range s.due[s.now] {
		do()
	}
	for _, name := range s.members {
		if !s.down[name] {
			s.actors[name].Tick()
			check(s.t, s.actors[name].Flush())
		}
	}
	s.carry()
}

func (s *timedScript) carry() {
	for len(s.flying) > 0 {
		m := s.flying[0]
		s.flying = s.flying[1:]
		for _, ticks := range s.ways(m) {
			if !s.down[m.To] {
				s.after(ticks, m.To, func() { check(s.t, s.actors[m.To].Receive(m)) })
				check(s.t, s.actors[m.To].Flush())
			}
		}
	}
}

// await returns the ticks that a request takes.
func (s *timedScript) await(name string, request func(c *replica.Core, done func(error))) int {
	s.t.Helper()
	began, answered := s.now, false
	request(s.actors[name].Core, func(err error) {
		check(s.t, err)
		answered = true
	})
	check(s.t, s.actors[name].Flush())
	for s.carry(); !answered; {
		s.tick()
	}
	return s.now - began
}

func (s *timedScript) write(name string) int {
	s.t.Helper()
	return s.await(name, func(c *replica.Core, done func(error)) {
		c.Propose(fmt.Append(nil, s.now), func(_ any, err error) { done(err) })
	})
}

func TestALeaderOutlastsItsFollowersSlowDisks(t *testing.T) {
	for _, ticks := range []int{12, 40} { // A write syncs twice.
		s := newTimedScript(t, "ABC")
		s.takes["B"], s.takes["C"] = ticks, ticks
		before := s.actors["A"].Status()
		for range 20 {
			s.write("A")
		}
		for _, a := range s.actors {
			if now := a.Status(); now.Leader != "A" || now.Term != before.Term {
				t.Errorf("with writes of %d ticks, the status is %+v", ticks, now)
			}
		}
	}
}

func TestSlowDisksElectALeader(t *testing.T) {
	s := newTimedScript(t, "ABC")
	s.takes = map[string]int{"A": 40, "B": 40, "C": 40}
	s.write("A")
	s.down["A"] = true
	for began := s.now; s.actors["B"].Status().Leader != s.actors["C"].Status().Leader ||
		s.actors["B"].Status().Leader == "A" || s.actors["B"].Status().Leader == ""; s.tick() {
		if s.now-began > 400 {
			t.Fatal("there is no leader after ten writes' time")
		}
	}
	s.write("B")
}

func TestALeaderWhoseDiskHangsMakesWay(t *testing.T) {
	s := newTimedScript(t, "ABC")
	s.takes["A"] = 1 << 30
	if ticks := s.write("B"); ticks > 0 {
		t.Errorf("a write waited %d ticks for the leader's disk", ticks)
	}
	for range 150 {
		s.tick()
	}
	s.write("C")
	if s.actors["C"].Status().Leader == "A" || s.actors["A"].Status().DiskError == "" {
		t.Errorf("its status is %+v", s.actors["A"].Status())
	}
}

func TestDistantReplicasReplaceTheirLeaderInOneElection(t *testing.T) {
	for lag := range 40 {
		s := newTimedScript(t, "ABCDE")
		s.way, s.takes["B"] = 2, 40
		for range lag {
			s.tick()
		}
		s.write("C")
		s.down["A"] = true
		if ticks := s.write("E"); time.Duration(ticks)*replica.TickInterval > 2500*time.Millisecond {
			t.Errorf("after %d ticks, the first write took %d, until term %d", lag, ticks, s.actors["E"].Status().Term)
		}
	}
}

func TestADistantFollowerReadsInOneRoundTrip(t *testing.T) {
	s := newTimedScript(t, "ABCDE")
	s.run("ABCDE") // The followers meet.
	s.way = 6
	s.write("C")
	if ticks := s.await("B", (*replica.Core).Barrier); ticks != 2*s.way || len(s.actors["B"].machine.read()) != 1 {
		t.Errorf("it took %d ticks to read %q", ticks, s.actors["B"].machine.read())
	}
}

func TestAPollOfADeposedLeaderConfirmsNoRead(t *testing.T) {
	s := newScriptWith(t, "ABCDE", func(cfg *replica.CoreConfig) {
		cfg.RoundTrip = func(string) time.Duration { return replica.TickInterval }
	})
	s.run("ABCDE")
	old := s.actors["C"].disk.Clone()
	s.mustElect("E", "CDE")
	s.save("E", "step", "CDE")
	s.boot("C", old)
	s.pass(1, "C", "BC") // They exchange hellos.
	s.hold = func(m replica.Message) bool { return m.From+m.To == "AC" || m.From+m.To == "CA" }
	for _, among := range []string{"AB", "ABC", "ABD"} {
		if s.read("B", among).ok {
			t.Errorf("violation: among %s, B answered without the step", among)
		}
	}
}

// A slowMachine complains if its slow methods run anywhere but aside, once its replica has started.
type slowMachine struct {
	replica.StateMachine
	t              *testing.T
	started, aside bool
}

func (m *slowMachine) Checkpoint() {
	if !m.aside {
		m.t.Error("a checkpoint is encoded on the loop")
	}
	m.StateMachine.Checkpoint()
}

func (m *slowMachine) Restore(records *disk.Section) error {
	if m.started && !m.aside {
		m.t.Error("a checkpoint is restored on the loop")
	}
	m.started = true
	return m.StateMachine.Restore(records)
}

func TestALeaderOutlastsSlowCheckpoints(t *testing.T) {
	s := newTimedScript(t, "ABC")
	timed := s.adjust
	s.adjust = func(cfg *replica.CoreConfig) {
		timed(cfg)
		machine, aside := &slowMachine{StateMachine: cfg.Machine, t: t}, cfg.Aside
		cfg.Machine = machine
		cfg.Aside = func(work func() func()) {
			aside(func() func() {
				machine.aside = true
				defer func() { machine.aside = false }()
				return work()
			})
		}
	}
	s.restart("A")
	s.run("ABC")
	s.mustElect("A", "ABC")
	s.takes["A"], s.down["C"] = 40, true
	term := s.actors["A"].Status().Term
	for range 60 {
		s.write("A")
	}
	s.down["C"] = false
	s.boot("C", disk.NewMemory())
	s.write("B")
	for range 400 {
		s.tick()
	}
	if c := s.actors["C"]; c.machine.restores() < 2 || len(c.machine.read()) != 61 || c.Status().Term != term {
		t.Errorf("C has %d commands after %d restores: %+v", len(c.machine.read()), c.machine.restores(), c.Status())
	}
}
