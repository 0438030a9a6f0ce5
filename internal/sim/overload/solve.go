package overload

import (
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// Solution is what Solve finds.
type Solution struct {
	Shares *Shares
	// Loads is indexed by phase, then by site.
	Loads [][]report.Site
	// Unconfirmed holds the times in which the rule is known to be hopeful.
	Unconfirmed []report.Unconfirmed
}

// Solve follows a census through time. Nothing in a phase depends on a later one.
func Solve(ctx context.Context, calendar *Calendar, census *Count) (Solution, error) {
	actual := newSolver(calendar, census.sorted())
	// What a site would have needed is the peak of the same plan with capacity to spare.
	ample := actual.withoutLimits()
	var group errgroup.Group
	group.Go(func() error { return actual.run(ctx) })
	group.Go(func() error { return ample.run(ctx) })
	if err := group.Wait(); err != nil {
		return Solution{}, err
	}
	loads := actual.gauge.phases
	for phase, sites := range ample.gauge.phases {
		for i, site := range sites {
			udp, tcp := &loads[phase][i].UDP, &loads[phase][i].TCP
			udp.Needed, udp.NeededAt = site.UDP.Needed, site.UDP.NeededAt
			tcp.Needed, tcp.NeededAt = site.TCP.Needed, site.TCP.NeededAt
		}
	}
	return Solution{actual.shares.finish(calendar.End), loads, actual.lasting}, nil
}

// solver plays ticks, in each of which the shares are constant. A tick is one second
// while a burst is being served, and otherwise grows for as long as the shares hardly move.
type solver struct {
	calendar *Calendar
	classes  []class
	routes   []*route
	// steady is the regular fetches in a second by home site, and steadyByBin the same by the calendar's bins.
	steady, steadyByBin []float64
	// changes holds those of the levels that are to come. They take effect at the next of the edges.
	changes []sourceChange
	edges   []int64
	floods  []*class
	busy    []*class
	lasting []report.Unconfirmed
	surges  []surge
	limited bool

	// stride is how long a tick may be while anything is dropped, and lastTick how long the last one was.
	now, stride, lastTick int64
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
	// loss is as in a Class.
	loss float64
	// asked is what the users of those who are failing add to their tries.
	asked float64
	// classes holds those with a Period, and steady their part of the fetches. While settled is set, all are calm and that holds.
	classes []*class
	steady  float64
	settled bool
}

func newSolver(calendar *Calendar, census *Count) *solver {
	s := &solver{calendar: calendar, limited: true, changes: census.allChanges()}
	for _, source := range census.sources {
		s.classes = append(s.classes, class{source: source})
	}
	for i, c := range census.sources {
		if c.kind != fetches {
			continue
		}
		s.addReprobeClasses(i)
		if p := c.Probes; p.Period > 0 {
			probes := Class{Route: c.Route, Period: p.Period, Jitter: p.Jitter, Pause: p.Pause, Loss: c.Loss}
			s.classes[i].beside = len(s.classes)
			s.classes = append(s.classes, class{source: source{Class: probes}, probesOnly: true})
		}
	}
	s.findEdges()
	s.surges = s.findSurges(census.allSeries)
	s.prepare()
	return s
}

// findEdges chooses when the levels change: at each bin of the calendar, and as soon as a site's has moved much.
func (s *solver) findEdges() {
	sites, changes := len(s.calendar.Sites), s.changes
	steady, load, moved := make([]float64, sites), make([]float64, sites), make([]float64, sites)
	for bin := range s.calendar.bins() {
		from, to := s.calendar.edges[bin], s.calendar.edges[bin+1]
		capacities, _ := leastCapacities(s.calendar.Timeline, from)
		s.edges = append(s.edges, from)
		clear(moved)
		for len(changes) > 0 && int64(changes[0].at) < to {
			at, much := changes[0].at, false
			for ; len(changes) > 0 && changes[0].at == at; changes = changes[1:] {
				c := &s.classes[changes[0].source]
				rate := changes[0].queries.perSecond()
				if c.kind == fetches {
					rate = times(changes[0].members.perSecond(), c.fetchRate(0))
					steady[c.Home] += rate
				}
				load[c.Home], moved[c.Home] = load[c.Home]+rate, moved[c.Home]+rate
				room := min(load[c.Home]/8, float64(capacities[c.Home])/256)
				much = much || math.Abs(moved[c.Home]) > nobody+max(load[c.Home]/64, room)
			}
			if much && int64(at) > from {
				s.edges = append(s.edges, int64(at))
			}
			if much || int64(at) == from {
				clear(moved)
			}
			if int64(at) == from && len(s.steadyByBin) == bin*sites {
				s.steadyByBin = append(s.steadyByBin, steady...)
			}
			if len(s.steadyByBin) == bin*sites {
				s.steadyByBin = append(s.steadyByBin, s.steadyByBin[max(bin-1, 0)*sites:]...)
				s.steadyByBin = append(s.steadyByBin, make([]float64, (bin+1)*sites-len(s.steadyByBin))...)
			}
		}
		if len(s.steadyByBin) == bin*sites {
			s.steadyByBin = append(s.steadyByBin, steady...)
		}
	}
	s.edges = append(s.edges, s.calendar.End)
}

func (s *solver) prepare() {
	sites := s.calendar.Sites
	s.stride, s.steady = 1, make([]float64, len(sites))
	routes := map[Class]*route{}
	for i := range s.classes {
		c := &s.classes[i]
		if c.kind != fetches {
			s.floods = append(s.floods, c)
			continue
		}
		key := Class{Route: c.Route, Loss: c.Loss}
		if c.route = routes[key]; c.route == nil {
			c.route = &route{Route: c.Route, loss: c.loss()}
			routes[key], s.routes = c.route, append(s.routes, c.route)
		}
	}
	s.row = Row{services: make([]service, len(sites)), sites: sites}
	s.capacity, s.offered = make(load, len(sites)), make(load, len(sites))
	s.shares, s.gauge = &Shares{timeline: s.calendar.Timeline}, newGauge(s.calendar)
}

// withoutLimits returns a copy, of a solver that has not begun, whose sites have no limits.
func (s *solver) withoutLimits() *solver {
	other := &solver{calendar: s.calendar, classes: slices.Clone(s.classes), changes: s.changes, edges: s.edges, surges: s.surges}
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
	newBin := s.now == s.edges[0]
	if newBin {
		s.enterBin()
	}
	if s.now == s.unchanged {
		s.followPlan()
	}
	until := min(s.edges[0], s.unchanged, s.admitArrivals())
	until = min(until, s.now+s.share(s.addUpFetches()))

	tick := keyset.Span{From: s.now, To: until}
	s.shares.add(s.now, s.row.services, newBin && s.calendar.Phases[s.calendar.PhaseAt(s.now)].From == s.now)
	s.gauge.measure(tick, s.offered, s.capacity, s.row.services, s.steady)
	s.noteLasting(tick)
	s.advance(tick)
	s.now, s.lastTick = until, until-s.now
}

func (s *solver) enterBin() {
	s.edges = s.edges[1:]
	for ; len(s.changes) > 0 && int64(s.changes[0].at) <= s.now; s.changes = s.changes[1:] {
		c := &s.classes[s.changes[0].source]
		c.level = c.level.plus(s.changes[0].level)
		if c.beside != 0 {
			s.classes[c.beside].level = level{members: c.level.members, restarts: c.level.restarts}
		}
	}
	for _, r := range s.routes {
		r.classes, r.settled = r.classes[:0], false
	}
	clear(s.steady)
	s.busy = s.busy[:0]
	for i := range s.classes {
		c := &s.classes[i]
		if c.kind != fetches {
			continue
		}
		c.members = c.level.members.perSecond()
		if c.members > 0 || c.held > 0 || !c.calm() {
			c.route.classes = append(c.route.classes, c)
		}
		s.steady[c.Home] += c.members / float64(c.Period)
		if !c.probesOnly {
			// A restart adds half a fetch, or a whole one if it comes sooner than the next would have.
			restarts := c.level.restarts.perSecond()
			c.restarting = max(times(restarts, 0.5), restarts-c.members/float64(c.Period))
		}
		if c.members > 0 {
			c.asking = c.level.queries.perSecond() / c.members
		}
		if c.asking > 0 {
			s.busy = append(s.busy, c)
		}
	}
}

func (s *solver) followPlan() {
	s.unchanged, s.stride = followPlan(s.calendar.Timeline, s.now, s.row.services, s.capacity), 1
	for site := 0; !s.limited && site < len(s.capacity); site++ {
		s.capacity[site] = [keyset.Transports]float64{float64(keyset.Unlimited), float64(keyset.Unlimited)}
	}
}

// noteLasting finds the times in which those who pause for a fixed time are taken to pause at random.
func (s *solver) noteLasting(tick keyset.Span) {
	var waiting [plan.MaxSites]float64
	for _, r := range s.routes {
		for _, c := range r.classes {
			if r.missed > 0 && c.Pause >= LongPause {
				waiting[c.Home] += c.waiting
			}
		}
	}
	for _, w := range s.waves {
		if c := w.class; c.route.missed > 0 && c.Pause >= LongPause {
			waiting[c.Home] += w.waiting
		}
	}
	for site, service := range s.row.services {
		if waiting[site] < 1 {
			continue
		}
		at, last := s.calendar.time(tick.From), len(s.lasting)-1
		if last >= 0 && s.lasting[last].At.Unix()-s.calendar.Start.Unix() >= s.calendar.Phases[s.calendar.PhaseAt(tick.From)].From {
			s.lasting[last].Seconds = s.calendar.time(tick.To).Unix() - s.lasting[last].At.Unix()
			return
		}
		transport := keyset.UDP
		if service.shares[keyset.TCP] < service.shares[keyset.UDP] {
			transport = keyset.TCP
		}
		s.lasting = append(s.lasting, report.Unconfirmed{
			Kind: report.LastingOverload, Site: s.calendar.Sites[site].Name, Transport: transportNames[transport],
			At: at, Seconds: tick.To - tick.From,
		})
		return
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
			w.arriving, w.lastFresh, w.starting = w.arriving+rate, a.To, !a.echo && !w.resumed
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
		r.fetches, r.asked = r.steady, 0
		for i := 0; !r.settled && i < len(r.classes); i++ {
			r.asked += times(r.classes[i].asking, r.classes[i].waiting)
		}
	}
	for _, c := range s.busy {
		c.route.asked += times(c.asking, max(c.unserved, 0))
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
	for _, c := range s.floods {
		if c.level.queries > 0 {
			s.row.flood(&c.source, c.level.queries.perSecond(), s.offered)
		}
	}
	copy(s.gauge.sustained, s.offered)
	for _, r := range s.routes {
		if len(r.classes) == 0 && r.fetches == 0 {
			continue
		}
		r.missed, r.busy = s.row.round(&r.Route, r.fetches, s.offered)
		if r.missed == 1 && s.row.cutsOff(&r.Route) {
			r.missed, r.busy = 0, 0 // The census has all that an outage does.
		}
		if r.asked > 0 {
			s.row.sendAround(&r.Route, r.asked, s.offered)
		}
		for try, lost := 1, r.loss; lost > 0 && try < int(r.Tries); try, lost = try+1, times(lost, r.loss) {
			s.row.send(&r.Route, try, times(r.fetches, lost), s.offered)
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
	seconds, steady := float64(tick.To-tick.From), s.steady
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
