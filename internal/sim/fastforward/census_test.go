package fastforward_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/root"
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
	return must.Have(census.Tally(t.Context(), sample(fmt.Sprintf(restlessPlan, day), restless, change)))
}

func sample(planText, groups string, change func(root *fastforward.Root, order []int)) census.Sheets {
	p := must.Have(plan.Parse("plan.yaml", []byte(planText)))
	people := must.Have(population.Parse("population.yaml", []byte(groups)))
	roster := must.Have(population.Bind(people.Manifest, people.Chunks, p, must.Have(keyset.Build(p)), 1))
	root := fastforward.NewRoot(root.NewWorld(roster.Timeline()))
	sheets := census.Sheets{Schedule: load.NewSchedule(root.Timeline), Sample: census.Sample{Resolvers: roster.Len()}}
	scene := &fastforward.Scene{Root: root, Shares: census.Shares(root.Timeline), Until: root.End, Cache: roster.Cache}
	taker, order := census.NewTaker(&fastforward.Player{Scene: scene}, sheets.Sample), make([]int, roster.Shards())
	for i := range order {
		order[i] = i
	}
	change(root, order)
	sheets.Shards = make([][]byte, len(order))
	for _, i := range order {
		sheets.Shards[i] = must.Have(taker.Take(must.Have(roster.Shard(i))))
	}
	return sheets
}

func asItIs(*fastforward.Root, []int)            {}
func backwards(_ *fastforward.Root, order []int) { slices.Reverse(order) }

// These walk near each signature's end, and have edges that fork by their home.
func TestWrongClocksAreToldAlikeInAnyOrder(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	planText := strings.NewReplacer("1h", "1d", "21d", "3d", "10d", "2d").Replace(fmt.Sprintf(restlessPlan, 300)) +
		"\nsites: [{name: a}, {name: b, propagation: 20m}]"
	const groups = "groups: [{name: g, count: 4000, software: unbound, clock_offset: {uniform: [-1d, 2d]}, " +
		"restarts: [{mean_gap: 40d}]}]"
	if !reflect.DeepEqual(sample(planText, groups, asItIs).Shards, sample(planText, groups, backwards).Shards) {
		t.Error("the sheets differ")
	}
}

func TestASampledCensusDependsOnNothingButItsPhases(t *testing.T) {
	t.Parallel()
	want := sampleRestless(t, 31, asItIs)
	t.Run("the order of the shards", func(t *testing.T) {
		got := sampleRestless(t, 31, backwards)
		if diff := cmp.Diff(want, got); diff != "" {
			t.Error(diff)
		}
	})
	t.Run("a later step", func(t *testing.T) {
		if diff := cmp.Diff(want.Sites[0], sampleRestless(t, 60, asItIs).Sites[0]); diff != "" {
			t.Error(diff)
		}
	})
	for _, room := range []int64{0, 20_000} {
		t.Run(fmt.Sprintf("an automaton of %d bytes", room), func(t *testing.T) {
			got := sampleRestless(t, 31, func(root *fastforward.Root, _ []int) { root.LimitTo(room) })
			if diff := cmp.Diff(want, got); diff != "" {
				t.Error(diff)
			}
		})
	}
}
