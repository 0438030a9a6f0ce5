package engine

import (
	"slices"
	"sync"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// gathering settles the watched spans in one place, a stretch of time after another.
//
// Even at a starved site, few attempts meet another. So a copy of each resolver runs
// through the stretch as if it were always served, skipping as it likes, and books
// its attempts in a diary. The resolver itself is woken only for a second that
// is overbooked. If it is dropped there, it must book again.
type gathering struct {
	world   *resolver.World
	watched load.Spans
	diary   diary
	guests  []guest
	// clerks take the guests in turn, each on its own thread.
	clerks  []*clerk
	cutoffs load.Cutoffs

	woken    []int32
	attempts []resolver.Attempt
	draws    []uint32
}

// A stretch should hold so many bookings for each guest. A longer one makes each drop dearer, and a shorter one each guest.
const (
	bookingsPerGuest = 16
	shortestStretch  = 64
)

func newGathering(s *scene, watched load.Spans, threads int) *gathering {
	w := s.job.world
	g := &gathering{world: w, watched: watched, diary: newDiary(w, watched), cutoffs: make(load.Cutoffs, w.Lanes())}
	for range max(threads, 1) {
		c := &clerk{network: newWatch(s, watched)}
		c.network.settled = g
		g.clerks = append(g.clerks, c)
	}
	return g
}

func (g *gathering) invite(waiters []entry) {
	g.guests = make([]guest, len(waiters))
	for i, x := range waiters {
		c := g.clerks[i%len(g.clerks)]
		x.env.Network, g.guests[i] = c.network, guest{entry: x, clerk: c, index: int32(i)}
	}
}

// Admit implements model.Network. A guest that is dropped goes on at once, so only the latest cut-off matters.
func (g *gathering) Admit(lane resolver.Lane, now int64, draw uint32) (resolver.Admission, int64) {
	cutoffs := g.cutoffs[lane]
	if last := len(cutoffs) - 1; last >= 0 && int64(cutoffs[last].Second) == now && draw >= cutoffs[last].Draw {
		return resolver.Dropped, now
	}
	return resolver.Served, keyset.Never
}

// settle finds the cut-offs.
func (g *gathering) settle(pause func() error) error {
	length, wanted := int64(shortestStretch), bookingsPerGuest*int64(len(g.guests))
	for rest := g.watched.Hull(); rest.From < rest.To; {
		if err := pause(); err != nil {
			return err
		}
		stretch := keyset.Span{From: rest.From, To: min(rest.From+length, rest.To)}
		booked := g.draftAll(stretch, 16*wanted)
		if booked > 16*wanted && length > shortestStretch {
			length = shortestStretch
			continue
		}
		reached := g.ration(stretch, booked+wanted/2)
		switch {
		case reached < stretch.To:
			length = max(length/8, shortestStretch)
		case booked > 2*wanted:
			length = max(length/2, shortestStretch)
		case booked < wanted && int64(len(g.diary.bookings)) < booked+wanted/8:
			length = min(2*length, g.diary.longest)
		}
		rest = g.watched.Clip(keyset.Span{From: reached, To: rest.To}).Hull()
	}
	return nil
}

// draftAll has the clerks note every guest's attempts, and counts them.
// In a stretch that can be made shorter, a clerk gives up once it has too many.
func (g *gathering) draftAll(stretch keyset.Span, most int64) (attempts int64) {
	var threads sync.WaitGroup
	for first, c := range g.clerks {
		threads.Go(func() {
			c.begin(stretch.From)
			for i := first; i < len(g.guests) && (c.attempts <= most || stretch.To-stretch.From <= shortestStretch); i += len(g.clerks) {
				g.guests[i].draft(stretch.To)
			}
		})
	}
	threads.Wait()
	for _, c := range g.clerks {
		attempts += c.attempts
	}
	return attempts
}

// ration finds the cut-offs of a stretch that has been drafted, and returns how far it got.
// It stops early if the dropped take the diary past so many bookings, since a shorter stretch is then cheaper.
func (g *gathering) ration(stretch keyset.Span, most int64) (reached int64) {
	g.diary.begin(stretch)
	for _, c := range g.clerks {
		g.diary.enter(c.notes, resolver.At(stretch.From, resolver.StageLife))
	}
	for transport, second := range g.diary.crowds {
		if second >= reached && int64(len(g.diary.bookings)) > most && reached > stretch.From+shortestStretch {
			return second
		}
		g.woken, reached = g.woken[:0], second+1
		for site := range g.world.Sites {
			g.decide(resolver.LaneOf(site, transport), second)
		}
		slices.Sort(g.woken)
		g.rebook(slices.Compact(g.woken), resolver.LaneOf(0, transport).Moment(second)+1)
	}
	for i := range g.guests {
		g.guests[i].arrived = g.guests[i].due.Second() < stretch.To
	}
	return stretch.To
}

// decide wakes the guests of a lane if they are too many, and finds its cut-off. It always wakes those that are retrying.
func (g *gathering) decide(lane resolver.Lane, second int64) {
	capacity, first := g.world.Capacity(lane), len(g.woken)
	for b := range g.diary.booked(lane, second) {
		if b.edition == g.guests[b.guest].edition {
			g.woken = append(g.woken, b.guest)
		}
	}
	if watched, _ := keyset.Within(g.watched[lane], second); !watched || int64(len(g.woken)-first) <= capacity {
		g.woken = g.woken[:first+len(slices.DeleteFunc(g.woken[first:], func(i int32) bool { return !g.guests[i].retrying }))]
		return
	}
	g.woken = g.woken[:first+len(slices.Compact(g.woken[first:]))] // a guest may have two attempts
	g.attempts, g.draws = g.attempts[:0], g.draws[:0]
	for _, i := range g.woken[first:] {
		g.guests[i].wake(lane.Moment(second))
		g.attempts = g.guests[i].Attempts(g.attempts)
	}
	for _, attempt := range g.attempts {
		if attempt.Lane == lane {
			g.draws = append(g.draws, attempt.Draw)
		}
	}
	if cutoff, overloaded := load.CutoffOf(g.draws, capacity); overloaded {
		g.cutoffs[lane] = append(g.cutoffs[lane], load.Cutoff{Second: int32(second), Draw: cutoff})
	}
}

// rebook moves guests past a moment that has just been decided. Those that it drops book their next try,
// and the rest of the stretch once they are served.
func (g *gathering) rebook(guests []int32, open resolver.Moment) {
	for _, i := range guests {
		x := &g.guests[i]
		x.clerk.begin(open.Second())
		if x.wake(open) {
			x.retry()
			g.diary.mark(x.due)
		} else if x.retrying {
			x.draft(g.diary.stretch.To)
		}
		g.diary.enter(x.clerk.notes, open)
	}
}
