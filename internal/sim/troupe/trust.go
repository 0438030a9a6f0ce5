package troupe

import (
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// The tries of a line are taken to be answered. One needs a ticket only if its page may have a share below its lot.

// A trust is how low a site's shares may be in each page, from the frontier's on.
type trust struct {
	// Later pages than those of floors are trusted to drop nothing.
	floors []floor
	first  int64
	// doubted holds the pages that are not, and lowered those whose floor the cue has lowered.
	doubted, lowered []keyset.Span
	// lasts is set if the site is guessed to be overloaded for a good while.
	lasts bool
}

// A floor is that of each transport, with the cue and before it.
type floor struct{ is, was [keyset.Transports]load.Share }

var noDrops = floor{[...]load.Share{load.All, load.All}, [...]load.Share{load.All, load.All}}

// distrust lowers the floors that the cue's shares are below. Each time costs a look at all of a site's lines, so it
// then also lowers those that its guesses are below.
func (t *Troupe) distrust() {
	cue := &t.cue
	for site := range t.trusts {
		trusted, guess := &t.trusts[site], &cue.Sites[site].Guess
		trusted.pass(cue.Frontier)
		t.lower(site, cue.Frontier, cue.Window)
		trusted.lasts = guess.To-guess.From > t.ttl
		if len(trusted.lowered) == 0 {
			continue
		}
		t.lower(site, cue.Window, min(cue.Foresight(t.ttl), cue.Wary))
		trusted.lowered = keyset.Merge(trusted.lowered)
		trusted.doubted = keyset.Merge(append(trusted.doubted, trusted.lowered...))
	}
}

// lower does so for a site's pages, from one second up to another.
func (t *Troupe) lower(site int, from, to int64) {
	for at := from; at < to; at = at | (load.PageSeconds - 1) + 1 {
		for transport := range keyset.Transports {
			t.trusts[site].allow(pageOf(at), transport, t.shares.BandAt(site, 1<<transport, at).Least)
		}
	}
}

// pass readies the trust for a cue with some frontier.
func (t *trust) pass(frontier int64) {
	for _, span := range t.lowered {
		for page := pageOf(span.From); page < pageOf(span.To); page++ {
			t.floors[page-t.first].was = t.floors[page-t.first].is
		}
	}
	if len(t.floors) > 0 {
		t.floors = t.floors[min(pageOf(frontier)-t.first, int64(len(t.floors))):]
	}
	t.first, t.lowered = pageOf(frontier), t.lowered[:0]
	t.doubted = endingAfter(t.doubted, frontier)
}

// floorBelow leaves a share some leeway.
func floorBelow(share load.Share) load.Share {
	return share - min((load.All-share)/2+load.All/32, share)
}

// AtRisk returns how many of a page's tries need a ticket, given its least share.
func AtRisk(tries load.Rate, least load.Share) load.Rate {
	return (load.All - floorBelow(least)).Of(max(tries, 0))
}

// allow lowers a floor that is above a share.
func (t *trust) allow(page int64, transport keyset.Transport, share load.Share) {
	place := int(page - t.first)
	if share == load.All {
		return
	}
	t.floors = append(t.floors, slices.Repeat([]floor{noDrops}, max(place+1-len(t.floors), 0))...)
	if f := &t.floors[place].is[transport]; share < *f {
		*f = floorBelow(share)
		t.lowered = append(t.lowered, keyset.Span{From: page << load.PageBits, To: (page + 1) << load.PageBits})
	}
}

// vouch issues a ticket for each try of a line, in some spans, whose lot is not below the floor. If it does so again,
// it leaves out those that were not before either.
func (p *part) vouch(l *line, spans []keyset.Span, again bool) {
	if l.Answered == 0 || !overlaps(l, spans) {
		return
	}
	trusted, lots := &p.trusts[l.Site], load.Lots{}
	for at := l.From(max(spans[0].From, p.cue.Frontier)); at <= int64(l.Last); {
		spans = endingAfter(spans, at)
		if len(spans) == 0 {
			return
		}
		if at < spans[0].From {
			at = l.From(spans[0].From)
			continue
		}
		if lots == (load.Lots{}) {
			lots = p.shares.Lots(p.keys[l.place()], l.Answered-1)
		}
		f, lot := &trusted.floors[pageOf(at)-trusted.first], lots.Of(at)
		if lot >= l.Way.Share(f.is) && (!again || lot < l.Way.Share(f.was)) {
			won := load.Band{Least: lot + 1, Most: load.All}
			p.issue(l.place(), []load.Draw{{At: int32(at), Band: won, Aim: load.Aim{Site: l.Site, Way: l.Way}}})
			p.found.Watched++
		}
		at += int64(max(l.Period, 1))
	}
}
