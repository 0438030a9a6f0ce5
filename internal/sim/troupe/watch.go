package troupe

import (
	"math"
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// Where a site is watched, a few tries become tickets. A flood or a longer series is told by its beginning and its end.

// A watch is what a troupe tells of one site to the second. Each list is in order, and its spans are apart.
type watch struct {
	// added is what the cue adds to all.
	all, added []keyset.Span
}

func (w *watch) follow(orders []keyset.Span, frontier int64) {
	w.all = endingAfter(w.all, frontier)
	w.added = keyset.Without(orders, w.all)
	if len(w.added) > 0 {
		w.all = keyset.Merge(append(w.all, w.added...))
	}
}

// over returns the spans from a line's on, leaving out what is before a second, and whether the first has all of it.
func (w *watch) over(l *line, from int64) (spans []keyset.Span, covers bool) {
	from = max(int64(l.First), from)
	spans = endingAfter(w.all, from)
	return spans, len(spans) > 0 && spans[0].From <= from && int64(l.Last) < spans[0].To
}

// hasNews reports whether the cue calls for a look at all the lines of a site.
func (t *Troupe) hasNews(site int) bool {
	return len(t.watches[site].added)+len(t.trusts[site].lowered) > 0
}

// review tells of the load in the spans that the cue adds, and issues the tickets that its drops call for.
func (p *part) review() {
	p.watchTickets()
	for site := range p.going {
		if p.hasNews(site) {
			p.reviewLines(site)
		}
	}
}

func (p *part) reviewLines(site int) {
	added, lowered := p.watches[site].added, p.trusts[site].lowered
	news, over := keyset.Span{From: keyset.Never, To: keyset.Always}, 0
	for _, span := range slices.Concat(added, lowered) {
		news = keyset.Span{From: min(news.From, span.From), To: max(news.To, span.To)}
	}
	going := &p.going[site]
	for number := range going.pieces {
		lines, count := going.piece(number), 0
		for i := range lines {
			l := &lines[i]
			p.picked[uint(count)%uint(len(p.picked))] = int32(i)
			count += oneIf(l.From(news.From) <= min(int64(l.Last), news.To-1))
			over += oneIf(int64(l.Last) < p.cue.Frontier)
		}
		var sum uint32
		for _, i := range p.picked[:count] {
			sum += uint32(p.editions[lines[i].place()]) + uint32(p.keys[lines[i].place()])
		}
		p.fetched += int32(sum)
		for _, i := range p.picked[:count] {
			if l := &lines[i]; p.stands(l) && !p.tellMore(l, added) {
				p.vouch(l, lowered, true)
			} else {
				l.Last = math.MinInt32
				over++
			}
		}
	}
	if 4*over > going.len() {
		p.weedGoing(site)
	}
}

// tellMore is tellLine for spans that the cue adds.
func (p *part) tellMore(l *line, added []keyset.Span) (done bool) {
	if !overlaps(l, added) {
		return false
	}
	_, covered := p.watches[l.Site].over(l, p.cue.Frontier)
	return p.tellLine(l, added, covered)
}

// tellLine does so in some spans, and reports whether that is the last that it needs.
func (p *part) tellLine(l *line, spans []keyset.Span, covered bool) (done bool) {
	p.found.Watched++
	done = covered && (l.Period == load.Flowing || !l.isTold() && p.isShort(l, true))
	if done && l.Period != load.Flowing {
		p.spell(l)
	} else if p.tellTries(&l.Tries, spans, 1) && !l.isTold() {
		l.owner |= toldBit
		p.addTold(l)
	}
	return done
}

func overlaps(l *line, spans []keyset.Span) bool {
	return len(spans) > 0 && int64(l.Last) >= spans[0].From && int64(l.First) < spans[len(spans)-1].To
}

// isShort reports whether a line's tries cost less as tickets.
func (p *part) isShort(l *line, watched bool) bool {
	return l.Period != load.Flowing && l.Last-l.First <= (p.fewAt(l.Site, watched)-1)*l.Period
}

// fewAt returns how many such a line has at most. Where they are watched, many would need a ticket anyway, while an
// overload lasts.
func (p *part) fewAt(site uint8, watched bool) int32 {
	const few, inOverload = 2, 8
	if watched && p.trusts[site].lasts {
		return int32(min(p.each, inOverload))
	}
	return few
}

// spell issues a ticket for each try of a line.
func (p *part) spell(l *line) {
	var lots load.Lots
	if l.Answered != 0 {
		lots = p.shares.Lots(p.keys[l.place()], l.Answered-1)
	}
	draws, aim := p.spelt[:0], load.Aim{Site: l.Site, Way: l.Way}
	for at := l.From(p.cue.Frontier); at <= int64(l.Last); at += int64(max(l.Period, 1)) {
		same := load.Band{Most: load.All}
		if l.Answered != 0 {
			same.Least = lots.Of(at) + 1
		}
		draws = append(draws, load.Draw{At: int32(at), Band: same, Weight: l.Weight, Aim: aim})
	}
	p.issue(l.place(), draws)
	p.spelt = draws
}

// tellTries adds those that lie in some spans so many times: -1 withdraws them. It reports whether there are any.
func (p *part) tellTries(t *load.Tries, spans []keyset.Span, sign load.Rate) (told bool) {
	const mostSingly = 3
	amount, period := sign*load.Rate(t.Weight), int64(max(t.Period, 1))
	for at := t.From(p.cue.Frontier); at <= int64(t.Last) && amount != 0; {
		spans = endingAfter(spans, at)
		if len(spans) == 0 {
			break
		}
		switch last := min(spans[0].To-1, int64(t.Last)); {
		case at < spans[0].From:
			at = t.From(spans[0].From)
			continue
		case t.Period == load.Flowing || last-at >= mostSingly*period && period <= longestPeriod:
			last -= int64(uint32(last-at) % uint32(period))
			figure := figureOf(t.Site, t.Way).every(t.Period)
			p.outbox.add(at, figure, amount)
			p.outbox.add(last, figure|ebb, -amount)
			at = last
		default:
			p.outbox.add(at, figureOf(t.Site, t.Way), amount)
		}
		at, told = at+period, true
	}
	return told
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
