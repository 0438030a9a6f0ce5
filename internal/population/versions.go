package population

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// MaxBehaviours is how many a resolver can have. One with more is opaque, without candidates.
const MaxBehaviours = 255

const maxSetups = 16

var allTime = keyset.Span{From: keyset.Always, To: keyset.Never}

// A version is one course that settings_before allows. Each candidate has a behaviour for every version.
type version struct {
	setup
	timing
	// risk is zero, or the gap of a change for which this course takes the worst.
	risk keyset.Span
	// cutOff is set if it stands for a forwarder that serves nothing.
	cutOff bool
}

// A setup has values of the settings that no simulation can change. It is simulated from the origin, and counts
// only while it may hold.
type setup struct {
	// values has zero for the row's own.
	values [len(value.Setup)]ref
	holds  keyset.Span
}

var onlyVersion = []version{{setup: setup{holds: allTime}}}

// versions begins with the latest setup, in which the other settings are worse for as long as they can be.
// They cover all that the resolver may have been from the second known on.
func (d *drawing) versions() (all []version, known int64) {
	list := d.field(value.SettingsBefore)
	if list.count == 0 {
		return onlyVersion, keyset.Always
	}
	timings := d.timings(list)
	setups, known := d.setups(list)
	room := MaxBehaviours/max(int(d.field(value.Candidates).count), 1) - 1
	for _, s := range setups {
		gaps := append([]keyset.Span{{}}, d.riskyGaps(list, &s)...)
		if len(all) > 0 && len(all)+len(gaps)*len(timings) > room {
			known = max(known, s.holds.To)
			break
		}
		for _, gap := range gaps {
			for _, t := range timings {
				all = append(all, version{setup: s, timing: t, risk: gap})
			}
		}
	}
	if gap := d.forwarderGap(list); gap != (keyset.Span{}) {
		all = append(all, version{setup: setup{holds: gap}, risk: gap, cutOff: true})
	}
	return all, max(known, d.knownFrom())
}

// A stint is one value of a setting, which is zero for the row's own, with the time for which it may hold.
type stint struct {
	value ref
	holds keyset.Span
}

// stints returns those of one setting, from the latest back. Each overlaps the next in the gap of that change.
func (d *drawing) stints(list place, field int) []stint {
	all := []stint{{holds: allTime}}
	for _, e := range d.earlierValues(list, field) {
		all[len(all)-1].holds.From = e.at + 1
		all = append(all, stint{e.value, keyset.Span{From: keyset.Always, To: e.changedBy}})
	}
	return all
}

// setups returns the latest of all mixes of values that may hold together, and when the last of the others ends.
func (d *drawing) setups(list place) (all []setup, known int64) {
	all, known = []setup{{holds: allTime}}, keyset.Always
	for k, f := range value.Setup {
		var mixes []setup
		for _, next := range d.stints(list, f) {
			for _, s := range all {
				s.values[k], s.holds = next.value, common(s.holds, next.holds)
				if s.holds.From >= s.holds.To {
					continue
				}
				if i := slices.IndexFunc(mixes, func(m setup) bool { return m.values == s.values }); i >= 0 {
					m := &mixes[i].holds // A value that comes back is simulated once.
					m.From, m.To = min(m.From, s.holds.From), max(m.To, s.holds.To)
				} else {
					mixes = append(mixes, s)
				}
			}
		}
		slices.SortStableFunc(mixes, func(x, y setup) int { return cmp.Compare(y.holds.To, x.holds.To) })
		all = mixes
		if len(all) > maxSetups {
			all, known = all[:maxSetups], max(known, all[maxSetups].holds.To)
		}
	}
	return all, known
}

// common returns the time that two spans share. If there is none, it ends no later than it begins.
func common(a, b keyset.Span) keyset.Span {
	return keyset.Span{From: max(a.From, b.From), To: min(a.To, b.To)}
}

// over returns a recipe with the setup's values.
func (s *setup) over(r recipe) recipe {
	for k, f := range value.Setup {
		r[f] = cmp.Or(s.values[k], r[f])
	}
	return r
}

// Holds returns the time for which the behaviour may be the resolver's.
func (b *Behaviour) Holds() keyset.Span { return cmp.Or(b.Only, allTime) }

// holdOnly narrows that time.
func (b *Behaviour) holdOnly(from, to int64) {
	holds := common(b.Holds(), keyset.Span{From: from, To: to})
	if holds.From >= holds.To {
		b.Only = keyset.Span{From: keyset.Never, To: keyset.Never}
	} else if holds != allTime {
		b.Only = holds
	}
}

// nextSeen returns when its keys are first observed from a second on, or keyset.Never.
func (b *Behaviour) nextSeen(second int64) int64 {
	for i := range len(b.SeenBefore) + 1 {
		if o := b.Observation(i); o.Observed && o.At >= second {
			return o.At
		}
	}
	return keyset.Never
}

// settledAfter returns from when the resolver's keys no longer turn on how it fared before a second: it had them
// all, is seen again, or has had the time to learn them.
func (b *Behaviour) settledAfter(second int64, t *keyset.Timeline) int64 {
	if second == keyset.Always || second == keyset.Never {
		return second
	}
	seen, had := b.nextSeen(second), t.InitialSigners
	for i := range len(b.SeenBefore) + 1 {
		o := b.Observation(i)
		if accepted, _ := o.Stored(); (!o.Observed || o.At < second) && (b.Updates != Automatic || o.HasLearned) {
			had = t.InitialSigners | cmp.Or(accepted, o.Anchors)
		}
	}
	var published, revoked keyset.Keys
	for _, set := range t.Sets[:t.SetAt(second)+1] {
		published, revoked = published|set.Published, revoked|set.Revoked
	}
	switch {
	case revoked != 0: // It may have kept that key.
		return seen
	case published&^had == 0:
		return second
	}
	return min(seen, b.learnedBy(second, t))
}

// learnedBy returns the end of the first time after a second that is long enough to learn a key, and in which nothing
// is out: a hold-down, after the longest wait for a probe (RFC 5011 section 2.3). That is keyset.Never if the root has
// by then switched its signers, or has meanwhile withdrawn a key or served a set that is not valid.
func (b *Behaviour) learnedBy(second int64, t *keyset.Timeline) int64 {
	first := t.SetAt(second)
	needs := b.Profile.HoldDown(t.Sets[first].TTL) + rfc5011.QueryInterval(keyset.Never, keyset.Never)
	outages := slices.Clone(b.Outages)
	for i := range t.Sites {
		site := &t.Sites[i]
		outages = slices.Concat(outages, site.Outages[keyset.UDP], site.Outages[keyset.TCP], site.Frozen)
	}
	learned := max(second, b.Born) + needs
	for _, outage := range keyset.Merge(outages) {
		if outage.From < learned {
			learned = max(learned, min(outage.To, keyset.Never-needs)+needs)
		}
	}
	sets := t.Sets[:t.SetAt(learned)+1]
	for i, set := range sets {
		until := learned
		if i+1 < len(sets) {
			until = sets[i+1].From
		}
		disturbs := t.Sets[first].Published&^set.Published != 0 || set.TTL > t.Sets[first].TTL ||
			set.Expiration < min(until, t.End)
		if set.From >= 0 && t.InitialSigners&^set.Signers != 0 || i >= first && disturbs {
			return keyset.Never
		}
	}
	return learned
}

// meetCaches gives a resolver each of its behaviours once for every choice among those of its caches.
func (r *Roster) meetCaches(client *Resolver) {
	for own := range len(client.Behaviours) {
		first := len(client.Behaviours)
		for u, index := range client.Behaviours[own].Upstreams {
			cache, err := r.cache(index)
			if err != nil { // Whoever simulates the client meets that error.
				return
			}
			if !cache.Opaque && cache.Changing && len(client.Behaviours) <= MaxBehaviours {
				r.meetCache(client, own, first, u, cache.Behaviours)
			}
		}
	}
	if len(client.Behaviours) > MaxBehaviours {
		client.Opaque, client.Behaviours = true, nil
	}
}

// meetCache does that for the u-th upstream of one behaviour, whose copies so far begin at first.
func (r *Roster) meetCache(client *Resolver, own, first, u int, theirs []Behaviour) {
	client.Changing = true
	meet := func(k int) {
		for j := len(theirs) - 1; j >= 0; j-- {
			b, holds := client.Behaviours[k], theirs[j].Holds()
			b.Meets[u] = uint8(j)
			if !slices.ContainsFunc(theirs, func(other Behaviour) bool { return other.Holds().From < holds.From }) {
				holds.From = b.settledAfter(holds.From, r.timeline) // Nothing is known of the cache before.
			}
			b.holdOnly(holds.From, b.settledAfter(holds.To, r.timeline))
			if j == 0 {
				client.Behaviours[k] = b
			} else {
				client.Behaviours = append(client.Behaviours, b)
			}
		}
	}
	for k := range len(client.Behaviours) - first {
		meet(first + k)
	}
	meet(own)
}
