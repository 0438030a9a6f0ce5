package load

import (
	"slices"

	"halvard.example/rollcall/keyset"
)

// A site with c connections, each of which stays for t seconds, can go on answering c/t queries a second over TCP
// (Little's law). So its TCP lane has no more capacity than that for the longest stay, and a query that leaves sooner
// counts as a part of one. No second is lent the connections of the next, so a brief burst fares worse than it would.

// connections is how a site's limit on them shapes its TCP lane. It is zero where its rate is the lesser limit.
type connections struct {
	idle int64
	// least is the part of a query that even the briefest counts as, so that the site's rate holds too.
	least Rate
}

func (s *Site) limitConnections(planned *keyset.Site) {
	if rate := &s.Capacity[keyset.TCP]; planned.Connections > 0 && planned.Connections/planned.Idle < *rate {
		lesser := min(planned.Connections/planned.Idle, 1<<32)
		s.connections = connections{planned.Idle, Rate(lesser)*PerSecond/Rate(*rate) + 1}
		*rate = lesser
	}
}

// overTCP returns how much of some queries counts there, if each leaves its connection open for some seconds.
func (c *connections) overTCP(queries Rate, keeps int64) Rate {
	const exchange = PerSecond / 10 // a few round trips
	if c.idle == 0 {
		return queries
	}
	part := min(max((Rate(keeps)*PerSecond+exchange)/Rate(c.idle), c.least), PerSecond)
	return (queries*part + PerSecond - 1) / PerSecond
}

// WithoutConnections returns a timeline in which no site limits them.
func WithoutConnections(t *keyset.Timeline) *keyset.Timeline {
	free := *t
	free.Layouts = slices.Clone(t.Layouts)
	for k := range slices.Backward(free.Layouts) {
		free.Sites = slices.Clone(t.Layouts[k].Sites)
		for i := range free.Sites {
			free.Sites[i].Connections, free.Sites[i].Idle = 0, 0
		}
		free.Layouts[k].Sites = free.Sites
	}
	return &free
}

// LongestIdle returns that of the sites which limit their connections, or zero.
func (s *Schedule) LongestIdle() int64 { return s.longestIdle }

// Lightens reports whether any query counts for less, of a resolver that leaves each connection open for some seconds.
func (s *Schedule) Lightens(keeps int64) bool { return keeps < s.longestIdle }

// Holding returns the wire for a resolver that leaves each connection open for some seconds.
func (s *Schedule) Holding(wire Wire, keeps int64) Wire {
	if wire == nil || !s.Lightens(keeps) {
		return wire
	}
	return &holdingWire{wire, s, keeps}
}

// LogOf returns the one that a wire leads to, or nil.
func LogOf(wire Wire) *Log {
	if holding, ok := wire.(*holdingWire); ok {
		wire = holding.Wire
	}
	log, _ := wire.(*Log)
	return log
}

type holdingWire struct {
	Wire
	schedule *Schedule
	keeps    int64
}

// Send lightens the tries over TCP, and leaves their load over UDP as it is.
func (w *holdingWire) Send(t Tries) {
	if t.Way&OverTCP == 0 {
		w.Wire.Send(t)
		return
	}
	g, later := w.schedule.RegimeAt(int64(t.First)), t
	if int64(t.Last) >= g.To { // Their weight may change with the site's rate.
		later.First = int32(t.From(g.To))
		t.Last = later.First - t.Period
	}
	rest := t
	t.Weight = uint32(g.Sites[t.Site].overTCP(Rate(t.Weight), w.keeps))
	rest.Weight, rest.Way = rest.Weight-t.Weight, t.Way&OverUDP
	rest.Answered = 0
	if rest.Weight > 0 && rest.Way != 0 {
		w.Wire.Send(rest)
	}
	w.Wire.Send(t)
	if t.Last < later.First && later.First <= later.Last {
		w.Send(later)
	}
}
