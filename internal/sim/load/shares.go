package load

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
)

// Shares says what share of its queries each lane answers in each second. It may be read concurrently,
// and different sites may be written concurrently.
type Shares struct {
	*Schedule
	Lottery Lottery
	// PlayedUntil is when the play ended, or keyset.Never. From then on every share is All, and none is known.
	PlayedUntil int64
	// Crowds holds those of the census. They change no share.
	Crowds []Crowd
	lanes  [][keyset.Transports]lane
}

// NewShares returns those of a root that drops nothing.
func NewShares(s *Schedule) *Shares {
	shares := &Shares{Schedule: s, PlayedUntil: keyset.Never, lanes: make([][keyset.Transports]lane, len(s.Sites))}
	shares.Clear()
	return shares
}

// Alone returns the shares of a root that nobody else is asking: it answers whenever it has any capacity.
func Alone(t *keyset.Timeline) *Shares { return NewShares(NewSchedule(t)) }

// Set gives a site its shares from a second on, which is not before the last that it was given.
func (s *Shares) Set(site int, from int64, shares [keyset.Transports]Share) {
	for transport, share := range shares {
		s.lanes[site][transport].set(from, share)
	}
}

// A Revision replaces one of a lane's pages. Of the seconds that were corrected before, only some have Changed.
type Revision struct {
	Site      int
	Transport keyset.Transport
	Number    int64
	Page      *Page
	Changed   Seconds
}

// Revise is for shares that are found out of order, and so are never Set.
func (s *Shares) Revise(r Revision) { s.lanes[r.Site][r.Transport].put(r.Number, r.Page) }

// Page returns a lane's of some number.
func (s *Shares) Page(site int, transport keyset.Transport, number int64) *Page {
	return s.lanes[site][transport].page(number)
}

// A Leaf is the shares of one way at a site, in one page. They are the product of two, unless the second is nil.
type Leaf struct {
	// Band holds them all.
	Band
	first, second *Page
}

// LeafOf returns that of a second, whatever is guessed.
func (s *Shares) LeafOf(site int, way Way, now int64) Leaf {
	udp, tcp := s.lanes[site][keyset.UDP].leaf(now>>PageBits), s.lanes[site][keyset.TCP].leaf(now>>PageBits)
	switch {
	case way == OverUDP || way == OverBoth && tcp.Least == All:
		return udp
	case way == OverTCP || udp.Least == All:
		return tcp
	}
	return Leaf{Band{both(udp.Least, tcp.Least), both(udp.Most, tcp.Most)}, udp.first, tcp.first}
}

// Share returns that of one of its seconds.
func (l *Leaf) Share(at int64) Share {
	if l.second != nil {
		return both(l.first.share(at), l.second.share(at))
	}
	return l.first.share(at)
}

// Close writes all that has been Set before a second into pages.
func (s *Shares) Close(until int64) {
	for site := range s.lanes {
		for transport := range keyset.Transports {
			s.lanes[site][transport].write(until)
		}
	}
}

// Revisions returns those that give all the pages.
func (s *Shares) Revisions() (all []Revision) {
	for site := range s.lanes {
		for transport := range keyset.Transports {
			l := &s.lanes[site][transport]
			for place, page := range l.pages {
				if page != nil {
					all = append(all, Revision{site, transport, l.first + int64(place), page, Seconds{}})
				}
			}
		}
	}
	return all
}

// A Guess gives a site some shares in a span, whatever its pages say.
// Unless Cycle is zero, all later seconds repeat so many before the span.
type Guess struct {
	keyset.Span
	Cycle  int64
	Shares [keyset.Transports]Share
}

// Guess replaces a site's.
func (s *Shares) Guess(site int, g Guess) {
	if g.From >= g.To && g.Cycle == 0 {
		g.Span = keyset.Span{From: keyset.Never, To: keyset.Never}
	}
	for transport, share := range g.Shares {
		l := &s.lanes[site][transport]
		l.latest, l.latestShare = g.Span, share
		l.cycle = 0
		if g.Cycle > 0 && l.nextDrop(g.From-g.Cycle) < g.From {
			l.cycle = g.Cycle
		}
	}
}

// Clear has the root drop nothing.
func (s *Shares) Clear() {
	for site := range s.lanes {
		s.lanes[site] = [...]lane{newLane(), newLane()}
	}
}

func (s *Shares) endPlay(at int64) {
	s.PlayedUntil = at
	for site := range s.lanes {
		s.Set(site, at, [...]Share{All, All})
	}
}

// Of returns the part of the tries of one way that a site answers in a second.
func (s *Shares) Of(site int, way Way, now int64) Share {
	lanes := &s.lanes[site]
	if way == OverBoth {
		return both(lanes[keyset.UDP].share(now), lanes[keyset.TCP].share(now))
	}
	return lanes[way/OverTCP].share(now)
}

// Answers reports whether a lot is below that.
func (s *Shares) Answers(site int, way Way, now int64, lot Share) bool {
	b := s.BandAt(site, way, now)
	return lot < b.Least || lot < b.Most && lot < s.Of(site, way, now)
}

// Try settles one that has some lot, and returns the shares with which it goes the same way. They hold All if it is
// answered. Otherwise the next try stands for so many queries, up to some most: as many as it took to be answered in
// that second. More would be queries that a real program, once answered, would not have sent.
func (s *Shares) Try(site int, way Way, now int64, lot Share, most uint8) (_ Band, queries uint8) {
	b := s.BandAt(site, way, now)
	if lot >= b.Least && (lot < b.Most || most > 1 && volley(b.Least, most) != volley(b.Most, most)) {
		b.Least = s.Of(site, way, now)
	}
	switch {
	case lot < b.Least:
		return Band{lot + 1, All}, 0
	case most <= 1:
		return Band{0, lot}, 1
	}
	needed := volley(b.Least, most)
	same := Band{0, min(lot, All/needed)}
	if needed < Share(most) {
		same.Least = All/(needed+1) + 1
	}
	return same, uint8(needed)
}

func volley(share Share, most uint8) Share { return min(All/share, Share(most)) }

// BandAt returns one that holds the shares of a way at a site, in a second's page. Where they are guessed, it may not.
func (s *Shares) BandAt(site int, way Way, now int64) Band {
	lanes := &s.lanes[site]
	if way != OverBoth {
		return lanes[way/OverTCP].bandAt(now)
	}
	udp, tcp := lanes[keyset.UDP].bandAt(now), lanes[keyset.TCP].bandAt(now)
	if udp.Least == All {
		return tcp
	}
	return Band{both(udp.Least, tcp.Least), both(udp.Most, tcp.Most)}
}

// At is Of, and also returns when that may change.
func (s *Shares) At(site int, way Way, now int64) (share Share, until int64) {
	until = keyset.Never
	for transport := range keyset.Transports {
		if way&(1<<transport) != 0 {
			until = min(until, s.lanes[site][transport].until(now))
		}
	}
	return s.Of(site, way, now), until
}

// NextDrop returns the first second, from a given one on, in which a site drops any try of a way.
func (s *Shares) NextDrop(site int, way Way, now int64) int64 {
	lanes := &s.lanes[site]
	if way == OverBoth {
		return min(lanes[keyset.UDP].nextDrop(now), lanes[keyset.TCP].nextDrop(now))
	}
	return lanes[way/OverTCP].nextDrop(now)
}

// NextDropAnywhere is NextDrop for all sites and ways.
func (s *Shares) NextDropAnywhere(now int64) int64 {
	next := keyset.Never
	for site := range s.lanes {
		next = min(next, s.NextDrop(site, OverBoth, now))
	}
	return next
}

// NextRisk returns the first second, from a given one on, in which a route's home may leave a first try unanswered.
// Any second of a page that has a drop counts as one.
func (s *Shares) NextRisk(r *Route, now int64) int64 {
	for home := int(r.Home); ; {
		overUDP, overTCP := s.nextRisk(home, keyset.UDP, now), s.nextRisk(home, keyset.TCP, now)
		if overUDP <= overTCP {
			return overUDP
		}
		g := s.RegimeAt(overTCP)
		if r.Way(0, &g.Sites[home])&OverTCP != 0 {
			return overTCP
		}
		if overUDP <= g.To {
			return overUDP
		}
		now = g.To
	}
}

// NextRiskAnywhere is NextRisk for all sites and ways.
func (s *Shares) NextRiskAnywhere(now int64) int64 {
	next := keyset.Never
	for site := range s.lanes {
		next = min(next, s.nextRisk(site, keyset.UDP, now), s.nextRisk(site, keyset.TCP, now))
	}
	return next
}

func (s *Shares) nextRisk(site int, transport keyset.Transport, now int64) int64 {
	silent, until := keyset.Within(s.silent[site][transport], now)
	if silent {
		return now
	}
	return min(until, s.lanes[site][transport].calmUntil(now))
}

// Lots holds one resolver's draws for one kind of query, by the second.
type Lots struct {
	key draw.Key
	// zero is the calendar time of second zero.
	zero int64
}

var purposeLottery = draw.NewPurpose("overload")

// Lots returns a resolver's for a kind of query, which is any number below 256.
func (s *Shares) Lots(key draw.Key, kind uint8) Lots {
	return Lots{key.For(purposeLottery + draw.Purpose(s.Lottery.Number)<<8 + draw.Purpose(kind)), s.Calendar(0)}
}

// Key returns the draws of a second.
func (l Lots) Key(now int64) draw.Key { return draw.Key(l.key.At(l.zero + now)) }

// Of returns the lot of a second's try. It is answered if that is below the share.
func (l Lots) Of(now int64) Share { return lotOf(l.Key(now)) }

func lotOf(key draw.Key) Share { return min(Share(key>>32), All-1) }

// FirstDropped returns the first of some tries that a site drops, or one that is not before a horizon.
func (s *Shares) FirstDropped(site int, way Way, lots Lots, first, period, horizon int64) int64 {
	const mostSingly = 4
	if way == OverBoth && horizon-first > mostSingly*period && s.lanes[site][keyset.UDP].calmUntil(first) >= horizon {
		way = OverTCP
	}
	for calm := 0; first < horizon; first += period {
		switch b := s.BandAt(site, way, first); {
		case b.Least != All:
			calm = 0
			if lot := lots.Of(first); lot >= b.Least && (lot >= b.Most || lot >= s.Of(site, way, first)) {
				return first
			}
		case calm < mostSingly:
			calm++
		default:
			calm = 0
			first += (min(s.calmUntil(site, way, first), horizon) - first - 1) / period * period
		}
	}
	return first
}

func (s *Shares) calmUntil(site int, way Way, now int64) int64 {
	lanes := &s.lanes[site]
	if way == OverBoth {
		return min(lanes[keyset.UDP].calmUntil(now), lanes[keyset.TCP].calmUntil(now))
	}
	return lanes[way/OverTCP].calmUntil(now)
}
