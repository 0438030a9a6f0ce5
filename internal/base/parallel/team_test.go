package parallel

import (
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// The bubble ends only once every helper has left, although its clock stands still.
func TestATeamTakesEachTurnOfLoopsWithinLoopsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		team := new(Team)
		for round := range 60 {
			turns := make([]atomic.Int32, 3*round)
			team.ForIf(true, 3, func(outer int) {
				team.ForIf(true, round, func(inner int) { turns[outer*round+inner].Add(1) })
			})
			for i := range turns {
				if times := turns[i].Load(); times != 1 {
					t.Fatalf("turn %d of round %d was taken %d times", i, round, times)
				}
			}
		}
	})
}

func TestATeamFinishesItsChoresBetweenItsLoops(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	synctest.Test(t, func(t *testing.T) {
		var team Team
		left := make([]int, 40)
		team.ForIf(true, len(left), func(i int) {
			left[i] = 1 + i
			team.Meanwhile(func() bool {
				left[i]--
				return left[i] > 0
			})
			team.ForIf(true, 2, func(int) {})
		})
		synctest.Wait()
		if slices.Min(left) != 0 || slices.Max(left) != 0 {
			t.Errorf("these calls are left: %v", left)
		}
	})
}

func TestATeamHandsOnTheFirstErrorAndAnyPanic(t *testing.T) {
	first, later := errors.New("first"), errors.New("later")
	for _, team := range []*Team{new(Team), nil} {
		err := team.TryIf(true, 64, func(i int) error { return map[int]error{7: first, 40: later}[i] })
		if !errors.Is(err, first) {
			t.Errorf("the loop ended with %v", err)
		}
		err = Catch(func() error { return team.TryIf(true, 64, func(int) error { panic(later) }) })
		if caught, ok := errors.AsType[*Panic](err); !ok || caught.Value != any(later) {
			t.Errorf("the loop that panics ended with %v", err)
		}
	}
}
