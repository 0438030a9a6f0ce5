package simulation

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

// A stand-in for the model of the resolvers, with the same shape and none of the cost. A verdict is a hash
// of the phase's key, the resolver, and the sum of the round before, as a real one depends on shares.

const (
	modelVersion      = "stand-in"
	resolversPerShard = 2
	rounds            = 2
)

// plan lists steps like "switch@2" or "revoke!@3": an id, a "!" if it is irreversible, and a date.
// Inputs.Plan holds the steps themselves rather than a hash.
type plan []string

func planOf(in journal.Inputs) plan { return strings.Split(in.Plan, ",") }

func (p plan) String() string { return strings.Join(p, ",") }

// step names the step that begins a phase.
func (p plan) step(phase int) (id string, irreversible bool) {
	if phase == 0 {
		return journal.Baseline, false
	}
	id, _, _ = strings.Cut(p[phase-1], "@")
	return strings.CutSuffix(id, "!")
}

// A population is only a name. Each update adds its own after a "+", and brings no more resolvers.
const updateMark = "+"

// shardCount follows from the population's first name.
func shardCount(in journal.Inputs) int {
	first, _, _ := strings.Cut(in.Population, updateMark)
	return 6 + int(xxh3.HashString(first)%20)
}

// phaseKey covers the steps up to the phase's own, and the one that ends it.
func phaseKey(in journal.Inputs, phase int) string {
	steps := append(planOf(in), "end")
	return fmt.Sprintf("%016x", xxh3.HashStringSeed(in.Population+steps[:phase+1].String(), in.Seed))
}

// outline is that of a run which is also judged on some other seeds.
func outline(in journal.Inputs, seeds ...uint64) journal.Outline {
	resolvers := int64(shardCount(in) * resolversPerShard)
	o := journal.Outline{Inputs: in, Resolvers: resolvers, Users: resolvers}
	p := planOf(in)
	for phase := range len(p) + 1 {
		id, irreversible := p.step(phase)
		o.Phases = append(o.Phases, journal.Phase{Step: id, Irreversible: irreversible, Key: phaseKey(in, phase)})
	}
	for _, seed := range seeds {
		in.Seed = seed
		o.Seeds = append(o.Seeds, journal.OtherSeed{Seed: seed, Users: resolvers, Phases: outline(in).Phases})
	}
	return o
}

// tally sums some resolvers' verdicts in one phase.
type tally struct {
	verdicts [3]int64 // validates, fails, unknown
	sum      uint64
}

func count(key string, before tally, shards dispatch.Range) (t tally) {
	for resolver := shards.From * resolversPerShard; resolver < shards.To*resolversPerShard; resolver++ {
		draw := xxh3.HashStringSeed(key, before.sum+uint64(resolver))
		t.verdicts[draw%3]++
		t.sum += draw
	}
	return t
}

func (t tally) report(step string) report.Phase {
	return report.Phase{
		Step: step, Complete: true, Decision: report.Go, Digest: fmt.Sprintf("%016x", t.sum),
		Counts: report.Counts{Validates: t.verdicts[0], Fails: t.verdicts[1], Unknown: t.verdicts[2]},
	}
}

// rightReport is what a phase must be sealed with: all its shards, computed in one place.
func rightReport(in journal.Inputs, phase int) report.Phase {
	var t tally
	for range rounds {
		t = count(phaseKey(in, phase), t, dispatch.Range{To: shardCount(in)})
	}
	step, _ := planOf(in).step(phase)
	return t.report(step)
}

// result has a tally for each phase. Unlike the real one it does not notice overlapping
// ranges, so counting each shard once is left to the dispatcher alone.
type result []tally

// Join implements dispatch.Result.
func (r result) Join(others ...result) result {
	sum := slices.Clone(r)
	for _, other := range others {
		for i, t := range other {
			sum[i].sum += t.sum
			for verdict, n := range t.verdicts {
				sum[i].verdicts[verdict] += n
			}
		}
	}
	return sum
}

// Conflicts implements dispatch.Result.
func (r result) Conflicts(other result) bool { return !slices.Equal(r, other) }

// task is one round of a run.
type task struct {
	inputs journal.Inputs
	before result
}

func (t task) key() string { return fmt.Sprint(t) }

func (t task) compute(shards dispatch.Range) result {
	r := make(result, len(t.before))
	for phase := range r {
		r[phase] = count(phaseKey(t.inputs, phase), t.before[phase], shards)
	}
	return r
}
