package population

import (
	"slices"

	"halvard.example/rollcall/keyset"
)

// A Pledge is how the promises for one resolver stand.
type Pledge struct {
	// Due is the first second in which one makes a difference that nobody has seen, or keyset.Never.
	// It is keyset.Always for one without a date.
	Due int64
	// SeenAt is when the resolver was last observed, if that is after the date of some promise or shows its keys.
	// Otherwise it is keyset.Never.
	SeenAt int64
}

// HasPromises reports whether any owner has promised anything.
func (r *Roster) HasPromises() bool { return len(r.promises) > 0 }

// Pledge returns that of a resolver, and whether any promise takes it in. It draws the resolver into room.
func (s *Shard) Pledge(i int, room *Resolver) (p Pledge, promised bool) {
	if !s.roster.HasPromises() { // Then a Listing will do, which has nothing to draw from.
		return p, false
	}
	d := s.drawing(i, s.Key(i))
	named := s.promisesFor(i, d.key)
	if named == 0 {
		return p, false
	}
	var few [4]drawnPromise
	promises, seenAt := s.drawPromises(few[:0], named, d.key), d.observedAt(room)
	d.resolver(room)
	var early bool
	for k := range room.Behaviours {
		b := &room.Behaviours[k]
		seenAt = max(seenAt, b.LastSeen())
		early = early || slices.ContainsFunc(promises, func(p drawnPromise) bool { return p.keys&seenInPlace(b) != 0 })
	}
	p = Pledge{Due: s.keepPromises(&d, room, named), SeenAt: keyset.Never}
	if early || len(promises) > 0 && seenAt > promises[0].from {
		p.SeenAt = seenAt
	}
	return p, len(promises) > 0
}
