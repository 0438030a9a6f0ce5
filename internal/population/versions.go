package population

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
)

// MaxBehaviours is how many a resolver can have. One with more is opaque, without candidates.
const MaxBehaviours = 255

const (
	maxSetups = 16
	// changeEvery is the step between the days on which a change is tried: half a hold-down.
	changeEvery = rfc5011.HoldDown / 2
	// learnedWithin is a hold-down, after the longest wait for a probe (RFC 5011 section 2.3).
	learnedWithin = rfc5011.HoldDown + 15*input.Day
)

var allTime = keyset.Span{From: keyset.Always, To: keyset.Never}

// A version is one course that settings_before allows. Each candidate has a behaviour for every version.
type version struct {
	setup
	timing
}

// A setup has values of the settings that no simulation can change. It is simulated from the origin, and counts
// only while it may hold.
type setup struct {
	// values has zero for the row's own.
	values [len(value.Setup)]ref
	holds  keyset.Span
	// fresh is set for a program that has just been put in the place of another, and is first known at seen.
	fresh bool
	seen  int64
}

var onlyVersion = []version{{setup: setup{holds: allTime}}}

// versions begins with the latest setup, in which the other settings are worse for as long as they can be.
func (d *drawing) versions() (all []version) {
	list := d.field(value.SettingsBefore)
	if list.count == 0 {
		return onlyVersion
	}
	timings := d.timings(list)
	for _, s := range d.setups(list) {
		for _, t := range timings {
			// To a new program, all days before its first are like the earliest.
			if !s.fresh || !t.dated || t.day == keyset.Always || t.day >= s.holds.From {
				all = append(all, version{s, t})
			}
		}
	}
	return all
}

// setups returns those in which every change is as late as it can be, or as early.
func (d *drawing) setups(list place) []setup {
	var earlier [len(value.Setup)][]earlierValue
	for k, f := range value.Setup {
		earlier[k] = d.earlierValues(list, f)
	}
	var all []setup
	add := func(stands func(earlierValue) bool) {
		s := setupWhere(&earlier, stands)
		if i := slices.IndexFunc(all, func(known setup) bool { return known.values == s.values }); i >= 0 {
			all[i].holds = keyset.Span{From: min(all[i].holds.From, s.holds.From), To: max(all[i].holds.To, s.holds.To)}
		} else {
			all = append(all, s)
		}
	}
	add(func(earlierValue) bool { return false })
	for _, then := range slices.Concat(earlier[:]...) {
		add(func(e earlierValue) bool { return e.changedBy >= then.changedBy })
		add(func(e earlierValue) bool { return e.at >= then.at })
	}
	slices.SortStableFunc(all, func(x, y setup) int { return cmp.Compare(y.holds.To, x.holds.To) })
	all = all[:min(len(all), maxSetups)]
	next := d.recipe[value.Software]
	for _, was := range d.earlierValues(list, value.Software) {
		if d.programOf(was.value) != d.programOf(next) {
			s := setupWhere(&earlier, func(e earlierValue) bool { return e.changedBy > was.changedBy })
			s.seen = was.changedBy
			for day := was.at + 1; day < was.changedBy+changeEvery && len(all) <= MaxBehaviours; day += changeEvery {
				s.holds.From, s.fresh = min(day, was.changedBy), true
				all = append(all, s)
			}
		}
		next = was.value
	}
	return all
}

// setupWhere gives each setting the earliest of its values that still stands.
func setupWhere(earlier *[len(value.Setup)][]earlierValue, stands func(earlierValue) bool) setup {
	s := setup{holds: allTime}
	for k, values := range earlier {
		for _, e := range values {
			if !stands(e) {
				s.holds.From = max(s.holds.From, e.at+1)
				break
			}
			s.values[k], s.holds.To = e.value, min(s.holds.To, e.changedBy)
		}
	}
	return s
}

func (d *drawing) programOf(software ref) string {
	var n int64
	if software != 0 {
		n = d.number(d.at(software, d.key.For(purposes[value.Software])), 0)
	}
	return profile.Program(d.roster.profiles[n].Name)
}

// over returns a recipe with the setup's values.
func (s *setup) over(r recipe) recipe {
	for k, f := range value.Setup {
		r[f] = cmp.Or(s.values[k], r[f])
	}
	return r
}

// startAfresh leaves a new program without a state, unless its keys were seen along with it.
func (s *setup) startAfresh(b *Behaviour) {
	isThen := func(o Observation) bool { return o.Observed && o.At == s.seen }
	if s.fresh && b.lastSeen() != s.seen && !slices.ContainsFunc(b.SeenBefore, isThen) {
		b.Born = max(b.Born, s.holds.From)
	}
}

// Holds returns the time for which the behaviour may be the resolver's.
func (b *Behaviour) Holds() keyset.Span { return cmp.Or(b.Only, allTime) }

// holdOnly narrows that time.
func (b *Behaviour) holdOnly(from, to int64) {
	holds := keyset.Span{From: max(from, b.Holds().From), To: min(to, b.Holds().To)}
	if holds.From >= holds.To {
		b.Only = keyset.Span{From: keyset.Never, To: keyset.Never}
	} else if holds != allTime {
		b.Only = holds
	}
}

// settledAfter returns from when the resolver's keys no longer turn on how it fared before a second: it had them
// all, is seen again, or has had the time to learn them.
func (b *Behaviour) settledAfter(second int64, t *keyset.Timeline) int64 {
	if second == keyset.Always || second == keyset.Never {
		return second
	}
	settled, had := keyset.Never, t.InitialSigners
	for i := range len(b.SeenBefore) + 1 {
		o := b.Observation(i)
		if accepted, _ := o.Stored(); o.Observed && o.At >= second {
			settled = min(settled, o.At)
		} else if b.Updates != Automatic || o.HasLearned {
			had = t.InitialSigners | cmp.Or(accepted, o.Anchors)
		}
	}
	var published, revoked keyset.Keys
	for _, set := range t.Sets[:t.SetAt(second)+1] {
		published, revoked = published|set.Published, revoked|set.Revoked
	}
	learned := max(second, b.Born) + learnedWithin
	for _, outage := range b.Outages {
		if outage.From < learned {
			learned = max(learned, min(outage.To, keyset.Never-learnedWithin)+learnedWithin)
		}
	}
	switched := func(set keyset.KeySet) bool { return set.From >= 0 && t.InitialSigners&^set.Signers != 0 }
	switch {
	case revoked != 0: // It may have kept that key.
		return settled
	case published&^had == 0:
		return second
	case slices.ContainsFunc(t.Sets[:t.SetAt(learned)+1], switched):
		return settled
	}
	return min(settled, learned)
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
