package population

import (
	"context"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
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
	return r.findEvidence(ctx, func(s *Shard) (*Evidence, error) {
		found, err := s.findEvidence(second, findersOf(later), func(at int64) keyset.Span {
			return keyset.Span{From: at, To: keyset.Never}
		})
		if found != nil || err != nil {
			return found, err
		}
		return s.findSetting(second, findersOf(later))
	})
}

// ObservedSince finds the first evidence that is dated no earlier than a second, also as a later roster has
// corrected it. It returns nil if there is none.
func (r *Roster) ObservedSince(ctx context.Context, second int64, later *Roster) (*Evidence, error) {
	return r.findEvidence(ctx, func(s *Shard) (*Evidence, error) {
		return s.findEvidence(second-1, findersOf([]*Roster{later}), func(at int64) keyset.Span {
			return keyset.Span{From: second, To: at + 1}
		})
	})
}

// Upholds reports whether some earlier roster's evidence stands, with a date that is no earlier than a second.
func (r *Roster) Upholds(e Evidence, second int64) (bool, error) {
	return findersOf([]*Roster{r}).upholds(e.ID, keyset.Span{From: second, To: e.At + 1}, new(Resolver))
}

// findEvidence returns the first that a search finds in any shard.
func (r *Roster) findEvidence(ctx context.Context, search func(*Shard) (*Evidence, error)) (*Evidence, error) {
	found := make([]*Evidence, r.Shards())
	var foundIn atomic.Int64 // The shards after that one need not be read.
	foundIn.Store(int64(len(found)))
	err := parallel.Each(ctx, len(found), func(i int) error {
		if int64(i) > foundIn.Load() {
			return nil
		}
		s, err := r.Shard(i)
		if err == nil {
			found[i], err = search(s)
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

func (s *Shard) findEvidence(second int64, later laterRosters, within func(int64) keyset.Span) (*Evidence, error) {
	var room Resolver
	for i := range s.Len() {
		if at := s.observedAt(i, &room); at > second {
			id := string(s.AppendID(nil, i))
			upheld, err := later.upholds(id, within(at), &room)
			if err != nil {
				return nil, err
			}
			if upheld {
				return &Evidence{id, at}, nil
			}
		}
	}
	return nil, nil
}

// findSetting finds the first setting from after a second whose date no later roster has taken back.
func (s *Shard) findSetting(second int64, later laterRosters) (*Evidence, error) {
	for i := range s.Len() {
		if at := s.settingsAt(i); at > second {
			found := &Evidence{string(s.AppendID(nil, i)), at}
			if upheld, err := later.upholdsSetting(*found); err != nil {
				return nil, err
			} else if upheld {
				return found, nil
			}
		}
	}
	return nil, nil
}

func (l laterRosters) upholdsSetting(e Evidence) (bool, error) {
	for k := range l {
		if i, stays, err := l[k].find(e.ID); err != nil || !stays || l[k].settingsAt(i) < e.At {
			return false, err
		}
	}
	return true, nil
}

// laterRosters is the rosters that came after some evidence.
type laterRosters []finder

func findersOf(later []*Roster) laterRosters {
	finders := make(laterRosters, len(later))
	for k, roster := range later {
		finders[k].roster = roster
	}
	return finders
}

// upholds reports whether a resolver may, by each of them, have been seen within a span. A newer observation says
// nothing against that, unless it comes with a list of the earlier ones.
func (l laterRosters) upholds(id string, span keyset.Span, room *Resolver) (bool, error) {
	for k := range l {
		i, stays, err := l[k].find(id)
		if err != nil || !stays {
			return false, err
		}
		at := l[k].observedAt(i, room)
		retracted := l[k].isDerived() && l[k].table.stated[i] != nil && l[k].table.stated[i].Retracted != ""
		listed := at >= span.To && (retracted || l[k].drawing(i, 0).recipe[value.SeenBefore] != 0)
		upheld := at >= span.From
		if listed {
			upheld, err = l[k].seenWithin(i, span)
		}
		if err != nil || !upheld {
			return false, err
		}
	}
	return true, nil
}

// observedAt returns the date of the i-th resolver's evidence, or keyset.Always if it has none.
func (s *Shard) observedAt(i int, room *Resolver) int64 {
	d := s.drawing(i, 0)
	if d.recipe[value.ObservedAt]|d.recipe[value.Learned]|d.recipe[value.Candidates] == 0 {
		return keyset.Always
	}
	d.key = s.Key(i)
	return d.observedAt(room)
}

// datedAt is observedAt, but also counts the settings that updates have dated. Those show nothing to be past, but with
// a date in the future they would outrank all that is entered until then.
func (s *Shard) datedAt(i int, room *Resolver) int64 {
	return max(s.observedAt(i, room), s.settingsAt(i))
}

func (s *Shard) settingsAt(i int) int64 {
	if !s.isDerived() || s.table.dated[i] == 0 {
		return keyset.Always
	}
	return s.table.dated[i] - s.roster.start
}

// SpeaksForAll reports whether a resolver's observations from some second on show what all its addresses trust.
// A prefix's do not if they are only signals, since any one address may have sent those. Nor does a copy of a host's
// files without its state, which outranks them, nor an update with nothing but a date.
func (r *Roster) SpeaksForAll(id string, from int64) (bool, error) {
	f := finder{roster: r}
	i, found, err := f.find(id)
	if !found {
		return false, err
	}
	reader := newCellReader(f.Shard)
	reader.seek(i)
	prefix := PrefixIn(id)
	lacksState := facts.AssumedIn(&reader.cells)&facts.AssumedLearned != 0
	records, isOpen := r.readers.Get().(*recordReader)
	if !isOpen || records.err != nil {
		records = &recordReader{roster: r}
	}
	defer r.readers.Put(records)
	record := records.record(id)
	if !prefix.IsValid() && !lacksState && len(record.Facts) == 0 {
		return true, records.err
	}
	return r.world.SeenSince(record, from, func(s facts.Source) bool {
		return prefix.IsValid() && s == facts.Signal || lacksState && s == facts.Configuration
	}), records.err
}
