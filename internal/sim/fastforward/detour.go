package fastforward

import (
	"slices"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

// A resolver coasts only while the root is sure to answer it. That is at once, or in a detour: while its home is out,
// another site answers the second try. Its lulls then also have members whose fetch is under way.

// A passage is a time in which the root answers an errand at once, and the detour after that, which may be empty.
type passage struct {
	keyset.Span
	detourTo int64
}

// passages holds the first of each errand. The shares must be final.
type passages struct {
	of       *Scene
	byErrand map[errandIn]*[8]passage
	// last holds those of lastErrand. Like resolvers come together, and hashing an errand is slow.
	lastErrand errandIn
	last       *[8]passage
}

// An errandIn has the World too, since the same errand may meet other sites in another layout.
type errandIn struct {
	*root.World
	resolver.Errand
}

// answeredUntil lists the resolver's detours in a span, and returns for how much of it the root is sure to answer.
func (p *Player) answeredUntil(span keyset.Span) int64 {
	if !p.final {
		return min(span.To, p.r.NextRisk(span.From))
	}
	for known := p.knownPassages(); span.From < span.To; {
		next := p.passageAt(span.From, known)
		detour := keyset.Span{From: next.To, To: next.detourTo}
		if detour.From >= min(detour.To, span.To) || detour.From == span.From || !p.r.StartsApart(detour) {
			return min(span.To, next.To)
		}
		p.detours, span.From = append(p.detours, detour), detour.To
	}
	return span.To
}

func (p *Player) knownPassages() *[8]passage {
	const mostErrands = 1 << 10
	if p.passages.of != p.Scene || len(p.passages.byErrand) == mostErrands {
		p.passages = passages{of: p.Scene, byErrand: map[errandIn]*[8]passage{}}
	}
	all := &p.passages
	if errand := (errandIn{p.r.World, p.r.UsualErrand()}); errand != all.lastErrand {
		if all.byErrand[errand] == nil {
			all.byErrand[errand] = new([8]passage)
		}
		all.lastErrand, all.last = errand, all.byErrand[errand]
	}
	return all.last
}

func (p *Player) passageAt(now int64, known *[8]passage) passage {
	for i := range known {
		if known[i].Contains(now) {
			p.r.BeSafe(known[i].Span)
			return known[i]
		}
	}
	found := passage{Span: keyset.Span{From: now, To: p.r.NextRisk(now)}}
	found.detourTo = p.r.DetourUntil(found.To)
	i := slices.IndexFunc(known[:], func(k passage) bool { return k.To == found.To || k.From == k.To })
	if i >= 0 && now < found.To {
		known[i] = found
	}
	return found
}

// nextDetourTurn returns when a detour next begins, or when the present one ends.
func (k *course) nextDetourTurn(in *lull) int64 {
	switch {
	case len(k.detours) == 0:
		return keyset.Never
	case in.detoured:
		return k.detours[0].To
	}
	return k.detours[0].From
}

// passDetourTurn returns that turn.
func (k *course) passDetourTurn(in *lull) turn {
	if !in.detoured {
		return detourBegins
	}
	k.detours = k.detours[1:]
	return detourEnds
}
