package troupe

import (
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// Most draws fall the same way with any share that their site is likely to have. Those get no ticket, until it has
// another. A try that was answered is then found again among those that were told, and any other draw in a pile.

// A trust is the shares that one way at a site is likely to have.
type trust struct {
	// present holds for new draws, and narrowest has for all since the last catchUp.
	present, narrowest load.Band
	// broken is what that was, if the cue has other shares.
	broken load.Band
	// doubts grows with each break, and lowers the least share of the next. It fades with each new horizon.
	doubts uint8
}

var anyShare = load.Band{Most: load.All}

func (t *Troupe) trustOf(site uint8, way load.Way) *trust {
	return &t.trusts[int(site)*int(load.OverBoth)+int(way)-1]
}

// review changes a trust if the cue has broken it, or has a new horizon.
func (t *Troupe) review(site int, way load.Way) {
	const leeway, perBreak = 8, 4
	trusted, cue := t.trustOf(uint8(site), way), &t.cue
	seen := load.Band{Least: load.All}
	for i := range t.doubts {
		if in := &t.doubts[i]; in.froms[site] < in.to {
			zero := in.page << load.PageBits
			span := keyset.Span{From: max(zero, cue.Frontier), To: zero + int64(in.to)}
			seen = seen.With(t.shares.BandOver(site, way, span))
		}
	}
	trusted.broken = anyShare
	switch {
	case !trusted.narrowest.Holds(seen):
		trusted.broken, trusted.narrowest = trusted.narrowest, anyShare
		trusted.doubts = min(trusted.doubts+perBreak, 8*perBreak)
	case t.horizon == cue.Horizon:
		return
	case trusted.doubts > 0:
		trusted.doubts--
	}
	b := seen.With(t.shares.BandOver(site, way, keyset.Span{From: cue.Frontier, To: cue.Ahead}))
	if b.Least != load.All || trusted.doubts > perBreak {
		quarters := max(trusted.doubts, perBreak)/perBreak - 1
		b.Least, b.Most = (b.Least-b.Least/leeway)>>(2*quarters), b.Most+min(b.Most/leeway, load.All-b.Most)
	}
	trusted.present = b
	narrowest := &trusted.narrowest
	narrowest.Least, narrowest.Most = max(narrowest.Least, b.Least), min(narrowest.Most, b.Most)
}

func (t *Troupe) isDisappointed() bool {
	return slices.ContainsFunc(t.trusts, func(t trust) bool { return t.broken != anyShare })
}

// A sure draw needs no ticket for now.
type sure struct {
	load.Draw
	place int32
}

// A heap is a part of the pile. None of its draws comes after last.
type heap struct {
	count, last int32
	draws       [255]sure
}

// note takes a draw of an actor's. One that is sure has its version in the place of Answered.
func (p *part) note(place int32, d load.Draw) {
	if !d.Band().Holds(p.trustOf(d.Site, d.Way).present) {
		p.issue(place, d)
		return
	}
	if len(p.pile) == 0 || int(p.pile[len(p.pile)-1].count) == len(heap{}.draws) {
		h := takeSpare(&p.spareHeaps, len(p.actors)/len(heap{}.draws))
		h.count, h.last = 0, d.At
		p.pile = append(p.pile, h)
	}
	h := p.pile[len(p.pile)-1]
	d.Answered = uint8(p.versions[place])
	h.draws[h.count] = sure{d, place}
	h.count, h.last = h.count+1, max(h.last, d.At)
}

// catchUp drops the heaps that are final, and issues the tickets that a broken trust calls for.
func (p *part) catchUp() {
	broken, void := p.isDisappointed(), len(p.pile) > 4*p.piled+len(p.actors)/8+16
	if !broken && !void && p.horizon == p.cue.Horizon {
		return
	}
	all := p.pile
	p.pile = nil
	for _, h := range all {
		switch {
		case int64(h.last) < p.cue.Frontier:
		case !broken && !void:
			p.pile = append(p.pile, h)
			continue
		default:
			p.noteAgain(h)
		}
		p.spareHeaps = append(p.spareHeaps, h)
	}
	if broken || void {
		p.piled = len(p.pile)
	}
	if slices.ContainsFunc(p.trusts, func(t trust) bool { return t.broken.Least > t.present.Least }) {
		p.vouchAgain()
	}
}

func (p *part) noteAgain(h *heap) {
	for _, s := range h.draws[:h.count] {
		if int64(s.At) >= p.cue.Frontier && s.Answered == uint8(p.versions[s.place]) {
			p.note(s.place, s.Draw)
		}
	}
}

func (p *part) vouchAgain() {
	for place := range p.actors {
		for i := range p.actors[place].told {
			t := &p.actors[place].told[i]
			if trusted := p.trustOf(t.Site, t.Way); t.Answered != 0 && trusted.broken.Least > trusted.present.Least {
				p.tell(int32(place), t, p.watched[t.Site], 0)
			}
		}
	}
}

// vouch issues the ticket of a try that was taken to be answered, unless that is sure or it has one.
func (p *part) vouch(place int32, t *load.Tries, at int64, lot load.Share, again bool) {
	if trusted := p.trustOf(t.Site, t.Way); lot >= trusted.present.Least && (!again || lot < trusted.broken.Least) {
		p.issue(place, load.Draw{At: int32(at), Least: lot + 1, Most: load.All, Site: t.Site, Way: t.Way})
	}
}
