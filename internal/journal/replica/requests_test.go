package replica_test

import (
	"fmt"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/journal/replica"
)

// Every other proposal of C's is in the log when A is lost, among B's with the same serials. Before B has committed
// anything, C must send it just the rest, and find them in one reading of the log.
func TestANewLeaderIsSentWhatItLacks(t *testing.T) {
	const pairs = 20
	s := newScript(t, "ABC")
	var logged, lost []string
	for i := range pairs {
		ofB, ofC := []string{fmt.Sprint("b", i), fmt.Sprint("B", i)}, fmt.Sprint("c", i)
		s.hold = func(m replica.Message) bool { return m.To == "A" && m.Forward == nil }
		s.propose("B", ofB[0], "ABC")
		s.propose("B", ofB[1], "ABC")
		s.propose("C", ofC, "ABC")
		logged, lost = append(logged, ofB[0], ofB[1], ofC), append(lost, fmt.Sprint("lost", i))
		s.propose("C", lost[i], "")
	}
	s.pass(11, "C", "") // It gives up on A.
	leads := func() bool { return s.actors["B"].Status().Leader == "B" }
	s.hold, s.held = func(m replica.Message) bool { return m.To == "B" && leads() }, nil
	for tick := 0; tick < 40 && !leads(); tick++ {
		s.pass(1, "B", "BC")
	}

	c := s.actors["C"]
	forwards := slices.DeleteFunc(slices.Clone(s.held), func(m replica.Message) bool { return m.Forward == nil })
	if len(forwards) != len(lost) || len(c.machine.read()) > 0 {
		t.Errorf("C has sent %d proposals again, not %d, and applied %q", len(forwards), len(lost), c.machine.read())
	}
	before := c.LogReads()
	check(t, c.Flush())
	if reads := c.LogReads() - before; reads != 1 {
		t.Errorf("C read its log %d times in a turn", reads)
	}
	s.flying = s.held
	s.heal(append(logged, lost...)...)
}
