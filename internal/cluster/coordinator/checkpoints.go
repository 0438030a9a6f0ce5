package coordinator

import (
	"errors"
	"slices"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
)

// The workers hold the results of a rehearsal's rounds for whoever leads it next. What only the
// leader has is what it has solved, so it sends that to its heirs, to be kept until the rehearsal ends.

// heirs is how many peers get a run's checkpoints. Each can have megabytes, and holds up the cues behind it.
const heirs = 3

// maxCheckpoints has room for all that ten coordinators lead at once.
const maxCheckpoints = 512

func newCheckpoints() *memo.Memo[journal.Inputs, []byte] {
	return memo.NewShared[journal.Inputs](maxCheckpoints, memo.Bytes[[]byte])
}

// spread keeps a checkpoint here and on the run's heirs. Without it, a successor only takes longer.
func (c *Coordinator) spread(run journal.Run, checkpoint engine.Checkpoint) {
	news := c.save(run.Inputs, checkpoint)
	if news == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	next := c.machine.Succession(run.Name)
	for _, m := range c.members {
		if m.peer && slices.Contains(next[:min(heirs, len(next))], m.status.Name) {
			m.link.Send(link.Message{Checkpoint: news})
		}
	}
}

// save keeps a checkpoint here, and returns it as it travels, or nil.
func (c *Coordinator) save(inputs journal.Inputs, checkpoint engine.Checkpoint) *link.Checkpoint {
	data, err := checkpoint.MarshalBinary()
	if err != nil {
		c.log.Warn("cannot encode a checkpoint", "error", err)
		return nil
	}
	news := &link.Checkpoint{Inputs: inputs, Data: data}
	c.keepCheckpoint(news)
	return news
}

func (c *Coordinator) keepCheckpoint(news *link.Checkpoint) {
	c.checkpoints.Forget(news.Inputs)
	c.checkpoints.Put(news.Inputs, news.Data)
}

// brief sends a peer that has just joined the checkpoints of the runs that are led here. The lock is held.
func (c *Coordinator) brief(peer *member) {
	for _, led := range c.leading {
		if data, err := c.encodedCheckpoint(led.inputs); err == nil {
			peer.link.Send(link.Message{Checkpoint: &link.Checkpoint{Inputs: led.inputs, Data: data}})
		}
	}
}

func (c *Coordinator) encodedCheckpoint(inputs journal.Inputs) ([]byte, error) {
	return c.checkpoints.Get(inputs, func() ([]byte, error) { return nil, errors.New("there is none") })
}

// checkpoint returns the latest for some inputs, or an empty one.
func (c *Coordinator) checkpoint(inputs journal.Inputs) (checkpoint engine.Checkpoint) {
	data, err := c.encodedCheckpoint(inputs)
	if err != nil || checkpoint.UnmarshalBinary(data) != nil {
		return engine.Checkpoint{}
	}
	return checkpoint
}
