package facts

import (
	"slices"
	"sort"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// A prefix is one row for all its addresses. Their facts are kept apart by Sender, and pooled when the row is derived.

// hasSenders reports whether any fact came from one address of a prefix.
func (s Set) hasSenders() bool { return len(s) > 0 && s[len(s)-1].Sender != "" }

// around splits a set into the facts of one sender, and those on either side.
func (s Set) around(sender string) (before, own, after Set) {
	if sender == "" && !s.hasSenders() {
		return nil, s, nil
	}
	first := sort.Search(len(s), func(i int) bool { return s[i].Sender >= sender })
	end := sort.Search(len(s), func(i int) bool { return s[i].Sender > sender })
	return s[:first], s[first:end], s[end:]
}

// From returns the facts of one sender.
func (s Set) From(sender string) Set {
	_, own, _ := s.around(sender)
	return own
}

// SentBy returns a list of the same signals from one sender.
func (s Set) SentBy(sender string) Set {
	s = slices.Clone(s)
	for i := range s {
		s[i].Sender = sender
	}
	return s
}

// WithoutKeys returns what says only that some signals were sent. That ends a lack of their sender's, and shows no key.
// Of a run of days, the first and the last are enough.
func (s Set) WithoutKeys() (sent Set) {
	for _, f := range s {
		for _, days := range f.Dates.appendRuns(nil) {
			dates := on(days.first).with(on(days.last))
			sent = sent.With(Fact{Field: fieldGroup, Source: Signal, Dates: dates, Sender: f.Sender})
		}
	}
	return sent
}

// Pooled returns the facts as if one sender had given them all.
func (s Set) Pooled() (all Set) {
	if !s.hasSenders() {
		return s
	}
	for _, f := range s {
		f.Sender = ""
		all = all.With(f)
	}
	return all
}

// A lack is what was wrong with a sender's keys, and the time after that signal for which it holds.
type lack struct {
	// missing has the keys that it should have learned, and kept the stolen ones that it should have dropped.
	held, missing, kept keyset.Keys
	from, until         int64
}

// lateIn returns the keys that a sender can have learned by a date and has not, and the stolen ones that it can have
// dropped and has not. It allows no time for a probe, since only the simulator knows how long the sender's may take.
func (w *World) lateIn(held keyset.Keys, at int64) (missing, kept keyset.Keys) {
	for i, revoked := range w.plan.Revoked {
		if revoked <= at-w.start {
			kept |= held & (1 << i)
		}
	}
	return w.overdue(held, at, 0), kept
}

// lacksIn lists those of a record, given its standing facts. Each lasts until a later day on which its sender signals
// other keys, or on which the row's keys are seen otherwise.
func (w *World) lacksIn(r Record, standing []Fact) (lacks []lack) {
	mayBeFixed := slices.ContainsFunc(standing, func(f Fact) bool {
		return f.Field == value.Updates && anyOutcome(f.Value, isFixed)
	})
	for i := range r.Facts {
		f := &r.Facts[i]
		if !f.isSignal() || f.Retracted {
			continue
		}
		held, _ := w.anchors(f.Value)
		var l lack
		for _, days := range slices.Backward(f.Dates.appendRuns(make([]run, 0, 16))) {
			missing, kept := w.lateIn(held, days.last)
			if mayBeFixed { // No hold-down is under way.
				missing = w.newerThan(held, days.last)
			}
			if missing|kept == 0 || missing|kept == l.missing|l.kept && days.last < l.until {
				continue
			}
			l = lack{held, missing, kept, midnight(days.last) + day, keyset.Never}
			l.endAt(r.Facts.From(f.Sender), func(o *Fact) bool {
				return o.isSignal() && o.Value != f.Value || o.onlyNamesSender()
			})
			l.endAt(standing, func(o *Fact) bool { return o.isPlainLook() && !o.isSignal() && o.Value+o.With != "" })
			lacks = append(lacks, l)
		}
	}
	return lacks
}

func (l *lack) endAt(facts []Fact, ends func(*Fact) bool) {
	for i := range facts {
		if f := &facts[i]; !f.Retracted && f.Dates.Last() >= l.from && ends(f) {
			l.until = min(l.until, midnight(f.Dates.without(f.Dates.upTo(l.from-1)).first()))
		}
	}
}

// onlyNamesSender reports whether a fact says no more than that an address of a prefix signalled.
func (f *Fact) onlyNamesSender() bool {
	return f.Sender != "" && f.Field == fieldGroup && f.Value == ""
}

// withLacksKept takes from a record's standing facts the signals that would hide another sender's lack. One that has
// bad news of its own stays, with that lack too.
func (w *World) withLacksKept(standing []Fact, r Record) []Fact {
	if !r.Facts.hasSenders() {
		return standing
	}
	for _, l := range w.lacksIn(r, standing) {
		for i := range standing {
			f := &standing[i]
			if !f.isSignal() {
				continue
			}
			held, _ := w.anchors(f.Value)
			worst := held&^l.missing | l.kept
			if worst == held {
				continue
			}
			hiding := f.Dates.upTo(l.until - 1).without(f.Dates.upTo(l.from - 1))
			if hiding == "" {
				continue
			}
			f.Dates = f.Dates.without(hiding)
			last := hiding.Last()
			if w.verifies(held, last) && !w.verifies(worst, last) {
				worst = 0 // Nobody saw that failure, so it is a doubt.
			}
			missing, kept := w.lateIn(held, last)
			if missing|kept|held&^l.held&w.plan.Stolen != 0 || !w.verifies(held, last) {
				rest := w.asAnchors(w.orOther(worst))
				standing = append(standing, Fact{Field: fieldKeys, Source: Signal, Value: rest, Dates: hiding})
			}
		}
	}
	return slices.DeleteFunc(standing, func(f Fact) bool { return f.isSignal() && f.Dates == "" })
}
