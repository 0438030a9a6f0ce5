package overload

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// Solve follows a census through time. It returns the shares, and each phase's load by site.
// Nothing in a phase depends on a later one.
func Solve(ctx context.Context, calendar *Calendar, census *Census) (*Shares, [][]report.Site, error) {
	actual := newSolver(calendar, census.sorted())
	// What a site would have needed is the peak of the same plan with capacity to spare.
	ample := actual.withoutLimits()
	var group errgroup.Group
	group.Go(func() error { return actual.run(ctx) })
	group.Go(func() error { return ample.run(ctx) })
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	loads := actual.gauge.phases
	for phase, sites := range ample.gauge.phases {
		for i, site := range sites {
			loads[phase][i].UDP.Needed, loads[phase][i].TCP.Needed = site.UDP.Needed, site.TCP.Needed
		}
	}
	return actual.shares.finish(calendar.End), loads, nil
}

// Alone returns the shares of a root that nobody else is asking: it answers whenever it is in service.
func Alone(t *keyset.Timeline) *Shares {
	s := newSolver(NewCalendar(t), new(Census))
	for s.now < t.End {
		s.tick()
	}
	return s.shares.finish(t.End)
}

// solver plays ticks, in each of which the shares are constant. A tick is one second
// while a burst is being served, and otherwise grows for as long as the shares hardly move.
type solver struct {
	calendar *Calendar
	classes  []class
	routes   []*route
	// steady is the regular fetches in a second, by bin and home site.
	steady  []float64
	surges  []surge
	limited bool

	// stride is how long a tick may be while anything is dropped, and lastTick how long the last one was.
	now, stride, lastTick int64
	bin                   int
	// row and capacity hold what the sites do, and unchanged until when the plan leaves that so.
	row       Row
	capacity  load
	unchanged int64
	offered   load

	due      agenda[*arrival]
	ending   agenda[*wave]
	arrivals []*arrival
	waves    []*wave
	relieved []*class

	shares *Shares
	gauge  *gauge
}

// route is the load of all who reach the root in one way.
type route struct {
	Route
	// fetches is their rate of whole fetches, missed the chance that one goes unanswered, and busy the mean seconds that it takes.
	fetches, missed, busy float64
	queries               float64
	// classes holds those with a Period, and steady their part of the fetches. While settled is set, all are calm and that holds.
	classes []*class
	steady  float64
	settled bool
}

func newSolver(calendar *Calendar, census *Census) *solver {
	sites := len(calendar.Sites)
	s := &solver{calendar: calendar, limited: true, steady: make([]float64, calendar.bins()*sites)}
	for i, c := range census.classes {
		levels := census.levels[i]
		for bin := range calendar.bins() {
			levels[bin+1].add(levels[bin])
		}
		s.classes = append(s.classes, class{Class: c, levels: levels})
	}
	empty := make([]level, calendar.bins()+1)
	for i, c := range census.classes {
		s.addReprobeClasses(i, empty)
		if p := c.Probes; p.Period > 0 {
			probes := class{Class: Class{Route: c.Route, Period: p.Period, Jitter: p.Jitter, Pause: p.Pause}, probesOnly: true}
			probes.levels = s.classes[i].levels
			s.classes[i].beside = len(s.classes)
			s.classes = append(s.classes, probes)
		}
	}
	for i := range s.classes {
		if c := &s.classes[i]; c.Period > 0 {
			for bin := range calendar.bins() {
				s.steady[bin*sites+int(c.Home)] += c.levels[bin].members.perSecond() / float64(c.Period)
			}
		}
	}
	s.surges = s.findSurges(census.allSeries)
	s.prepare()
	return s
}

func (s *solver) prepare() {
	sites := s.calendar.Sites
	s.bin, s.stride = -1, 1
	routes := map[Route]*route{}
	for i := range s.classes {
		c := &s.classes[i]
		if c.route = routes[c.Route]; c.route == nil {
			c.route = &route{Route: c.Route}
			routes[c.Route], s.routes = c.route, append(s.routes, c.route)
		}
	}
	s.row = Row{services: make([]service, len(sites)), sites: sites}
	s.capacity, s.offered = make(load, len(sites)), make(load, len(sites))
	s.shares, s.gauge = &Shares{timeline: s.calendar.Timeline}, newGauge(s.calendar.Timeline)
}

// withoutLimits returns a copy, of a solver that has not begun, whose sites have no limits.
func (s *solver) withoutLimits() *solver {
	other := &solver{calendar: s.calendar, classes: slices.Clone(s.classes), steady: s.steady, surges: s.surges}
	other.prepare()
	return other
}

// mostServices bounds the memory of the shares, at 12 bytes each.
const mostServices = 1 << 24

var errRestless = errors.New("the root's load changes in too many seconds to follow; rehearse a shorter plan, or give its sites more capacity")

func (s *solver) run(ctx context.Context) error {
	for ticks := 0; s.now < s.calendar.End; ticks++ {
		if s.tick(); len(s.shares.services) > mostServices {
			return errRestless
		}
		if ticks%1024 == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
	}
	s.gauge.finish()
	return nil
}

func (s *solver) tick() {
	newBin := s.now == s.calendar.edges[s.bin+1]
	if newBin {
		s.enterBin()
	}
	if s.now == s.unchanged {
		s.followPlan()
	}
	until := min(s.calendar.edges[s.bin+1], s.unchanged, s.admitArrivals())
	until = min(until, s.now+s.share(s.addUpFetches()))

	tick := keyset.Span{From: s.now, To: until}
	s.shares.add(s.now, s.row.services, newBin && s.calendar.Phases[s.calendar.PhaseAt(s.now)].From == s.now)
	s.gauge.measure(tick, s.offered, s.capacity, s.row.services, s.steadyNow())
	s.advance(tick)
	s.now, s.lastTick = until, until-s.now
}

func (s *solver) steadyNow() []float64 {
	sites := len(s.calendar.Sites)
	return s.steady[s.bin*sites:][:sites]
}

func (s *solver) enterBin() {
	s.bin++
	for _, r := range s.routes {
		r.queries, r.classes, r.settled = 0, r.classes[:0], false
	}
	for i := range s.classes {
		c := &s.classes[i]
		level := c.levels[s.bin]
		if c.members = level.members.perSecond(); c.Period > 0 && (c.members > 0 || c.held > 0 || !c.calm()) {
			c.route.classes = append(c.route.classes, c)
		}
		if c.probesOnly {
			continue
		}
		if c.Period > 0 {
			// A restart adds half a fetch, or a whole one if it comes sooner than the next would have.
			restarts := level.restarts.perSecond()
			c.restarting = max(times(restarts, 0.5), restarts-c.members/float64(c.Period))
		}
		c.route.queries += level.queries.perSecond()
	}
}

// followPlan takes each site's capacity, outages and size of reply from the timeline.
func (s *solver) followPlan() {
	s.unchanged = keyset.Never
	for i := range s.calendar.Sites {
		site, now := &s.calendar.Sites[i], &s.row.services[i]
		set, until := s.calendar.Served(i, s.now)
		now.bytes, s.unchanged = uint32(s.calendar.Sets[set].Bytes), min(s.unchanged, until)
		for transport := range keyset.Transports {
			capacity, changes := site.CapacityAt(transport, s.now)
			out, ends := keyset.Within(site.Outages[transport], s.now)
			s.unchanged = min(s.unchanged, changes, ends)
			if s.capacity[i][transport] = float64(capacity); !s.limited {
				s.capacity[i][transport] = float64(keyset.Unlimited)
			}
			if share := &now.shares[transport]; out && *share != Out {
				*share, s.stride = Out, 1
			} else if !out && *share == Out {
				*share, s.stride = All, 1
			}
		}
	}
}

func (s *solver) expect(a *arrival) {
	if a.From < s.calendar.End {
		s.due.add(a.From, a)
	}
}

// admitArrivals sets how fast each wave arrives, and returns until when that holds.
func (s *solver) admitArrivals() (until int64) {
	for ; len(s.surges) > 0 && s.surges[0].block.From == s.now; s.surges = s.surges[1:] {
		s.begin(&s.surges[0])
	}
	for s.ending.next() <= s.now {
		for _, w := range s.ending.take() {
			s.endSeries(w)
		}
	}
	s.arrivals = slices.DeleteFunc(s.arrivals, func(a *arrival) bool { return a.To <= s.now })
	if s.due.next() == s.now {
		s.arrivals = append(s.arrivals, s.due.take()...)
	}
	// An ending matters most to the next arrival, which begins a tick anyway.
	const endingGrid = 1 << 14
	if until = min(s.due.next(), min(s.ending.next(), s.calendar.End)/endingGrid*endingGrid+endingGrid); len(s.surges) > 0 {
		until = min(until, s.surges[0].block.From)
	}

	for _, w := range s.waves {
		w.arriving, w.retrying, w.sharp = 0, 0, false
	}
	for _, a := range s.arrivals {
		w, rate := a.wave, a.rate
		switch {
		case a.retry && w.lapsing: // Its probes no longer matter.
		case a.echo:
			rate = times(rate, w.left)
		case a.From == s.now:
			w.release(-times(rate, float64(a.To-a.From)))
		}
		if rate == 0 {
			continue
		}
		s.activate(w)
		if w.sharp, w.lastArrival = w.sharp || a.To-a.From <= sharpSeconds && rate >= nobody, a.To; a.retry {
			w.retrying += rate
		} else {
			w.arriving, w.lastFresh, w.starting = w.arriving+rate, a.To, !a.echo
			w.probes = !w.starting && w.class.Grace > 0 && !w.lapsing
		}
		until = min(until, a.To)
	}
	return until
}

func (s *solver) activate(w *wave) {
	if !w.active {
		w.active, w.arriving, w.retrying, w.sharp, s.waves = true, 0, 0, false, append(s.waves, w)
	}
}

// addUpFetches sets each route's rate of whole fetches, and returns the longest that the tick may be.
func (s *solver) addUpFetches() (longest int64) {
	longest = keyset.Never
	for _, r := range s.routes {
		if !r.settled || r.busy > 0 {
			r.steady, r.settled = 0, r.busy == 0
			for _, c := range r.classes {
				c.busy = r.busy
				fetches, most := c.fetches(s.now, s.stride)
				r.steady, r.settled, longest = r.steady+fetches, r.settled && c.calm(), min(longest, most)
			}
		}
		r.fetches = r.steady
	}
	for _, w := range s.waves {
		c, fetches := w.class, &w.class.route.fetches
		if c.busy = c.route.busy; w.waiting > 0 || w.failing > 0 {
			longest = min(longest, s.stride)
		}
		if w.probing > 0 {
			*fetches, longest = *fetches+w.probing/c.reprobeGap(), min(longest, int64(c.Probes.Pause)/4+1)
		}
		if longest = min(longest, int64(c.Period)); !w.sharp {
			*fetches += w.arriving + w.retrying
		} else {
			w.beginTries()
		}
		if w.inTries {
			longest = 1
			w.beginRetries()
		} else {
			*fetches += w.waiting / c.retryGap()
		}
	}
	return longest
}

// share finds the shares that the load brings about, which in turn sets how much of it is tried again.
// It returns how long the tick may be.
func (s *solver) share(longest int64) int64 {
	const mostRounds, hardly, much = 8, 1.0 / 64, 1.0 / 16
	moved, dropping := 0.0, false
	for round := range mostRounds {
		s.offer()
		changed := false
		for site := range s.row.services {
			for transport, before := range s.row.services[site].shares {
				if before == Out {
					continue
				}
				after := shareOf(s.capacity[site][transport], s.offered[site][transport], s.gauge.random[site][transport])
				if s.row.services[site].shares[transport] = after; after != before {
					moved, changed = max(moved, float64(max(after, before)-min(after, before))/float64(max(after, before))), true
				}
			}
		}
		if !changed {
			break
		} else if round == mostRounds-1 {
			s.offer()
		}
	}
	for _, r := range s.routes {
		dropping = dropping || r.missed > 0 && r.fetches > 0
	}
	switch {
	case moved > much || !dropping && longest == keyset.Never:
		s.stride = 1
	case moved > hardly:
		s.stride = max(min(s.stride, s.lastTick)/2, 1)
	default: // That they hardly moved in a tick that was cut short says nothing of a long one.
		s.stride = min(max(s.stride, 2*s.lastTick), longestBin)
	}
	if dropping {
		return min(longest, s.stride)
	}
	return longest
}

// offer adds up the load on each site under the present shares.
func (s *solver) offer() {
	clear(s.offered)
	for _, r := range s.routes {
		if r.queries > 0 {
			// These go to another site only if home is out of service.
			try := 0
			if s.row.Share(int(r.Home), OverUDP) == Out {
				try = 1
			}
			s.row.send(&r.Route, try, r.queries, s.offered)
		}
	}
	copy(s.gauge.sustained, s.offered)
	for _, r := range s.routes {
		if len(r.classes) > 0 || r.fetches > 0 {
			r.missed, r.busy = s.row.round(&r.Route, r.fetches, s.offered)
		}
	}
	for site, offered := range s.offered {
		random, sustained := &s.gauge.random[site], s.gauge.sustained[site]
		for transport := range offered {
			random[transport] = max(offered[transport]-sustained[transport], 0)
		}
		// UDP that is overloaded hands on the same number in every second.
		passed := s.row.services[site].shares[keyset.UDP].chance()
		passed = times(passed, passed)
		random[keyset.TCP] = times(random[keyset.TCP], times(passed, passed))
	}
	for _, w := range s.waves {
		if w.inTries {
			w.offerTries(&s.row, s.offered)
		}
	}
}

// nobody is an amount too small to follow.
const nobody = 0.01

// advance moves everybody on by a tick. Those who are answered together come back
// together, if they are enough to stand out from a site's steady fetches.
func (s *solver) advance(tick keyset.Span) {
	seconds, steady := float64(tick.To-tick.From), s.steadyNow()
	var inStep [plan.MaxSites]float64
	for _, w := range s.waves {
		w.advance(&s.row, tick)
		inStep[w.class.Home] += (w.prompt + w.relieved) / seconds
	}
	for _, w := range s.waves {
		home := w.class.Home
		s.passOnAnswers(w, tick, inStep[home] >= nobody+times(steady[home], 0.5))
		s.passOnFailures(w, tick)
	}
	s.advanceClasses(tick)
	s.waves = slices.DeleteFunc(s.waves, func(w *wave) bool {
		if w.inTries || w.probing > 0 || w.lastArrival > tick.To || w.waiting+w.failing > nobody && tick.To < w.lastArrival+int64(w.class.Period) {
			return false
		}
		w.waiting, w.failing = w.waiting+w.failing, 0
		w.dismiss(w.waiting)
		w.active = false
		return true
	})
}
