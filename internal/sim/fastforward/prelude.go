package fastforward

import (
	"slices"
	"unsafe"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A prelude only finds the phases of a resolver's timers, and one that coasts has no use for them. So stand-ins find
// all the places in which a prelude can end, and the resolver coasts from those. It plays its own only if it cannot.

// An opening is those places, for dormant resolvers of one node. Its lull is nil if they are not known.
type opening struct {
	circumstances
	lull *lull
	next *opening
}

// circumstances is all else that an opening depends on.
type circumstances struct {
	until int64
	cue   resolver.Cue
	showing
}

// wake takes a dormant resolver to the end of a second, or further.
func (p *Player) wake(until int64) {
	p.proofs.reset()
	p.enrol(until + 1)
	p.findNotice(until)
	if from := p.opening(until); from != nil && p.coast(from, noticed, until) {
		return
	}
	p.r.Wake(until)
	p.node, p.until = nil, keyset.Always
}

// opening returns the resolver's, or nil.
func (p *Player) opening(until int64) *lull {
	if p.end <= until+1 || p.r.Wire != nil || p.class == nil || p.EveryRestart {
		return nil
	}
	cue, ok := p.r.PreludeCue(&p.class.Class, until)
	if ok {
		p.relocate(until, &p.class.dormant)
	}
	if !ok || p.node == nil || p.node.shape.Timed() {
		return nil
	}
	c := circumstances{until, cue, p.exactly(until)}
	const mostOpenings = 64
	first, known := p.node.openings.Load(), 0
	for o := first; o != nil; o, known = o.next, known+1 {
		if o.circumstances == c {
			return o.lull
		}
	}
	if known == mostOpenings || p.views(until) == unknownViews || !p.Scene.automaton.take(unsafe.Sizeof(*first)) {
		return nil
	}
	o := &opening{c, p.findOpening(cue, until), first}
	p.node.openings.CompareAndSwap(first, o)
	return o.lull
}

// findOpening has stand-ins play whatever can happen in each part of a prelude.
func (p *Player) findOpening(first resolver.Cue, until int64) *lull {
	dormant, upstreams := p.node, p.r.Upstreams
	defer func() { p.node, p.r.Upstreams = dormant, upstreams }()
	p.r.Upstreams = p.r.SteadyCaches(until)
	now, calm := p.Scene.PreludeFrom(until)
	if !calm {
		return nil
	}
	found := lull{members: []member{{node: dormant}}}
	const mostParts = 64
	for parts := 0; now < until; parts++ {
		part := keyset.Span{From: now, To: p.Scene.SteadyUntil(now)}
		for i := 0; i < len(found.members); i++ { //nolint:intrange // The list grows.
			from, cues := found.members[i], []resolver.Cue{first}
			if i > 0 {
				cues = from.FetchCues()
			}
			if !p.openWith(&found, from, cues, &part) || parts == mostParts {
				return nil
			}
		}
		now = part.To
	}
	found.members = found.members[1:]
	return p.Scene.automaton.lull(p.class, &found)
}

// openWith adds to an opening where some cues lead from a member, and ends a part of the prelude where that changes.
func (p *Player) openWith(found *lull, from member, cues []resolver.Cue, part *keyset.Span) (ok bool) {
	p.node = from.node
	for _, cue := range cues {
		e, until := p.playForAll(cue, part.From, true)
		part.To = min(part.To, until)
		if e.to == nil || part.To <= part.From || !e.to.shape.OpensFrom(&found.members[0].node.shape) {
			return false
		}
		timing, known := from.After(&e.Effect, &e.to.shape)
		if !known {
			return false
		}
		found.noteWaits(&e.Effect)
		for kind := range resolver.Fetches {
			found.waits[kind] = max(found.waits[kind], p.r.LongestLeap(kind, &e.to.shape))
		}
		if to := (member{e.to, timing, e.Failure}); !slices.Contains(found.members[1:], to) {
			found.members = append(found.members, to)
		}
		if e.Dating.Stamped != 0 && !p.class.IgnoresOldTimes() {
			return false
		}
	}
	return len(found.members) <= mostMembers
}
