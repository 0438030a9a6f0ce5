package population

import (
	"cmp"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// A promise is a mend as it is drawn for one resolver.
type promise struct {
	*boundMend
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

// Every mend has the same draws, so a resolver is mended at one visit, and the same ones are left out each time.
var purposeMend = draw.NewPurpose("population.mends")

var purposeMendInstalls = draw.NewPurpose("population.mends.installs")

var purposeMendDelay = draw.NewPurpose("population.mends.delay")

// mendsFor returns a bit for each mend that names a resolver's owner.
func (s *Shard) mendsFor(i int, key draw.Key) uint64 {
	if len(s.roster.mends) == 0 {
		return 0
	}
	var buf [64]byte
	return s.roster.mendsOf[string(s.appendContact(buf[:0], i, key))]
}

// promises appends what some mends promise for one resolver, in order of date. A copy of a promise that its
// owner has made before postpones others like any, but never counts itself. So it brings back no date that has slipped.
func (s *Shard) promises(all []promise, mends uint64, key draw.Key) []promise {
	for m := 0; mends>>m != 0; m++ {
		if mends>>m&1 == 0 {
			continue
		}
		p := promise{boundMend: &s.roster.mends[m], from: keyset.Always, share: draw.Billion}
		d := drawing{program: s.roster.program, roster: s.roster, recipe: &p.recipe, key: key}
		original, applies := bits.TrailingZeros64(mends&p.copies), true
		if p.terms != 0 {
			terms := d.at(p.terms, key.For(purposeMend))
			applies = d.applies(terms, termShare)
			p.from, p.keys = d.number(d.child(terms, termFrom), keyset.Always), d.keys(d.child(terms, termAddKeys), 0)
			p.share = d.number(d.child(terms, termShare), p.share)
			if over := d.number(d.child(terms, termSpread), 0); over > 0 {
				p.spreads, p.delay = true, int64(key.For(purposeMendDelay).At(0)%uint64(over))
			}
		}
		if len(p.fields) > 0 {
			d.settings(&p.values)
			// These join the resolver's own installs, so they must not repeat the draws of those, or of each other.
			d.key = draw.Key(key.For(purposeMendInstalls).At(int64(original)))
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

// mend applies some mends to a resolver that has been drawn, and the changes that it is known to have had.
// It returns the plan's first second in which any of the mends makes a difference, or keyset.Never.
func (s *Shard) mend(d *drawing, r *Resolver, mends uint64) (first int64) {
	first = keyset.Never
	var room [4]promise // Few owners promise more, and millions of resolvers must not each allocate.
	promises, timeline := s.promises(room[:0], mends, r.Key), s.roster.timeline
	versions, known := d.versions()
	var forwarders uint64
	if r.Opaque {
		forwarders = d.assumedForwarders()
	}
	for k := range r.Behaviours {
		candidate, v := k/len(versions), &versions[k%len(versions)]
		if forwarders>>candidate&1 == 1 {
			continue // What its owner does is no help to a forwarder.
		}
		b := &r.Behaviours[k]
		b.holdOnly(max(v.holds.From, b.settledAfter(known, timeline)), b.settledAfter(v.holds.To, timeline))
		if v.risk != (keyset.Span{}) {
			b.holdOnly(v.risk.From+1, b.nextSeen(v.risk.To))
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
			changes = b.undergo(changes, promises[p].from)
			first = min(first, promises[p].change(b, d))
		}
		b.undergo(changes, keyset.Never)
		b.storeOldKeys(promises, s.roster.timeline.Origin)
		if v.risk != (keyset.Span{}) {
			b.forgoHelp()
		}
	}
	if first >= s.roster.timeline.End {
		return keyset.Never
	}
	return first
}

// outranked reports whether the resolver was observed after something was to be done to it.
func (b *Behaviour) outranked(promised int64) bool { return b.lastSeen() > promised }

func (b *Behaviour) lastSeen() int64 {
	switch {
	case b.Confirmed:
		return b.ConfirmedAt
	case b.Observed:
		return b.ObservedAt
	}
	return keyset.Always
}

// spread delays a resolver's own installs and scheduled restarts, apart from those that are over.
func (p *promise) spread(b *Behaviour) (from int64) {
	if !p.spreads {
		return keyset.Never
	}
	from = p.from
	if b.outranked(from) {
		from = b.lastSeen() + 1
	}
	for i, install := range b.Installs {
		if install.At >= from {
			b.Installs[i].At += p.delay
		}
	}
	b.Restarts.delay(from, p.delay)
	return from
}

// install adds the promised installs to a resolver's own. Anchors are one more.
func (p *promise) install(b *Behaviour) (first int64) {
	first = keyset.Never
	installs := p.values.Installs
	if p.images {
		installs = append([]Install{{p.from, p.values.Anchors}}, installs...)
	}
	for _, install := range installs {
		install.At = max(install.At, p.from)
		if b.outranked(install.At) {
			continue
		}
		first = min(first, install.At)
		if install.At == keyset.Always {
			install.At = b.afterFirstImage()
		}
		b.Installs = append(b.Installs, install)
	}
	sortInstalls(b.Installs)
	return first
}

// afterFirstImage returns the date of an install that has none: after the resolver has made a state of its own image,
// and after its own installs, as far as those come before the plan's start.
func (b *Behaviour) afterFirstImage() int64 {
	at := keyset.Always
	if b.Born < 0 {
		at = min(b.Born+1, -1)
	}
	for _, install := range b.Installs {
		if install.At < 0 {
			at = max(at, install.At)
		}
	}
	return at
}

// change adds the promised keys and settings to a resolver, and returns when, or keyset.Never if it
// has no use for them.
func (p *promise) change(b *Behaviour, d *drawing) (at int64) {
	was := b.At(keyset.Never)
	m, outranked := Mended{At: p.from, Keys: p.keys, Then: *was}, b.outranked(p.from)
	m.Then.Mends = nil
	for _, f := range p.fields {
		// How soon an owner repairs a failure is the one thing that no observation shows.
		if (!outranked || f == value.RepairAfter) && !d.datesAfter(f, p.from) {
			m.Then.set(f, &p.values)
		}
	}
	if outranked {
		m.Keys = 0
	}
	m.Restarts = m.Keys != 0 || !m.Then.configuredAs(was)
	switch {
	case !m.Restarts && m.Then.RepairAfter == was.RepairAfter:
		return keyset.Never
	case m.At > keyset.Always:
		b.Mends = append(b.Mends, m)
	default:
		*b = m.Then
		b.addKeys(m.Keys)
	}
	return m.At
}

// configuredAs compares the settings that take a restart to change.
func (b *Behaviour) configuredAs(other *Behaviour) bool {
	return b.Validation == other.Validation && b.State == other.State &&
		b.ClockOffset == other.ClockOffset && b.ClockDriftPPB == other.ClockDriftPPB &&
		b.TCP == other.TCP && b.RefusesTCP == other.RefusesTCP &&
		b.Fragments == other.Fragments && b.LossPPB == other.LossPPB
}

// addKeys puts keys into the image and the stored state with which the resolver starts.
func (b *Behaviour) addKeys(keys keyset.Keys) {
	accepted, _ := b.Stored()
	b.Anchors |= keys
	for i := range b.Installs {
		if b.Installs[i].At < 0 {
			b.Installs[i].Anchors |= keys
		}
	}
	b.Learned = slices.DeleteFunc(b.Learned, func(l Learned) bool { return l.Key&keys != 0 })
	for ; keys != 0 && accepted != 0; keys &= keys - 1 {
		b.Learned = append(b.Learned, Learned{keys & -keys, keyset.Always})
	}
}

// storeOldKeys has the keys of promises without a date in a state that no row shows. From its image alone, a program
// stores no key that is yet to be published.
func (b *Behaviour) storeOldKeys(promises []promise, origin int64) {
	var keys keyset.Keys
	for p := range promises {
		if promises[p].from == keyset.Always {
			keys |= promises[p].keys
		}
	}
	accepted, _ := b.Stored()
	if keys == 0 || accepted != 0 || b.outranked(keyset.Always) || b.Updates != Automatic || b.Born >= origin {
		return
	}
	m := Mended{At: origin, Keys: keys, Then: *b.At(origin - 1)}
	m.Then.Mends = nil
	i, _ := slices.BinarySearchFunc(b.Mends, origin, func(m Mended, at int64) int { return cmp.Compare(m.At, at) })
	b.Mends = slices.Insert(b.Mends, i, m)
}
