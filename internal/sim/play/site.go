package play

import (
	"math/bits"
	"unsafe"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A change adds a weight to some seconds of the tile, as a load.Tries does.
type change struct {
	weight              load.Rate
	first, last, period int32
	way                 load.Way
}

// A site holds one's load in each second of the tile.
type site struct {
	*Play
	number int
	gauge  *load.Gauge
	tries  []load.Traffic
	// steps holds the changes of the floods, which are at level when the tile begins.
	steps []load.Traffic
	level load.Traffic
	// tried and stepped mark the seconds that may have either.
	tried, stepped marks
	// corrected and gauged follow the floods up to the frontier, and up to the last second that was read.
	corrected, gauged tide
	// overloadedSince is when the drops began that go on at the window's end.
	overloadedSince int64

	// long and strides are room for add.
	long    map[rhythm][]change
	strides []load.Rate
}

const bytesPerSecond = 2*int64(unsafe.Sizeof(load.Traffic{})) + int64(unsafe.Sizeof(load.Rate(0)))

// A tide is the sum of the steps before a second of the tile.
type tide struct {
	at    int
	steps load.Traffic
}

type rhythm struct {
	period int32
	way    load.Way
}

// marks is a set of seconds.
type marks []uint64

func (m marks) set(at int32) { m[at>>6] |= 1 << (at & 63) }

func (m marks) has(at int) bool { return m[at>>6]>>(at&63)&1 == 1 }

// next returns the first member from a second on, or end.
func (m marks) next(from, end int) int {
	for ; from < end; from = from | 63 + 1 {
		if word := m[from>>6] >> (from & 63); word != 0 {
			return min(from+bits.TrailingZeros64(word), end)
		}
	}
	return end
}

// empty clears the set, and its members in a list.
func (m marks) empty(list []load.Traffic) {
	const few = 8
	for i, word := range m {
		if bits.OnesCount64(word) > few {
			clear(list[i<<6 : min(i<<6+64, len(list))])
			continue
		}
		for ; word != 0; word &= word - 1 {
			list[i<<6+bits.TrailingZeros64(word)] = load.Traffic{}
		}
	}
	clear(m)
}

func newSite(p *Play, number, seconds int, gauge *load.Gauge) *site {
	return &site{
		Play: p, number: number, gauge: gauge, overloadedSince: keyset.Never, long: map[rhythm][]change{},
		tries: make([]load.Traffic, seconds), steps: make([]load.Traffic, seconds+1),
		tried: make(marks, seconds>>6+1), stepped: make(marks, seconds>>6+1),
	}
}

func (s *site) clear() {
	s.collect(func(*change) {})
	s.tried.empty(s.tries)
	s.stepped.empty(s.steps)
	s.corrected, s.gauged = tide{}, tide{}
}

// collect takes the parts' changes for the site.
func (s *site) collect(take func(*change)) {
	box := s.number
	if s != s.sites[box] {
		box += len(s.Root.Sites)
	}
	for _, tier := range s.tiers {
		for _, part := range tier {
			if changes := part.changes[box]; len(changes) > 0 {
				for i := range changes {
					take(&changes[i])
				}
				part.changes[box] = changes[:0]
			}
		}
	}
}

// add enters them.
func (s *site) add() {
	const fewTries = 12
	s.collect(func(c *change) {
		switch {
		case c.period == flowing:
			s.steps[c.first][c.way-1] += c.weight
			s.steps[c.last+1][c.way-1] -= c.weight
			s.stepped.set(c.first)
			s.stepped.set(c.last + 1)
		case c.period > 0 && (c.last-c.first)/fewTries > c.period:
			s.long[rhythm{c.period, c.way}] = append(s.long[rhythm{c.period, c.way}], *c)
		default:
			s.addEach(c)
		}
	})
	for r, changes := range s.long {
		s.addSeries(r, changes)
	}
	clear(s.long)
}

func (s *site) addEach(c *change) {
	for at := c.first; at <= c.last; at += max(c.period, 1) {
		s.tries[at][c.way-1] += c.weight
		s.tried.set(at)
	}
}

// addSeries counts many of one rhythm by two marks for each, and one sweep.
func (s *site) addSeries(r rhythm, changes []change) {
	var tries int64
	from, to := changes[0].first, changes[0].last
	for _, c := range changes {
		tries += int64((c.last - c.first) / r.period)
		from, to = min(from, c.first), max(to, c.last)
	}
	if tries < int64(to-from) {
		for i := range changes {
			s.addEach(&changes[i])
		}
		return
	}
	if s.strides == nil {
		s.strides = make([]load.Rate, len(s.tries))
	}
	for _, c := range changes {
		s.strides[c.first] += c.weight
		if after := c.last + r.period - (c.last-c.first)%r.period; after <= to {
			s.strides[after] -= c.weight
		}
	}
	for at := from; at <= to; at++ {
		if at-from >= r.period {
			s.strides[at] += s.strides[at-r.period]
		}
		s.tries[at][r.way-1] += s.strides[at]
		s.tried.set(at)
	}
	clear(s.strides[from : to+1])
}

// floodsAt moves a tide on to a second of the tile, and returns that one's floods.
func (s *site) floodsAt(t *tide, at int) load.Traffic {
	for t.at = s.stepped.next(t.at, at); t.at < at; t.at = s.stepped.next(t.at+1, at) {
		t.steps.Add(&s.steps[t.at])
	}
	floods := s.level
	floods.Add(&t.steps)
	floods.Add(&s.steps[at])
	return floods
}

// correct works out the shares of the window from what the actors now mean to send, and guesses those after it.
func (s *site) correct() {
	s.add()
	if s.sample != nil {
		return
	}
	base, all := s.tile.From, [...]load.Share{load.All, load.All}
	at := int(s.frontier - base)
	s.floodsAt(&s.corrected, at)
	t, last := s.corrected, all
	s.Shares.Set(s.number, s.frontier, all)
	for at < int(s.window-base) {
		g := s.Shares.RegimeAt(base + int64(at))
		planned, offered := &g.Sites[s.number], load.Offered{Floods: s.floodsAt(&t, at)}
		end, room := s.stepped.next(at+1, int(min(g.To, s.window)-base)), planned.Room(&offered.Floods)
		for at < end {
			if last == all {
				at = s.firstOver(room, at, end, nil)
			}
			if at == end {
				break
			}
			offered.Tries = s.tries[at]
			if shares := planned.Serve(&offered); shares != last {
				last = shares
				s.Shares.Set(s.number, base+int64(at), shares)
			}
			at = s.sameUntil(at, end)
		}
	}
	s.guess(last == all)
}

// guess has an overload go on for as long again as it has lasted.
func (s *site) guess(over bool) {
	const atLeast = 256
	if over {
		s.overloadedSince = keyset.Never
		return
	}
	s.overloadedSince = min(s.overloadedSince, s.Shares.NextDrop(s.number, load.OverBoth, s.frontier))
	s.Shares.Set(s.number, 2*s.window-s.overloadedSince+atLeast, [...]load.Share{load.All, load.All})
}

// sameUntil returns the next second whose tries may differ from those of a given one, or end.
func (s *site) sameUntil(at, end int) int {
	if s.tried.has(at) {
		return at + 1
	}
	return s.tried.next(at, end)
}

// firstOver returns the first second in which either transport has more tries than some room, or end.
// It adds those of the seconds before to a sum, unless that is nil.
func (s *site) firstOver(room [keyset.Transports]load.Rate, at, end int, sum *load.Traffic) int {
	if min(room[keyset.UDP], room[keyset.TCP]) < 0 {
		return at
	}
	var udp, tcp, both load.Rate
	for ; at < end; at = at | 63 + 1 {
		for word := s.tried[at>>6] >> (at & 63); word != 0; word &= word - 1 {
			next := at + bits.TrailingZeros64(word)
			t := &s.tries[next]
			if next >= end || t[0]+t[2] > room[keyset.UDP] || t[1]+t[2] > room[keyset.TCP] {
				end = min(end, next)
				break
			}
			udp, tcp = udp+t[load.OverUDP-1], tcp+t[load.OverTCP-1]
			both += t[load.OverBoth-1]
		}
	}
	if sum != nil {
		sum.Add(&load.Traffic{udp, tcp, both})
	}
	return end
}

// events counts those of some final seconds.
func (s *site) events(span keyset.Span) (events int64) {
	for span.From < span.To {
		share, until := s.Shares.At(s.number, load.OverBoth, span.From)
		until = min(until, span.To)
		for at := span.From; at < until && share != load.All; at++ {
			t := &s.tries[at-s.tile.From]
			events += 1 + (t[0] + t[1] + t[2]).Whole()
		}
		span.From = until
	}
	return events
}

// read gives the gauge some final seconds.
func (s *site) read(span keyset.Span) {
	base := s.tile.From
	for at := int(span.From - base); at < int(span.To-base); {
		offered := load.Offered{Floods: s.floodsAt(&s.gauged, at)}
		room, until := s.gauge.Calm(base+int64(at), &offered.Floods)
		end := s.stepped.next(at+1, int(min(until, span.To, base+int64(at)+1<<12)-base))
		calm := s.firstOver(room, at, end, &offered.Tries)
		s.gauge.Sum(&offered, int64(calm-at))
		planned := &s.Shares.RegimeAt(base + int64(at)).Sites[s.number]
		for at = calm; at < end && s.firstOver(room, at, at+1, nil) == at; at = s.sameUntil(at, end) {
			offered.Tries = s.tries[at]
			shares := [...]load.Share{load.All, load.All}
			if s.sample == nil {
				shares = planned.Serve(&offered)
			}
			s.gauge.Pass(keyset.Span{From: base + int64(at), To: base + int64(s.sameUntil(at, end))}, &offered, shares)
		}
	}
}
