package population

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// Promised reports whether a mend changes any resolver, so that a rehearsal takes something on trust.
// A mend that a later observation outranks changes none.
func (r *Roster) Promised() (bool, error) {
	if len(r.mends) == 0 {
		return false, nil
	}
	var found atomic.Bool
	err := parallel.Try(r.Shards(), func(i int) error {
		if found.Load() {
			return nil
		}
		s, err := r.Shard(i)
		if err == nil && s.promised() {
			found.Store(true)
		}
		return err
	})
	return found.Load(), err
}

func (s *Shard) promised() bool {
	var drawn Resolver
	for i := range s.Len() {
		d := s.drawing(i, s.Key(i))
		mends := s.mendsFor(i, d.key)
		if mends == 0 {
			continue
		}
		d.settingsOf(&drawn)
		if s.mend(&d, &drawn, mends) != keyset.Never {
			return true
		}
	}
	return false
}

// LastObserved returns the latest date of anybody's evidence, or keyset.Always if none has one.
// It reads the rows only once, and Verify then need not.
func (r *Roster) LastObserved() (int64, error) {
	if known := r.lastObserved.Load(); known != nil {
		return *known, nil
	}
	generated := r.generatedShards()
	dates := slices.Repeat([]int64{keyset.Always}, 1+generated+len(r.manifest.Inventory))
	err := parallel.Try(len(dates)-1, func(part int) (err error) {
		var s *Shard
		if part < generated {
			s, err = r.Shard(part)
		} else {
			s, err = r.checkedChunk(part - generated)
		}
		var drawn Resolver
		for i := 0; err == nil && i < s.Len(); i++ {
			dates[part] = max(dates[part], s.datedAt(i, &drawn))
		}
		return err
	})
	last := slices.Max(dates)
	if err == nil {
		r.lastObserved.Store(&last)
	}
	return last, err
}

// observedAt draws a resolver's settings into room, and returns the date of its evidence or keyset.Always.
func (d *drawing) observedAt(room *Resolver) int64 {
	at := d.fieldOr(value.ObservedAt, keyset.Always) // An opaque resolver may have a date and no behaviour.
	d.settingsOf(room)
	for i := range room.Behaviours {
		if b := &room.Behaviours[i]; b.Observed {
			at = max(at, b.ObservedAt)
		}
		for _, learned := range room.Behaviours[i].Learned {
			at = max(at, learned.PendingSince) // It dates the evidence also if it is before the plan's start.
		}
	}
	return at
}

// CheckNewMends refuses a mend that would act before the present, unless a known population has it for those owners.
func (r *Roster) CheckNewMends(known *Manifest, present int64) error {
	for i, m := range r.manifest.Mends {
		if r.earliest(&r.mends[i]) < present && !slices.ContainsFunc(known.Mends, m.partOf) {
			date := input.FormatDate(time.Unix(r.start+present, 0).UTC())
			return fault.BadInputf("mend %d would act before %s, which has passed", i+1, date).
				WithFix("give it `from: %s` or later; enter what is already done as rows with `observed_at`", date)
		}
	}
	return nil
}

// partOf reports whether another mend promises the same, for these owners at least.
func (m Mend) partOf(other Mend) bool {
	isNew := func(owner string) bool {
		_, found := slices.BinarySearch(other.Owners, owner)
		return !found
	}
	return bytes.Equal(m.Fields, other.Fields) && bytes.Equal(m.Terms, other.Terms) &&
		!slices.ContainsFunc(m.Owners, isNew)
}

// earliest returns the first second in which a mend may act.
func (r *Roster) earliest(m *boundMend) int64 {
	p, from := r.program, keyset.Always
	onlyInstalls := slices.Equal(m.fields, []int{value.Installs})
	if m.terms != 0 {
		terms := p.terms[m.terms].first
		from = p.least(terms+termFrom, keyset.Always)
		onlyInstalls = onlyInstalls && max(p.terms[terms+termAddKeys].op, p.terms[terms+termSpread].op) <= value.OpNull
	}
	if !onlyInstalls {
		return from
	}
	first := keyset.Never
	p.items(m.recipe[value.Installs], func(install *term) {
		first = min(first, p.least(install.first+value.InstallAt, keyset.Never))
	})
	return max(from, first)
}
