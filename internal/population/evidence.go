package population

import (
	"context"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/keyset"
)

// Evidence is the date of one resolver's observation, in seconds from the plan's start.
type Evidence struct {
	ID string
	At int64
}

// ObservedAfter finds the first resolver whose evidence is dated after some second,
// and is dated no earlier than that evidence in any of some later rosters. It returns nil if there is none.
func (r *Roster) ObservedAfter(ctx context.Context, second int64, later []*Roster) (*Evidence, error) {
	found := make([]*Evidence, r.Shards())
	var foundIn atomic.Int64 // The shards after that one need not be read.
	foundIn.Store(int64(len(found)))
	err := parallel.Each(ctx, len(found), func(i int) error {
		if int64(i) > foundIn.Load() {
			return nil
		}
		s, err := r.Shard(i)
		if err == nil {
			found[i], err = s.observedAfter(second, later)
		}
		if found[i] != nil {
			foundIn.Store(int64(i))
		}
		return err
	})
	for _, evidence := range found {
		if evidence != nil {
			return evidence, err
		}
	}
	return nil, err
}

func (s *Shard) observedAfter(second int64, later []*Roster) (*Evidence, error) {
	finders := make([]finder, len(later))
	for k, roster := range later {
		finders[k].roster = roster
	}
	var room Resolver
	for i := range s.Len() {
		at := s.observedAt(i, &room)
		if at <= second {
			continue
		}
		id, upheld := string(s.AppendID(nil, i)), true
		for k := 0; upheld && k < len(finders); k++ {
			j, stays, err := finders[k].find(id)
			if err != nil {
				return nil, err
			}
			upheld = stays && finders[k].observedAt(j, &room) >= at
		}
		if upheld {
			return &Evidence{id, at}, nil
		}
	}
	return nil, nil
}

// observedAt returns the date of the i-th resolver's evidence, or keyset.Always if it has none.
func (s *Shard) observedAt(i int, room *Resolver) int64 {
	d := s.drawing(i, 0)
	if d.recipe[fieldObservedAt]|d.recipe[fieldLearned]|d.recipe[fieldCandidates] == 0 {
		return keyset.Always
	}
	d.key = s.key(i)
	return d.observedAt(room)
}

// A finder looks up ids that come mostly in the roster's own order, and holds on to the shard of the last.
type finder struct {
	roster *Roster
	*Shard
}

// find returns a resolver's place in the finder's shard.
func (f *finder) find(id string) (i int, found bool, err error) {
	index, found, err := f.roster.Find(id)
	if err != nil || !found {
		return 0, false, err
	}
	if f.Shard == nil || index < f.First || index >= f.First+f.Len() {
		f.Shard, err = f.roster.Shard(f.roster.ShardOf(index))
		if err != nil {
			return 0, false, err
		}
	}
	return index - f.First, true, nil
}
