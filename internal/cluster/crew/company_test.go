package crew_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halvard.example/rollcall/internal/cluster/crew"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/troupe"
)

var stories = flag.Int("stories", 40, "how many random plays to put on")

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

func TestAGathererWithoutRoomPassesAnswersOn(t *testing.T) {
	inTheatre(t, 20, func(t *testing.T, th *theatre) {
		th.room = 1 << 10
		th.mustPerform(calm)
		if th.summed > 0 {
			t.Errorf("%d answers were added up", th.summed)
		}
	})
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
		th.crew.Hire([]link.Hand{{Instance: "wide", Threads: 4, Speed: 0.5, Memory: 1 << 30}}, nil)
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
		company := th.newCompany()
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

func TestNoWorkerIsDealtMoreThanItsMemoryHoldsWhileOthersHaveRoom(t *testing.T) {
	const each = 1 << 20
	for seed := range *stories {
		random := rand.New(rand.NewPCG(uint64(seed), 3))
		inTheatre(t, 1, func(t *testing.T, th *theatre) {
			th.footprint, th.cramped = engine.Footprint{Resolvers: each * positions}, seed%2 == 0
			hands, all := []link.Hand{handOf(0)}, handOf(0).Memory
			for number := range 1 + random.IntN(8) {
				h := handOf(1 + number)
				h.Threads, h.Memory = 1+random.IntN(16), 32<<20<<random.IntN(5)
				hands, all = append(hands, h), all+h.Memory
			}
			th.crew.Hire(hands, nil)
			company := th.newCompany()
			defer company.Dismiss()
			if _, err := company.Cast(t.Context(), &troupe.Cue{Afresh: true}); err != nil {
				t.Fatal(err)
			}
			for _, h := range hands {
				most := positions*h.Memory/all + 1
				if !th.cramped {
					most = max(most, engine.RoomIn(h.Memory)/each)
				}
				if got := th.cast[h.Instance]; int64(got) > most {
					t.Errorf("seed %d: %+v has %d positions, and room for %d", seed, h, got, most)
				}
			}
		})
	}
}

func TestACrampedPlayKeepsASlowWorkerWhoseMemoryItNeeds(t *testing.T) {
	for bytes, kept := range map[int64]bool{1 << 20: false, 8 << 30: true} {
		inTheatre(t, 4, func(t *testing.T, th *theatre) {
			th.footprint.Resolvers, th.cramped = bytes, true
			th.slowness["2"] = 10
			th.mustPerform(calm)
			if (th.castings == 4) != kept {
				t.Errorf("a play of %d bytes had %d castings", bytes, th.castings)
			}
		})
	}
}

func TestTheRoundTripOfADistantCrewIsLearned(t *testing.T) {
	inTheatre(t, 4, func(t *testing.T, th *theatre) {
		th.distance, th.footprint.Resolvers = 200*time.Millisecond, 1<<60
		th.crew.NoteTrip("2", time.Second)
		th.crew.NoteTrip("2", th.distance)
		company := th.newCompany()
		defer company.Dismiss()
		for frontier := range int64(exchanges) {
			if _, err := company.Cast(t.Context(), &troupe.Cue{Afresh: frontier == 0, Frontier: frontier}); err != nil {
				t.Fatal(err)
			}
		}
		if _, wait := company.Reach(); wait != th.distance {
			t.Errorf("an exchange is thought to take %v", wait)
		}
	})
}
