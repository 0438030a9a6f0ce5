package replica_test

import (
	"testing"
	"time"

	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// witnesses are three founders with a clock, who listen at each start from now on, and images of their disks.
type witnesses struct {
	*script
	now    time.Time
	images map[string]*disk.Memory
}

func newWitnesses(t *testing.T) *witnesses {
	w := &witnesses{now: time.Unix(1, 0), images: map[string]*disk.Memory{}}
	w.script = newScriptWith(t, "ABC", func(cfg *replica.CoreConfig) { cfg.Now = func() time.Time { return w.now } })
	w.listen = replica.ListenTicks
	for _, name := range w.members {
		w.restart(name)
	}
	w.run("ABC")
	w.mustElect("A", "ABC")
	w.run("ABC")
	for name, a := range w.actors {
		w.images[name] = a.disk.Clone()
	}
	return w
}

// answerAtOnce starts A and B from their images, and reports whether the founders answer before a listening is over.
func (w *witnesses) answerAtOnce() bool {
	w.boot("A", w.images["A"].Clone())
	w.boot("B", w.images["B"].Clone())
	w.pass(replica.ListenTicks-5, "ABC", "ABC")
	return w.read("A", "ABC").ok
}

func TestARestartBesideAWitnessNeedsNoListening(t *testing.T) {
	w := newWitnesses(t)
	for range 3 {
		w.now = w.now.Add(5 * time.Second)
		if !w.answerAtOnce() {
			t.Fatal("they are still listening")
		}
	}
	w.restart("C")
	if w.answerAtOnce() {
		t.Error("violation: they answer, although no witness is left")
	}
}

// C is paused while anything may happen. It wakes to the hellos that were on their way.
func TestAWitnessThatWasPausedVouchesForNobody(t *testing.T) {
	w := newWitnesses(t)
	w.hold = func(m replica.Message) bool { return m.To == "C" }
	w.pass(40, "AB", "ABC")
	w.now = w.now.Add(time.Hour)
	w.hold, w.flying = nil, w.held
	w.deliver("ABC")
	if w.answerAtOnce() {
		t.Error("violation: they answer without listening")
	}
}

// C hears the others' hellos, but gets no entry while a fourth replica joins.
func TestNobodyIsVouchedForWhoHasForgottenARoster(t *testing.T) {
	w := newWitnesses(t)
	w.hold = func(m replica.Message) bool { return m.To == "C" && m.Raft != nil }
	w.admit("A", "D", "ABCD")
	w.run("ABCD")
	w.boot("A", w.images["A"])
	w.flying = nil
	w.pass(20, "AC", "AC")
	if !w.actors["A"].Listening() {
		t.Error("violation: A does not listen")
	}
}
