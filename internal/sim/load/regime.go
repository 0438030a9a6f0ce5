package load

import (
	"slices"

	"halvard.example/rollcall/keyset"
)

// A Regime is a time in which the plan changes nothing that bears on where a query goes, or on how many are answered.
type Regime struct {
	keyset.Span
	Sites []Site
	// Limited has a bit for each site that has a limit.
	Limited uint64
	// pulled holds the sum of the sites' shares up to each, unless any is out.
	pulled []int64
}

// Site is what the plan has one do in a Regime.
type Site struct {
	// Share is the part of the resolvers that call it home.
	Share    int64
	Capacity [keyset.Transports]int64
	// Out holds the transports that are out of service, and Refuses those that have no capacity at all.
	// Neither holds a lottery.
	Out, Refuses Way
	// Bytes is the size of its reply, which a cookie adds to if Cookies is set. MaxReply is the most over UDP.
	Cookies         bool
	Bytes, MaxReply int32
	connections
	// taken is the part of its capacity over TCP that earlier connections hold.
	taken int64
}

// SiteServing describes a site that serves a key set, apart from its capacity.
func SiteServing(site *keyset.Site, set *keyset.KeySet) Site {
	return Site{Share: site.Share, Cookies: site.Cookies, Bytes: int32(set.Bytes), MaxReply: int32(site.MaxReply)}
}

// DropsOverUDP reports whether a try of some way that the site drops is taken to be lost over UDP. Only such a try is
// repeated quickly. One that needs both transports is lost over that with the lesser capacity.
func (s *Site) DropsOverUDP(way Way) bool {
	return way == OverUDP || way == OverBoth && s.Capacity[keyset.UDP] <= s.Capacity[keyset.TCP]
}

// InService reports whether both its transports answer anything.
func (s *Site) InService() bool { return s.Out|s.Refuses == 0 }

// Reached returns the part of a way that loads the site.
func (s *Site) Reached(way Way) Way {
	if way&OverUDP&(s.Out|s.Refuses) != 0 {
		way = OverUDP
	}
	return way &^ s.Out
}

// A Schedule is a plan's regimes, from keyset.Always to keyset.Never.
type Schedule struct {
	*keyset.Timeline
	regimes []Regime
	// chapters holds the place of the first regime in each so many seconds from the origin.
	chapters []int32
	// silent holds the times in which each lane is out, or refuses.
	silent [][keyset.Transports][]keyset.Span
	// longestIdle is that of the sites which limit their connections.
	longestIdle int64
}

const chapterBits = 15

// NewSchedule lists the regimes of a timeline.
func NewSchedule(t *keyset.Timeline) *Schedule { return newSchedule(t, true) }

// NewAmpleSchedule is NewSchedule for a root that answers even where the plan gives it no capacity.
func NewAmpleSchedule(t *keyset.Timeline) *Schedule { return newSchedule(t, false) }

func newSchedule(t *keyset.Timeline, refuses bool) *Schedule {
	s := &Schedule{Timeline: t, silent: make([][keyset.Transports][]keyset.Span, len(t.Sites))}
	for from := keyset.Always; from < keyset.Never; {
		g := regimeFrom(t, from, refuses)
		if last := len(s.regimes) - 1; from != t.LayoutAt(from).From && slices.Equal(s.regimes[last].Sites, g.Sites) {
			s.regimes[last].To = g.To
		} else {
			s.regimes = append(s.regimes, g)
		}
		from = g.To
	}
	s.index()
	for site := range s.silent {
		for _, layout := range t.Layouts {
			s.longestIdle = max(s.longestIdle, layout.Sites[site].Idle)
		}
		for transport := range keyset.Transports {
			var spans []keyset.Span
			for _, g := range s.regimes {
				if (g.Sites[site].Out|g.Sites[site].Refuses)&(1<<transport) != 0 {
					spans = append(spans, g.Span)
				}
			}
			s.silent[site][transport] = keyset.Merge(spans)
		}
	}
	return s
}

func (s *Schedule) index() {
	s.chapters = []int32{0}
	for i, g := range s.regimes {
		for s.Origin+int64(len(s.chapters))<<chapterBits < min(g.To, s.End) {
			s.chapters = append(s.chapters, int32(i))
		}
	}
}

func regimeFrom(t *keyset.Timeline, from int64, refuses bool) Regime {
	layout := t.LayoutAt(from)
	g := Regime{Span: keyset.Span{From: from, To: layout.To}, Sites: make([]Site, len(t.Sites))}
	for i := range t.Sites {
		planned, site := &layout.Sites[i], &g.Sites[i]
		set, until := t.Served(i, from)
		*site = SiteServing(planned, &t.Sets[set])
		for transport := range keyset.Transports {
			capacity, changes := planned.CapacityAt(transport, from)
			out, ends := keyset.Within(planned.Outages[transport], from)
			site.Capacity[transport], until = capacity, min(until, changes, ends)
			if out {
				site.Out |= 1 << transport
			} else if capacity == 0 && refuses {
				site.Refuses |= 1 << transport
			}
			if transport == keyset.TCP {
				site.limitConnections(planned)
			}
			if site.Capacity[transport] != keyset.Unlimited {
				g.Limited |= 1 << i
			}
			if from < t.Origin && capacity > 0 {
				site.Capacity[transport], until = keyset.Unlimited, min(until, t.Origin)
			}
		}
		g.To = min(g.To, until)
	}
	if !slices.ContainsFunc(g.Sites, func(s Site) bool { return s.Out != 0 }) {
		var sum int64
		for _, site := range g.Sites {
			sum += site.Share
			g.pulled = append(g.pulled, sum)
		}
	}
	return g
}

// FirstLottery returns when a site may first drop a query by lot. A capacity holds in all the time that is simulated.
func (s *Schedule) FirstLottery() int64 { return s.Origin }

// RefusesBefore reports whether any lane has no capacity at all before a second.
func (s *Schedule) RefusesBefore(second int64) bool {
	return slices.ContainsFunc(s.regimes, func(g Regime) bool {
		return g.From < second && slices.ContainsFunc(g.Sites, func(site Site) bool { return site.Refuses != 0 })
	})
}

// RegimeAt returns that of a second.
func (s *Schedule) RegimeAt(now int64) *Regime {
	i := s.chapters[min(max(now-s.Origin, 0)>>chapterBits, int64(len(s.chapters)-1))]
	for s.regimes[i].To <= now && int(i) < len(s.regimes)-1 {
		i++
	}
	return &s.regimes[i]
}

// NextLimit returns the first second, from a given one on, in which any of some sites has a limit.
func (s *Schedule) NextLimit(sites uint64, now int64) int64 {
	for now < keyset.Never && s.RegimeAt(now).Limited&sites == 0 {
		now = s.RegimeAt(now).To
	}
	return now
}
