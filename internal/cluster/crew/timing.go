package crew

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/troupe"
)

// A load is in positions for each unit of a worker's power, and a pace in seconds for each unit of load.

const (
	// afreshPart is what it costs a troupe to begin afresh, as a part of what it would to catch up.
	afreshPart = 0.25
	// playedPart is the part of a troupe's work in the exchanges that catching up repeats.
	playedPart = 0.125
	// uneven is how much more than its part the busiest worker must hold before troupes move for that.
	uneven = 1.3
	// PerPlay is about how long playing one resolver again takes. Casting it takes perCasting.
	PerPlay, perCasting = 10 * time.Microsecond, 40 * time.Microsecond
	// A round trip takes usualTrip at most, unless calls without any work have taken longer.
	usualTrip = 50 * time.Millisecond
)

// timing is what a company has learned of its exchanges.
type timing struct {
	resolvers int
	// quickest is the time of any exchange with another worker.
	quickest time.Duration
	// catchUp is the pace of a new troupe.
	catchUp float64
	// mended is how long the exchange took in which some troupes last moved.
	mended time.Duration
	// dealt is when all positions last were.
	dealt time.Time
	// best is as in loads, when the crew had had bestAt changes.
	best   float64
	bestAt int
	// forgone is the time that even loads would have saved, since a loss last made them uneven.
	forgone time.Duration
	// waited is how much longer the latest exchanges took than the conductor would have alone.
	waited time.Duration
	// ended is when the last exchange did, and dawdled the time between exchanges since the conductor was found slow.
	ended   time.Time
	dawdled time.Duration
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// roundTrip returns the part of an exchange that is no work. It is zero until there has been one.
func (c *Company) roundTrip() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	farthest := usualTrip
	for _, s := range c.seats {
		farthest = max(farthest, s.hand.trip)
	}
	return min(c.quickest, farthest)
}

// cost returns that of giving some workers a further load, while each begins afresh with its usual one.
// It is no less than what the last move really took, so that moves which go badly become rarer.
func (t *timing) cost(further, usual float64) time.Duration {
	const least = 200 * time.Millisecond // The conductor must add all up again.
	return max(least+seconds(t.catchUp*(further+afreshPart*usual)), t.mended)
}

// A heat times the workers that have to answer a cue.
type heat struct {
	began   time.Time
	runners map[*hand]*runner
	// paces and times hold those of the workers that have finished, and slowest names the last.
	paces    []float64
	times    []time.Duration
	slowest  string
	mostLoad float64
	// casting is set if a troupe is new, and mending if the cue begins afresh though some are not.
	casting, mending bool
}

type runner struct {
	load    float64
	awaited []*seat
	took    time.Duration
}

func newHeat(seats []*seat, afresh bool) heat {
	h := heat{began: time.Now(), runners: map[*hand]*runner{}}
	for _, s := range seats {
		h.mending = h.mending || afresh && s.cast
		if s.part != nil {
			continue
		}
		r, load := cmp.Or(h.runners[s.hand], new(runner)), float64(s.Shards.Len())/s.hand.power()
		if afresh && s.cast {
			load *= afreshPart
		}
		r.load, r.awaited = r.load+load, append(r.awaited, s)
		h.runners[s.hand] = r
		h.mostLoad, h.casting = max(h.mostLoad, r.load), h.casting || !s.cast
	}
	return h
}

// note takes an answer that was held on its way for some time.
func (h *heat) note(s *seat, held time.Duration) {
	r := h.runners[s.hand]
	if r == nil || !slices.Contains(r.awaited, s) { // Its first answer was void.
		return
	}
	r.awaited = slices.DeleteFunc(r.awaited, func(other *seat) bool { return other == s })
	if len(r.awaited) == 0 {
		r.took, h.slowest = max(time.Since(h.began)-held, 0), s.hand.Name
		h.paces, h.times = append(h.paces, r.took.Seconds()/r.load), append(h.times, r.took)
	}
}

// timeOf returns how long it took until a share of the workers had finished.
func (h *heat) timeOf(share float64) time.Duration {
	if len(h.times) == 0 {
		return 0
	}
	slices.Sort(h.times)
	return h.times[int(math.Ceil(share*float64(len(h.times))))-1]
}

// pass has another worker awaited for a seat.
func (h *heat) pass(s *seat, to *hand) {
	if s.part == nil && h.runners[to] == nil {
		h.runners[to] = &runner{load: float64(s.Shards.Len()) / to.power(), awaited: []*seat{s}}
	}
}

func (h *heat) withdraw(who *hand) { delete(h.runners, who) }

// pace returns the middle worker's, or zero until half have finished.
func (h *heat) pace() float64 {
	middle := max(len(h.runners)-1, 0) / 2
	if middle >= len(h.paces) {
		return 0
	}
	slices.Sort(h.paces)
	return h.paces[middle]
}

// usual returns how long the heat takes at that pace.
func (h *heat) usual() time.Duration { return seconds(h.pace() * h.mostLoad) }

// due returns when a worker becomes later than the others would be if they had its troupes too, with some to spare.
func (c *Company) due(x *exchange) time.Duration {
	const spare, cold = 1.2, 2
	const jitter = 5 * time.Millisecond
	workers, usual := float64(len(x.runners)), x.usual()
	if x.mending { // The others' pace then says little, and a worker that is new to the job has it all to learn.
		usual = max(usual, seconds(cold*c.catchUp*x.mostLoad))
	}
	return time.Duration(float64(usual)*spare*workers/max(workers-1, 1)) + jitter
}

// hurry is called now and then while answers are awaited.
func (c *Company) hurry(x *exchange) {
	const barelyBegun = time.Second / 2
	spent, pace := time.Since(x.began), x.pace()
	if !slices.ContainsFunc(c.seats, func(s *seat) bool { return s.cast }) {
		if (time.Since(c.dealt) < barelyBegun || c.hasDoubled()) && c.even(true) {
			return
		}
	}
	if pace == 0 {
		return
	}
	if x.casting && !x.mending {
		c.catchUp = c.paceSinceDealt(x)
	}
	due, held := c.due(x), c.held()
	for h, r := range x.runners {
		load, takers := float64(held[h])/h.power(), float64(min(max(len(x.runners)-1, 1), mostTakers))
		if len(r.awaited) > 0 && h.lag+spent-due > c.cost(load/takers, load) && c.fitsWithout(h) && c.bench(h) {
			c.log.Info("moving troupes off a slow worker", "worker", h.Name, "usual", x.usual(), "waited", spent)
			c.unseat(x, h)
		}
	}
}

// fitsWithout keeps a slow worker in a play that has run out of memory, unless the others have room for all of it.
func (c *Company) fitsWithout(slow *hand) bool {
	hands, _ := c.usable()
	var room int64
	for _, h := range hands {
		if h != slow {
			room += engine.RoomIn(h.Memory)
		}
	}
	return !c.model.Casting.Cramped || room >= c.footprint.Resolvers
}

// paceSinceDealt is that of a heat of new troupes. If one was lost, the others had begun before that heat.
func (c *Company) paceSinceDealt(x *exchange) float64 {
	_, best := c.loads()
	return x.pace() + x.began.Sub(c.dealt).Seconds()/cmp.Or(best, x.mostLoad)
}

// learn takes an exchange that has ended.
func (c *Company) learn(x *exchange, answers []*troupe.Answer) {
	c.ended = time.Now()
	took := c.ended.Sub(x.began)
	if x.packed != nil {
		c.quickest = min(cmp.Or(c.quickest, took), took)
	}
	due := c.due(x)
	for h, r := range x.runners {
		h.lag = max(h.lag+r.took-due, 0)
	}
	if x.casting && !x.mending && x.pace() > 0 {
		c.catchUp = c.paceSinceDealt(x)
	}
	if x.mending {
		c.mended = took
	}
	if x.cue.Afresh {
		return
	}
	worst, best := c.loads()
	work := max(x.usual()-c.roundTrip(), 0)
	c.catchUp += playedPart * work.Seconds() / worst
	c.forgone += time.Duration(float64(work) * (1 - best/worst))
	if worst < uneven*best {
		c.forgone = 0
	}
	if x.packed != nil && c.isBetterAtHome(answers, took) {
		c.log.Info("playing on alone, since the exchanges are small")
		c.change(func() { c.home = true })
		c.vacate(func(*seat) bool { return true })
	}
}

// isBetterAtHome reports whether rounds have been so small, for so long, that the exchanges have cost more than casting
// everybody here would. That happens where a few resolvers crowd a site for months.
func (c *Company) isBetterAtHome(answers []*troupe.Answer, took time.Duration) bool {
	useful := 0
	for _, a := range answers {
		useful += (a.Work - a.Again*min(2*a.InVain, a.Flips)/max(a.Flips, 1)) / troupe.WorkOfPlay
	}
	host := c.own
	if host.Podium { // A worker would take over.
		host = c.seats[0].hand
	}
	threads := time.Duration(host.Threads)
	c.waited = max(c.waited+min(took, 2*c.quickest, 2*usualTrip)-2*time.Duration(useful)*PerPlay/threads, 0)
	return c.waited > time.Second/2+2*time.Duration(c.resolvers)*perCasting/threads && host.failures == 0 &&
		c.fitsHome()
}

// fitsHome reports whether this process has room for the whole play.
func (c *Company) fitsHome() bool { return c.footprint.Alone() < c.model.Casting.Room(0) }

// resigns reports whether a conductor that was too slow for a troupe has since taken longer over its own part than a
// whole new crew would to catch up.
func (c *Company) resigns() bool {
	c.mu.Lock()
	slow := c.own.slow
	c.mu.Unlock()
	if slow && !c.ended.IsZero() {
		c.dawdled += time.Since(c.ended)
	}
	c.ended = time.Time{}
	return slow && c.dawdled > time.Second+c.cost(c.best, c.best)
}
