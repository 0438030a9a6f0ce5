package troupe

import (
	"context"

	"halvard.example/rollcall/internal/base/parallel"
)

// Prepare uses the wait for the next cue. It gives the turns that this will most likely call for, until it has come.
// What they change goes into the answer to that cue, so the last answer no longer holds.
func (t *Troupe) Prepare(ctx context.Context, hasCome func() bool) error {
	ahead := min(t.cue.Ahead+t.stride, t.Until)
	for _, c := range t.caches {
		if c != nil {
			ahead = min(ahead, c.horizon)
		}
	}
	if ahead <= t.cue.Ahead {
		return nil
	}
	t.preparing = true
	defer func() { t.preparing = false }()
	t.cue.Ahead = ahead
	t.findCalms()
	tier := t.tiers[len(t.tiers)-1]
	return parallel.Try(len(tier), func(i int) error {
		tier[i].attend(ctx)
		return tier[i].giveTurns(hasCome)
	})
}
