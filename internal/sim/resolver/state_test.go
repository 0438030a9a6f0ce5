package resolver_test

import (
	"reflect"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/population/populationtest"
)

// fickle serves, drops or holds up each attempt by its draw.
type fickle struct{ turn uint32 }

func (f *fickle) Admit(_ resolver.Lane, now int64, draw uint32) (resolver.Admission, int64) {
	return resolver.Admission((draw + f.turn) % 3), now + 30*day
}

// This fails when a field is added to Resolver or Account and not to its exchange.
func TestRestoreBringsBackEveryField(t *testing.T) {
	for seed := range uint64(30) {
		p, pop := populationtest.New(seed).Load(t)
		job := must.Have(engine.NewJob(p, pop.Manifest, pop.Chunks, seed))
		world, shard := resolver.NewWorld(job.Timeline()), must.Have(job.Roster().Shard(0))
		for i := range min(shard.Len(), 20) {
			var drawn population.Resolver
			if shard.Draw(i, &drawn); len(drawn.Behaviours) > 0 && !survivesSaving(world, &drawn) {
				t.Fatalf("seed %d: %s is not the same after Save and Restore", seed, shard.AppendID(nil, i))
			}
		}
	}
}

func survivesSaving(world *resolver.World, drawn *population.Resolver) bool {
	const stops = 40
	var original, restored resolver.Resolver
	network, b := &fickle{}, &drawn.Behaviours[0]
	env := resolver.Surroundings{World: world, Network: network, Account: &resolver.Account{}}
	original.Start(&env, drawn.Key, b)
	for stop := range int64(stops) {
		network.turn++
		original.Run(world.End * stop / stops)

		// An empty list is not equal to a nil one, so the copy starts with the same kind.
		copied := env
		copied.Account = &resolver.Account{Records: slices.Clone(env.Account.Records)[:0], Failures: slices.Clone(env.Account.Failures)[:0]}
		restored.Restore(&copied, drawn.Key, b, original.Save(nil))
		original.Run(0) // Run sets the few fields that are its own.
		restored.Run(0)
		if !reflect.DeepEqual(&original, &restored) {
			return false
		}
	}
	return true
}
