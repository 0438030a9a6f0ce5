package population

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/text/unicode/norm"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// Promised reports whether a promise changes any resolver, so that a rehearsal takes something on trust.
// A promise that a later observation outranks changes none.
func (r *Roster) Promised() (bool, error) {
	if len(r.promises) == 0 {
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
		named := s.promisesFor(i, d.key)
		if named == 0 {
			continue
		}
		d.resolver(&drawn)
		if s.keepPromises(&d, &drawn, named) != keyset.Never {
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
	generated := r.GeneratedShards()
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

// CheckNewPromises refuses a promise that would act before the present, unless a known population has it for those
// owners, and as often.
func (r *Roster) CheckNewPromises(known *Manifest, present int64) error {
	for i, m := range r.manifest.Promises {
		if r.earliest(&r.promises[i]) < present && m.copiesIn(r.manifest.Promises[:i+1]) > m.copiesIn(known.Promises) {
			date := input.FormatDate(time.Unix(r.start+present, 0).UTC())
			return fault.BadInputf("promise %d would act before %s, which has passed", i+1, date).
				WithFix("give it `from: %s` or later; enter what is already done as rows with `observed_at`", date)
		}
	}
	return nil
}

// NewlyPromising returns the owners in those of its promises that a known population lacks.
func (m *Manifest) NewlyPromising(known *Manifest) (owners []string) {
	for _, promise := range m.Promises {
		for _, other := range known.Promises {
			promise = promise.without(other)
		}
		owners = append(owners, promise.Owners...)
	}
	return owners
}

// Strangers returns those of some owners by whom no resolver goes.
func (r *Roster) Strangers(ctx context.Context, owners []string) ([]string, error) {
	found := map[string]*atomic.Bool{}
	for _, owner := range owners {
		found[norm.NFC.String(owner)] = new(atomic.Bool)
	}
	var count atomic.Int64
	err := parallel.Each(ctx, r.Shards(), func(number int) error {
		if int(count.Load()) == len(found) {
			return nil
		}
		s, err := r.Listing(number)
		for i := 0; err == nil && i < s.Len(); i++ {
			if is := found[s.Contact(i)]; is != nil && !is.Swap(true) {
				count.Add(1)
			}
		}
		return err
	})
	isFound := func(owner string) bool { return found[norm.NFC.String(owner)].Load() }
	return slices.DeleteFunc(slices.Clone(owners), isFound), err
}

// partOf reports whether another promise says the same, for these owners at least.
func (m Promise) partOf(other Promise) bool { return len(m.without(other).Owners) == 0 }

func (m Promise) copiesIn(promises []Promise) int {
	return len(promises) - len(slices.DeleteFunc(slices.Clone(promises), m.partOf))
}

// meets reports whether two promises have an owner in common.
func (m Promise) meets(other Promise) bool { return len(m.ownersBeside(other)) < len(m.Owners) }

// without leaves out the owners for whom another promise says the same.
func (m Promise) without(other Promise) Promise {
	if bytes.Equal(m.Fields, other.Fields) && bytes.Equal(m.Terms, other.Terms) {
		m.Owners = m.ownersBeside(other)
	}
	return m
}

func (m Promise) ownersBeside(other Promise) []string {
	named := map[string]bool{}
	for _, owner := range other.Owners {
		named[norm.NFC.String(owner)] = true
	}
	return slices.DeleteFunc(slices.Clone(m.Owners), func(o string) bool { return named[norm.NFC.String(o)] })
}

// withoutPromises returns the roster without the promises of a file, for the owners that it names.
func (r *Roster) withoutPromises(ctx context.Context, source Source) (*Roster, error) {
	file := newReader(source).within(ctx)
	if err := file.readAll(); err != nil {
		return nil, err
	}
	if len(file.Manifest.Promises) == 0 {
		return nil, fault.BadInputf("the file has no promise to retract").At(source.Name, 0).
			WithFix("give the file with the promises, or an inventory in CSV or JSON Lines")
	}
	m := *r.manifest
	m.Promises = slices.Clone(m.Promises)
	for n, retracted := range file.Manifest.Promises {
		unknown := retracted
		for i, known := range r.manifest.Promises {
			m.Promises[i], unknown = m.Promises[i].without(retracted), unknown.without(known)
		}
		if len(unknown.Owners) > 0 {
			owner := input.Quote(unknown.Owners[0])
			return nil, fault.BadInputf("promise %d: the run has no such promise of %s", n+1, owner).
				At(source.Name, 0).WithFix("give it as it was entered, unless it has been retracted already")
		}
	}
	m.Promises = slices.DeleteFunc(m.Promises, func(left Promise) bool { return len(left.Owners) == 0 })
	if len(m.Promises) == 0 {
		m.Promises = nil // Manifests are compared with those that were decoded.
	}
	fewer := &Population{Manifest: &m}
	if r.unsaved != nil {
		fewer.Chunks = r.unsaved.Chunks
	}
	return r.with(fewer)
}

// slip takes from a promise whatever one that was written after it, and is drawn by d, promises from a later date.
// An owner who names a new date for the same thing has not kept the old one, also for a resolver that the new share
// leaves out. But a promise for a larger share is a second stage.
func (p *drawnPromise) slip(next *drawnPromise, d *drawing) {
	if next.share > p.share {
		return
	}
	postpone := func(anchors keyset.Keys, to int64) {
		p.images = p.images && (p.values.Anchors != anchors || to <= p.from)
		p.values.Installs = slices.DeleteFunc(p.values.Installs, func(old Install) bool {
			return old.Anchors == anchors && to > max(old.At, p.from)
		})
	}
	if next.images {
		postpone(next.values.Anchors, next.from)
	}
	list := d.field(value.Installs)
	for i := range int(list.count) {
		if entry := d.child(list, i); entry.given() {
			install := d.install(entry)
			postpone(install.Anchors, max(install.At, next.from))
		}
	}
	if next.from <= p.from {
		return
	}
	p.keys &^= next.keys
	p.spreads = p.spreads && !next.spreads
	isRepeated := func(f int) bool { return p.cells[f] == next.cells[f] }
	if slices.ContainsFunc(p.fields, isRepeated) {
		left := *p.boundPromise
		left.fields = slices.DeleteFunc(slices.Clone(p.fields), isRepeated)
		p.boundPromise = &left
	}
}

// earliest returns the first second in which a promise may act.
func (r *Roster) earliest(m *boundPromise) int64 {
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
