package rfc5011

import "halvard.example/rollcall/keyset"

// Stores that differ only in their times act alike, for as long as the same timers have run out in each.
// This file lets one store stand in for all of those.

const (
	// longAgo is older than any timer, and farAhead later than any plan. Both fit in 32 bits.
	longAgo  = -1 << 30
	farAhead = 1 << 30
)

var allFarAhead = func() (ss stamps) {
	for key := range keyset.MaxKeys {
		ss.set(key, farAhead)
	}
	return ss
}()

// Dated reports whether the store holds any time.
func (s *Store) Dated() bool { return s.stamps != stamps{} }

// Timers returns the keys that have one, whether or not it has run out.
func (s *Store) Timers() keyset.Keys {
	if s.profile.KeepsMissingFor > 0 {
		return s.Pending | s.awaitingRemoval() | s.Missing
	}
	return s.Pending | s.awaitingRemoval()
}

// Lengths returns the whole length of the shortest timer of some keys, and of the longest. That is zero without any.
func (s *Store) Lengths(keys keyset.Keys) (shortest, longest int64) {
	shortest = keyset.Never
	note := func(timed keyset.Keys, length int64) {
		if timed&keys != 0 && length > 0 {
			shortest, longest = min(shortest, length), max(longest, length)
		}
	}
	note(s.Pending, s.profile.AddHoldDown)
	note(s.awaitingRemoval(), s.profile.RemoveHoldDown)
	note(s.Missing, s.profile.KeepsMissingFor)
	return shortest, longest
}

// Postdated reports whether any hold-down is kept as one that has yet to start. To start it again would shorten it.
func (s *Store) Postdated(now int64) bool { return s.older(s.Pending, now, 0) != s.Pending }

// SoonestDeadline is NextDeadline, unless a missing key's timer would run out sooner if it began again now.
func (s *Store) SoonestDeadline(now int64) int64 {
	if s.Missing == 0 || s.profile.KeepsMissingFor == 0 || s.older(s.Missing, now, 0) == s.Missing {
		return s.NextDeadline(now)
	}
	return min(s.NextDeadline(now), now+s.profile.KeepsMissingFor)
}

// Overdue returns the keys whose timers have run out.
func (s *Store) Overdue(now int64) (overdue keyset.Keys) {
	if s.Timed() {
		overdue = s.older(s.Pending, now, s.profile.AddHoldDown)
		overdue |= s.older(s.awaitingRemoval(), now, s.profile.RemoveHoldDown)
		if s.profile.KeepsMissingFor > 0 {
			overdue |= s.older(s.Missing, now, s.profile.KeepsMissingFor)
		}
	}
	return overdue
}

// Undate takes all times from the store, and returns the keys whose timers had run out.
func (s *Store) Undate(now int64) (overdue keyset.Keys) {
	overdue = s.Overdue(now)
	s.stamps = stamps{}
	return overdue
}

// StandIn gives an undated store timers that have run out for the overdue keys, and never will for the others.
func (s *Store) StandIn(overdue keyset.Keys) {
	s.stamps = allFarAhead
	s.stamp(overdue, longAgo)
}

// Dating is what an event does to the times of a store.
type Dating struct {
	// Stamped holds the keys whose timers start.
	Stamped keyset.Keys
	// Cleared is set if the store began afresh before that.
	Cleared bool
}

// Dating returns what has been done to a stand-in's times. It fails if any was set to another time than now.
func (s *Store) Dating(now int64) (d Dating, ok bool) {
	for key := range keyset.MaxKeys {
		switch s.stamps.get(key) {
		case longAgo, farAhead:
		case 0:
			d.Cleared = true
		case now:
			d.Stamped |= 1 << key
		default:
			return d, false
		}
	}
	return d, true
}

// Become makes the store like an undated one, but for its times.
func (s *Store) Become(undated *Store) {
	s.profile, s.records = undated.profile, undated.records
	s.supported, s.States = undated.supported, undated.States
}

// Date does to the store's times what was done to a stand-in's.
func (s *Store) Date(d Dating, now int64) {
	if d.Cleared {
		s.stamps = stamps{}
	}
	s.stamp(d.Stamped, now)
}

// Times holds a few of a store's, without a pointer. With an undated store, they make a whole one.
type Times struct {
	keys keyset.Keys
	at   [fewKeys]int32
}

// GetTimes fills in those of some keys, and reports whether they fit.
func (s *Store) GetTimes(keys keyset.Keys, t *Times) bool {
	if s.stamps.rest == nil {
		keys &= 1<<fewKeys - 1
	}
	*t = Times{}
	count := 0
	for key := range each(keys) {
		at := s.stamps.get(key)
		if at == 0 {
			continue
		}
		if count == len(t.at) {
			return false
		}
		t.keys, t.at[count] = t.keys|1<<key, int32(at)
		count++
	}
	return true
}

// SetTimes replaces all of the store's.
func (s *Store) SetTimes(t *Times) {
	s.stamps = stamps{}
	count := 0
	for key := range each(t.keys) {
		s.stamps.set(key, t.at[count])
		count++
	}
}
