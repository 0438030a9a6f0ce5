package population

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/life"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// A row has a resolver's latest settings, and settings_before the values that it was seen with earlier. Each changed
// at some time between two dates, its gap. The change is tried at either end of the gap, and carried out like a mend.
// No day in between is tried: risk.go bounds what those could add.

// A timing has a bit for each setting whose better values last as long as they can. Of the others, the worse ones do.
type timing value.FieldSet

// ofPath has the settings that are worst together, and best together. Of any other, either value may be the worse, by
// what the rest are: a larger buffer invites fragments, and a cache that does not validate may serve its clients.
const ofPath timing = 1<<value.TCP | 1<<value.Fragments | 1<<value.Loss | 1<<value.MTU

// timings returns every mix of those that can differ, beginning with the worst.
func (d *drawing) timings(list place) []timing {
	all, mixed := []timing{0}, timing(0)
	isOpen := func(e earlierValue) bool { return e.changedBy > e.at+1 }
	for _, f := range value.Changeable {
		fields := timing(1) << f
		if fields&ofPath != 0 {
			fields = ofPath
		}
		if mixed&fields == 0 && slices.ContainsFunc(d.earlierValues(list, f), isOpen) {
			mixed |= fields
			for _, t := range all {
				all = append(all, t|fields)
			}
		}
	}
	return all
}

// retimed returns the time from the start of the first to the end of the last gap that leaves the hour of its timers
// open, or zero. No course has the restarts of both an earlier setup and a later one, so every such gap does.
func (d *drawing) retimed() keyset.Span {
	list, span := d.field(value.SettingsBefore), keyset.Span{From: keyset.Never, To: keyset.Always}
	if list.count == 0 {
		return keyset.Span{}
	}
	for _, f := range slices.Concat(value.Changeable[:], value.Setup[:]) {
		for _, e := range d.earlierValues(list, f) {
			if slices.Contains(value.Setup[:], f) || f != value.RepairAfter && e.changedBy-e.at > input.Minute {
				span = keyset.Span{From: min(span.From, e.at), To: max(span.To, e.changedBy)}
			}
		}
	}
	if span.From > span.To {
		return keyset.Span{}
	}
	return span
}

// resized reports whether the resolver has had another buffer or MTU.
func (d *drawing) resized() bool {
	list := d.field(value.SettingsBefore)
	had := func(f int) bool {
		return len(d.earlierValues(list, f)) > 0
	}
	return list.count > 0 && (had(value.EDNS) || had(value.MTU))
}

// rewind gives a candidate's behaviour its first settings, and returns the changes in order.
func (d *drawing) rewind(b *Behaviour, candidate int, v *course) (changes []life.Change) {
	list := d.field(value.SettingsBefore)
	if list.count == 0 {
		return nil
	}
	latest := *b
	switch {
	case v.risk == keyset.Span{}:
	case b.Updates == Automatic:
		changes = d.relearn(b, v.risk)
	case b.AnchorRefresh.Every > 0 && d.mayForget(v.risk): // What was seen may have been fetched.
		seen := b.LastSeen()
		b.ForgetLooks(keyset.Always, d.roster.timeline.InitialSigners)
		b.Confirmed, b.ConfirmedAt = true, seen // That still outranks promises.
	}
	for _, f := range value.Changeable {
		to, since := &latest, keyset.Never
		for _, e := range d.earlierValues(list, f) {
			recipe, from := v.over(d.recipeOf(candidate)), new(Behaviour)
			recipe[f] = e.value
			d.as(recipe).settings(from)
			if order := cmp.Compare(to.Harm(f), from.Harm(f)); order != 0 {
				at := v.timeOfChange(f, e.at, min(e.changedBy, since), order > 0)
				if !e.isDated && at <= e.at+1 { // It may never have had that value.
					continue
				}
				changes = append(changes, life.Change{At: at, Field: f, To: to})
				b.SetExactly(f, from)
			}
			to, since = from, e.at
		}
	}
	slices.Reverse(changes)
	slices.SortStableFunc(changes, func(x, y life.Change) int { return cmp.Compare(x.At, y.At) })
	return changes
}

// timeOfChange returns one end of the time between two dates. A look comes before a change of its own second, so a
// change for the better is made a second sooner: it must not undo what the look shows.
func (t timing) timeOfChange(field int, since, by int64, worsens bool) int64 {
	if !worsens {
		by--
	}
	if worsens == (t&(1<<field) == 0) {
		return min(since+1, by)
	}
	return by
}

// An earlierValue was still there at one date, and had given way to the next by another.
type earlierValue struct {
	at, changedBy int64
	value         ref
	// isDated is unset if the first date is only the plan's start.
	isDated bool
}

// earlierValues returns those of one field, from the latest back. Equal numbers are one ref.
func (d *drawing) earlierValues(list place, field int) (values []earlierValue) {
	position, has := value.EarlierPosition(field)
	if !has {
		return nil
	}
	for i := range int(list.count) {
		entry := d.child(list, i)
		if !entry.given() || d.terms[entry.first+ref(position)].op == value.OpAbsent {
			continue
		}
		at := d.number(d.child(entry, value.EarlierAt), 0)
		by := d.number(d.child(entry, value.EarlierChangedBy), at)
		own := entry.first + ref(position)
		for _, known := range values {
			if d.terms[own].op == value.OpNumber && d.terms[own] == d.terms[known.value] {
				own = known.value
			}
		}
		values = append(values, earlierValue{at, max(by, at+1), own, d.child(entry, value.EarlierAt).given()})
	}
	slices.SortStableFunc(values, func(x, y earlierValue) int { return cmp.Compare(y.at, x.at) })
	return slices.CompactFunc(values, func(x, y earlierValue) bool { return x.at == y.at })
}

// datesAfter reports whether the row's value of a field is known to have held after a second.
func (d *drawing) datesAfter(field int, second int64) bool {
	values := d.earlierValues(d.field(value.SettingsBefore), field)
	return len(values) > 0 && values[0].changedBy > second
}

// knownFrom returns the end of the last entry that names no setting, and so stands for any. It may be keyset.Always.
func (d *drawing) knownFrom() int64 {
	list, from := d.field(value.SettingsBefore), keyset.Always
	for i := range int(list.count) {
		entry := d.child(list, i)
		if !entry.given() {
			continue
		}
		settings := d.terms[entry.first:][value.EarlierFirst : value.EarlierForwarder+1]
		if !slices.ContainsFunc(settings, func(t term) bool { return t.op != value.OpAbsent }) {
			from = max(from, d.number(d.child(entry, value.EarlierChangedBy), from))
		}
	}
	return from
}

// as returns the same resolver with another recipe.
func (d *drawing) as(r recipe) *drawing {
	return &drawing{program: d.program, roster: d.roster, recipe: &r, key: d.key}
}

// recipeOf returns that of one of the candidates, or the resolver's own if it is not opaque.
func (d *drawing) recipeOf(candidate int) recipe {
	candidates := d.field(value.Candidates)
	for i := 0; d.opaque() && i < int(candidates.count); i++ {
		if c := d.child(candidates, i); c.given() {
			if candidate == 0 {
				return d.overlay(d.recipe, c.term)
			}
			candidate--
		}
	}
	return *d.recipe
}
