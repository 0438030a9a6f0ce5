package coordinator

import (
	"bytes"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/engine"
	"halvard.example/rollcall/internal/journal"
)

// A leader hands the result of each long round to the peer that would succeed it, so that its
// death costs one round and not the whole rehearsal. A result depends only on the inputs and
// the task, so the successor simply starts from the beginning and skips what it was handed.
const (
	maxHandovers     = 32
	maxHandoverBytes = 16 << 20
)

// handOver must come before the result is accepted, which may use it up.
func (c *Coordinator) handOver(run journal.Run, task *engine.Task, result *engine.Result) (err error) {
	heir := c.heir(run.Name)
	if heir == nil {
		return nil
	}
	h := &link.Handover{Inputs: run.Inputs, Task: task}
	if h.Result, err = result.MarshalBinary(); err == nil && len(h.Result) <= maxHandoverBytes {
		heir.Send(link.Message{Handover: h})
	}
	return err
}

func (c *Coordinator) heir(run string) *link.Link {
	c.mu.Lock()
	defer c.mu.Unlock()
	name, ok := c.machine.Heir(run)
	for _, m := range c.members {
		if ok && m.peer && m.status.Name == name {
			return m.link
		}
	}
	return nil
}

func (c *Coordinator) keepHandover(h *link.Handover) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.handovers) == maxHandovers {
		c.handovers = slices.Delete(c.handovers, 0, 1)
	}
	c.handovers = append(c.handovers, h)
}

// dropHandovers forgets the rounds of a rehearsal that has ended.
func (c *Coordinator) dropHandovers(inputs journal.Inputs) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.handovers = slices.DeleteFunc(c.handovers, func(h *link.Handover) bool { return h.Inputs == inputs })
}

// inherited returns the result that an earlier leader found for a task, or nil.
func (c *Coordinator) inherited(inputs journal.Inputs, task *engine.Task) *engine.Result {
	c.mu.Lock()
	handovers := slices.Clone(c.handovers)
	c.mu.Unlock()
	for _, h := range handovers {
		result := new(engine.Result)
		if h.Inputs == inputs && sameTask(h.Task, task) && result.UnmarshalBinary(h.Result) == nil {
			c.metrics.inherited.Inc()
			return result
		}
	}
	return nil
}

// sameTask encodes both here, since two processes may encode one task differently.
func sameTask(a, b *engine.Task) bool {
	encodedA, errA := a.MarshalBinary()
	encodedB, errB := b.MarshalBinary()
	return errors.Join(errA, errB) == nil && bytes.Equal(encodedA, encodedB)
}
