package crew

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/cluster/link"
)

const (
	// A worker that was lost, or too slow, is not hired again for so long.
	lostFor, slowFor = time.Second, 5 * time.Second
	// mostFailures is how often a worker's troupes may fail. After the first time they are cramped.
	mostFailures = 2
	// In a crew of more than mostBesideOwn workers, the conductor has enough to do without a troupe.
	mostBesideOwn = 10
)

// A Crew is the workers that a play may use. Hire, NoteTrip and Describe may be called at any time.
type Crew struct {
	own *hand

	mu       sync.Mutex
	hands    []*hand
	reserves []link.Hand
	// spares holds those who have no copy of a troupe, and could.
	spares []link.Hand
	// changes counts those to who is usable.
	changes int
	// home is set once the play is quicker on the conductor alone, and small if an earlier conductor found that.
	home, small bool
}

type hand struct {
	link.Hand
	// The lock of the Crew guards these. A worker that is away has to be hired again, and not before barredUntil.
	away, slow  bool
	barredUntil time.Time
	failures    int
	failure     error
	// trip is the quickest of the calls to it that take no work.
	trip time.Duration
	// lag is how long it has lately kept the others waiting. Only the company uses it.
	lag time.Duration
}

func (h *hand) power() float64 { return float64(h.Threads) * h.Speed }

// New returns a crew of the conductor alone.
func New(conductor link.Hand) *Crew {
	own := &hand{Hand: conductor}
	if own.Podium { // It is as unfit for troupes as one whose own have failed.
		own = &hand{Hand: conductor, away: true, failures: mostFailures, failure: ErrResigned}
	}
	return &Crew{own: own, hands: []*hand{own}}
}

// Hire adds workers, and replaces the reserves.
func (c *Crew) Hire(hired, reserves []link.Hand) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reserves = reserves
	for _, next := range hired {
		c.add(next)
	}
}

// NoteTrip takes the time of a call that gave a worker nothing to do.
func (c *Crew) NoteTrip(instance string, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.hands, func(h *hand) bool { return h.Instance == instance }); i >= 0 {
		c.hands[i].trip = min(cmp.Or(c.hands[i].trip, took), took)
	}
}

// ExpectSmall has the conductor play alone if it has the room. It comes before the first company.
func (c *Crew) ExpectSmall() { c.small = true }

// add returns nil if the worker is barred, or there already. It then keeps its speed, lest noise move its troupes.
func (c *Crew) add(next link.Hand) *hand {
	h := &hand{Hand: next}
	switch i := slices.IndexFunc(c.hands, func(h *hand) bool { return h.Instance == next.Instance }); {
	case i < 0:
		c.hands = append(c.hands, h)
	case c.hands[i].away && !c.hands[i].barred():
		h.failures, c.hands[i] = c.hands[i].failures, h
	default:
		return nil
	}
	c.changes++
	return h
}

// callUp adds up to so many of the reserves.
func (c *Crew) callUp(most int) (called []*hand) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; len(c.reserves) > 0 && len(called) < most && !c.home; c.reserves = c.reserves[1:] {
		if h := c.add(c.reserves[0]); h != nil {
			called = append(called, h)
		}
	}
	return called
}

func (h *hand) barred() bool { return h.failures >= mostFailures || time.Now().Before(h.barredUntil) }

// Describe fills in a report's lists.
func (c *Crew) Describe(r *link.Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r.Small = c.home
	for _, h := range c.hands {
		if !h.away {
			r.Crew = append(r.Crew, h.Instance)
		} else if h.barred() {
			r.Barred = append(r.Barred, h.Instance)
		}
		if h.slow && h.barred() {
			r.Slow = append(r.Slow, h.Instance)
		}
	}
}

// Alone reports whether the conductor has never been given anybody else.
func (c *Crew) Alone() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.hands) == 1
}

// usable returns those who may be given troupes, or else why there are none. The conductor is the last resort.
func (c *Crew) usable() ([]*hand, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	hands := slices.DeleteFunc(slices.Clone(c.hands), func(h *hand) bool { return h.away })
	switch fit := c.own.failures < mostFailures; {
	case fit && (len(hands) == 0 || c.home && c.own.failures == 0):
		return []*hand{c.own}, nil
	case len(hands) == 0 || c.home && c.own.Podium:
		return nil, c.own.failure
	case len(hands) > mostBesideOwn:
		return slices.DeleteFunc(hands, func(h *hand) bool { return h == c.own }), nil
	}
	return hands, nil
}

func (c *Crew) change(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	c.changes++
}

// lose keeps the conductor, whose troupes can only have made way for another job's.
func (c *Crew) lose(h *hand) {
	if h != c.own {
		c.change(func() { h.away, h.barredUntil = true, time.Now().Add(lostFor) })
	}
}

func (c *Crew) fail(h *hand, failure error) {
	c.change(func() {
		h.failures++
		h.failure, h.away = cmp.Or(h.failure, failure), h.away || h.failures >= mostFailures
	})
}

// bench reports whether it has sent a slow worker away. If half are slow, the others are merely quick.
func (c *Crew) bench(h *hand) (benched bool) {
	c.change(func() {
		spare := 0
		for _, other := range c.hands {
			if !other.away {
				spare++
			} else if other.slow && other.barred() {
				spare--
			}
		}
		benched = spare >= 2
		h.lag = 0
		if benched {
			h.away, h.slow = true, true
			h.barredUntil = time.Now().Add(slowFor)
		}
		if benched && h == c.own {
			h.barredUntil = h.barredUntil.AddDate(1, 0, 0) // It has the play to conduct.
		}
	})
	return benched
}
