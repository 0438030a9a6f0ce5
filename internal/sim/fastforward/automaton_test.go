package fastforward_test

import (
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

func TestResultsDependNeitherOnThreadsNorOnOrderNorOnRoom(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const little, plenty, threads = 40_000, 1 << 30, 4
	filled := 0
	for seed := range uint64(12) {
		p, pop := populationtest.Brief(seed+1, 200).Load(t)
		timeline := must.Have(keyset.Build(p))
		roster := must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, seed))
		sceneWith := func(room int64) *fastforward.Scene {
			root := fastforward.NewRoot(root.NewWorld(roster.Timeline()))
			root.LearnAtOnce()
			root.LimitTo(room)
			return &fastforward.Scene{
				Root: root, Shares: load.Alone(root.Timeline), Until: root.End, Cache: roster.Cache,
			}
		}
		want := playShuffled(sceneWith(0), roster, 0)
		for _, room := range []int64{little, plenty} {
			scene := sceneWith(room)
			var group sync.WaitGroup
			for order := range uint64(threads) {
				group.Go(func() {
					if got := playShuffled(scene, roster, order); !reflect.DeepEqual(got, want) {
						t.Errorf("case %d differs with %d bytes, in order %d", seed+1, room, order)
					}
				})
			}
			group.Wait()
			// Each thread may finish the lesson that it has begun.
			if left := scene.Room(); left < -threads*8192 {
				t.Errorf("case %d has left %d of %d bytes", seed+1, left, room)
			} else if left < 0 {
				filled++
			}
		}
	}
	if filled < 6 {
		t.Errorf("only %d cases ran out of room", filled)
	}
}

// playShuffled returns the account of each resolver's first behaviour.
func playShuffled(scene *fastforward.Scene, roster *population.Roster, order uint64) []resolver.Account {
	accounts, player := make([]resolver.Account, roster.Len()), fastforward.Player{Scene: scene}
	for _, i := range rand.New(rand.NewPCG(order, 0)).Perm(len(accounts)) {
		if drawn := must.Have(roster.Cache(i)); len(drawn.Behaviours) > 0 {
			player.Account = &accounts[i]
			if err := player.Play(drawn.Key, &drawn.Behaviours[0]); err != nil {
				panic(err)
			}
		}
	}
	return accounts
}

// A long TTL lengthens this resolver's hold-down. The key is then withdrawn, which starts it again at its usual length.
func TestAHoldDownThatStartsAgainMayEndSooner(t *testing.T) {
	const seed = 5159676
	if _, err := compare(t, populationtest.Brief(seed, 12).Flooded(seed), seed); err != nil {
		t.Fatal(err)
	}
}

// This resolver loses its state just after a hold-down has run out, at a restart that the rules play.
func TestATimerThatHasRunOutRunsAgainAfterAStart(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const seed = 5254223
	if _, err := compare(t, populationtest.Brief(seed, 60), seed); err != nil {
		t.Fatal(err)
	}
}
