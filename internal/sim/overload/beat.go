package overload

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/keyset"
)

// This file finds the throngs in a census. See throng.go.

// A keeper is some of a class who fetch at first, and again in each period before end. Its count is negative for
// those who leave a cycle of restarts.
type keeper struct {
	rhythm
	class, second, first, end, count int32
	// atOnce is the fetches that each makes in that second.
	atOnce int32
}

// perQuery is the unit of the sums here. They are integers, so that those who leave take away what they brought.
const perQuery = 16

// findOutlets returns those of every site, with their throngs.
func (s *solver) findOutlets() []outlet {
	keepers := make([][]keeper, len(s.sites))
	keep := func(k keeper) {
		if home := s.classes[k.class].Home; k.period > 0 && k.end > k.first && k.count != 0 {
			k.second %= k.period
			keepers[home] = append(keepers[home], k)
		}
	}
	for _, singles := range [...][]single{s.input.singles, s.input.sparse} {
		for _, one := range singles {
			number, r := one.kind>>roleBits, role(one.kind%(1<<roleBits))
			c := s.classes[number]
			kept := rhythm{period: c.keptPeriod(r)}
			keep(keeper{kept, number, one.first, one.first, one.end, one.count, c.fetchesAtOnce(r)})
		}
	}
	for _, change := range s.input.cycles {
		s.classes[change.source].keepCycle(change, keep)
	}
	found := make([][]outlet, len(s.sites))
	parallel.For(len(found), func(home int) {
		slices.SortFunc(keepers[home], func(a, b keeper) int {
			return cmp.Or(a.compare(b.rhythm), int(a.second-b.second))
		})
		found[home] = s.outletsOf(uint8(home))
		for i := range found[home] {
			s.fillOutlet(&found[home][i], keepers[home])
		}
	})
	return slices.Concat(found...)
}

// keptPeriod returns that of a series which keeps its second, or else zero.
func (c *class) keptPeriod(r role) int32 {
	switch {
	case r == besideProbes:
		return c.Probes.Period
	case c.Period == once, r == afterStart && c.Jitter > 0:
		return 0
	}
	return c.Period
}

// fetchesAtOnce is two if a series also stands for probes, and those meet its regular fetches.
func (c *class) fetchesAtOnce(r role) int32 {
	p := c.Probes
	exact := r == afterStart && p.Period > 0 && p.Jitter == 0
	return 1 + bit(exact && max(c.Period, p.Period)%min(c.Period, p.Period) == 0)
}

// keepCycle tells of the beats of a change in a cycle of restarts. Where each turn moves the beat, it does so alike for
// all with one gap, so they keep that of the plan's first turn. Those who join later also count where they join.
func (c *class) keepCycle(change series, keep func(keeper)) {
	period, drawn := min(c.keptPeriod(afterStart), change.every), change.role == afterDrawnGap
	k := keeper{
		rhythm: rhythm{period: change.every}, class: change.source, second: change.first % change.every,
		first: change.first, end: endless, count: int32(change.count), atOnce: c.fetchesAtOnce(afterStart),
	}
	first := k
	first.count, first.second = max(k.count, 0), change.first
	switch {
	case period > 0 && change.every%period == 0:
		k.period = period
	case period > 0 && 2*change.every%period == 0:
		k.period = period / 2
	case period > 0:
		moved := k
		moved.rhythm = rhythm{period: period, movedBy: change.every}
		if !drawn {
			keep(moved)
		}
		if !drawn && moved.odd() { // That adds to all others as it is.
			return
		}
		moved.movedBy = 0
		keep(moved)
		if change.first >= change.every {
			first.period, first.end = period, change.first+change.every
			keep(first)
		}
	}
	k.byChance = drawn && k.period == change.every && k.odd()
	keep(k)
	if period == 0 || !inWholeMinutes(period) { // Its start must still add to those of others in that second.
		first.period, first.end = neverAgain, change.first+1
		keep(first)
	}
}

// neverAgain is a period of whole minutes that is longer than any plan.
const neverAgain = 60 << 23

// outletsOf returns a site's, in the order of their kinds and buffers.
func (s *solver) outletsOf(home uint8) []outlet {
	outlets := []outlet{{home: home, kind: atHome}, {home: home, kind: leaving}}
	largest := slices.MaxFunc(s.calendar.Sets, func(a, b keyset.KeySet) int { return a.Bytes - b.Bytes }).Bytes
	var buffers []int32
	for _, r := range s.routes {
		if r.Home == home && r.Buffer > 0 && int(r.Buffer) < largest {
			buffers = append(buffers, r.Buffer)
		}
	}
	slices.Sort(buffers)
	for _, buffer := range slices.Compact(buffers) {
		outlets = append(outlets, outlet{home: home, kind: truncated, buffer: buffer})
	}
	return outlets
}

// tries returns how many of them one fetch of a class sends through an outlet, in perQuery.
func (o *outlet) tries(c *class) int64 {
	if c.route == nil {
		return 0
	}
	tries, fragmented := c.route.triesWhenAnswered(), float64(bit(c.Fragmented > 0))
	switch o.kind {
	case atHome:
		tries += fragmented
	case leaving:
		tries = times(times(tries, c.loss()/(1+c.loss()))+fragmented, float64(bit(!c.Pinned)))
	case truncated:
		tries = times(tries, float64(bit(c.Buffer > 0 && c.Buffer <= o.buffer)))
	}
	return roundedUp(times(tries, perQuery))
}

// fillOutlet does so from its site's keepers, which are in the order of their beats.
func (s *solver) fillOutlet(o *outlet, keepers []keeper) {
	tries := make([]int64, len(s.classes))
	for i, c := range s.classes {
		tries[i] = o.tries(c)
	}
	weight := s.calendar.census.weight(int(o.home))
	minutes := newMinutes(s.calendar)
	var changes []beatChange
	for len(keepers) > 0 {
		r, known := keepers[0].rhythm, len(o.throngs)
		alike := keepers[:sort.Search(len(keepers), func(i int) bool { return keepers[i].rhythm != r })]
		least := fewestInSurge * int32(weight)
		if r.odd() && !r.byChance { // There may be any number of such rhythms, so no room would do for the few.
			least = 1
		}
		for i, k := range alike {
			if queries := k.queries(tries); queries != 0 {
				changes = append(changes, beatChange{k.first, k.count, queries}, beatChange{k.end, -k.count, -queries})
				minutes.add(&k, queries)
			}
			if i+1 == len(alike) || alike[i+1].second != k.second {
				o.throngs = appendThrongs(o.throngs, changes, len(o.rhythms), least)
				changes = changes[:0]
			}
		}
		if len(o.throngs) > known {
			o.rhythms = append(o.rhythms, keptRhythm{r, s.calendar.meanRates(alike, tries)})
		}
		keepers = keepers[len(alike):]
	}
	slices.SortFunc(o.throngs, func(a, b throng) int { return cmp.Compare(a.From, b.From) })
	o.onTheMinute, o.periodsSince = minutes.excess(weight), minutes.since()
}

// queries returns those of one of its seconds, given the tries of each class.
func (k *keeper) queries(tries []int64) int64 {
	return int64(k.count) * int64(k.atOnce) * tries[k.class]
}

// meanRates returns for each bin the queries in a second of some keepers, who have one period.
func (c *Calendar) meanRates(keepers []keeper, tries []int64) []float32 {
	// Each change counts for the rest of its own bin, and then for whole ones.
	changes := make([]struct{ inPart, whole int64 }, len(c.edges))
	change := func(at int32, queries int64) {
		if int64(at) < c.End {
			bin := c.bin(int64(at))
			changes[bin].inPart += queries * (c.edges[bin+1] - int64(at))
			changes[bin+1].whole += queries
		}
	}
	for _, k := range keepers {
		change(k.first, k.queries(tries))
		change(k.end, -k.queries(tries))
	}
	rates := make([]float32, len(c.edges)-1)
	var whole int64
	for bin := range rates {
		whole += changes[bin].whole
		queries := whole + changes[bin].inPart/(c.edges[bin+1]-c.edges[bin])
		rates[bin] = float32(float64(max(queries, 0)) / float64(perQuery*int64(keepers[0].period)))
	}
	return rates
}

// A beatChange is some resolvers who take up a beat or leave it, and their queries.
type beatChange struct {
	at, resolvers int32
	queries       int64
}

// appendThrongs adds those of one beat that have at least some resolvers. One that dwindles keeps its size until a
// quarter have left.
func appendThrongs(found []throng, changes []beatChange, rhythm int, least int32) []throng {
	slices.SortFunc(changes, func(a, b beatChange) int { return cmp.Compare(a.at, b.at) })
	var present throng
	var sum beatChange
	for i, c := range changes {
		sum.resolvers, sum.queries = sum.resolvers+c.resolvers, sum.queries+c.queries
		size := float64(sum.queries*int64(bit(sum.resolvers >= least))) / perQuery
		if i+1 < len(changes) && changes[i+1].at == c.at || size <= present.size && size > times(present.size, 0.75) {
			continue
		}
		present.To = int64(c.at)
		if present.size > 0 {
			found = append(found, present)
		}
		present = throng{keyset.Span{From: int64(c.at)}, rhythm, size}
	}
	return found
}

// minutes counts the keepers whose period is whole minutes by their second in the minute, for each bin of a calendar.
type minutes struct {
	calendar *Calendar
	// changes is nil without any. firsts holds when each such period is first kept.
	changes [][input.Minute]int64
	firsts  map[int32]int64
}

func newMinutes(c *Calendar) *minutes { return &minutes{calendar: c, firsts: map[int32]int64{}} }

func inWholeMinutes(period int32) bool { return int64(period)%input.Minute == 0 }

// add counts a keeper in every bin that it touches.
func (m *minutes) add(k *keeper, queries int64) {
	first := int64(k.first)
	if k.odd() || k.movedBy > 0 || first >= m.calendar.End {
		return
	}
	if m.changes == nil {
		m.changes = make([][input.Minute]int64, len(m.calendar.edges)+1)
	}
	if since, known := m.firsts[k.period]; !known || first < since {
		m.firsts[k.period] = first
	}
	m.changes[m.calendar.bin(first)+int(bit(queries < 0))][int64(k.second)%input.Minute] += queries
	if int64(k.end) < m.calendar.End {
		m.changes[m.calendar.bin(int64(k.end)-1)+1][int64(k.second)%input.Minute] -= queries
	}
}

// excess returns for each bin how far its fullest second is above the mean, or zero if chance explains that.
func (m *minutes) excess(weight float64) []float32 {
	found := make([]float32, len(m.changes))
	var counts [input.Minute]int64
	for bin := range m.changes {
		var all int64
		for second, change := range m.changes[bin] {
			counts[second] += change
			all += counts[second]
		}
		most := slices.Max(counts[:])
		mean := float64(all-most) / float64(perQuery*(input.Minute-1))
		if above := times(float64(most), 1.0/perQuery); above > mostByChance(max(mean, 1), weight) {
			found[bin] = float32(math.Ceil(above - mean))
		}
	}
	return found
}

func (m *minutes) since() (times []int64) {
	for _, first := range m.firsts {
		times = append(times, first)
	}
	slices.Sort(times)
	return times
}
