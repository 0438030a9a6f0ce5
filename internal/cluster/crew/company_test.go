package crew_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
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
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/troupe"
)

var stories = flag.Int("stories", 40, "how many random plays to put on")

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

	mu sync.Mutex
	// slowness multiplies a worker's times, and mishap is what its troupes end in.
	slowness map[string]float64
	mishap   map[string]func(link.Seat) error
	// diesAfter holds how far some workers get in their first cue.
	diesAfter map[string]time.Duration
	// heard holds the frontier of each live troupe's last cue.
	heard         map[uint64]int64
	cast          map[string]int
	busy          map[string]time.Time
	farCues       int
	castings      int
	summed        int
	seats         map[uint64]*seat
	turns         map[uint64]*turn
	gatherersLife func() time.Duration
}

func newTheatre(t *testing.T, workers int) *theatre {
	th := &theatre{
		t: t, crew: crew.New(handOf(0)), perCue: time.Millisecond, slowness: map[string]float64{},
		mishap: map[string]func(link.Seat) error{}, heard: map[uint64]int64{}, cast: map[string]int{},
		busy: map[string]time.Time{}, seats: map[uint64]*seat{}, turns: map[uint64]*turn{},
		gatherersLife: func() time.Duration { return time.Hour },
	}
	th.hire(1, workers)
	return th
}

func handOf(number int) link.Hand {
	return link.Hand{Name: fmt.Sprint(number), Instance: fmt.Sprint(number), Threads: 1, Speed: 1}
}

func (th *theatre) hire(from, to int) {
	for number := from; number < to; number++ {
		th.crew.Hire([]link.Hand{handOf(number)}, nil)
	}
}

func (th *theatre) change(change func()) {
	th.mu.Lock()
	defer th.mu.Unlock()
	change()
}

func (th *theatre) Own(ctx context.Context, seat link.Seat, cue *troupe.Cue) (*troupe.Answer, error) {
	return th.follow(ctx, "0", seat, cue)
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
				summed := crew.Gather(living, &cue, th.ask)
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
		turn = th.turns[far.ID]
		if turn == nil || turn.number < far.Number {
			turn = th.newTurn(worker, far, &cue)
		}
	})
	if turn.number > far.Number {
		return nil, link.ErrGone
	}
	select {
	case <-turn.done:
		return turn.told, turn.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// A turn is a far troupe's at one cue.
type turn struct {
	number int
	done   chan struct{}
	told   []byte
	err    error
}

func (th *theatre) newTurn(worker string, far *link.Cue, cue *troupe.Cue) *turn {
	next, own := &turn{number: far.Number, done: make(chan struct{})}, th.seats[far.ID]
	th.turns[far.ID] = next
	if cue.Afresh {
		own.Seat = far.Seat
	}
	place := own.Seat
	go func() {
		defer close(next.done)
		parallel.Sleep(own.life, roundTrip)
		answer, err := th.follow(own.life, worker, place, cue)
		next.err = err
		if err == nil {
			next.told, next.err = answer.MarshalBinary()
		}
	}()
	return next
}

type seat struct {
	link.Seat
	life context.Context
	end  func()
}

func (th *theatre) Seat(_ string, id uint64) {
	life, end := context.WithCancel(th.t.Context())
	th.change(func() { th.seats[id] = &seat{life: life, end: end} })
}

func (th *theatre) Decode(told []byte) (*troupe.Answer, error) { return crew.Decode(told) }

func (th *theatre) Dismiss(_ string, id uint64) {
	th.change(func() {
		th.seats[id].end()
		delete(th.heard, id)
	})
}

// follow answers with a point for each of the troupe's positions, whose amount tells the cue.
func (th *theatre) follow(
	ctx context.Context, worker string, seat link.Seat, cue *troupe.Cue,
) (_ *troupe.Answer, err error) {
	work := time.Duration(seat.Shards.Len()) * th.perCue
	th.change(func() {
		if ctx.Err() != nil {
			return
		}
		switch last, cast := th.heard[seat.ID]; {
		case !cue.Afresh && (!cast || last != cue.Frontier-1):
			th.t.Errorf("a troupe that last heard of %d is cued at %d", last, cue.Frontier)
		case !cast:
			work *= 10
			th.cast[worker] += seat.Shards.Len()
			th.castings++
		}
		th.heard[seat.ID] = cue.Frontier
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
	var points []troupe.Point
	for position := seat.Shards.From; position < seat.Shards.To; position++ {
		points = append(points, troupe.Point{Amount: load.Rate(1000 + cue.Frontier), At: int32(position), Figure: 1})
	}
	found := troupe.Findings{First: cue.Frontier, Logged: seat.Shards.Len()}
	found.Work = int(time.Duration(seat.Shards.Len())*th.perCue/crew.PerPlay) * troupe.WorkOfPlay
	return &troupe.Answer{Findings: found, Bounds: [][]troupe.Point{points}}, err
}

// perform puts on a play as package play would, calls before ahead of each exchange, and checks all the answers.
func (th *theatre) perform(before func(frontier int64)) (time.Duration, error) {
	all := link.Seat{Shards: dispatch.Range{To: positions}}
	company, began := th.crew.NewCompany(all, 1000, th, slog.New(slog.DiscardHandler)), time.Now()
	defer func() {
		company.Dismiss()
		if len(th.heard) > 0 {
			th.t.Errorf("%d troupes are left", len(th.heard))
		}
	}()
	for cue := (troupe.Cue{Afresh: true}); cue.Frontier < exchanges; {
		th.change(func() { before(cue.Frontier) })
		time.Sleep(th.between)
		answers, err := company.Cast(th.t.Context(), new(cue))
		cue.Afresh = errors.Is(err, play.ErrRecast)
		if cue.Afresh {
			continue
		}
		if err != nil {
			return 0, err
		}
		th.checkOnce(answers, cue.Frontier)
		cue.Frontier++
	}
	return time.Since(began), nil
}

func (th *theatre) checkOnce(answers []*troupe.Answer, frontier int64) {
	var amounts [positions]load.Rate
	sum := troupe.Sum(answers)
	for _, point := range slices.Concat(sum.Bounds...) {
		amounts[point.At] += point.Amount
	}
	for position, amount := range amounts {
		if amount != load.Rate(1000+frontier) {
			th.t.Fatalf("at %d, position %d is answered by %d", frontier, position, amount)
		}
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

func TestEachPositionAnswersEachCueOnceWhateverHappens(t *testing.T) {
	for seed := range *stories {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		workers := 1 + random.IntN(24)
		inTheatre(t, workers, func(t *testing.T, th *theatre) {
			_, err := th.perform(func(int64) {
				switch victim := fmt.Sprint(1 + random.IntN(workers)); random.IntN(40) {
				case 0:
					th.mishap[victim] = gone
				case 1:
					th.mishap[victim] = func(link.Seat) error { return errors.New("it is too small") }
				case 2:
					th.slowness[fmt.Sprint(random.IntN(workers))] = 1 + 20*random.Float64()
				case 3:
					clear(th.mishap)
					clear(th.slowness)
				case 4:
					workers += random.IntN(4)
					th.hire(1, workers)
				case 5:
					th.crew.Hire(nil, []link.Hand{handOf(random.IntN(30)), handOf(30), handOf(random.IntN(30))})
				}
			})
			if err != nil && !errors.Is(err, crew.ErrResigned) {
				t.Errorf("seed %d: %v", seed, err)
			}
		})
	}
}

// Gatherers die after they have sent some parcels, and their successors add up other seats together.
func TestSumsCountEachPositionOnceWhateverHappens(t *testing.T) {
	for seed := range *stories / 8 {
		random := rand.New(rand.NewPCG(uint64(seed), 1))
		workers := 14 + random.IntN(30)
		inTheatre(t, workers, func(t *testing.T, th *theatre) {
			th.gatherersLife = func() time.Duration { return time.Duration(1+random.IntN(300)) * time.Millisecond }
			th.mustPerform(func(int64) {
				clear(th.slowness)
				for range random.IntN(workers) {
					th.slowness[fmt.Sprint(1+random.IntN(workers))] = 1 + 30*random.Float64()*random.Float64()
				}
				if victim := fmt.Sprint(1 + random.IntN(workers)); random.IntN(8) == 0 {
					th.mishap[victim] = gone
					time.AfterFunc(time.Duration(random.IntN(100))*time.Millisecond, func() {
						th.change(func() {
							th.mishap[fmt.Sprint(1+random.IntN(workers))] = gone
							workers += 2
							th.hire(workers-2, workers)
						})
					})
				}
			})
			if th.summed == 0 {
				t.Errorf("seed %d: nothing was added up", seed)
			}
		})
	}
}

func TestNoWorkerSetsThePace(t *testing.T) {
	var usual time.Duration
	inTheatre(t, 8, func(_ *testing.T, th *theatre) { usual = th.mustPerform(calm) })
	for name, fault := range map[string]func(*theatre){
		"ten times slower":   func(th *theatre) { th.slowness["3"] = 10 },
		"twice as slow":      func(th *theatre) { th.slowness["3"] = 2 },
		"frozen":             func(th *theatre) { th.slowness["3"] = frozen },
		"lost":               func(th *theatre) { th.mishap["3"] = gone },
		"the conductor slow": func(th *theatre) { th.slowness["0"] = 10 },
	} {
		for _, from := range []int64{0, exchanges / 2} {
			inTheatre(t, 8, func(t *testing.T, th *theatre) {
				took := th.mustPerform(func(frontier int64) {
					if frontier == from {
						fault(th)
					}
				})
				if 2*took > 3*usual {
					t.Errorf("%s from exchange %d: %v, for %v", name, from, took, usual)
				}
			})
		}
	}
}

func TestReservesTakeALostWorkersPlace(t *testing.T) {
	inTheatre(t, 8, func(t *testing.T, th *theatre) {
		th.crew.Hire(nil, []link.Hand{handOf(8), handOf(9), handOf(10)})
		th.mustPerform(func(frontier int64) {
			if frontier == exchanges/2 {
				th.mishap["3"] = gone
			}
		})
		if th.castings != 10 || th.cast["8"] != positions/16 || th.cast["9"] != positions/16 {
			t.Errorf("they were cast as %v", th.cast)
		}
	})
}

// A worker is lost while all are being cast, or every few exchanges, and another joins a moment later.
func TestChurnHasNoOtherTroupeCastAgain(t *testing.T) {
	for _, every := range []int64{exchanges, 6} {
		inTheatre(t, 8, func(t *testing.T, th *theatre) {
			th.perCue = 10 * time.Millisecond
			var losses, lost int
			last := int64(-1)
			replace := func() {
				losses++
				victim, next := fmt.Sprint(losses), 7+losses
				th.mishap[victim], lost = gone, lost+th.cast[victim]
				time.AfterFunc(time.Second/10, func() { th.hire(next, next+1) })
			}
			th.diesAfter = map[string]time.Duration{"1": 2 * time.Second}
			time.AfterFunc(2*time.Second, func() { th.change(replace) })
			th.mustPerform(func(frontier int64) {
				if frontier%every == every-1 && frontier > last && frontier < exchanges-1 {
					last = frontier
					replace()
				}
			})
			cast := 0
			for _, positions := range th.cast {
				cast += positions
			}
			if cast != positions+lost {
				t.Errorf("%d positions were cast for %d that were lost, in %d losses", cast, lost, losses)
			}
		})
	}
}

func TestAfterADearMoveAShorterStallMovesNobody(t *testing.T) {
	inTheatre(t, 8, func(t *testing.T, th *theatre) {
		th.mustPerform(func(frontier int64) {
			clear(th.slowness)
			switch frontier {
			case 10:
				th.mishap["3"] = gone
				for worker := range 8 {
					th.slowness[fmt.Sprint(worker)] = 10
				}
			case 30:
				th.slowness["5"] = 20
			}
		})
		if th.castings != 8+4 {
			t.Errorf("%d troupes were cast", th.castings)
		}
	})
}

func TestJitterMovesNoTroupe(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	inTheatre(t, 12, func(t *testing.T, th *theatre) {
		th.mustPerform(func(frontier int64) {
			clear(th.slowness)
			if frontier > 0 {
				th.slowness[fmt.Sprint(random.IntN(12))] = 3
			}
		})
		if th.castings != 11 { // The conductor of so many has none.
			t.Errorf("%d troupes were cast", th.castings)
		}
	})
}

func TestTroupesAreSizedByThreadsAndSpeed(t *testing.T) {
	inTheatre(t, 1, func(t *testing.T, th *theatre) {
		th.crew.Hire([]link.Hand{{Instance: "wide", Threads: 4, Speed: 0.5}}, nil)
		th.slowness["0"] = 2
		th.mustPerform(calm)
		if th.cast["0"] != positions/3 || th.cast["wide"] != 2*positions/3 {
			t.Errorf("they were cast as %v", th.cast)
		}
	})
}

func TestWorkersWhoJoinGetTroupesIfThatPays(t *testing.T) {
	for from, pays := range map[int64]bool{0: true, exchanges / 4: true, exchanges - 3: false} {
		inTheatre(t, 2, func(t *testing.T, th *theatre) {
			th.mustPerform(func(frontier int64) {
				if frontier == from {
					time.AfterFunc(time.Millisecond, func() { th.hire(2, 8) })
				}
			})
			if got := th.cast["7"]; (got == positions/8) != pays || (got == 0) == pays {
				t.Errorf("one who joins at exchange %d gets %d positions", from, got)
			}
		})
	}
}

func TestSmallExchangesAreSettledAtHome(t *testing.T) {
	inTheatre(t, 4, func(t *testing.T, th *theatre) {
		th.perCue = time.Microsecond
		th.mustPerform(calm)
		th.farCues = 0
		all := link.Seat{Shards: dispatch.Range{To: positions}}
		company := th.crew.NewCompany(all, 1000, th, slog.New(slog.DiscardHandler))
		defer company.Dismiss()
		for cue := (troupe.Cue{Afresh: true}); cue.Frontier < 10*exchanges; {
			_, err := company.Cast(t.Context(), new(cue))
			cue.Afresh = err != nil
			if err == nil {
				cue.Frontier++
			}
		}
		if th.farCues == 0 || th.farCues > 3*3*exchanges {
			t.Errorf("%d cues have travelled", th.farCues)
		}
	})
}

func TestAWorkerThatFailsIsCrampedAndThenLeftOut(t *testing.T) {
	tooSmall := errors.New("it is too small")
	for _, workers := range []int{1, 3} {
		inTheatre(t, workers, func(t *testing.T, th *theatre) {
			var cramped []bool
			th.mishap["0"] = func(seat link.Seat) error {
				cramped = append(cramped, seat.Casting.Cramped)
				return tooSmall
			}
			_, err := th.perform(calm)
			if !slices.Equal(cramped, []bool{false, true}) || errors.Is(err, tooSmall) != (workers == 1) {
				t.Errorf("among %d, it was cramped %v, and the play ended with %v", workers, cramped, err)
			}
		})
	}
}

func TestASlowConductorResignsOnlyIfItHoldsThePlayUp(t *testing.T) {
	for between, resigns := range map[time.Duration]bool{time.Millisecond: false, 100 * time.Millisecond: true} {
		inTheatre(t, 8, func(t *testing.T, th *theatre) {
			th.slowness["0"], th.between = 10, between
			if _, err := th.perform(calm); errors.Is(err, crew.ErrResigned) != resigns {
				t.Errorf("with %v between exchanges: %v", between, err)
			}
		})
	}
}
