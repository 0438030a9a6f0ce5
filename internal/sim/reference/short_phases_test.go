package reference_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/plan"
)

// In a long phase, the room for one burst hides what is missing from another. So these plans are cut around their
// busiest seconds, and every other one takes weeks.
func TestNeededHoldsInPhasesOfAFewSeconds(t *testing.T) {
	for seed := *firstCase; seed < *firstCase+*cases; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			examineShortPhases(t, seed)
		})
	}
}

func TestNeededAllowsInAShortPhaseFor(t *testing.T) {
	for kind, seed := range map[string]uint64{
		"tries after loss, from the phase before":        178,
		"such tries at another site":                     73,
		"a flood that an answer ends as a phase begins":  1998,
		"first tries whose answers come in a later one":  1813,
		"floods over TCP beside far more over UDP":       804,
		"a newcomer's second tries at another site":      1605,
		"starts by unlike cycles, of which some jitter":  605,
		"truncated tries that outlast their phase":       1440,
		"the first probes of a fleet that jitters them":  1878,
		"a loud flood that comes by chance, and is rare": 1397,
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			examineShortPhases(t, seed)
		})
	}
}

// The solver's cohorts have none of these in the last phase.
func TestNeededAllowsForAThrong(t *testing.T) {
	var oneByOne, weekly, unlike strings.Builder
	for hour := range 200 {
		fmt.Fprintf(&weekly, "\n  - {name: g%d, count: 1, software: powerdns, restarts: [{every: 7d, offset: %dh}]}",
			hour, hour%168)
		fmt.Fprintf(&unlike, "\n  - {name: g%d, count: 1, software: powerdns, born: %[1]dh, "+
			"loss: %d%%, edns: %d, max_ttl: %dm}", hour+1, hour%5*5, 512<<(hour%3), 60/(1+hour%4))
		fmt.Fprintf(&oneByOne, "\n  - {name: g%d, count: 1, software: %s, updates: manual, max_ttl: %dm, born: %[1]dh}",
			hour+1, list("powerdns", "knot", "dnsmasq")[hour%3], 30<<(hour%2))
	}
	for name, c := range map[string]struct{ end, review, groups string }{
		"that came into step one by one": {"10d", "9d", oneByOne.String()},
		"that weekly restarts gather":    {"10d", "9d", weekly.String()},
		"whose links all differ":         {"10d", "9d", unlike.String()},
		"whose cycles all differ": {"3d", "50h", `
  - {name: g, count: 300, software: powerdns, restarts: [{every: {uniform: [20d, 40d]}, offset: 2d}]}`},
		"that is the last of a fleet which restarts at random": {"26h", "24h30m", `
  - {name: g, count: 6000, software: powerdns, restarts: [{at: 1h}, {mean_gap: 6h}]}`},
		"whose fetches each take some seconds": {"111700s", "111420s", `
  - {name: g, count: 500, updates: manual, software: bind, edns: 4096, fragments: false, restarts: [{at: 3400s}]}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			examine(t, newContest(t.Context(), inputs{population: "groups:" + c.groups, plan: fmt.Sprintf(`
start: 2030-01-01
end: %s
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 4096}}
keys: {K1: {algorithm: RSASHA256, bits: 4096}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: review, at: %s}]
limits: {users_failing: 1%%}`, c.end, c.review)}, 1), nil)
		})
	}
}

// A week is no multiple of five hours, so each turn moves the beat.
func TestNeededAllowsForAThrongThatEachTurnOfACycleMoves(t *testing.T) {
	in := inputs{population: "groups:", plan: `
start: 2030-01-01
end: 20d
zone: {dnskey_ttl: 5h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: review, at: 16d}]
limits: {users_failing: 1%}`}
	for hour := range 168 {
		in.population += fmt.Sprintf(
			"\n  - {name: g%d, count: 3, software: powerdns, restarts: [{every: 7d, offset: %[1]dh}]}", hour)
	}
	examine(t, newContest(t.Context(), in, 1), nil)
}

func examineShortPhases(t *testing.T, seed uint64) {
	t.Helper()
	in := [...]func(uint64) inputs{generate, generateWeeks}[seed%2](seed)
	if seed%5 == 0 {
		in = withScatteredFleet(in, seed)
	}
	if *write != "" {
		in.save(t, filepath.Join(*write, fmt.Sprint(seed)))
	}
	c := cutAroundBursts(t.Context(), in, rand.New(rand.NewPCG(seed, 39)))
	examine(t, c, nil)
	const some = 13
	cutAtSteps(t, c.job.Plan(), c.people, false, some)
}

// cutAroundBursts returns a contest without capacities. It has the phases that a budget pays for, and is not judged.
func cutAroundBursts(ctx context.Context, in inputs, random *rand.Rand) *contest {
	const budget, anywhere, bursts = 1_500_000, 20, 12
	p, people := in.parse()
	for i := range p.Sites {
		site := &p.Sites[i]
		site.UDPPerSecond, site.TCPPerSecond = nil, nil
		site.Changes = nil
	}
	var cuts []int64
	for range anywhere {
		cuts = append(cuts, random.Int64N(p.End))
	}
	c := &contest{seed: 1, people: people, job: withCheckpoints(p, people, cuts)}
	first := c.play(ctx, reference.Play{Seed: c.seed, Unlimited: true, Most: true, Budget: budget})
	var busiest []reference.Queries
	for _, site := range slices.Concat(first.Queries[:len(first.Spent)]...) {
		busiest = append(busiest, site[:]...)
	}
	busiest = slices.DeleteFunc(busiest, func(q reference.Queries) bool { return q.Offered == 0 })
	if len(busiest) == 0 {
		return c
	}
	slices.SortStableFunc(busiest, func(a, b reference.Queries) int { return cmp.Compare(b.MostOffered, a.MostOffered) })
	end := c.job.Timeline().Phases[len(first.Spent)-1].To
	for range bursts {
		near := func() int64 { return random.Int64N(1 << random.IntN(8)) }
		at := busiest[random.IntN(1+random.IntN(len(busiest)))].BusiestAt + near() - near()/2
		cuts = append(cuts, at, at+1+near())
	}
	c.job = withCheckpoints(p, people, cuts)
	phases, _, err := c.job.Run(ctx, engine.Options{Threads: 1})
	if err != nil {
		panic(err)
	}
	c.rule = phases[:c.job.Timeline().PhaseAt(end-1)+1]
	return c
}

func withCheckpoints(p *plan.Plan, people *population.Population, times []int64) *engine.Job {
	cut := *p
	cut.Steps = slices.Clone(p.Steps)
	for _, at := range times {
		place, taken := slices.BinarySearchFunc(cut.Steps, at, func(s plan.Step, at int64) int { return int(s.At - at) })
		if !taken && at > 0 && at < p.End {
			cut.Steps = slices.Insert(cut.Steps, place, plan.Step{ID: fmt.Sprint("at-", at), At: at})
		}
	}
	return must.Have(engine.NewJob(must.Have(cut.Validated()), people.Manifest, people.Chunks, 1))
}
