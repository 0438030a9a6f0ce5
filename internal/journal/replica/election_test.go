package replica_test

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/journal/replica"
)

// savesBesideSlowDisks reports whether A leads until ten steps are saved, while each write halts B and C for so many ticks.
func savesBesideSlowDisks(t *testing.T, halt int) bool {
	s := newScript(t, "ABC")
	wakes, now := map[string]int{}, 0
	s.hold = func(m replica.Message) bool {
		if now < wakes[m.From] || now < wakes[m.To] {
			return true
		}
		var sent raftpb.Message
		check(t, proto.Unmarshal(m.Raft, &sent))
		if m.To != "A" && len(sent.GetEntries()) > 0 {
			wakes[m.To] = now + halt
		}
		return false
	}
	for range 10 {
		for step := s.propose("A", "step", "ABC"); !step.ok; now++ {
			if s.actors["A"].Status().Leader != "A" || now == 2000 {
				return false
			}
			s.flying, s.held = s.held, nil
			for _, name := range s.members {
				if now >= wakes[name] {
					s.pass(1, name, "ABC")
				}
			}
		}
	}
	return true
}

func TestALeaderOutlastsItsFollowersSlowDisks(t *testing.T) {
	if !savesBesideSlowDisks(t, 12) {
		t.Fatal("the leader does not outlast writes of 0.6 s")
	}
	steppedDown := errors.New("the leader stepped down during a write of 2 s")
	known.Issue(t, map[bool]error{false: steppedDown}[savesBesideSlowDisks(t, 40)], steppedDown)
}
