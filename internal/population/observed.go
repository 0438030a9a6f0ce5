package population

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// An Observation is one look at a resolver's anchors. Its fields mean what they do in a Behaviour.
type Observation struct {
	At                   int64
	Anchors              keyset.Keys
	Learned              []Learned
	Observed, HasLearned bool
	// AsForecast is set for a dated one that only agrees with the simulation.
	AsForecast bool
}

// Observation returns the i-th of SeenBefore or, after those, the behaviour's own.
func (b *Behaviour) Observation(i int) Observation {
	if i < len(b.SeenBefore) {
		return b.SeenBefore[i]
	}
	return Observation{b.ObservedAt, b.Anchors, b.Learned, b.Observed, b.HasLearned, false}
}

// setObservation makes one the behaviour's own.
func (b *Behaviour) setObservation(o Observation) {
	b.ObservedAt, b.Observed = o.At, o.Observed
	b.Anchors = o.Anchors
	b.Learned, b.HasLearned = o.Learned, o.HasLearned
}

// dropConfirmations leaves out the observations that only agree with the simulation, so that its hold-downs run on.
// Without any other, the resolver starts from its image. They trade places, since each owns the room for its Learned.
func (b *Behaviour) dropConfirmations() {
	kept := 0
	for i := range b.SeenBefore {
		if !b.SeenBefore[i].AsForecast {
			b.SeenBefore[kept], b.SeenBefore[i] = b.SeenBefore[i], b.SeenBefore[kept]
			kept++
		}
	}
	if b.Confirmed {
		last := Observation{Anchors: b.Anchors, Learned: b.Learned[:0]}
		if kept > 0 {
			kept--
			last, b.SeenBefore[kept] = b.SeenBefore[kept], last
		}
		b.setObservation(last)
	}
	b.SeenBefore = b.SeenBefore[:kept]
}

// Stored is that of the behaviour's own Observation.
func (b *Behaviour) Stored() (accepted, pending keyset.Keys) {
	return b.Observation(len(b.SeenBefore)).Stored()
}

// Stored returns the keys that Learned shows as accepted, and as pending. One without an accepted key
// does not say what is trusted, so Anchors does.
func (o Observation) Stored() (accepted, pending keyset.Keys) {
	for _, learned := range o.Learned {
		if learned.PendingSince == keyset.Always {
			accepted |= learned.Key
		} else {
			pending |= learned.Key
		}
	}
	return accepted, pending
}

// ShowsKeysBy reports whether it is more than an image without a date, and no later than a second.
func (o Observation) ShowsKeysBy(second int64) bool {
	return (o.Observed || o.HasLearned) && o.At <= second
}

// showsAs reports whether two observations differ in their dates at most.
func (o Observation) showsAs(other Observation) bool {
	return o.Anchors == other.Anchors && o.HasLearned == other.HasLearned &&
		slices.Equal(o.Learned, other.Learned)
}

// ImageAt returns the anchors that its installs have put in its image by a second, given the image before them.
func (b *Behaviour) ImageAt(image keyset.Keys, second int64) keyset.Keys {
	for _, install := range b.Installs {
		if install.At <= second {
			image = install.Anchors
		}
	}
	return image
}

// observation draws one from its three values. room is a list that may be reused.
func (d *drawing) observation(at, anchors, learned place, room []Learned) Observation {
	o := Observation{
		At: d.number(at, 0), Anchors: d.keys(anchors, d.roster.timeline.InitialSigners),
		Learned: room[:0], HasLearned: learned.given(),
	}
	var seen keyset.Keys
	for i := range int(learned.count) {
		entry := d.child(learned, i)
		if !entry.given() {
			continue
		}
		if d.number(d.child(entry, value.LearnedAsForecast), 0) == 1 {
			o.AsForecast = true
		} else if key := keyset.Keys(d.child(entry, value.LearnedKey).value); key&^seen != 0 {
			since := d.number(d.child(entry, value.LearnedPendingSince), keyset.Always)
			seen, o.Learned = seen|key, append(o.Learned, Learned{key, since})
			o.At = max(o.At, since) // A timer cannot have been seen before it began.
		}
	}
	o.Observed = o.At > 0 || at.given()
	o.AsForecast = o.AsForecast && o.Observed
	return o
}

// seenBefore leaves out an image without a date, if an install replaced it before the plan's start.
func (d *drawing) seenBefore(b *Behaviour, imaged bool) {
	b.SeenBefore = b.SeenBefore[:0]
	list := d.field(value.SeenBefore)
	if list.count == 0 {
		return
	}
	// A value that an update has moved here keeps the draws that it had in its own field.
	keys := [...]draw.Key{
		d.key.For(purposes[value.ObservedAt]), d.key.For(purposes[value.Anchors]), d.key.For(purposes[value.Learned]),
	}
	for i := range int(list.count) {
		entry := d.child(list, i)
		if !d.applies(entry, value.InstallShare) {
			continue
		}
		n := len(b.SeenBefore)
		b.SeenBefore = slices.Grow(b.SeenBefore, 1)
		o := d.observation(
			d.at(entry.first+value.InstallAt, keys[0]), d.at(entry.first+value.InstallAnchors, keys[1]),
			d.at(entry.first+value.SightingLearned, keys[2]), b.SeenBefore[:n+1][n].Learned)
		// One without a date is the image before any install, from which an automatic resolver has made its state.
		replaced := !o.Observed && imaged && b.Updates != Automatic
		if isOwn := o.At == b.ObservedAt && (b.Observed || !o.Observed); isOwn || replaced && !o.HasLearned ||
			!o.Observed && o.At > b.ObservedAt {
			continue
		}
		b.SeenBefore = append(b.SeenBefore, o)
		until := d.number(d.child(entry, value.SightingUntil), o.At)
		if b.Observed && o.At < b.ObservedAt {
			until = min(until, b.ObservedAt-1)
		}
		if until > o.At {
			o.At, o.Observed = until, true
			o.Learned = slices.Clone(o.Learned) // Each has room of its own, for the next draw.
			b.SeenBefore = append(b.SeenBefore, o)
		}
	}
	b.sortObservations()
}

// sortObservations makes the latest the behaviour's own, wherever the row has it.
func (b *Behaviour) sortObservations() {
	n := len(b.SeenBefore)
	own := b.Observation(n)
	own.AsForecast = b.Confirmed
	b.SeenBefore = append(b.SeenBefore, own)
	slices.SortStableFunc(b.SeenBefore, func(x, y Observation) int { return cmp.Compare(x.rank(), y.rank()) })
	last := b.SeenBefore[n]
	b.SeenBefore[n], b.SeenBefore = Observation{}, b.SeenBefore[:n]
	b.setObservation(last)
	b.Confirmed, b.ConfirmedAt = last.AsForecast, 0
	if last.AsForecast {
		b.ConfirmedAt = last.At
	}
}

// rank puts one without a date just before those that are dated at the plan's start, since they outrank it.
func (o Observation) rank() int64 {
	if o.Observed {
		return 2 * o.At
	}
	return 2*o.At - 1
}
