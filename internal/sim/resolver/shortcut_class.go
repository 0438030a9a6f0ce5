package resolver

import (
	"cmp"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// Class is the part of a behaviour that a stand-in has. Two of them can be compared.
type Class struct {
	profile *profile.Profile
	// Its members' clocks are never further than clockDoubt from clockOffset.
	clockOffset, clockDoubt int32
	// wander bounds how far they drift while they are members. It is zero if they do not.
	wander int32
	// unsetOffset is the middle of the offsets with which they start, if they all start alike. Otherwise it is zero.
	unsetOffset int32
	// restartGap is zero, unless it sets the pace of fetches that may be lost.
	restartGap int32
	// edns and mtu are the least that carry the same replies, or zero if all arrive at the first try.
	edns, mtu uint16

	// site is zero unless it is pinned.
	site, upstreams uint8
	updates         population.Updates
	validation      population.Validation
	state           population.State

	pinned, forwardFirst, tcp, fragments, lossy bool
	anchorsAsDS, setsClock                      bool
	prospects                                   prospects
	born, hurried, readOnly                     bool
	repaired, refreshedAtStart, refreshedOften  bool
}

// slowPace is the longest usual gap between fetches for which a Class tells how often its members restart.
const slowPace = 15 * input.Day

// Class returns the resolver's from a second on, and until when it keeps that unless it is mended.
// It has none while its disk has yet to turn read-only, or if it meets a signature's end in each signing cycle and is
// not only hurried by that. Then so many events are its own that a search is a loss.
func (r *Resolver) Class(now int64) (c Class, until int64, ok bool) {
	b := r.behaviour
	c = Class{
		profile: r.profile, pinned: r.route.Pinned, readOnly: b.TurnsReadOnly(),
		updates: b.Updates, validation: b.Validation, state: b.State, anchorsAsDS: b.AnchorsAsDS,
		upstreams: uint8(len(r.Upstreams)), forwardFirst: b.ForwardFirst,
		tcp: b.TCP, fragments: !b.LosesFragments(), lossy: r.allLostPPB > 0,
		prospects: r.prospects, born: b.Born > keyset.Always && r.mayTrackKeys(), repaired: b.RepairAfter > 0,
		refreshedAtStart: b.AnchorRefresh.AtStart, refreshedOften: b.AnchorRefresh.Every > 0,
	}
	if c.pinned {
		c.site = r.route.Home
	}
	if !c.tcp || !c.fragments || r.meetsTCPGap() {
		c.edns = uint16(r.leastLimitLike(b.EDNS))
	}
	if !c.fragments {
		c.mtu = uint16(r.leastLimitLike(b.Unfragmented()) + population.HeaderBytes)
	}
	if c.lossy && b.Restarts.MeanGap < slowPace {
		c.restartGap = int32(b.Restarts.MeanGap)
	}

	offset := b.ClockOffset
	if b.ClockSetAfter > 0 {
		c.setsClock, offset = offset != 0, 0
	}
	errors, until := r.clock.errors(offset, now)
	if r.clock.wander > 0 {
		c.wander = int32(errors.Most - errors.Least)
	}
	c.hurried = r.isHurried()
	ok = abs(offset)+r.clock.wander < furthest && (c.hurried || !r.meetsEnds())
	switch {
	case c.hurried && offset <= 0 && c.wander == 0: // These accept a cache's copy to its very end.
		errors.Most = min(errors.Most, 0)
	case !c.hurried && abs(offset) > ordinary:
		errors, ok = r.errorsLike(offset)
	}
	if c.setsClock { // Once it is set, a stand-in's has no offset.
		errors.Most = max(errors.Most, -errors.Least)
		errors.Least = -errors.Most
		if r.startsLikeOthers() {
			c.unsetOffset = int32((r.farBehind().Most - furthest) / 2)
		}
	}
	c.clockOffset, c.clockDoubt = int32((errors.Least+errors.Most)/2), int32((errors.Most-errors.Least)/2)
	hasHome := c.pinned || r.World.Sites[r.route.Home].Share > 0
	if b.TurnsReadOnly() && now <= b.ReadOnlyFrom {
		return c, b.ReadOnlyFrom + 1, false
	}
	return c, until, hasHome && ok
}

// errorsLike returns the widest range about a lasting offset in which a clock usually accepts the same sets: all or
// none. There is no such range if it rejects them for a part of each signing cycle.
func (r *Resolver) errorsLike(offset int64) (_ Range, ok bool) {
	w, c := r.World, &r.clock
	safe := c.slowestSafe(w, w.Fastest)
	for _, errors := range [...]Range{
		r.farBehind(),
		{max(safe, -furthest) + 2, min(r.spare(), furthest) - coarse},
		{w.Validity + c.late + coarse, furthest},
	} {
		if errors.Least < offset-c.wander && offset+c.wander < errors.Most {
			return errors, true
		}
	}
	return Range{}, false
}

// farBehind returns the errors with which a clock usually finds every set too new.
func (r *Resolver) farBehind() Range {
	w := r.World
	oldest := w.ResignEvery + w.Slowest + w.Foresight.LongestTTL
	return Range{-furthest, r.clock.slowestSafe(w, w.Fastest) - oldest - coarse}
}

// meetsEnds reports whether, in each signing cycle, signatures end sooner by its clock than its copy would.
func (r *Resolver) meetsEnds() bool {
	offset := r.behaviour.ClockOffset
	if r.behaviour.ClockSetAfter > 0 {
		offset = 0
	}
	return offset > r.spare() && offset < r.World.Validity
}

// spare returns how far its clock may be ahead without that.
func (r *Resolver) spare() int64 {
	w := r.World
	if p := r.profile; !r.tracksKeys() || p.ProbeIgnoresExpiry || p.ProbeUsesCappedTTL {
		return w.Foresight.Spare + w.Sets[0].TTL - p.CappedTTL(w.Sets[0].TTL)
	}
	return w.Foresight.Spare
}

// These are sizes of a clock's error, in seconds. No class has one beyond furthest.
const fine, ordinary, coarse, furthest = 1 << 9, root.OrdinaryError, 1 << 13, 1 << 29

// errors returns a round range that holds the error of a clock with some offset, from a second on and until another.
// The finer steps keep ordinary clocks within the hour by which signers usually backdate a signature.
func (c *clock) errors(offset, now int64) (within Range, until int64) {
	switch {
	case c.wander == 0 && offset == 0:
		return Range{}, keyset.Never
	case c.wander == 0 && abs(offset) <= fine:
		return Range{-fine, fine}, keyset.Never
	case abs(offset)+c.wander <= ordinary:
		return Range{-ordinary, ordinary}, keyset.Never
	case c.wander > 0 && abs(offset) <= ordinary/2:
		leaves := (ordinary - clockRounding - abs(offset)) * draw.Billion / abs(c.driftPPB)
		if abs(now) < leaves {
			return Range{-ordinary, ordinary}, leaves
		}
	}
	within, until = Range{offset - clockRounding, offset + c.wander}, keyset.Never
	if now < 0 { // The offset is that of the plan's start, towards which the clock drifts until then.
		until = 0
	}
	if c.driftPPB < 0 != (now < 0) {
		within = Range{offset - c.wander, offset + clockRounding}
	}
	if within.Least < 0 && within.Least >= -ordinary {
		return Range{-ordinary, within.Most&^(coarse-1) + coarse}, until
	}
	return Range{within.Least &^ (coarse - 1), within.Most&^(coarse-1) + coarse}, until
}

// Doubtful reports whether its members' clocks differ.
func (c *Class) Doubtful() bool { return c.clockDoubt > 0 }

// Hastened reports whether it is that of one replay, and so has no other members.
func (c *Class) Hastened() bool {
	return c.profile.Haste != profile.Profile{}.Haste
}

// Homes returns a bit for each site that a member may ask first.
func (c *Class) Homes(w *root.World) (sites uint64) {
	if c.pinned {
		return 1 << c.site
	}
	for i := range w.Sites {
		if w.Sites[i].Share > 0 {
			sites |= 1 << i
		}
	}
	return sites
}

// describe fills in the behaviour of the class's stand-in.
func (c *Class) describe(b *population.Behaviour, home int) {
	*b = population.Behaviour{
		Profile: c.profile, Site: home, Born: keyset.Always, ReadOnlyFrom: keyset.Always,
		Updates: c.updates, Validation: c.validation, State: c.state, AnchorsAsDS: c.anchorsAsDS,
		Upstreams: someUpstreams[:c.upstreams], ForwardFirst: c.forwardFirst,
		TCP: c.tcp, Fragments: c.fragments, EDNS: int(c.edns), MTU: int(c.mtu), ClockOffset: int64(c.clockOffset),
	}
	b.Restarts.MeanGap, b.AnchorRefresh.AtStart = int64(c.restartGap), c.refreshedAtStart
	// Whatever reads more of these than that they are set is unrepeatable, or writes one of a State's dates.
	if c.lossy {
		b.LossPPB = draw.Billion
	}
	if c.setsClock {
		b.ClockSetAfter, b.ClockOffset = 1, int64(cmp.Or(c.unsetOffset, 1))
	}
	if c.born {
		b.Born = dawn
	}
	if c.readOnly {
		b.ReadOnlyFrom = dawn
	}
	if c.repaired {
		b.RepairAfter = 1
	}
	if c.refreshedOften {
		b.AnchorRefresh.Every = 1
	}
}

var someUpstreams [population.MaxUpstreams]int

// leastLimitLike returns the least limit on a reply's size that the same key sets and denials exceed as a given one.
// Cookies come in many sizes, so a program that sends them keeps its own limit.
func (r *Resolver) leastLimitLike(limit int) int {
	if r.profile.CookieBytes > 0 {
		return limit
	}
	least := 1
	consider := func(bytes int) {
		if bytes <= limit {
			least = max(least, bytes)
		}
	}
	for _, size := range r.World.Sizes {
		consider(int(size.Bytes))
	}
	for _, data := range r.World.DataSigned {
		consider(data.DenialBytes)
	}
	return least
}
