package engine

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/load"
)

// A Shelf keeps each census and each leg of a play under the hash of all that determines it. So a rehearsal goes on
// from where a lost one was, and an amended plan from its last unchanged phase. Losing an item costs only time.
// It must be safe for concurrent use.
type Shelf interface {
	// Fetch returns the items that it has for some keys.
	Fetch(ctx context.Context, keys []Key) map[Key][]byte
	// Keep replaces any earlier item for the key.
	Keep(key Key, item []byte)
}

// fetch returns the items for as many of the first keys as a shelf has. That may be nil.
func fetch[T any](ctx context.Context, shelf Shelf, keys ...Key) (items []T) {
	if shelf == nil {
		return nil
	}
	found := shelf.Fetch(ctx, keys)
	for _, key := range keys {
		var item T
		if json.Unmarshal(found[key], &item) != nil {
			break
		}
		items = append(items, item)
	}
	return items
}

func keep(shelf Shelf, key Key, item any) {
	if shelf != nil {
		shelf.Keep(key, must.Have(json.Marshal(item)))
	}
}

// recall returns the item for a key, which it computes and keeps unless the shelf has it.
func recall[T any](ctx context.Context, shelf Shelf, key Key, compute func() (T, error)) (T, error) {
	if kept := fetch[T](ctx, shelf, key); len(kept) > 0 {
		return kept[0], nil
	}
	item, err := compute()
	if err == nil {
		keep(shelf, key, item)
	}
	return item, err
}

// lookKey is that of a closer look. What it finds in its views depends on no later phase.
func (j *Job) lookKey(look census.Look) Key {
	last := max(len(look.Views)-2, 0)
	return sha256.Sum256(look.Append(append([]byte("look"), j.keys[last][:]...)))
}

func (j *Job) censusKey() Key {
	return sha256.Sum256(fmt.Append([]byte("census"), j.keys[j.Phases()-1], len(j.plan.Sites)))
}

// legKeys returns the key of each phase of a play. Like the phase's own, it leaves out all that comes later,
// but for the number of sites, since a leg has figures for each.
func (j *Job) legKeys(p *Play) []Key {
	keys := make([]Key, p.phases())
	for phase := range keys {
		end, terms := j.schedule.SpanOf(phase).To, p.Terms
		terms.Crowds = slices.DeleteFunc(append([]load.Crowd{}, terms.Crowds...), func(c load.Crowd) bool {
			return c.From >= end
		})
		unsure := p.Unsure[:min(2+phase, len(p.Unsure))]
		determines := []any{j.keys[phase], p.Lottery, p.ShortFrom[:2+phase], unsure, terms, len(j.plan.Sites)}
		keys[phase] = sha256.Sum256(must.Have(json.Marshal(determines)))
	}
	return keys
}

// furthered returns a play with those legs of another that hold for it too, if they take it further. They must have
// its legKeys. Whether a phase is hopeless matters only once the budget has run out.
func (j *Job) furthered(p *Play, legs []leg) *Play {
	other := *p
	other.Legs = nil
	for phase, leg := range legs[:min(len(legs), p.phases())] {
		reviewed := leg.Next == nil || leg.Next.Budget != j.budgetOf(p.Lottery)
		if other.finished() != phase || reviewed && leg.Hopeless != (p.Hopeless <= phase) {
			break
		}
		other.Legs = legs[:phase+1]
	}
	if len(other.Legs) < len(p.Legs) || other.finished() < p.finished() {
		return p
	}
	return &other
}
