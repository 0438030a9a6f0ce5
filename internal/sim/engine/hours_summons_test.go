package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

func thinJob(t *testing.T, limit, groups string, seed uint64) *engine.Job {
	t.Helper()
	p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2027-01-01
end: 80d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 1d, publish: [B]}, {id: switch, at: 60d, sign: [B]}]
limits: {users_failing: %s, peak: %[1]s}`, limit)))
	return newJob(t, p, must.Have(population.Parse("people.yaml", []byte("groups:"+groups))), seed)
}

const (
	plainCache = "\n- {name: isp, count: 1, users: 0, software: bind, updates: manual, anchors: [A, B]}"
	lateKey    = "software: powerdns, installs: [{at: 60d20h, anchors: [A, B]}]"
)

// Each limit allows five users, and ten get the new key soon after the switch.
func TestNoGoRestsOnLuckUnderAVeryThinMargin(t *testing.T) {
	testsize.Long(t)
	for name, groups := range map[string]string{
		"a few of a cache's clients": plainCache + `
- {name: old, count: 1, users: 5000000, software: powerdns, anchors: [A, B], upstream: isp}
- {name: box, count: 10, upstream: isp, ` + lateKey + "}",
		"one that is not among the largest": `
- {name: old, count: 500, users: 10000}
- {name: box, count: 1, users: 10, ` + lateKey + "}",
		"a cache that is not among the largest": plainCache + `
- {name: old, count: 500, users: 10000}
- {name: box, count: 10, upstream: isp, ` + lateKey + "}",
		"one among many that are alike": `
- {name: old, count: 5000, users: 1000, born: -400d}
- {name: box, count: 1, users: 10, ` + lateKey + "}",
		"one among too many to replay": `
- {name: old, count: 5000, users: 1000, restarts: [{mean_gap: 9d}]}
- {name: box, count: 1, users: 10, ` + lateKey + "}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seen := map[report.Decision]int{}
			for seed := range uint64(12) {
				seen[run(t, thinJob(t, "0.0001%", groups, seed))[2].Decision]++
			}
			if seen[report.Go] > 0 || seen[report.NoGo] == 0 {
				t.Errorf("the seeds give %v", seen)
			}
		})
	}
}

// It was seen without the signer shortly before the next step, and its copy may or may not last through the baseline.
func TestNoGoRestsOnTheHourAtWhichALastCopyExpires(t *testing.T) {
	const groups = "\n- {name: box, count: 1, software: knot, learned: [{key: B}], observed_at: 16h}"
	seen := map[report.Decision]int{}
	for seed := range uint64(12) {
		seen[run(t, thinJob(t, "1%", groups, seed))[0].Decision]++
	}
	if seen[report.Go] > 0 || seen[report.NoGo] == 0 || seen[report.Undecided] == 0 {
		t.Errorf("the seeds give %v", seen)
	}
}

func TestNoMarginIsTooThinForResolversThatAreAlike(t *testing.T) {
	const groups = `
- {name: own, count: 5000, users: {uniform: [1, 99]}, software: {mix: [{share: 50%, value: bind}, {share: 50%, value: knot}]}}
- {name: box, count: 5000, software: dnsmasq, installs: [{at: 6d, anchors: [A, B]}]}`
	for _, p := range run(t, thinJob(t, "0%", groups, 1)) {
		if p.Decision != report.Go {
			t.Error(p.Reason())
		}
	}
}

func TestATooThinMarginSaysWhatWouldDo(t *testing.T) {
	const groups = "\n- {name: all, count: 5000, users: 20, restarts: [{mean_gap: 9d}]}"
	thin := run(t, thinJob(t, "0.01%", groups, 1))[2]
	if thin.Decision != report.Undecided || !strings.Contains(thin.Reason(), "too thin to rule out luck") {
		t.Fatal(thin.Reason())
	}
	limit := fmt.Sprintf("%.3f%%", float64(thin.MarginNeeded)/1000)
	if wide := run(t, thinJob(t, limit, groups, 1))[2]; wide.Decision != report.Go {
		t.Error(wide.Reason())
	}
}

// Only the largest of a kind is replayed, which is sound if the others would have the same replays.
func TestAllOfOneKindFareAlikeInTheirReplays(t *testing.T) {
	testsize.Long(t)
	seeds := []uint64{1559, 2329, 2449, 3553, 3865} // In these, a rule once spared somebody wrongly.
	for i := range *futureCases {
		seeds = append(seeds, *futureFrom+i)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := populationtest.Sized(seed, 60)
			if seed%6 == 1 {
				c = populationtest.Changing(seed, 60)
			}
			t.Log(c)
			p, pop := c.Load(t)
			p.Limits = &plan.Limits{}
			spared, unlike := newJob(t, p, pop, seed).UnlikeTheirKind(t.Context(), 3)
			t.Log("spared:", spared)
			if len(unlike) > 0 {
				t.Errorf("these fare otherwise: %v", unlike)
			}
		})
	}
}
