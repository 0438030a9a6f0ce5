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
	lanes       [][keyset.Transports]lane
}

// NewShares returns those of a root that drops nothing.
func NewShares(s *Schedule) *Shares {
	return &Shares{Schedule: s, PlayedUntil: keyset.Never, lanes: make([][keyset.Transports]lane, len(s.Sites))}
}

// Alone returns the shares of a root that nobody else is asking: it answers whenever it has any capacity.
func Alone(t *keyset.Timeline) *Shares { return NewShares(NewSchedule(t)) }

// lane holds the changes of one's share. It has All before the first, and keeps the last for ever.
type lane struct {
	levels []level
	// pages holds the place of the level in force as each page begins, from the first level's second to the last's.
	pages []int32
}

type level struct {
	from  int32
	share Share
}

const pageBits = 10

// find returns the place of a second's level, or -1.
func (l *lane) find(now int64) int {
	last := len(l.levels) - 1
	if last < 0 || now >= int64(l.levels[last].from) {
		return last
	}
	page := int((now - int64(l.levels[0].from)) >> pageBits)
	if page < 0 {
		return -1
	}
	low := int(l.pages[page])
	if page+1 < len(l.pages) {
		last = int(l.pages[page+1])
	}
	for n := last + 1 - low; n > 1; n -= n / 2 {
		if int64(l.levels[low+n/2].from) <= now {
			low += n / 2
		}
	}
	return low
}

// at returns a second's share, and when that changes.
func (l *lane) at(now int64) (share Share, until int64) {
	share, until = All, keyset.Never
	i := l.find(now)
	if i >= 0 {
		share = l.levels[i].share
	}
	if i+1 < len(l.levels) {
		until = int64(l.levels[i+1].from)
	}
	return share, until
}

// set gives the lane a share from a second on, for ever.
func (l *lane) set(from int64, share Share) {
	kept := l.find(from-1) + 1
	if kept < len(l.levels) {
		pages := 0
		if kept > 0 {
			pages = int(l.levels[kept-1].from-l.levels[0].from)>>pageBits + 1
		}
		l.levels, l.pages = l.levels[:kept], l.pages[:pages]
	}
	if kept == 0 && share == All || kept > 0 && l.levels[kept-1].share == share {
		return
	}
	l.levels = append(l.levels, level{int32(from), share})
	for int64(l.levels[0].from)+int64(len(l.pages))<<pageBits <= from {
		l.pages = append(l.pages, int32(max(kept-1, 0)))
	}
}

// Set gives a site its shares from a second on, in place of all that it had from then.
func (s *Shares) Set(site int, from int64, shares [keyset.Transports]Share) {
	for transport, share := range shares {
		s.lanes[site][transport].set(from, share)
	}
}

func (s *Shares) endPlay(at int64) {
	s.PlayedUntil = at
	for site := range s.lanes {
		s.Set(site, at, [...]Share{All, All})
	}
}

// At returns the part of the tries of one way that a site answers in a second, and when that may change.
func (s *Shares) At(site int, way Way, now int64) (share Share, until int64) {
	lanes := &s.lanes[site]
	if way == OverTCP {
		return lanes[keyset.TCP].at(now)
	}
	share, until = lanes[keyset.UDP].at(now)
	if way == OverBoth {
		tcp, changes := lanes[keyset.TCP].at(now)
		share, until = both(share, tcp), min(until, changes)
	}
	return share, until
}

// NextDrop returns the first second, from a given one on, in which a site drops any try of a way.
func (s *Shares) NextDrop(site int, way Way, now int64) int64 {
	share, until := s.At(site, way, now)
	if share != All {
		return now
	}
	return until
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
	return min(until, s.NextDrop(site, 1<<transport, now))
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
func (l Lots) Of(now int64) Share { return min(Share(l.Key(now)>>32), All-1) }

// FirstDropped returns the first of some tries that a site drops, or one that is not before a horizon.
func (s *Shares) FirstDropped(site int, way Way, lots Lots, first, period, horizon int64) int64 {
	for first < horizon {
		share, until := s.At(site, way, first)
		until = min(until, horizon)
		if share == All {
			first += (until - first + period - 1) / period * period
		}
		for ; first < until; first += period {
			if lots.Of(first) >= share {
				return first
			}
		}
	}
	return first
}
