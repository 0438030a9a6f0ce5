package engine

import (
	"crypto/sha256"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/load"
	"halvard.example/rollcall/internal/model"
	"halvard.example/rollcall/internal/root"
)

// Checkpoints holds resolvers as they were shortly before some steps, so that
// a job with the same earlier phases can start there. Jobs may share one.
type Checkpoints struct {
	// Phases are those before which to save.
	Phases []int
	shards sync.Map // *checkpoint by checkpointKey
}

type checkpointKey struct {
	past  Key
	shard int
}

// checkpoint is one shard at one time: a state, perhaps empty, for each behaviour of each resolver.
type checkpoint struct {
	key    checkpointKey
	at     int64
	data   []byte
	states map[int]root.Span
}

// checkpointer is a player's use of checkpoints in one shard.
type checkpointer struct {
	from     *checkpoint
	saving   []*checkpoint
	resolver int
}

func (c *Checkpoints) open(j *Job, o *orders, shard int) *checkpointer {
	if c == nil || !o.Pass.Judge || o.Pass.Half == secondHalf {
		return nil
	}
	guess, _ := load.DecodeCongestion(j.world.Lanes(), o.Cutoffs)
	use := &checkpointer{}
	for _, phase := range c.Phases {
		at := j.phaseStart(phase) - load.Memory
		key := checkpointKey{sha256.Sum256(append(guess.Encode(root.Span{To: at}), j.keys[phase-1][:]...)), shard}
		known, found := c.shards.Load(key)
		switch {
		case found && phase <= o.Pass.FirstPhase:
			use.from = known.(*checkpoint)
		case !found && at > 0 && phase >= o.Pass.FirstPhase:
			use.saving = append(use.saving, &checkpoint{key: key, at: at, data: make([]byte, 0, 1<<18), states: make(map[int]root.Span, 2048)})
		}
	}
	return use
}

func (c *Checkpoints) close(use *checkpointer) {
	if use != nil {
		for _, saved := range use.saving {
			saved.data = slices.Clip(saved.data)
			c.shards.Store(saved.key, saved)
		}
	}
}

func (c *checkpointer) state(behaviour int) []byte {
	if c == nil || c.from == nil {
		return nil
	}
	span := c.from.states[c.resolver<<8|behaviour]
	return c.from.data[span.From:span.To]
}

// save runs a resolver to each checkpoint in turn, for as long as it gets there.
func (c *checkpointer) save(r *model.Resolver, behaviour int) {
	for i := 0; c != nil && i < len(c.saving) && r.Run(c.saving[i].at); i++ {
		to, from := c.saving[i], len(c.saving[i].data)
		r.Unsettle()
		to.data = r.Save(to.data)
		to.states[c.resolver<<8|behaviour] = root.Span{From: int64(from), To: int64(len(to.data))}
	}
}
