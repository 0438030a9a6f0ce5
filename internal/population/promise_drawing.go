package population

import (
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/life"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// A drawnPromise is a promise as it is drawn for one resolver.
type drawnPromise struct {
	*boundPromise
	// from is keyset.Always if it has no date.
	from int64
	keys keyset.Keys
	// share is in parts per billion.
	share int64
	// If it spreads the restarts, this resolver's come later by delay.
	spreads bool
	delay   int64
	// values holds those of its fields, and images is set if the anchors are among them.
	values Behaviour
	images bool
}

// Every promise has the same draws, so a resolver is seen to at one visit, and the same ones are left out each time.
var purposePromise = draw.NewPurpose("population.mends")

var purposePromiseInstalls = draw.NewPurpose("population.mends.installs")

var purposePromiseDelay = draw.NewPurpose("population.mends.delay")

// promisesFor returns a bit for each promise that names a resolver's owner.
func (s *Shard) promisesFor(i int, key draw.Key) uint64 {
	if len(s.roster.promises) == 0 {
		return 0
	}
	var buf [64]byte
	return s.roster.promisesOf[string(s.appendContact(buf[:0], i, key))]
}

// drawPromises appends what some promises come to for one resolver, in order of date. A copy of a promise that its
// owner has made before postpones others like any, but never counts itself. So it brings back no date that has slipped.
func (s *Shard) drawPromises(all []drawnPromise, named uint64, key draw.Key) []drawnPromise {
	for m := 0; named>>m != 0; m++ {
		if named>>m&1 == 0 {
			continue
		}
		p := drawnPromise{boundPromise: &s.roster.promises[m], from: keyset.Always, share: draw.Billion}
		d := drawing{program: s.roster.program, roster: s.roster, recipe: &p.recipe, key: key}
		original, applies := bits.TrailingZeros64(named&p.copies), true
		if p.terms != 0 {
			terms := d.at(p.terms, key.For(purposePromise))
			applies = d.applies(terms, termShare)
			p.from, p.keys = d.number(d.child(terms, termFrom), keyset.Always), d.keys(d.child(terms, termAddKeys), 0)
			p.share = d.number(d.child(terms, termShare), p.share)
			if over := d.number(d.child(terms, termSpread), 0); over > 0 {
				p.spreads, p.delay = true, int64(key.For(purposePromiseDelay).At(0)%uint64(over))
			}
		}
		if len(p.fields) > 0 {
			d.settings(&p.values)
			// These join the resolver's own installs, so they must not repeat the draws of those, or of each other.
			d.key = draw.Key(key.For(purposePromiseInstalls).At(int64(original)))
			p.values.Anchors = d.keys(d.field(value.Anchors), p.values.Anchors)
			d.installs(&p.values)
		}
		p.images = slices.Contains(p.fields, value.Anchors)
		for k := range all {
			all[k].slip(&p, &d)
		}
		if !applies || original != m {
			continue
		}
		all = append(all, p)
		for k := len(all) - 1; k > 0 && all[k-1].from > all[k].from; k-- {
			all[k-1], all[k] = all[k], all[k-1]
		}
	}
	return all
}

// keepPromises applies some promises to a resolver that has been drawn, and the changes that it is known to have had.
// It returns the plan's first second in which any of the promises makes a difference, or keyset.Never.
func (s *Shard) keepPromises(d *drawing, r *Resolver, named uint64) (first int64) {
	first = keyset.Never
	var room [4]drawnPromise // Few owners promise more, and millions of resolvers must not each allocate.
	promises, timeline := s.drawPromises(room[:0], named, r.Key), s.roster.timeline
	courses, known := d.courses()
	var forwarders uint64
	if r.Opaque {
		forwarders = d.assuming(facts.AssumedUpstream)
	}
	for k := range r.Behaviours {
		candidate, v := k/len(courses), &courses[k%len(courses)]
		if forwarders>>candidate&1 == 1 {
			continue // What its owner does is no help to a forwarder.
		}
		b := &r.Behaviours[k]
		b.HoldOnly(max(v.holds.From, b.SettledAfter(known, timeline)), b.SettledAfter(v.holds.To, timeline))
		if v.risk != (keyset.Span{}) {
			b.HoldOnly(v.risk.From+1, b.NextSeen(v.risk.To))
			if v.cutOff || d.as(v.over(d.recipeOf(candidate))).hasNoBound(v.risk) {
				b.LossPPB = draw.Billion // It fails, and so do its clients.
				continue
			}
		}
		// Restarts and installs come first, since each Mended has a copy of the behaviour.
		for p := range promises {
			first = min(first, promises[p].spread(b))
		}
		for p := range promises {
			first = min(first, promises[p].install(b))
		}
		changes := d.rewind(b, candidate, v)
		for p := range promises {
			changes = b.Undergo(changes, promises[p].from)
			first = min(first, promises[p].change(b, d))
		}
		b.Undergo(changes, keyset.Never)
		b.StoreOldKeys(undatedKeys(promises), s.roster.timeline.Origin)
		if v.risk != (keyset.Span{}) {
			b.ForgoHelp()
		}
	}
	if first >= s.roster.timeline.End {
		return keyset.Never
	}
	return first
}

// spread delays a resolver's own installs and scheduled restarts, apart from those that are over.
func (p *drawnPromise) spread(b *Behaviour) (from int64) {
	if !p.spreads {
		return keyset.Never
	}
	from = p.from
	if b.Outranked(from) {
		from = b.LastSeen() + 1
	}
	for i, install := range b.Installs {
		if install.At >= from {
			b.Installs[i].At += p.delay
		}
	}
	b.Restarts.Delay(from, p.delay)
	return from
}

// install adds the promised installs to a resolver's own. Anchors are one more.
func (p *drawnPromise) install(b *Behaviour) (first int64) {
	first = keyset.Never
	installs := p.values.Installs
	if p.images && (b.Anchors != p.values.Anchors || seenInPlace(b) != b.Anchors) {
		installs = append([]Install{{At: p.from, Anchors: p.values.Anchors}}, installs...)
	}
	for _, install := range installs {
		install.At = max(install.At, p.from)
		if b.Outranked(install.At) {
			continue
		}
		first = min(first, install.At)
		if install.At == keyset.Always {
			install.At = b.AfterFirstImage()
		}
		b.Installs = append(b.Installs, install)
	}
	life.SortInstalls(b.Installs)
	return first
}

// seenInPlace returns the keys that a resolver was last seen to trust, and that no restart or install takes from it.
// A promise of those has been kept, even if its date is yet to come.
func seenInPlace(b *Behaviour) keyset.Keys {
	if !b.Observed {
		return 0
	}
	keys, _ := b.Observation(len(b.SeenBefore)).Shown()
	if b.Updates != Automatic || b.State != Kept {
		keys &= b.Anchors
	}
	for _, install := range b.Installs {
		if install.At > b.ObservedAt {
			keys &= install.Anchors
		}
	}
	return keys
}

// change adds the promised keys and settings to a resolver, and returns when, or keyset.Never if it
// has no use for them.
func (p *drawnPromise) change(b *Behaviour, d *drawing) (at int64) {
	was := b.At(keyset.Never)
	m, outranked := Mended{At: p.from, Keys: p.keys &^ seenInPlace(b), Then: *was}, b.Outranked(p.from)
	m.Then.Mends = nil
	for _, f := range p.fields {
		// How soon an owner repairs a failure is the one thing that no observation shows.
		if (!outranked || f == value.RepairAfter) && !d.datesAfter(f, p.from) {
			m.Then.Set(f, &p.values)
		}
	}
	if outranked {
		m.Keys = 0
	}
	m.Restarts = m.Keys != 0 || !m.Then.ConfiguredAs(was)
	switch {
	case !m.Restarts && m.Then.RepairAfter == was.RepairAfter:
		return keyset.Never
	case m.At > keyset.Always:
		b.Mends = append(b.Mends, m)
	default:
		*b = m.Then
		b.AddKeys(m.Keys)
	}
	return m.At
}

func undatedKeys(promises []drawnPromise) (keys keyset.Keys) {
	for p := range promises {
		if promises[p].from == keyset.Always {
			keys |= promises[p].keys
		}
	}
	return keys
}
