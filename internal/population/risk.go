package population

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/life"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// A change can be worse in the middle of its gap than at either end only if it is risky: it may cost the resolver what
// it has learned or fetched, or its restart may go wrong. One more course bounds every day of such a gap, and counts
// from the gap's start until the keys are next observed.
//
// Whatever the day, the resolver still has the keys that were in its image all through the gap, and in any old state
// that it may go on from. And it has begun to learn again by the gap's end. So that course has no more than this.
// Where not even this is sure, the course fails.

// riskyGaps returns those of a setup, each from its first date to its second.
func (d *drawing) riskyGaps(list place, s *setup) (gaps []keyset.Span) {
	for candidate := range max(int(d.field(value.Candidates).count), 1) {
		own := d.recipeOf(candidate)
		as := d.as(s.over(own))
		for _, f := range slices.Concat(value.Changeable[:], value.Setup[:]) {
			k := slices.Index(value.Setup[:], f)
			for _, c := range d.shifts(list, f, own[f]) {
				// No key is learned in a day, so its ends bound it. But only this course has a new setup's start.
				counts := k < 0 && c.gap.To-c.gap.From > input.Day || k >= 0 && s.values[k] == c.value
				if !counts || s.holds.To <= c.gap.From+1 || s.holds.From > c.gap.To {
					continue
				}
				if from := max(as.riskyFrom(f, c), s.holds.From-1); from < c.gap.To {
					gaps = append(gaps, keyset.Span{From: from, To: c.gap.To})
				}
			}
		}
	}
	return keyset.Merge(gaps)
}

// forwarderGap returns the time in which a former forwarder that nobody identified may have failed it, or zero.
// Like the importers, it takes the worst of that to be stuck on the first signers.
func (d *drawing) forwarderGap(list place) keyset.Span {
	t, until := d.roster.timeline, keyset.Always
	for i := range int(list.count) {
		if entry := d.child(list, i); entry.given() && d.child(entry, value.EarlierForwarder).given() {
			until = max(until, d.number(d.child(entry, value.EarlierChangedBy), until))
		}
	}
	for i := 0; i < len(t.Sets) && t.Sets[i].From < until; i++ {
		if set := &t.Sets[i]; set.Signers&^set.Revoked&t.InitialSigners == 0 {
			return keyset.Span{From: set.From - 1, To: until}
		}
	}
	return keyset.Span{}
}

// A shift is a change of one setting, as it is drawn. Any value that is no number counts as zero.
type shift struct {
	gap      keyset.Span
	from, to int64
	// value is the new one, or zero for the row's own.
	value ref
}

// shifts returns those of one setting, which has the given value in the end.
func (d *drawing) shifts(list place, field int, last ref) (all []shift) {
	var next ref
	for _, e := range d.earlierValues(list, field) {
		gap := keyset.Span{From: e.at, To: e.changedBy}
		all = append(all, shift{gap, d.numberOf(field, e.value), d.numberOf(field, cmp.Or(next, last)), next})
		next = e.value
	}
	return all
}

func (d *drawing) numberOf(field int, r ref) int64 {
	if r == 0 {
		return 0
	}
	return d.number(d.at(r, d.key.For(purposes[field])), 0)
}

// riskyFrom returns from when a change is risky, or keyset.Never. Any is while a key is revoked during a hold-down, if
// an owner repairs the resolver: it may first see that on the day of the change, and the owner's wait begins only then.
// With a helper, any is while a key is revoked: the resolver may see that just before the helper would have saved it.
func (d *drawing) riskyFrom(field int, c shift) int64 {
	if d.isRisky(field, c) {
		return c.gap.From
	}
	t, hasHelper := d.roster.timeline, d.anchorRefresh() != AnchorRefresh{}
	if d.recipe[value.RepairAfter] == 0 && !hasHelper || !d.tracksKeys() {
		return keyset.Never
	}
	for _, set := range t.Sets[t.SetAt(c.gap.From):] {
		heldDown := t.Sets[t.SetAt(set.From-d.software().HoldDown(set.TTL)-set.TTL)].Published
		if set.Revoked != 0 && (hasHelper || set.Published&heldDown == 0) {
			return max(set.From, c.gap.From)
		}
	}
	return keyset.Never
}

// isRisky reports whether a change is, for the setup that is being drawn.
func (d *drawing) isRisky(field int, c shift) bool {
	forgets := d.mayForget(c.gap)
	helper, replaces := d.anchorRefresh(), field == value.Software && d.programOf(c.from) != d.programOf(c.to)
	switch {
	case !restarts(field, c):
		return false
	case d.mayStartBadly(c.gap),
		(forgets || replaces) && helper != AnchorRefresh{},
		helper.AtStart && slices.Contains(value.Changeable[:], field): // The restart may help at both ends alone.
		return true
	case !d.tracksKeys():
		return false
	case field == value.Updates && Updates(c.from) != Automatic,
		field == value.Validation && Validation(c.from) == Off && !d.resumesState(c.gap.From),
		field == value.ClockOffset && c.from-c.to > input.Hour,
		d.fieldOr(value.ReadOnlyFrom, keyset.Never) <= c.gap.To:
		return true
	}
	return forgets || replaces
}

// mayForget reports whether a restart in a gap may lose its state.
func (d *drawing) mayForget(gap keyset.Span) bool {
	return d.mayBe(value.State, gap, func(state int64) bool { return State(state) != Kept })
}

func (d *drawing) software() *profile.Profile { return d.roster.profiles[d.fieldOr(value.Software, 0)] }

func (d *drawing) programOf(software int64) string {
	return profile.Program(d.roster.profiles[software].Name)
}

func (d *drawing) tracksKeys() bool {
	return d.software().TracksKeys && Updates(d.fieldOr(value.Updates, 0)) == Automatic
}

// resumesState reports whether it surely has a state if validation is turned on after a second: it keeps one through
// a pause, has updated in the same way until then, and was seen with one or has validated from the outset.
func (d *drawing) resumesState(by int64) bool {
	outset, before := keyset.Span{From: keyset.Always, To: keyset.Always}, keyset.Span{From: keyset.Always, To: by}
	seen := d.field(value.Learned).count > 0 && d.fieldOr(value.ObservedAt, 0) <= by
	late := d.recipe[value.Born] != 0 ||
		d.mayBe(value.Validation, outset, func(n int64) bool { return Validation(n) == Off })
	return d.software().AfterPause == profile.KeepsState && (seen || !late) &&
		!d.changesIn(before, value.Software, value.Updates)
}

// mayBe reports whether a test holds for any value that a setting may have in a gap.
func (d *drawing) mayBe(field int, gap keyset.Span, test func(int64) bool) bool {
	return slices.ContainsFunc(d.stints(d.field(value.SettingsBefore), field), func(s stint) bool {
		return s.holds.From <= gap.To && s.holds.To > gap.From &&
			test(d.numberOf(field, cmp.Or(s.value, d.recipe[field])))
	})
}

// changesIn reports whether any of some settings may do so in a gap.
func (d *drawing) changesIn(gap keyset.Span, fields ...int) bool {
	meets := func(e earlierValue) bool { return e.at < gap.To && e.changedBy > gap.From }
	return slices.ContainsFunc(fields, func(f int) bool {
		return slices.ContainsFunc(d.earlierValues(d.field(value.SettingsBefore), f), meets)
	})
}

// mayStartBadly reports whether a start in a gap can fail by itself: the clock is then wrong for a while, or the disk
// has turned read-only and the program must write to it.
func (d *drawing) mayStartBadly(gap keyset.Span) bool {
	software := d.software()
	mustWrite := software.WhenReadOnly != profile.Continues && (d.tracksKeys() || software.StaticNeedsWritableState)
	return mustWrite && d.fieldOr(value.ReadOnlyFrom, keyset.Never) <= gap.To ||
		d.fieldOr(value.ClockSetAfter, 0) > 0 && d.mayBe(value.ClockOffset, gap, func(n int64) bool { return n != 0 })
}

// restarts reports whether a change takes a restart. Those of its path and its life take none.
func restarts(field int, c shift) bool {
	switch field {
	case value.TCP:
		return (c.from == value.TCPRefused) != (c.to == value.TCPRefused)
	case value.Fragments, value.Loss, value.MTU, value.RepairAfter,
		value.Site, value.Installs, value.Born, value.Restarts, value.Offline, value.ReadOnlyFrom:
		return false
	}
	return true
}

// setback returns how far its clock may be set back in a gap.
func (d *drawing) setback(gap keyset.Span) (by int64) {
	for _, c := range d.shifts(d.field(value.SettingsBefore), value.ClockOffset, d.recipe[value.ClockOffset]) {
		if within := life.Common(gap, c.gap); within.From < within.To {
			by += max(c.from-c.to, 0)
		}
	}
	return by
}

// hasNoBound reports whether a change in a gap can do worse than to leave the setup that is being drawn its image.
// A program that distrusts keys from the future drops even those, if it makes a state and then has its clock set back.
func (d *drawing) hasNoBound(gap keyset.Span) bool {
	distrusts := d.tracksKeys() && d.software().DistrustsLaterKeys
	return d.mayStartBadly(gap) || distrusts && d.setback(gap) > input.Hour &&
		(d.fieldOr(value.Born, keyset.Always) > gap.From ||
			d.changesIn(gap, value.Software, value.Updates, value.Validation, value.State))
}

// relearn leaves a behaviour that follows RFC 5011 only its image, and returns the change by which it learns again.
// There is none if that image verifies nothing at some time in the gap, since it may then be stuck for good.
func (d *drawing) relearn(b *Behaviour, gap keyset.Span) []life.Change {
	// A state may have been made just before an install, which then adds no key. Without one, each is a fresh start.
	keeps := b.State != Lost || d.datesAfter(value.State, gap.From)
	b.InstallSeenImages()
	readOnly := b.TurnsReadOnly() && b.ReadOnlyFrom <= gap.To ||
		d.mayBe(value.State, gap, func(state int64) bool { return State(state) == ReadOnly })
	if keeps && (readOnly || d.setback(gap) > 0) { // Its old state may go on, and have less than its image.
		stored := b.SurelyStored(gap.From, d.roster.timeline)
		b.Installs = append(b.Installs, Install{At: gap.From + 1, Anchors: stored})
		life.SortInstalls(b.Installs)
	}
	image := b.ImageAt(b.Observation(0).Anchors, gap.From)
	for i := range b.Installs {
		if install := &b.Installs[i]; keeps && install.At > gap.From && install.At <= gap.To {
			if b.NextSeen(install.At) != install.At {
				install.Anchors &= image
			}
			image = install.Anchors
		}
	}
	b.Confirmed, b.ConfirmedAt = true, b.LastSeen() // That still outranks promises.
	b.SetObservation(Observation{Anchors: b.Observation(0).Anchors})
	b.Updates, b.SeenBefore = Manual, nil
	if b.VerifiesThroughout(gap, d.roster.timeline) {
		return []life.Change{{At: gap.To + d.setback(gap), Field: value.Updates, To: &Behaviour{Updates: Automatic}}}
	}
	b.Installs = slices.DeleteFunc(b.Installs, func(install Install) bool { return keeps && install.At > gap.To })
	return nil
}
