package replica_test

import (
	"testing"
	"time"

	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// outgrown are three founders with a clock, who listen at each start, and images of their disks.
type outgrown struct {
	*script
	now    time.Time
	images map[string]*disk.Memory
}

// outgrow takes the images. While C is out of touch, D then replaces A and saves a step with B. No time passes.
func outgrow(t *testing.T) *outgrown {
	s := &outgrown{now: time.Unix(1, 0), images: map[string]*disk.Memory{}}
	s.script = newScriptWith(t, "ABC", func(cfg *replica.CoreConfig) { cfg.Now = func() time.Time { return s.now } })
	s.listen = replica.ListenTicks
	for _, name := range s.members {
		s.restart(name)
	}
	s.run("ABC")
	s.mustElect("B", "ABC")
	s.run("ABC")
	for name, a := range s.actors {
		s.images[name] = a.disk.Clone()
	}
	s.admit("B", "D", "ABD")
	s.run("ABD")
	s.remove("B", "A", "ABD")
	s.run("ABD")
	s.save("B", "step", "BD")
	return s
}

func (s *outgrown) spend(ticks int, among string) {
	for range ticks {
		s.now = s.now.Add(replica.TickInterval)
		s.pass(1, among, among)
	}
}

// expectNoFork has D's next call take just under a second.
func (s *outgrown) expectNoFork() {
	s.spend(19, "ABC")
	s.expectNoAnswer("ABC", "ABC")
	s.spend(200, "ABCD")
	s.expectNoAnswer("A", "ABC")
	if !s.read("D", "ABCD").ok {
		s.t.Error("the journal does not go on")
	}
}

// C's machine is suspended, along with its clock, until A and B are back.
func TestFoundersListenBesideOneThatWasSuspended(t *testing.T) {
	s := outgrow(t)
	s.boot("A", s.images["A"])
	s.boot("B", s.images["B"])
	s.expectNoFork()
}

// Each founder has once listened in vain, but never while both others ran.
func TestAFounderListensAgainAfterListeningInVain(t *testing.T) {
	s := outgrow(t)
	s.now = s.now.Add(time.Hour)
	s.boot("A", s.images["A"])
	s.boot("C", s.images["C"])
	s.spend(2*replica.ListenTicks, "AC")
	s.boot("B", s.images["B"])
	s.spend(2*replica.ListenTicks, "AB")
	s.restart("C")
	s.expectNoFork()
}
