package troupe

import (
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// Where a site is watched, its floods are told at once. Its series are spelled out as tickets, but only a little ahead,
// since a short TTL makes very many.

// A watch is what a troupe tells of one site to the second. Each list is in order, and its spans are apart.
type watch struct {
	// spelled is the part of all that has tickets.
	all, spelled []keyset.Span
	// added and toSpell are what the cue adds to each.
	added, toSpell []keyset.Span
}

// follow takes in a cue's orders, and spells all before a second.
func (w *watch) follow(orders []keyset.Span, frontier, until int64) {
	w.all, w.spelled = endingAfter(w.all, frontier), endingAfter(w.spelled, frontier)
	w.added, w.toSpell = keyset.Without(orders, w.all), nil
	if len(w.added) > 0 {
		w.all = keyset.Merge(append(w.all, w.added...))
	}
	spelled := keyset.Without(w.all, []keyset.Span{{From: until, To: keyset.Never}})
	w.toSpell, w.spelled = keyset.Without(spelled, w.spelled), spelled
}

func (w watch) grows() bool { return len(w.added)+len(w.toSpell) > 0 }

// watch tells of the load in the spans that the cue adds.
func (p *part) watch() {
	p.watchTickets()
	for site := range p.watches {
		w := &p.watches[site]
		if !w.grows() {
			continue
		}
		going := p.going[site]
		for i := 0; i < len(going); i++ {
			l := &going[i]
			stands := p.stands(l)
			if stands && l.Period == load.Flowing {
				p.found.Watched += p.pour(l, w.added)
			} else if stands {
				p.found.Watched += p.spell(l, w.toSpell)
			}
			if !stands || p.isDone(l) {
				*l, going = going[len(going)-1], going[:len(going)-1]
				i--
			}
		}
		p.going[site] = going
	}
}

// isDone reports whether nothing is left of a line to tell or to bound.
func (t *Troupe) isDone(l *line) bool {
	if l.Period == load.Flowing {
		return t.covers(t.watches[l.Site].all, l)
	}
	return t.covers(t.watches[l.Site].spelled, l)
}

func (t *Troupe) covers(spans []keyset.Span, l *line) bool {
	return len(spans) > 0 && spans[0].From <= max(int64(l.First), t.cue.Frontier) && int64(l.Last) < spans[0].To
}

// spell issues a ticket for each try of a series that lies in some spans, and returns their number.
func (p *part) spell(l *line, spans []keyset.Span) (tries int) {
	if len(spans) == 0 || int64(l.Last) < spans[0].From || int64(l.First) >= spans[len(spans)-1].To {
		return 0
	}
	d := load.Draw{Most: load.All, Weight: l.Weight, Site: l.Site, Way: l.Way}
	var lots load.Lots
	for at := l.From(max(spans[0].From, p.cue.Frontier)); at <= int64(l.Last); {
		spans = endingAfter(spans, at)
		if len(spans) == 0 {
			break
		}
		if at < spans[0].From {
			at = l.From(spans[0].From)
			continue
		}
		if l.Answered != 0 {
			if tries == 0 {
				lots = p.shares.Lots(p.keys[l.place], l.Answered-1)
			}
			d.Least = lots.Of(at) + 1
		}
		d.At = int32(at)
		p.issue(l.place, &d)
		at += int64(max(l.Period, 1))
		tries++
	}
	return tries
}

// poured holds the floods that the leader has been told of, and apart from them their actors' places.
type poured struct {
	lines  []line
	places []int32
}

// pour tells of a flood in some spans, and returns in how many it flows.
func (p *part) pour(l *line, spans []keyset.Span) int {
	flows := p.tellFlood(&l.Tries, spans, 1)
	if all := &p.poured; flows > 0 && !l.poured {
		if len(all.lines) == cap(all.lines) {
			all.dropBefore(p.cue.Frontier)
		}
		l.poured = true
		all.lines, all.places = append(all.lines, *l), append(all.places, l.place)
	}
	return flows
}

// dropBefore does so with those that have ended, and leaves room for as many more as are left.
func (all *poured) dropBefore(second int64) {
	all.lines = slices.DeleteFunc(all.lines, func(l line) bool { return int64(l.Last) < second })
	all.lines, all.places = slices.Grow(all.lines, len(all.lines)+1), all.places[:len(all.lines)]
	for i := range all.lines {
		all.places[i] = all.lines[i].place
	}
}

// withdrawFloods does so with those of the actors that this round has played again.
func (p *part) withdrawFloods() {
	all := &p.poured
	for i := len(all.places) - 1; i >= 0 && p.voided == p.round; i-- {
		if l := &all.lines[i]; p.versions[all.places[i]] == p.round && l.version != p.round {
			p.tellFlood(&l.Tries, p.watches[l.Site].all, -1)
			last := len(all.places) - 1
			*l, all.places[i] = all.lines[last], all.places[last]
			all.lines, all.places = all.lines[:last], all.places[:last]
		}
	}
}

// tellFlood adds one so many times in some spans: -1 withdraws it.
func (p *part) tellFlood(t *load.Tries, spans []keyset.Span, sign load.Rate) (flows int) {
	from := max(int64(t.First), p.cue.Frontier)
	of, amount := uint8(t.Way-1), sign*load.Rate(t.Weight)
	for _, span := range endingAfter(spans, from) {
		if max(span.From, from) > int64(t.Last) {
			break
		}
		p.outbox.add(max(span.From, from), t.Site, of+Floods, amount)
		p.outbox.add(min(span.To-1, int64(t.Last)), t.Site, of+Ebb, -amount)
		flows++
	}
	return flows
}

// endingAfter returns those of some spans that do so.
func endingAfter(spans []keyset.Span, second int64) []keyset.Span {
	for step := 1; len(spans) > 0 && spans[0].To <= second; step *= 2 {
		for step > len(spans) || spans[step-1].To > second {
			step /= 2
		}
		spans = spans[step:]
	}
	return spans
}
