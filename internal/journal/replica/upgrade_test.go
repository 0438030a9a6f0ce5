package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica"
)

// A release is a list whose commands are of format 1 if they begin with "new", and else of format 0.
type release struct{ *list }

func (release) FormatOf(command []byte) int {
	if strings.HasPrefix(string(command), "new") {
		return 1
	}
	return 0
}

// Veto takes "if alarm" for risky once the list holds "alarm".
func (r release) Veto(command []byte) (substitute []byte, sure bool) {
	if rest, ok := strings.CutPrefix(string(command), "risky"); ok {
		return []byte("vetoed" + rest), true
	}
	cause, conditional := strings.CutPrefix(string(command), "if ")
	if conditional && slices.Contains(r.read(), cause) {
		substitute = []byte("vetoed")
	}
	return substitute, !conditional
}

func (r release) Format() (format int) {
	for _, command := range r.read() {
		format = max(format, r.FormatOf([]byte(command)))
	}
	return format
}

// upgrade restarts replicas with format 1, one at a time.
func (s *script) upgrade(names string) {
	for name := range strings.SplitSeq(names, "") {
		a := &actor{disk: s.actors[name].disk, machine: &list{}}
		a.Core = must.Have(replica.NewCore(replica.CoreConfig{
			Identity: replica.Identity{Cluster: "script", Name: name, Members: s.members}, Format: 1,
			Disk: a.disk, Machine: release{a.machine}, Random: s.random, CheckpointEvery: 8, PageBytes: 1 << 10,
			Send: func(m replica.Message) { s.flying = append(s.flying, m) }, Aside: a.aside,
		}))
		s.actors[name] = a
		s.run(strings.Join(s.members, ""))
	}
}

func TestAPauseOfTheOlderReplicasCostsOnlyTime(t *testing.T) {
	for _, c := range []struct {
		newer string
		pause int
	}{{"AB", 80}, {"AB", 2000}, {"ABC", 80}, {"ABCD", 300}} {
		s := newScript(t, "ABCDE")
		s.upgrade(c.newer)
		s.mustElect("A", "ABCDE")
		s.pass(20, "ABCDE", "ABCDE")
		for range c.pause {
			s.propose("A", "new at the leader", c.newer)
			s.propose("B", "new at a follower", c.newer)
			s.pass(1, c.newer, c.newer)
		}
		s.heal()
	}
}

func TestALeaderSparesAnOlderReplicaThatItsFollowerCannotHear(t *testing.T) {
	s := newScript(t, "ABC")
	s.upgrade("AB")
	s.mustElect("A", "ABC")
	s.hold = func(m replica.Message) bool { return m.From == "C" && m.To == "B" }
	s.pass(1000, "ABC", "ABC")
	s.propose("B", "new", "ABC")
	s.run("ABC")
	s.heal()
}

func TestAnOlderReplicaThatWasGivenUpIsSentNothingNew(t *testing.T) {
	for _, commands := range []int{1, 100} { // The log, and a checkpoint.
		s := newScript(t, "ABC")
		s.upgrade("AB")
		s.pass(1000, "AB", "AB")
		var saved []string
		for i := range commands {
			saved = append(saved, fmt.Sprint("new ", i))
			s.save("A", saved[i], "AB")
		}
		s.run("ABC")
		if held := s.actors["C"].machine.read(); len(held) > 0 {
			t.Errorf("the older replica got %d newer commands", len(held))
		}
		s.pass(200, "ABC", "ABC")
		if leader := s.actors["C"].Status().Leader; leader != "" {
			t.Errorf("the older replica seems healthy, under leader %s", leader)
		}
		s.save("B", "new", "ABC")
		s.upgrade("C")
		s.heal(append(saved, "new")...)
	}
}

func TestANewerReplicaTakesTheLeadAndVetsWhatTheOlderOnesPropose(t *testing.T) {
	const all = "ABCDE"
	s := newScript(t, all)
	var want []string
	for name := range strings.SplitSeq("ECDB", "") {
		s.upgrade(name)
		s.save("A", "risky"+name, all)
		s.save("A", "harmless"+name, all)
		want = append(want, "vetoed"+name, "harmless"+name)

		s.mustElect("A", all) // No time passes for the others meanwhile.
		if status := s.actors[name].Status(); !status.OlderLeader {
			t.Errorf("%s passes for healthy under %s", name, status.Leader)
		}
		s.pass(1, all, all)
		if leader := s.actors["A"].Status().Leader; leader == "A" || leader == "" {
			t.Fatalf("a tick after the older replica's election, %q leads", leader)
		}
	}
	s.heal(want...)
}

func TestANewerReplicaThatCannotWinLetsTheOlderOnesWork(t *testing.T) {
	const all = "ABCDE"
	s := newScript(t, all)
	s.hold = func(m replica.Message) bool { return m.From == "E" && m.To != s.actors["B"].Status().Leader }
	s.upgrade("E")
	s.pass(1000, all, all)
	before := s.actors["B"].Status().Term
	s.pass(2000, all, all)
	if elections := s.actors["B"].Status().Term - before; elections == 0 || elections > 15 {
		t.Errorf("100 seconds had %d elections", elections)
	}
}

func TestALeaderWithASlowDiskVetsOnAllThatWasSaved(t *testing.T) {
	s := newScript(t, "ABC")
	s.upgrade("C")
	s.actors["C"].hung = true
	s.save("A", "alarm", "ABC")
	s.propose("A", "if alarm", "ABC")
	s.save("B", "harmless", "ABC")
	s.actors["C"].resume(t)
	s.heal("alarm", "harmless", "vetoed")
}
