package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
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

// share returns the assignments for an order.
func (h *house) share(order *link.Play, shards int) []dispatch.Assign {
	w := work{order: link.Order{Play: order}, shards: dispatch.Range{To: shards}}
	h.c.pool.Abandon(h.c.pool.Start(dispatch.Round{Shards: w.shards, Poll: w.order.Polls(), Seated: h.c.seated(w)}))
	return h.c.pool.Actions().Assign
}

func (h *house) fill() {
	order, vacant := h.offer()
	order.Casting = new(engine.Casting)
	var seats []link.Seat
	for _, a := range h.share(&order, vacant) {
		for _, shards := range order.Offered(a.Shards) {
			id := uint64(a.Ticket)<<16 | uint64(shards.From)
			seats = append(seats, link.Seat{ID: id, Shards: shards, Worker: &h.c.members[a.Member].status.Node})
		}
	}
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

func TestAPlayLeavesMostOfACrowdSpare(t *testing.T) {
	const wanted = 125
	h := newHouse(1000, 1000)
	for range 20 {
		cued := h.share(&link.Play{Cue: []byte{0}, Seated: h.byWorker}, 1)
		if len(cued) != wanted || len(h.seats) != wanted {
			t.Fatalf("a cue for %d troupes goes to %d workers, want %d of each", len(h.seats), len(cued), wanted)
		}
		h.c.pool.Leave(cued[0].Member)
		if err := h.callRoll(h.replies(cued[0].Member)); !errors.Is(err, play.ErrRecast) {
			t.Fatalf("a loss gives %v", err)
		}
		h.fill()
	}
}

func TestOnlyAPlayThatWaitsForItsTroupesSeatsMore(t *testing.T) {
	const fixedCost = 100 * time.Millisecond
	for work, want := range map[time.Duration]int{time.Second: 125, 20 * time.Second: 250, time.Minute: 1000} {
		h := newHouse(1000, 1000)
		for range 200 {
			if h.isOutgrown(1000) {
				h.seating = h.emptied()
				h.fill()
			}
			h.latest = work / time.Duration(h.seatedThreads)
			h.weigh(h.latest, h.latest+fixedCost)
		}
		if len(h.seats) != want {
			t.Errorf("cues of %s in all end on %d troupes, want %d", work, len(h.seats), want)
		}
	}
}

func TestNoPlayIsCastAnewForAWorkerThatHasFailedIt(t *testing.T) {
	h := newHouse(64, 2)
	replies := h.replies(0)
	replies[0].Failure = link.Failure(errors.New("too small"))
	for range 100 {
		if errors.Is(h.callRoll(replies), play.ErrRecast) {
			h.fill()
		}
		if h.isOutgrown(32) {
			t.Fatal("it would seat that worker again, for ever")
		}
		replies = h.replies(0)
	}
}
