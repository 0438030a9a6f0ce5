package overload

import (
	"cmp"
	"math"
	"slices"

	"halvard.example/rollcall/keyset"
)

// A surge is series of the census that begin closer together than chance would have them. Each becomes a cohort.
// All other series are left to the pool. This file finds the surges, block by block, as the solver comes to them.

// surges is a solver's place in its input.
type surges struct {
	sources []source
	// singles holds those of the blocks to come. All before the second begun have been looked at.
	singles []single
	begun   int64
	windows agenda[*window]
	// cycling is set once a short cycle has made a surge.
	cycling bool
	// seconds and members are room for the work on one block.
	seconds [blockSeconds]int64
	members []single
}

// beginSurges makes cohorts of the surges that come before a horizon, or up to the first. It returns when that begins.
// It looks no further, since what stands out depends on the levels.
func (s *solver) beginSurges(horizon int64) int64 {
	for u := &s.surges; ; {
		next := u.windows.next()
		if len(u.singles) > 0 && u.begun < s.phase.To {
			next = min(next, max(int64(u.singles[0].first)/blockSeconds*blockSeconds, u.begun))
		}
		switch {
		case next >= horizon || next > s.due.next():
			return min(horizon, s.due.next())
		case next == u.windows.next():
			s.turn(u.windows.take(), next)
		default:
			s.beginSingles(next)
		}
	}
}

// beginSingles makes cohorts of the surges in the rest of a block, as far as the present phase goes.
func (s *solver) beginSingles(from int64) {
	u, n := &s.surges, 0
	var totals [maxSites]int64
	end := from - from%blockSeconds + blockSeconds
	block := keyset.Span{From: max(from, s.phase.From), To: min(end, s.phase.To)}
	for ; n < len(u.singles) && int64(u.singles[n].first) < end; n++ {
		if one := u.singles[n]; block.Contains(int64(one.first)) {
			totals[u.sources[one.kind>>roleBits].Home] += int64(one.count)
		}
	}
	for site := range s.sites {
		if s.crowds(site, float64(totals[site]), 1, 0) {
			s.beginSinglesAt(site, block, u.singles[:n])
		}
	}
	u.begun = block.To
	if block.To == end {
		u.singles = u.singles[n:]
	}
}

func (s *solver) beginSinglesAt(site int, block keyset.Span, all []single) {
	u := &s.surges
	u.members = u.members[:0]
	clear(u.seconds[:])
	for _, one := range all {
		if int(u.sources[one.kind>>roleBits].Home) == site && block.Contains(int64(one.first)) {
			u.members = append(u.members, one)
			u.seconds[int64(one.first)-block.From] += int64(one.count)
		}
	}
	spans := s.findSurges(nil, site, u.seconds[:block.To-block.From], block.From, 0)
	if len(spans) == 0 {
		return
	}
	// Each member's first becomes the place of its surge, or -1, so that sorting brings each cohort together.
	var surgeOf [blockSeconds]int32
	for i, span := range spans {
		for at := span.From; at < span.To; at++ {
			surgeOf[at-block.From] = int32(i + 1)
		}
	}
	for i := range u.members {
		u.members[i].first = surgeOf[int64(u.members[i].first)-block.From] - 1
	}
	members := slices.DeleteFunc(u.members, func(one single) bool { return one.first < 0 })
	slices.SortFunc(members, func(a, b single) int {
		return cmp.Or(int(a.first-b.first), int(a.kind-b.kind), int(a.end-b.end))
	})
	var endings []ending
	for i, one := range members {
		endings = append(endings, ending{one.end, float64(one.count)})
		if i+1 == len(members) || members[i+1].first != one.first || members[i+1].kind != one.kind {
			s.surgeOf(one.kind, spans[one.first], endings)
			endings = endings[:0]
		}
	}
}

func (s *solver) surgeOf(kind int32, span keyset.Span, endings []ending) {
	g := cohort{Span: span, class: s.classes[kind>>roleBits], errand: errand{stage: regular}, ends: endsOf(endings)}
	switch role(kind % (1 << roleBits)) {
	case afterStart:
		g.errand.stage = starting
	case besideProbes:
		g.class = g.class.probes
	}
	if g.class.Period == once {
		g.ends = endsAtRandom(span.To, 0)
	}
	for _, one := range endings {
		g.amount += one.amount
	}
	s.surge(g)
}

// surge adds a cohort that leaves the pool when it begins.
func (s *solver) surge(g cohort) {
	g.inPool = true
	s.due.add(g.From, &g)
}

// crowds reports whether so many series in so many seconds stand out from a site's steady fetches.
// Usual is the rate at which such series begin anyway.
func (s *solver) crowds(site int, count, seconds, usual float64) bool {
	home := &s.sites[site]
	steady := times(home.steady, seconds)
	chance := max(times(2, math.Sqrt(times(home.weight, steady))), steady/32)
	return count > times(fewestInSurge-1, home.weight)+chance+times(1.5, times(usual, seconds))
}

// findSurges cuts some seconds into spans in each of which series begin evenly, as far as chance lets one tell.
// It appends those that stand out.
func (s *solver) findSurges(found []keyset.Span, site int, seconds []int64, from int64, usual float64) []keyset.Span {
	// Cutting a short span costs little, and few of its cuts can look large by chance.
	deviations := 4.5
	if len(seconds) <= sharpSeconds/4 {
		deviations = 2
	}
	var total, before int64
	for _, count := range seconds {
		total += count
	}
	if !s.crowds(site, float64(total), 1, 0) {
		return found
	}
	// Each difference is weighed against its variance, plus what the fewest in a surge would make.
	weight, length := s.sites[site].weight, float64(len(seconds))
	mean, floor := float64(total)/length, times(weight, weight/2)
	most, cut := times(deviations, deviations), 0
	for i, count := range seconds[:len(seconds)-1] {
		before += count
		expected := times(mean, float64(i+1))
		step := float64(before) - expected
		variance := times(weight, times(expected, 1-float64(i+1)/length))
		if score := times(step, step) / (variance + floor); score > most {
			most, cut = score, i+1
		}
	}
	if peak := slices.Max(seconds); cut == 0 && len(seconds) > 1 {
		if spike := float64(peak) - mean; times(spike, spike) > times(most, times(weight, times(mean, 1.5))+floor) {
			cut = max(slices.Index(seconds, peak), 1)
		}
	}
	switch {
	case cut > 0:
		found = s.findSurges(found, site, seconds[:cut], from, usual)
		return s.findSurges(found, site, seconds[cut:], from+int64(cut), usual)
	case s.crowds(site, float64(total), length, usual):
		return append(found, keyset.Span{From: from, To: from + int64(len(seconds))})
	}
	return found
}
