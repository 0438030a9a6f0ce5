package population

import (
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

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
			seen, o.Learned = seen|key, append(o.Learned, Learned{Key: key, PendingSince: since})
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
	b.SortObservations()
}
