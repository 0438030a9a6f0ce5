package overload

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// Served is the Counter of the second pass. It counts the answers that the resolvers got, each in its own second and
// at its own site, and the floods that they sent. Check compares that with the capacity.
//
// Its sources of fetches have a Period, a Buffer, and the answering site as Home. They have TCPFrom if they
// were answered over TCP alone, and are Pinned unless another site may have answered in lasting overload.
type Served struct {
	*sample
	shares   *Shares
	calendar *Calendar
	count    *Count
}

// NewServed returns a Counter that adds to a count.
func NewServed(calendar *Calendar, shares *Shares, count *Count) *Served {
	return &Served{sample: &calendar.served, shares: shares, calendar: calendar, count: count}
}

// Demand implements Counter.
func (c *Served) Demand(m *Member, d *Demand, span keyset.Span) {
	for s, rate := range d.floods {
		c.rate(m, s, rate, span, floodPrecision(d.inNoCertainSecond(c.calendar, rate, span)))
	}
	for part := range d.withoutTCP(c.calendar, span) {
		c.rate(m, d.truncated(), d.Unanswered+d.Busy, part, precision{})
	}
	if d.Period == 0 || d.Loss == 0 {
		return
	}
	// Those who lose a reply ask again, in turn at another site and at home.
	var again [2]float64
	for try := 1; try < int(d.Tries); try++ {
		again[try%2] += power(d.loss(), int64(try))
	}
	for i, kind := range [...]sourceKind{floods, secondTries} {
		route := Route{Home: d.Home, Pinned: d.Pinned, Tries: 1, Buffer: d.Buffer}
		rate := rateOf(times(again[i], d.fetchRate(d.Restarts)))
		c.rate(m, source{Class: Class{Route: route}, kind: kind}, rate, span, precisionOf(int64(d.Period)))
	}
}

// fetchRate returns the fetches that one member makes in a second, if it restarts at random at some rate.
func (c *Class) fetchRate(restarts Rate) float64 {
	return restarts.perSecond() + between(c.Period, restarts) + between(c.Probes.Period, restarts)
}

func (c *Served) rate(m *Member, s source, rate Rate, span keyset.Span, p precision) {
	if rate <= 0 {
		return
	}
	s.candidate, s.last = m.candidate, m.last
	for part, weight := range c.weights(m, span, c.denser(rate)) {
		variance := rateOf(times(times(rate.perSecond(), rate.perSecond()), float64(weight-1)))
		c.count.raise(c.calendar, s, level{queries: rate, variance: variance}, weight, part, p)
	}
}

// Spell implements Counter.
func (c *Served) Spell(m *Member, s *Spell) {
	for part, weight := range c.weights(m, s.Span, -c.thinner(m, s.From)) {
		w := spellWriter{Served: c, member: m, spell: s, weight: weight}
		if part.From == s.From && s.Opening.Way != 0 {
			w.opening()
		}
		for _, run := range s.Runs {
			w.run(run, keyset.Span{From: part.From, To: min(part.To, s.Restart)})
		}
		part.From = max(part.From, s.Restart)
		if s.Period > 0 && part.From < part.To {
			w.lives(part)
		}
	}
}

// thinner caps the size of the count. Each time that a resolver's spells in a phase have doubled, half as many
// resolvers are counted. It returns how often that has happened.
func (c *Served) thinner(m *Member, at int64) int {
	const freeSpells = 12
	if at >= m.phaseEnd {
		m.spells, m.phaseEnd = 0, c.calendar.Phases[c.calendar.PhaseAt(at)].To
	}
	m.spells++
	return log2(m.spells / freeSpells)
}

// spellWriter enters a part of a spell.
type spellWriter struct {
	*Served
	member *Member
	spell  *Spell
	weight int64
}

func (w *spellWriter) source(a Answer, period int64) source {
	route := Route{Home: a.Site, Pinned: w.spell.Pinned || !a.Somewhere, Buffer: w.spell.Buffer}
	if a.Way == OverTCP {
		route.TCPFrom, route.Buffer = 1, 0
	}
	return source{Class: Class{Route: route, Period: int32(period)}, candidate: w.member.candidate, last: w.member.last}
}

func (w *spellWriter) add(a Answer, period int64, s series) {
	s.source = w.count.number(w.source(a, period))
	s.count, s.squares = w.weight, w.weight*w.weight
	w.count.addSeries(s)
}

// once is the Period of a series of one fetch.
const once = 1 << 29

func (w *spellWriter) opening() {
	s, answer := w.spell, w.spell.Opening.Answer
	if answer.Somewhere {
		answer = w.shares.answerer(&s.Route, s.From, s.Opening.Nth, w.member.key)
	}
	w.add(answer, once, series{first: int32(s.From), end: int32(s.From + 1)})
}

func (w *spellWriter) run(run Run, span keyset.Span) {
	run, some := run.within(span)
	if !some {
		return
	}
	last := run.End - 1 - (run.End-1-run.First)%run.Period
	if last == run.First {
		run.Period = once
	}
	w.add(run.Answer, run.Period, series{first: int32(run.First), end: int32(last + 1)})
}

// lives enters a time in which the resolver restarts again and again, and is always answered at once.
// The restarts of its shortest cycle, and what follows them, have their seconds. All else is a rate.
func (w *spellWriter) lives(span keyset.Span) {
	s, home := w.spell, Answer{Site: w.spell.Home, Way: OverUDP, Somewhere: true}
	var restarts, others Rate
	if s.Restarts.MeanGap > 0 {
		restarts = PerSecond / Rate(s.Restarts.MeanGap)
	}
	atRandom := func(share float64, span keyset.Span) {
		w.steady(home, rateOf(times(share, s.fetchRate(restarts+others)-others.perSecond())), span)
	}
	if len(s.Restarts.Cycles) == 0 {
		atRandom(1, span)
		return
	}
	shortest := slices.MinFunc(s.Restarts.Cycles, func(a, b population.Cycle) int {
		return cmp.Compare(a.Every, b.Every)
	})
	for _, cycle := range s.Restarts.Cycles {
		w.run(Run{Answer: home, First: cycle.First, Period: int64(everyOf(cycle)), End: span.To}, span)
		if cycle != shortest {
			others += PerSecond / Rate(cycle.Every)
		}
	}
	// One draw says for all turns how soon any other restart takes it out of step.
	life := shortest.Every
	if restarts+others > 0 {
		life = min(life, w.member.key.Exponential(1, int64(PerSecond/(restarts+others))))
	}
	first := min(shortest.From(span.From), span.To)
	atRandom(1, keyset.Span{From: span.From, To: first})
	atRandom(1-float64(life)/float64(shortest.Every), keyset.Span{From: first, To: span.To})
	w.turns(home, Probes{Period: s.Period, Jitter: s.Jitter}, shortest, life, keyset.Span{From: first, To: span.To})
	w.turns(home, s.Probes, shortest, life, keyset.Span{From: first, To: span.To})
}

// turns enters the fetches of one kind that follow each restart of a cycle. One draw of jitter stands for all.
func (w *spellWriter) turns(a Answer, rhythm Probes, cycle population.Cycle, life int64, span keyset.Span) {
	period, jitter := int64(rhythm.Period), int64(rhythm.Jitter)
	gap := period + jitter/2 - w.member.key.Below(2, jitter+1)
	if period > 0 && gap < min(life, span.To-span.From) {
		first := span.From + gap
		w.add(a, period, series{
			first: int32(first), end: int32(span.To), every: everyOf(cycle), life: int32(min(life-gap, once)),
		})
	}
}

// steady enters answers whose seconds are random.
func (w *spellWriter) steady(a Answer, rate Rate, span keyset.Span) {
	if rate > 0 && span.From < span.To {
		variance := rateOf(times(times(rate.perSecond(), rate.perSecond()), float64(w.weight-1)))
		p := precisionOf(int64(PerSecond / rate))
		w.count.raise(w.calendar, w.source(a, 0), level{queries: rate, variance: variance}, w.weight, span, p)
	}
}
