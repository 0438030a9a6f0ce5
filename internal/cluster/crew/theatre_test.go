package crew_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/crew"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/troupe"
)

const (
	positions, exchanges = 240, 100
	roundTrip            = 4 * time.Millisecond
	frozen               = 1e6
)

// A theatre stands in for workers, on the clock of a test. Worker "0" conducts.
type theatre struct {
	t    *testing.T
	crew *crew.Crew
	// A position takes perCue in each exchange, and ten times that to cast. The conductor takes between.
	perCue, between time.Duration
	// distance is added to each round trip.
	distance  time.Duration
	footprint engine.Footprint
	cramped   bool

	mu sync.Mutex
	// slowness multiplies a worker's times, and mishap is what its troupes end in.
	slowness map[string]float64
	mishap   map[string]func(link.Seat) error
	// diesAfter holds how far some workers get in their first cue.
	diesAfter map[string]time.Duration
	// quirks holds how much each worker tells too early, and takes back in its next answer.
	quirks        map[string]load.Rate
	troupes       map[copyOf]*standIn
	cast          map[string]int
	busy          map[string]time.Time
	farCues       int
	castings      int
	summed        int
	room          int64
	gatherersLife func() time.Duration
	// early is what the conductor has been told so.
	early load.Rate
}

type copyOf struct {
	worker string
	seat   uint64
}

// A standIn is a troupe's.
type standIn struct {
	link.Seat
	life context.Context
	end  func()
	last *turn
	// heard is the frontier of its last cue, if it is cast.
	heard int64
	cast  bool
	early load.Rate
}

// A turn is a far troupe's at one cue.
type turn struct {
	number   int
	frontier int64
	done     chan struct{}
	trail    uint64
	told     []byte
	err      error
}

func newTheatre(t *testing.T, workers int) *theatre {
	th := &theatre{
		t: t, crew: crew.New(handOf(0)), perCue: time.Millisecond, slowness: map[string]float64{},
		mishap: map[string]func(link.Seat) error{}, quirks: map[string]load.Rate{}, cast: map[string]int{},
		busy: map[string]time.Time{}, troupes: map[copyOf]*standIn{},
		gatherersLife: func() time.Duration { return time.Hour }, room: 1 << 30,
	}
	th.hire(1, workers)
	return th
}

func handOf(number int) link.Hand {
	return link.Hand{Name: fmt.Sprint(number), Instance: fmt.Sprint(number), Threads: 1, Speed: 1, Memory: 1 << 30}
}

func (th *theatre) hire(from, to int) {
	for number := from; number < to; number++ {
		th.crew.Hire([]link.Hand{handOf(number)}, nil)
	}
}

func (th *theatre) offer(from, to int) {
	for number := from; number < to; number++ {
		th.crew.Offer([]link.Hand{handOf(number)})
	}
}

func (th *theatre) change(change func()) {
	th.mu.Lock()
	defer th.mu.Unlock()
	change()
}

func (th *theatre) Own(ctx context.Context, seat link.Seat, cue *troupe.Cue) (*troupe.Answer, error) {
	var own *standIn
	th.change(func() { own = th.troupes[copyOf{"0", seat.ID}] })
	if own == nil {
		return nil, link.ErrGone
	}
	return th.follow(ctx, "0", own, seat, cue)
}

// Far has a gatherer for the even workers, and one for the odd. One that is lost is followed by another.
func (th *theatre) Far(ctx context.Context, far *link.Cue, _ bool) error {
	var gatherers sync.WaitGroup
	defer gatherers.Wait()
	for parity := range byte(2) {
		cue := *far
		cue.Seats = slices.DeleteFunc(slices.Clone(far.Seats), func(s link.Seat) bool {
			return s.Worker[len(s.Worker)-1]%2 != parity
		})
		gatherers.Go(func() {
			for lost := true; lost && ctx.Err() == nil; {
				var life time.Duration
				th.change(func() { life = th.gatherersLife() })
				living, die := context.WithTimeout(ctx, life)
				summed := crew.Gather(living, &cue, th.room, th.ask)
				th.change(func() { th.summed += summed })
				lost = living.Err() != nil
				die()
			}
		})
	}
	return nil
}

// ask has a troupe go on without its caller, and repeat its last answer, as a worker does.
func (th *theatre) ask(ctx context.Context, worker string, far *link.Cue) ([]byte, error) {
	var cue troupe.Cue
	if err := link.Unpack(far.Packed, &cue); err != nil {
		return nil, err
	}
	var turn *turn
	th.change(func() {
		th.farCues++
		if own := th.troupes[copyOf{worker, far.ID}]; own != nil {
			turn = th.turnFor(worker, own, far, &cue)
		}
	})
	if turn == nil || turn.number > far.Number {
		return nil, link.ErrGone
	}
	select {
	case <-turn.done:
		return turn.told, turn.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// turnFor returns a troupe's last, which is new if the cue is.
func (th *theatre) turnFor(worker string, own *standIn, far *link.Cue, cue *troupe.Cue) *turn {
	last := own.last
	if last != nil && last.number >= far.Number {
		return last
	}
	if cue.Afresh {
		own.Seat = far.Seat
	}
	next, place := &turn{number: far.Number, done: make(chan struct{}), err: link.ErrGone}, own.Seat
	own.last = next
	go func() {
		defer close(next.done)
		parallel.Sleep(own.life, roundTrip+th.distance)
		if last != nil {
			<-last.done
		}
		unmoved := cue.Afresh && (last == nil || last.frontier == cue.Frontier)
		if !unmoved && (last == nil || last.trail != far.Trail) {
			return
		}
		next.frontier = cue.Frontier
		answer, err := th.follow(own.life, worker, own, place, cue)
		next.err = err
		if err == nil {
			next.told, next.err = answer.MarshalBinary()
		}
		next.trail = far.TrailWith(next.told)
	}()
	return next
}

func (th *theatre) Seat(worker string, id uint64) {
	life, end := context.WithCancel(th.t.Context())
	th.change(func() { th.troupes[copyOf{worker, id}] = &standIn{life: life, end: end} })
}

func (th *theatre) Decode(told []byte) (*troupe.Answer, error) { return crew.Decode(told) }

func (th *theatre) Dismiss(worker string, id uint64) {
	th.change(func() {
		th.troupes[copyOf{worker, id}].end()
		delete(th.troupes, copyOf{worker, id})
	})
}

// After the positions, an answer has a point for the change in what is told early, and one for how much that is now.
const changeInEarly, allEarly = positions, positions + 1

// follow answers with a point for each of the troupe's positions, whose amount tells the cue.
func (th *theatre) follow(
	ctx context.Context, worker string, own *standIn, seat link.Seat, cue *troupe.Cue,
) (_ *troupe.Answer, err error) {
	work := time.Duration(seat.Shards.Len()) * th.perCue
	var points []troupe.Point
	th.change(func() {
		if ctx.Err() != nil {
			return
		}
		switch {
		case !cue.Afresh && (!own.cast || own.heard != cue.Frontier-1), own.cast && own.heard < cue.Frontier-1:
			th.t.Errorf("a troupe that last heard of %d is cued at %d", own.heard, cue.Frontier)
		case !own.cast:
			work *= 10
			th.cast[worker] += seat.Shards.Len()
			th.castings++
		case cue.Afresh:
			own.early = 0
		}
		points = append(points, troupe.Point{Amount: th.quirks[worker] - own.early, At: changeInEarly, Figure: 1},
			troupe.Point{Amount: th.quirks[worker], At: allEarly, Figure: 1})
		own.heard, own.cast = cue.Frontier, true
		own.early = th.quirks[worker]
		work = max(time.Until(th.busy[worker]), 0) + time.Duration(float64(work)*max(th.slowness[worker], 1))
		th.busy[worker] = time.Now().Add(work)
		if mishap := th.mishap[worker]; mishap != nil {
			err = mishap(seat)
		}
	})
	if life, dies := th.diesAfter[worker]; dies {
		parallel.Sleep(ctx, life)
		return nil, link.ErrGone
	}
	if err == nil && !parallel.Sleep(ctx, work) {
		th.change(func() { delete(th.busy, worker) })
		err = ctx.Err()
	}
	for position := seat.Shards.From; position < seat.Shards.To; position++ {
		points = append(points, troupe.Point{Amount: load.Rate(1000 + cue.Frontier), At: int32(position), Figure: 1})
	}
	found := troupe.Findings{First: cue.Frontier, Logged: seat.Shards.Len()}
	found.Work = int(time.Duration(seat.Shards.Len())*th.perCue/crew.PerPlay) * troupe.WorkOfPlay
	return &troupe.Answer{Findings: found, Bounds: [][]troupe.Point{points}}, err
}

func (th *theatre) newCompany() *crew.Company {
	all := link.Seat{Shards: dispatch.Range{To: positions}, Casting: engine.Casting{Cramped: th.cramped}}
	return th.crew.NewCompany(all, 1000, th.footprint, th, slog.New(slog.DiscardHandler))
}

// perform puts on a play as package play would, calls before ahead of each exchange, and checks all the answers.
func (th *theatre) perform(before func(frontier int64)) (time.Duration, error) {
	company, began := th.newCompany(), time.Now()
	defer func() {
		company.Dismiss()
		if len(th.troupes) > 0 {
			th.t.Errorf("%d troupes are left", len(th.troupes))
		}
	}()
	for cue := (troupe.Cue{Afresh: true}); cue.Frontier < exchanges; {
		th.change(func() { before(cue.Frontier) })
		time.Sleep(th.between)
		var heard []*troupe.Answer
		cue.Early = func(a *troupe.Answer) { heard = append(heard, a) }
		answers, err := company.Cast(th.t.Context(), new(cue))
		cue.Afresh = errors.Is(err, play.ErrRecast)
		if cue.Afresh {
			th.early = 0
			continue
		}
		if err != nil {
			return 0, err
		}
		if slices.ContainsFunc(heard, func(a *troupe.Answer) bool { return !slices.Contains(answers, a) }) {
			th.t.Fatalf("at %d, an early answer has become void", cue.Frontier)
		}
		th.checkOnce(answers, cue.Frontier)
		cue.Frontier++
	}
	return time.Since(began), nil
}

func (th *theatre) checkOnce(answers []*troupe.Answer, frontier int64) {
	var amounts [allEarly + 1]load.Rate
	sum := troupe.Sum(answers)
	for _, point := range slices.Concat(sum.Bounds...) {
		amounts[point.At] += point.Amount
	}
	for position, amount := range amounts[:positions] {
		if amount != load.Rate(1000+frontier) {
			th.t.Fatalf("at %d, position %d is answered by %d", frontier, position, amount)
		}
	}
	th.early += amounts[changeInEarly]
	if th.early != amounts[allEarly] {
		th.t.Fatalf("at %d, the changes of different copies add up to %d, for %d", frontier, th.early, amounts[allEarly])
	}
	if sum.Logged != positions || sum.First != frontier {
		th.t.Fatalf("at %d, the findings are of %d positions at %d", frontier, sum.Logged, sum.First)
	}
}

func (th *theatre) mustPerform(before func(frontier int64)) time.Duration {
	took, err := th.perform(before)
	if err != nil {
		th.t.Fatal(err)
	}
	return took
}

func calm(int64) {}

func gone(link.Seat) error { return link.ErrGone }

func inTheatre(t *testing.T, workers int, test func(*testing.T, *theatre)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // More would spend their time waking each other.
	synctest.Test(t, func(t *testing.T) { test(t, newTheatre(t, workers)) })
}
