package engine_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
)

// Package check reasons about waits, and the model follows each resolver, so each is the other's witness.
func TestNoHealthyResolverFailsUnderAPlanThatPassesItsCheck(t *testing.T) {
	people := must.Have(population.Parse("population.yaml", []byte("groups: [{name: healthy, count: 60}]")))
	passed := uint64(0)
	for seed := *firstCase; passed < *cases*10; seed++ {
		p, err := hastyPlan(seed).Validated()
		if err != nil || !must.Have(check.Plan(p)).OK {
			continue
		}
		passed++
		phases, _, err := newJob(t, p, people, seed).Run(t.Context(), engine.Options{Threads: 1})
		if err != nil {
			t.Fatal(err)
		}
		for _, phase := range phases {
			if phase.Fails > 0 {
				t.Errorf("seed %d: in %s, resolvers fail by %v under\n%s",
					seed, phase.Step, phase.Causes, must.Have(p.YAML()))
				break
			}
		}
	}
}

// hastyPlan has no faults, but its changes come in any order, and often too soon.
func hastyPlan(seed uint64) *plan.Plan {
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2030-01-01
end: 1d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {A: {algorithm: ED25519}, B: {algorithm: ED25519}, C: {algorithm: ED25519}}
initial: {publish: [A, B], sign: [A], published_since: {B: -90d}}
sites: [{name: near}, {name: far}]`)))
	random := rand.New(rand.NewPCG(seed, 7583))
	length := func() int64 {
		lengths := []int64{input.Minute, 2 * input.Hour, input.Day, 3 * input.Day, 6 * input.Day, 40 * input.Day}
		return lengths[random.IntN(len(lengths))]
	}
	p.Sites[1].Propagation = length() % (6 * input.Day)
	if random.IntN(3) == 0 {
		at := length() * int64(1-2*random.IntN(2))
		p.Zone.ZSK[0].Rolls = []plan.Roll{{At: at, From: at - length(), Until: at + length()}}
	}
	for _, id := range []string{"a", "b", "c", "d"}[:1+random.IntN(4)] {
		state := p.States()[len(p.Steps)]
		some := func(keys []string, oneIn int) []string {
			return slices.DeleteFunc(slices.Clone(keys), func(string) bool { return random.IntN(oneIn) > 0 })
		}
		step := plan.Step{ID: id, At: p.End, Sign: some(state.Published, 2), Remove: some(state.Revoked, 3)}
		if !slices.Contains(slices.Concat(state.Published, state.Revoked), "C") && random.IntN(2) == 0 {
			step.Publish = []string{"C"}
		}
		if len(step.Sign) > 0 {
			idle := slices.DeleteFunc(some(state.Published, 2), func(k string) bool { return slices.Contains(step.Sign, k) })
			step.Revoke = idle[:min(len(idle), random.IntN(3))]
			step.Remove = append(step.Remove, some(idle[len(step.Revoke):], 3)...)
		}
		p.Steps, p.End = append(p.Steps, step), p.End+length()
	}
	p.End += 9 * input.Day
	return p
}
