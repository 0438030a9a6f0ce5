package overload

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// A lane is one transport of one site, as Check follows it through a season.
type lane struct {
	calendar  *Calendar
	shares    *Shares
	site      int
	transport keyset.Transport
	candidate uint8
	sources   []source
	// series, which are the site's, and changes are those that are still to come, in order of time.
	series  []series
	changes []sourceChange

	// capacity holds throughout the present stretch, and so does parts: how much of each source's load comes here.
	// That is the same in all stretches whose sites serve alike, and partsAt holds it by their place in the shares.
	capacity int64
	parts    []float64
	partsAt  map[int][]float64
	levels   []level
	// singles holds the stretch's series of one fetch, and active the others, of which some may be over.
	singles, active []*series
	// folds bounds the active series. ending holds those that they are to lose at each multiple of longestBin.
	// They have lost those before ended.
	ending [][]*series
	ended  int64
	folds  map[rhythm]*fold

	stretch *stretch
}

// enter begins a stretch, in which the phase, the lane's capacity, and all outages and sizes of reply stay the same.
func (l *lane) enter(from int64) keyset.Span {
	t := l.calendar
	to := min(from-from%longestBin+longestBin, t.Phases[t.PhaseAt(from)].To)
	var until int64
	l.capacity, until = t.Sites[l.site].CapacityAt(l.transport, from)
	var row Row
	t.Ample.At(from, &row)
	l.parts = l.partsAt[row.place]
	if l.parts == nil {
		l.findParts(&row)
	}
	return keyset.Span{From: from, To: min(to, until, row.Until)}
}

func (l *lane) findParts(row *Row) {
	if l.partsAt == nil {
		l.partsAt = map[int][]float64{}
	}
	l.parts = make([]float64, len(l.sources))
	l.partsAt[row.place] = l.parts
	traffic := newTraffic(len(l.calendar.Sites))
	for i := range l.sources {
		l.parts[i] = l.partOf(&l.sources[i], row, traffic)
	}
}

// counts reports whether a source is the candidate that the lane is about, or the last of a resolver that has fewer.
func (l *lane) counts(s *source) bool {
	return s.candidate == l.candidate || s.last && s.candidate < l.candidate
}

func (l *lane) partOf(s *source, row *Row, t *traffic) float64 {
	if !l.counts(s) {
		return 0
	}
	if s.kind != fetches {
		t.begin(row)
		t.flood(s, 1)
		t.spread()
		return t.offered[l.site][l.transport]
	}
	way := s.Way(1, int(row.services[l.site].bytes))
	if int(s.Home) != l.site || way&(1<<l.transport) == 0 || row.Share(l.site, way) == Out {
		return 0
	}
	return 1
}

// admit brings the series up to date.
func (l *lane) admit(span keyset.Span) {
	if l.ending == nil {
		l.ending = make([][]*series, l.calendar.End/longestBin+2)
	}
	for ; l.ended*longestBin <= span.From; l.ended++ {
		for _, s := range l.ending[l.ended] {
			l.fold(s, -1)
		}
		l.ending[l.ended] = nil
	}
	l.singles = l.singles[:0]
	for ; len(l.series) > 0 && int64(l.series[0].first) < span.To; l.series = l.series[1:] {
		s := &l.series[0]
		switch from := &l.sources[s.source]; {
		case int64(s.end) <= span.From || !l.counts(from):
		case from.Period == once && s.every == 0:
			if l.parts[s.source] != 0 && span.Contains(int64(s.first)) {
				l.singles = append(l.singles, s)
			}
		default:
			bin := min(int64(s.end), l.calendar.End)/longestBin + 1
			l.active, l.ending[bin] = append(l.active, s), append(l.ending[bin], s)
			l.fold(s, 1)
		}
	}
}

// rhythm is what the series in one fold have in common.
type rhythm struct{ period, every, buffer int32 }

// A fold holds the active series of one rhythm by their second in its period. Those in different seconds never meet.
type fold struct {
	counts map[int32]int64
	// most is at least the highest count, and exactly that unless stale is set.
	most  int64
	stale bool
	// source is one of those whose series it holds.
	source int32
}

func (l *lane) fold(s *series, sign int64) {
	from := &l.sources[s.source]
	key, second := rhythm{from.Period, s.every, from.Buffer - int32(from.TCPFrom)}, s.first
	if s.every != 0 {
		second %= s.every
	}
	second %= from.Period
	r := l.folds[key]
	if r == nil {
		if l.folds == nil {
			l.folds = map[rhythm]*fold{}
		}
		r = &fold{counts: map[int32]int64{}, source: s.source}
		l.folds[key] = r
	}
	count := r.counts[second] + sign*s.count
	r.most, r.stale = max(r.most, count), r.stale || count-sign*s.count == r.most && sign < 0
	r.counts[second] = count
	if count == 0 {
		delete(r.counts, second)
	}
	if len(r.counts) == 0 {
		delete(l.folds, key)
	}
}

// bound returns at least the most that is served in any second of the stretch.
func (l *lane) bound(steps []step) float64 {
	var rates float64
	for _, s := range steps {
		rates = max(rates, s.answered+s.somewhere+s.flood)
	}
	var most, together int64
	for i, s := range l.singles {
		if i > 0 && l.singles[i-1].first != s.first {
			together = 0
		}
		together += s.count
		most = max(most, together)
	}
	rates += float64(most)
	if sum := rates + l.foldsBound(); sum <= float64(l.capacity) {
		return sum
	}
	for _, r := range l.folds {
		if r.stale {
			r.most, r.stale = 0, false
			for _, count := range r.counts {
				r.most = max(r.most, count)
			}
		}
	}
	return rates + l.foldsBound()
}

func (l *lane) foldsBound() float64 {
	var sum int64
	for key, r := range l.folds {
		switch {
		case l.parts[r.source] == 0:
		case key.every%key.period != 0: // Those who have begun the next turn can meet those who have not.
			sum += 2 * r.most
		default:
			sum += r.most
		}
	}
	return float64(sum)
}

// A step is the lane's levels from a second on.
type step struct {
	from int64
	// answered came from this site, and somewhere from here or another. Of the flood only a share is served.
	answered, somewhere, flood float64
	// lasting is the variance of the answers, and floodLasting of the flood.
	lasting, floodLasting float64
}

func (l *lane) addTo(s *step, source int32, by level) {
	rate, variance := times(l.parts[source], by.queries.perSecond()), times(l.parts[source], by.variance.perSecond())
	switch from := &l.sources[source]; {
	case from.kind != fetches:
		s.flood, s.floodLasting = s.flood+rate, s.floodLasting+variance
	case from.Pinned:
		s.answered, s.lasting = s.answered+rate, s.lasting+variance
	default:
		s.somewhere, s.lasting = s.somewhere+rate, s.lasting+variance
	}
}

// steps takes the levels through a stretch.
func (l *lane) steps(span keyset.Span) []step {
	steps := []step{{from: span.From}}
	for i, part := range l.parts {
		if part != 0 && l.levels[i] != (level{}) {
			l.addTo(&steps[0], int32(i), l.levels[i])
		}
	}
	for ; len(l.changes) > 0 && int64(l.changes[0].at) < span.To; l.changes = l.changes[1:] {
		c := &l.changes[0]
		l.levels[c.source] = l.levels[c.source].plus(c.level)
		if l.parts[c.source] == 0 {
			continue
		}
		if last := steps[len(steps)-1]; int64(c.at) > last.from {
			last.from = int64(c.at)
			steps = append(steps, last)
		}
		l.addTo(&steps[len(steps)-1], c.source, c.level)
	}
	return steps
}

// unroll enters what was served in the lane's stretch.
func (l *lane) unroll(span keyset.Span, steps []step) {
	l.active = slices.DeleteFunc(l.active, func(s *series) bool { return int64(s.end) <= span.From })
	l.findLoads(span, steps)
	l.stretch.begin(span, l.capacity)
	l.addAll(span, false)
	l.stretch.settleHomes()
	l.addAll(span, true)
}

// addAll adds the fetches of the series that are pinned, or of the others.
func (l *lane) addAll(span keyset.Span, pinned bool) {
	for _, s := range l.singles {
		if l.sources[s.source].Pinned == pinned {
			l.stretch.add(int64(s.first), int64(s.first)+1, once, s.fetched())
		}
	}
	for _, s := range l.active {
		if l.parts[s.source] != 0 && l.sources[s.source].Pinned == pinned {
			l.addSeries(span, s)
		}
	}
}

func (s *series) fetched() fetched { return fetched{float64(s.count), float64(s.squares)} }

func (l *lane) findLoads(span keyset.Span, steps []step) {
	somewhere, pinned := l.lastingOfSeries(span)
	l.stretch.loads = l.stretch.loads[:0]
	var row Row
	for at := span.From; at < span.To; {
		l.shares.At(at, &row)
		home, served := l.homePart(&row), row.services[l.site].shares[l.transport].chance()
		if l.transport == keyset.TCP {
			served = times(served, row.services[l.site].shares[keyset.UDP].chance())
		}
		for end := min(row.Until, span.To); at < end; {
			for len(steps) > 1 && steps[1].from <= at {
				steps = steps[1:]
			}
			s := &steps[0]
			l.stretch.loads = append(l.stretch.loads, steadyLoad{
				from: at, home: home, rate: s.answered + times(home, s.somewhere) + times(served, s.flood),
				lasting: pinned + max(times(home, somewhere)+s.lasting+times(times(served, served), s.floodLasting), 0),
			})
			at = end
			if len(steps) > 1 {
				at = min(end, steps[1].from)
			}
		}
	}
}

// lastingOfSeries returns the variance that comes of sampling the series that recur within a window:
// of those that another site may have answered, and of those that are pinned.
func (l *lane) lastingOfSeries(span keyset.Span) (somewhere, pinned float64) {
	var lasting [2]float64
	for _, s := range l.active {
		from := &l.sources[s.source]
		period := int64(from.Period)
		if l.parts[s.source] != 0 && period < longestWindow && int64(s.first)+period < min(int64(s.end), span.To) {
			lasting[bit(from.Pinned)] += float64(s.squares-s.count) / float64(period*period)
		}
	}
	return lasting[0], lasting[1]
}

// homePart returns how many of the answers that may have come from any site came from this one. Tries alternate
// between here and elsewhere. It does not follow the others to their sites, so it errs towards silence.
func (l *lane) homePart(row *Row) float64 {
	if !row.lasts() {
		return 1
	}
	route := Route{Home: uint8(l.site), Tries: 2}
	if l.transport == keyset.TCP || row.services[l.site].shares[keyset.TCP] != All {
		route.Buffer = 1
	}
	here, elsewhere := row.chance(&route, 0), row.chance(&route, 1)
	if total, _ := row.elsewhere(&route, 1, route.Way(1, int(row.services[l.site].bytes))); total == 0 || here == 1 {
		return 1
	}
	return here / max(here+times(1-here, elsewhere), 0x1p-40)
}

func (l *lane) addSeries(span keyset.Span, s *series) {
	from := &l.sources[s.source]
	period, end := int64(from.Period), min(int64(s.end), span.To)
	every, life := int64(s.every), int64(s.life)
	if every == 0 {
		every, life = once, once
	}
	first := int64(s.first)
	for turn := first + max(span.From-first, 0)/every*every; turn < end; turn += every {
		cycle := population.Cycle{First: turn, Every: period}
		l.stretch.add(cycle.From(span.From), min(turn+life, end), period, s.fetched())
	}
}
