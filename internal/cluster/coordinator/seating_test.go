package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/play"
)

// A house seats a play on workers of one thread, as a company does.
type house struct {
	seating
	c *Coordinator
}

func newHouse(shards, workers int) *house {
	c := &Coordinator{pool: dispatch.NewPool[*link.Answer](), members: map[dispatch.MemberID]*member{}}
	h := &house{newSeating(shards), c}
	for range workers {
		h.join()
	}
	h.fill()
	return h
}

func (h *house) join() {
	id := h.c.pool.Join(1, false, nil)
	h.c.members[id] = &member{status: link.Status{Node: link.Node{Instance: fmt.Sprint(id), Threads: 1}}}
}

func (h *house) fill() {
	order, vacant := h.offer()
	spareLaggards(order.Seated, h.c.Workers(), h.shards)
	round := h.c.pool.Start(dispatch.Round{Shards: dispatch.Range{To: vacant}, Seated: h.c.seated(&order)})
	var seats []link.Seat
	for _, a := range h.c.pool.Actions().Assign {
		for _, shards := range order.Offered(a.Shards) {
			id := uint64(a.Ticket)<<16 | uint64(shards.From)
			seats = append(seats, link.Seat{ID: id, Shards: shards, Worker: &h.c.members[a.Member].status.Node})
		}
	}
	h.c.pool.Abandon(round)
	h.take(seats)
}

// replies returns those of all seats but one worker's.
func (h *house) replies(lost dispatch.MemberID) (replies []link.Seat) {
	for id, seat := range h.seats {
		if seat.Worker.Instance != fmt.Sprint(lost) {
			replies = append(replies, link.Seat{ID: id, Took: time.Second})
		}
	}
	return replies
}

func TestWorkersThatDieOneByOneLeaveTheRestEvenlyLoaded(t *testing.T) {
	const shards, workers = 240, 40
	h := newHouse(shards, workers)
	for left := workers - 1; left >= workers/2; left-- {
		lost := dispatch.MemberID(left + 1)
		h.c.pool.Leave(lost)
		if err := h.callRoll(h.replies(lost)); !errors.Is(err, play.ErrRecast) {
			t.Fatalf("a loss gives %v", err)
		}
		h.fill()
		var ranges []dispatch.Range
		loads, all := map[string]int{}, 0
		for _, seat := range h.seats {
			loads[seat.Worker.Instance] += seat.Shards.Len()
			ranges, all = append(ranges, seat.Shards), all+seat.Shards.Len()
			if loads[seat.Worker.Instance] > (shards+left-1)/left {
				t.Fatalf("one of %d workers has %d shards or more", left, loads[seat.Worker.Instance])
			}
		}
		if all != shards || !slices.Equal(dispatch.JoinRanges(ranges), []dispatch.Range{{To: shards}}) {
			t.Fatalf("the seats are for %v", ranges)
		}
	}
}

func TestAnAnswerTooManySpoilsTheExchangeButCostsNoSeat(t *testing.T) {
	h := newHouse(8, 4)
	replies := h.replies(0)
	for _, extra := range []link.Seat{{ID: 1}, replies[0]} {
		if err := h.callRoll(append(replies, extra)); !errors.Is(err, play.ErrRecast) || len(h.vacant) > 0 {
			t.Errorf("got %v, with %v vacant", err, h.vacant)
		}
	}
	if err := h.callRoll(replies); err != nil {
		t.Error(err)
	}
}

func TestWorkersWhoComeLateAreBroughtInOnceThatPays(t *testing.T) {
	const never = 1000
	for threads, want := range map[int]int{9: never, 10: never, 11: never, 20: 3, 100: 2} {
		h, cues := newHouse(100, 10), 0
		for ; cues < never && !h.isOutgrown(threads); cues++ {
			if err := h.callRoll(h.replies(0)); err != nil {
				t.Fatal(err)
			}
		}
		if cues != want {
			t.Errorf("with %d threads for 10, it is cast again after %d cues, want %d", threads, cues, want)
		}
	}
}

func TestTheSlowestFewSitOutTheNextPlaysForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHouse(190, 20)
		unseated := func() (workers []int) {
			h.seating = newSeating(h.shards)
			h.fill()
			for id := range dispatch.MemberID(20) {
				if len(h.replies(id+1)) == len(h.seats) {
					workers = append(workers, int(id+1))
				}
			}
			return workers
		}
		var laps []lap
		for id, m := range h.c.members {
			late := map[dispatch.MemberID]int{3: 3, 5: 1, 9: 2}[id]
			laps = append(laps, lap{&m.lag, time.Duration(1+late) * leastJudged / 2})
		}
		for _, want := range [][]int{nil, {3, 9}} {
			compareLaps(laps)
			if got := unseated(); !slices.Equal(got, want) {
				t.Errorf("workers %v sit out, want %v", got, want)
			}
		}
		time.Sleep(lagLasts + time.Second)
		if got := unseated(); got != nil {
			t.Errorf("workers %v still sit out", got)
		}
	})
}
