package fastforward_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

const restlessPlan = `
start: 2030-01-01
end: %[1]dd12h
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: look, at: 30d}, {id: publish, at: %[1]dd, publish: [K2]}]`

const restless = `
groups:
  - {name: nightly, count: 9000, software: unbound, restarts: [{every: 1d, offset: {uniform: [1h, 3h]}}]}
  - {name: casual, count: 9000, software: bind, restarts: [{mean_gap: 2d}]}`

// sampleRestless takes a census with the last step on some day. Before, it lets the root and the shards' order be
// changed.
func sampleRestless(t *testing.T, day int, change func(root *fastforward.Root, order []int)) *census.Census {
	t.Helper()
	p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, restlessPlan, day)))
	people := must.Have(population.Parse("population.yaml", []byte(restless)))
	roster := must.Have(population.Bind(people.Manifest, people.Chunks, p, must.Have(keyset.Build(p)), 1))
	root := fastforward.NewRoot(resolver.NewWorld(roster.Timeline()))
	sheets := census.Sheets{Schedule: load.NewSchedule(root.Timeline), Sample: census.Sample{Resolvers: roster.Len()}}
	scene := &fastforward.Scene{Root: root, Shares: census.Shares(root.Timeline), Until: root.End, Cache: roster.Cache}
	taker, order := census.NewTaker(&fastforward.Player{Scene: scene}, sheets.Sample), make([]int, roster.Shards())
	for i := range order {
		order[i] = i
	}
	change(root, order)
	for _, i := range order {
		sheets.Shards = append(sheets.Shards, must.Have(taker.Take(must.Have(roster.Shard(i)))))
	}
	return must.Have(census.Tally(t.Context(), sheets))
}

func TestASampledCensusDependsOnNothingButItsPhases(t *testing.T) {
	t.Parallel()
	asItIs := func(*fastforward.Root, []int) {}
	want := sampleRestless(t, 31, asItIs)
	t.Run("the order of the shards", func(t *testing.T) {
		got := sampleRestless(t, 31, func(_ *fastforward.Root, order []int) { slices.Reverse(order) })
		if diff := cmp.Diff(want, got); diff != "" {
			t.Error(diff)
		}
	})
	t.Run("a later step", func(t *testing.T) {
		if diff := cmp.Diff(want.Sites[0], sampleRestless(t, 60, asItIs).Sites[0]); diff != "" {
			t.Error(diff)
		}
	})
	t.Run("a full automaton", func(t *testing.T) {
		var wrong error
		if !cmp.Equal(want, sampleRestless(t, 31, func(root *fastforward.Root, _ []int) { root.LimitTo(0) })) {
			wrong = errors.New("the figures differ")
		}
		known.Issue(t, wrong)
	})
}
