package coordinator

import (
	"math/rand/v2"
	"slices"

	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
)

// A leader hands each round's result to the peer that would succeed it, so that its death
// costs one round and not the whole rehearsal. A rehearsal's next task follows from the
// results before it, so a successor that accepts the same results arrives at the same place.
const (
	maxLegacies    = 16
	maxLegacyBytes = 64 << 20
)

// A testament is the leader's side of one rehearsal's handovers.
type testament struct {
	next  link.Handover
	heir  *link.Link // nil once there is nobody or no room
	bytes int
}

// newTestament names no heir for background work, for which nobody is waiting.
func (c *Coordinator) newTestament(run journal.Run, firstPhase int) *testament {
	t := &testament{next: link.Handover{Inputs: run.Inputs, FirstPhase: firstPhase, Rehearsal: rand.Uint64()}}
	c.mu.Lock()
	defer c.mu.Unlock()
	name, ok := c.machine.Heir(run.Name)
	for _, m := range c.members {
		if ok && !run.Background && m.peer && m.status.Name == name {
			t.heir = m.link
		}
	}
	return t
}

// add must come before the result is accepted, which may use it up.
func (t *testament) add(result *engine.Result) (err error) {
	if t.heir == nil {
		return nil
	}
	h := t.next
	if h.Result, err = result.MarshalBinary(); err != nil {
		return err
	}
	if t.bytes += len(h.Result); t.bytes > maxLegacyBytes {
		t.heir = nil
		return nil
	}
	t.heir.Send(link.Message{Handover: &h})
	t.next.Round++
	return nil
}

// A legacy is the heir's side: the first rounds of one leader's rehearsal, without a gap.
type legacy []*link.Handover

func (c *Coordinator) keepHandover(h *link.Handover) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if h.Round == 0 {
		c.legacies = append(c.legacies[max(len(c.legacies)-maxLegacies+1, 0):], legacy{h})
		return
	}
	for i, l := range c.legacies {
		if l[0].Rehearsal == h.Rehearsal && len(l) == h.Round {
			c.legacies[i] = append(l, h)
		}
	}
}

// takeLegacy forgets what was handed over for some inputs, and returns the longest that began at firstPhase.
func (c *Coordinator) takeLegacy(inputs journal.Inputs, firstPhase int) (longest legacy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.legacies = slices.DeleteFunc(c.legacies, func(l legacy) bool {
		if l[0].Inputs == inputs && l[0].FirstPhase == firstPhase && len(l) > len(longest) {
			longest = l
		}
		return l[0].Inputs == inputs
	})
	return longest
}
