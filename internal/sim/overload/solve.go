package overload

import (
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// Solution is what Solve finds.
type Solution struct {
	Shares *Shares
	// Loads is indexed by phase, then by site.
	Loads [][]report.Site
	// Clumping is set for each phase in which exact timers may gather into clumps, which the Shares lack.
	Clumping []bool
}

// Solve follows a census through time. Nothing in a phase depends on a later one.
// It tells progress, which may be nil, what share of the plan it has done.
func Solve(ctx context.Context, calendar *Calendar, census *Count, progress func(share float64)) (Solution, error) {
	census = census.sorted()
	known := newSolverInput(calendar, census, false)
	most := known
	if slices.ContainsFunc(census.sources, func(s source) bool { return s.doubtful }) {
		most = newSolverInput(calendar, census, true)
	}
	// What a site would have needed is the peak of the same plan with capacity to spare.
	actual, ample := newSolver(known, true), newSolver(most, false)
	actual.recorder.allocator, ample.recorder.allocator = memory.For(ctx), memory.For(ctx)
	group := parallel.NewGroup()
	group.Go(func() error { return actual.solve(ctx, secondsOf(calendar.End, progress)) })
	group.Go(func() error {
		ample.outlets = ample.findOutlets()
		return ample.solve(ctx, func(int64) {})
	})
	if err := group.Wait(); err != nil {
		return Solution{}, err
	}
	loads := actual.gauge.finish()
	for phase, sites := range ample.gauge.finish() {
		for i, site := range sites {
			takeNeeded(&loads[phase][i].UDP, &site.UDP, census.unknown)
			takeNeeded(&loads[phase][i].TCP, &site.TCP, census.unknown)
		}
	}
	shares := actual.shares()
	return Solution{shares, loads, findClumping(known, shares)}, ctx.Err()
}

// secondsOf returns what adds up the seconds that are solved, and tells progress their share of all.
func secondsOf(all int64, progress func(share float64)) func(seconds int64) {
	var mutex sync.Mutex
	var sum int64
	return func(seconds int64) {
		mutex.Lock()
		defer mutex.Unlock()
		sum += seconds
		if progress != nil {
			progress(float64(sum) / float64(all))
		}
	}
}

// A solver finds the share of its queries that each site serves, by following amounts of resolvers through time.
//
// # Where a resolver can be
//
// Each member of a class is in exactly one of these places.
//
//   - The pool holds those whose fetches fall in no certain second. They are a rate. Everybody begins there.
//   - A cohort is some who will begin their next fetch evenly over a span of time. The census's surges bring them.
//   - A queue holds those in the middle of a fetch that has been followed to the second.
//   - Waiting and probing hold those whose fetch or probe got no answer, and who try again at random.
//
// # How they move
//
//	         a surge                    due                 answered
//	pool ───────────────▶ cohort ───────────────▶ queue ───────────────▶ cohort, a period later
//	 │ ▲                    ▲                       │                    or the pool, if they are few
//	 │ │ answered           └── after a fixed pause ┤
//	 ▼ │                                            │ no answer
//	waiting, probing ◀───────── after a random one ─┘
//
// A restart, or a change of class, ends a resolver's part in a cohort. The census says when: see ends.
// Nobody is made or lost on the way. The pool is never stored, but is the members less class.away,
// so it is that sum which must equal all the other places. The tests check it between ticks.
//
// # Ticks
//
// Time moves in ticks, in each of which the shares are constant. The shares decide how many try again, which
// is part of the load, so each tick looks for a fixed point. While the shares move quickly a tick is one second, and
// each try has its own. Otherwise all of a fetch's tries are offered at once, and ticks grow to hours.
//
// # Sleep
//
// Those who are answered together come back together, for ever. Following each such echo would cost a tick or more
// in every period. But an echo that is answered at once only comes back in the same seconds of the next period. So
// cohorts sleep in a ring as long as their period, and cost nothing until they could help to overload their site.
// The cost therefore follows the contention, and not the length of the plan or the number of resolvers.
//
// Classes that are too small to move a share sit out short ticks: see rest. And where restarts bring
// contention back each night, several solvers share the plan: see leg.
type solver struct {
	calendar *Calendar
	input    *solverInput
	// limited is unset if every capacity is set aside.
	limited bool

	classes []*class
	routes  []*route
	sites   []site
	// floods holds the classes that only send those, and stirring those with anybody in a queue, waiting or probing.
	floods, stirring []*class

	now   int64
	ticks int
	phase keyset.Span
	// changes holds those of the levels that are to come. They take effect in batches, of which the
	// next is at nextLevels.
	changes    []sourceChange
	nextLevels int64
	surges     surges
	// due holds the cohorts that are awake, by when they begin, and arriving those that have begun.
	// More may yet join those that are open.
	due      agenda[*cohort]
	arriving []*cohort
	open     []*cohort

	// row and capacity hold what the sites do, and the plan leaves that so until unchanged.
	row           Row
	capacity      load
	unchanged     int64
	traffic       *traffic
	floodsChanged bool
	// certain is the part of each site's load whose very second is known.
	certain []float64
	pace    pace

	recorder *recorder
	gauge    *loadGauge
	// discord is set within the calendar's. Only the bound needs it.
	discord bool
	// outlets holds the throngs, and aside is room to work out further load.
	outlets []outlet
	aside   *traffic
}

// site is what a solver knows of those whose home it is.
type site struct {
	// steady is their fetches in a second on average, and restarts those of them that are a start.
	steady, restarts float64
	// weight is how many resolvers each one in the census stands for.
	weight float64
	// strayWeight is the greatest weight of the sites that are out, whose resolvers may turn to this one.
	strayWeight float64
	// inStep is the queries in a second of all who have come into step so far, up to about a smallClump.
	inStep float64
	rings  []*ring
	// All cohorts that begin before wokenUntil are awake.
	wokenUntil int64
	// In this tick, answered is the rate at which they are, and losing that at which those in
	// cohorts use up their tries.
	answered, losing float64
	// unanswered is how many of their fetches have been in the present day.
	unanswered float64
	// crest is the most that it was lately offered over UDP, apart from fetches that lose fragments.
	// Its second is when that ended.
	crest crest
}

// nobody is an amount, or a rate, too small to follow.
const nobody = 0.01

func newSolver(in *solverInput, limited bool) *solver {
	sites := len(in.calendar.Sites)
	s := &solver{
		calendar: in.calendar, input: in, limited: limited, changes: in.changes,
		sites: make([]site, sites), capacity: make(load, sites), traffic: newTraffic(sites),
		row:      Row{services: make([]service, sites), sites: in.calendar.Sites},
		recorder: newRecorder(in.calendar.Timeline, mostServices), gauge: newGauge(in.calendar),
	}
	s.certain, s.aside = make([]float64, sites), newTraffic(sites)
	s.pace = pace{anchor: make(load, sites), present: make(load, sites)}
	for i := range s.sites {
		s.pace.anchor[i] = [...]float64{1, 1}
	}
	s.addClasses(in.sources)
	s.surges = surges{sources: in.sources, singles: in.singles}
	s.openWindows(0)
	return s
}

// shares returns those of the whole plan, once it is solved.
func (s *solver) shares() *Shares { return s.recorder.upTo(s.calendar.End).finish(s.calendar.End) }

// playDays plays whole days until it has reached a second, or the plan's end. It tells played, which may be nil,
// the length of each.
func (s *solver) playDays(ctx context.Context, until int64, played func(seconds int64)) error {
	for s.now < min(until, s.calendar.End) {
		from := s.now
		for i := range s.sites {
			s.sites[i].unanswered = 0
		}
		for s.tick(); s.now < s.gauge.dayEnd && ctx.Err() == nil; {
			s.tick()
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if played != nil {
			played(s.now - from)
		}
	}
	return nil
}

func (s *solver) tick() {
	newPhase := s.followPlan()
	tick := keyset.Span{From: s.now}
	for tick.To <= tick.From { // Either step may find that more are due at once.
		tick.To = s.beginSurges(min(s.nextLevels, s.unchanged, s.gauge.dayEnd, s.admit()))
		if tick.To > tick.From {
			tick.To = s.findShares(tick.To)
			tick.To = s.watchSleepers(tick)
		}
	}
	s.recorder.add(s.now, s.row.services, newPhase)
	s.measure(tick)
	s.advance(tick)
	s.pace.played(tick)
	s.now, s.ticks = tick.To, s.ticks+1
	s.sweepRings(s.now == s.gauge.dayEnd)
}

// followPlan takes up whatever the timeline and the census's levels change in this second.
func (s *solver) followPlan() (newPhase bool) {
	if s.now >= s.phase.To {
		s.phase, newPhase = s.calendar.Phases[s.calendar.PhaseAt(s.now)].Span, true
	}
	s.gauge.reach(s.now)
	newService := s.now == s.unchanged
	if newService {
		s.releaseStranded()
		s.floodsChanged = true
		if !s.limited { // Changes that were put off may now reach other lanes.
			s.nextLevels = s.now
		}
		s.unchanged = followPlan(s.calendar.Timeline, s.now, s.row.services, s.capacity)
		for i := range s.sites {
			s.sites[i].weight = s.calendar.census.weight(i)
		}
		if !s.limited {
			s.setLimitsAside()
		}
	}
	if s.now == s.nextLevels {
		s.applyLevels()
	}
	if !s.limited && (newPhase || newService) {
		s.allowForMembers()
	}
	return newPhase
}

// releaseStranded has the users of those who are cut off ask, as they will in the first second of any new service.
func (s *solver) releaseStranded() {
	for _, c := range s.classes {
		if c.kind == stranded && c.members > 0 && s.row.cutsOff(&c.Route) {
			s.stir(c)
			c.asking = c.members
		}
	}
}
