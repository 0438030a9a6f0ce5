package population

import (
	"slices"

	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// The simulation reads a look in the likeliest way. Where a worse reading fits it too, that is one more forecast.

// addReadings adds those for the last look of each of some behaviours, which the row has given.
func (d *drawing) addReadings(drawn *Resolver, given []Behaviour, believed keyset.Span) {
	r := d.roster
	for k := range given {
		b := &given[k]
		if !b.Observed || b.ObservedAt <= b.Born {
			continue
		}
		add := func(from, to int64, change func(*Behaviour)) {
			reading := b.Altered(change).Altered(func(b *Behaviour) { b.IsReading = true })
			reading.HoldOnly(from, to)
			reading.Believed, reading.Earlier = believed, true
			drawn.Behaviours, drawn.Changing = append(drawn.Behaviours, *reading), true
		}
		seen, last := b.Observation(len(b.SeenBefore)), r.lastMomentOf(b.ObservedAt)
		trusted, pending := seen.Shown()
		lacking := r.setAt(last).Published &^ trusted
		isBareDate := !seen.HasLearned && d.recipe[value.Anchors] == 0 && trusted == r.timeline.InitialSigners
		learns := b.Updates == Automatic && !isBareDate

		// It may have been without a new key all that day, whatever should have brought that.
		lacksNewKey := lacking&^pending&^r.timeline.InitialSigners != 0
		if last > seen.At && lacksNewKey && (learns || b.IsGivenKeys(seen.At, last)) {
			add(seen.At, keyset.Never, func(b *Behaviour) { b.ObservedAt = last })
		}
		if forgo := r.overdueHelp(b); forgo != nil && !isBareDate {
			add(seen.At, keyset.Never, forgo)
		}
		if !learns {
			continue
		}
		if r.hasLetProbesPass(b, showsTimers(seen, given), 0) {
			add(r.stuckFrom(b), keyset.Never, func(b *Behaviour) { b.StickTo(trusted) })
		}
		since, had := keyset.Always, r.timeline.InitialSigners
		if n := len(b.SeenBefore); n > 0 && b.SeenBefore[n-1].Observed {
			had, _ = b.SeenBefore[n-1].Shown()
			since = b.SeenBefore[n-1].At
		}
		// RFC 5011 does not drop a key that is still published, so that may have gone at any time since it was seen.
		if lacking&had&r.timeline.InitialSigners != 0 && since+1 < seen.At {
			add(since+1, last, func(b *Behaviour) { b.StickTo(trusted) })
		}
		// Nor does it empty a state. Until that was made anew, the resolver may have stayed as it was.
		if seen.HasLearned && len(seen.Learned) == 0 && trusted&^had != 0 && since+1 < seen.At {
			add(since+1, seen.At, func(b *Behaviour) { b.StickTo(had) })
		}
	}
}

func (r *Roster) lastMomentOf(date int64) int64 { return facts.LastMomentOf(r.start+date) - r.start }

func (r *Roster) setAt(second int64) *keyset.KeySet {
	return &r.timeline.Sets[r.timeline.SetAt(second)]
}

// showsTimers reports whether a look would show a pending key. A signal does not, so its candidates differ.
func showsTimers(seen Observation, candidates []Behaviour) bool {
	_, own := seen.Stored()
	return seen.HasLearned && !slices.ContainsFunc(candidates, func(b Behaviour) bool {
		_, pending := b.Stored()
		return b.ObservedAt == seen.At && pending != own
	})
}

// hasLetProbesPass reports whether its last look lacks something that two probes in a row should have shown it: a new
// key, the end of a hold-down, or a revocation. If a helper makes them, they are a gap further apart.
func (r *Roster) hasLetProbesPass(b *Behaviour, showsTimers bool, gap int64) bool {
	seen, set := b.Observation(len(b.SeenBefore)), r.setAt(b.ObservedAt)
	trusted, pending := seen.Shown()
	lacking := set.Published &^ trusted &^ r.timeline.InitialSigners
	kept := trusted &^ set.Published &^ r.timeline.OtherKey()
	if lacking|kept == 0 {
		return false
	}
	wait, holdDown := r.longestWait(b, seen.At)+2*gap, b.Profile.HoldDown(set.TTL)
	unseenFor := wait
	if !showsTimers {
		unseenFor += holdDown + wait
	}
	// ranWhile returns how long it has run up to the look, while the root served sets with a key.
	ranWhile := func(key keyset.Keys, keysOf func(*keyset.KeySet) keyset.Keys) (seconds int64) {
		to := seen.At
		for i := r.timeline.SetAt(to); i >= 0; i-- {
			then := &r.timeline.Sets[i]
			if keysOf(then)&key != 0 {
				seconds += b.RunsIn(keyset.Span{From: then.From, To: to}, then.Bytes)
			}
			to = then.From
		}
		return seconds
	}
	unseen := lacking
	if pending != 0 { // Its hold-down says when it is overdue.
		unseen = 0
	}
	for keys := unseen | kept; keys != 0; keys &= keys - 1 {
		key := keys & -keys
		if key&kept == 0 && ranWhile(key, func(s *keyset.KeySet) keyset.Keys { return s.Published }) > unseenFor ||
			key&kept != 0 && ranWhile(key, func(s *keyset.KeySet) keyset.Keys { return s.Revoked }) > wait {
			return true
		}
	}
	return slices.ContainsFunc(seen.Learned, func(l Learned) bool {
		overdue := keyset.Span{From: l.PendingSince + holdDown, To: seen.At}
		return l.Key&pending&lacking != 0 && b.RunsIn(overdue, set.Bytes) > wait
	})
}

// overdueHelp returns what takes away its repair or its helper, if that should have mended what its last look shows.
func (r *Roster) overdueHelp(b *Behaviour) (forgo func(*Behaviour)) {
	repair, every := b.At(b.ObservedAt).RepairAfter, b.AnchorRefresh.Every
	if repair == 0 && b.AnchorRefresh == (AnchorRefresh{}) {
		return nil
	}
	var failed int64
	failing := keyset.Span{From: r.lacksSignerFrom(b) + 2*r.longestWait(b, b.ObservedAt), To: b.ObservedAt}
	if failing.From < failing.To {
		failed = b.RunsIn(failing, r.setAt(failing.To).Bytes)
	}
	tracks := every > 0 && !b.TracksKeys() && b.State != Lost
	owner := repair > 0 && failed > repair
	helper := every > 0 && failed > 2*every || tracks && r.hasLetProbesPass(b, false, every) ||
		b.AnchorRefresh.AtStart && failed > 0 && b.Restarts.Before(failing.To) > failing.From
	if !owner && !helper {
		return nil
	}
	return func(b *Behaviour) {
		if owner {
			b.RepairAfter = 0
		}
		if helper {
			b.AnchorRefresh = AnchorRefresh{}
		}
	}
}

// lacksSignerFrom returns since when no key of its last look has signed. It returns the look's own date if one still
// does, or if none ever did, since it may then have lost its keys just before.
func (r *Roster) lacksSignerFrom(b *Behaviour) int64 {
	trusted, _ := b.Observation(len(b.SeenBefore)).Shown()
	from := b.ObservedAt
	for _, set := range slices.Backward(r.timeline.Sets[:r.timeline.SetAt(from)+1]) {
		if (set.Signers|set.BadSigners)&^set.Revoked&trusted != 0 {
			return from
		}
		from = set.From
	}
	return b.ObservedAt
}

// stuckFrom returns the date of its last look. If that repeats the one before, a row leaves out the looks between them,
// and any after the root's next change may have shown as much.
func (r *Roster) stuckFrom(b *Behaviour) int64 {
	n := len(b.SeenBefore)
	if n == 0 || !b.SeenBefore[n-1].Observed || !b.SeenBefore[n-1].ShowsAs(b.Observation(n)) {
		return b.ObservedAt
	}
	sets := r.timeline.Sets[r.timeline.SetAt(b.SeenBefore[n-1].At):]
	if i := slices.IndexFunc(sets, func(s keyset.KeySet) bool { return !s.SameKeys(&sets[0]) }); i >= 0 {
		return min(sets[i].From, b.ObservedAt)
	}
	return b.ObservedAt
}

// longestWait returns the time in which a change at the root before some second reaches a behaviour, by two probes.
func (r *Roster) longestWait(b *Behaviour, before int64) int64 {
	var ttl, delay int64
	for _, set := range r.timeline.Sets[:r.timeline.SetAt(before)+1] {
		ttl = max(ttl, set.TTL)
	}
	for _, layout := range r.timeline.Layouts {
		for i := 0; i < len(layout.Sites) && layout.From <= before; i++ {
			delay = max(delay, layout.Sites[i].Propagation)
		}
	}
	if len(b.Upstreams) > 0 {
		delay += ttl
	}
	if b.Profile.ProbeUsesCappedTTL {
		ttl = b.Profile.CappedTTL(ttl)
	}
	return delay + 2*rfc5011.QueryInterval(ttl, keyset.Never)
}

// Withdrawals returns which of the first signers the root publishes from when, if any resolver may have a dated look.
// A look that lacks one bears on the phases before it, by whether the root still had that key then.
func (r *Roster) Withdrawals() (changes []keyset.KeySet) {
	hasLooks := func(g group) bool { return g.recipe.mayHaveForecasts() }
	hasDates := func(c Chunk) bool { return isDerived(c) || c.Earliest == nil || *c.Earliest != value.Undated }
	if !slices.ContainsFunc(r.groups, hasLooks) && !slices.ContainsFunc(r.manifest.Inventory, hasDates) {
		return nil
	}
	last := r.timeline.InitialSigners
	for _, set := range r.timeline.Sets {
		if keys := set.Published & r.timeline.InitialSigners; keys != last {
			changes, last = append(changes, keyset.KeySet{From: set.From, Published: keys}), keys
		}
	}
	return changes
}
