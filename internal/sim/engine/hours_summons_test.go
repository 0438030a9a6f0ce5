package engine_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/profile"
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
		"one among many that the screen clears": `
- {name: old, count: 5000, users: 1000, born: -400d}
- {name: box, count: 1, users: 10, ` + lateKey + "}",
		"one among too many to replay": `
- {name: old, count: 5000, users: 1000, loss: 0.001%}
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

func TestNoMarginIsTooThinWhereTheScreenClearsEverybody(t *testing.T) {
	const groups = plainCache + `
- {name: own, count: 5000, restarts: [{mean_gap: 9d}], clock_offset: {uniform: [-5m, 5m]}, clock_drift_ppm: 50}
- {name: box, count: 5000, software: dnsmasq, installs: [{at: {uniform: [6d, 59d]}, anchors: [A, B]}], upstream: isp}`
	for _, p := range run(t, thinJob(t, "0%", groups, 1)) {
		if p.Decision != report.Go {
			t.Error(p.Reason())
		}
	}
}

func TestATooThinMarginSaysWhatWouldDo(t *testing.T) {
	const groups = "\n- {name: all, count: 5000, users: 20, loss: 0.001%}"
	thin := run(t, thinJob(t, "0.01%", groups, 1))[2]
	if thin.Decision != report.Undecided || !strings.Contains(thin.Reason(), "too thin to rule out luck") {
		t.Fatal(thin.Reason())
	}
	limit := fmt.Sprintf("%.3f%%", float64(thin.MarginNeeded)/1000)
	if wide := run(t, thinJob(t, limit, groups, 1))[2]; wide.Decision != report.Go {
		t.Error(wide.Reason())
	}
}

// The screen that spares a resolver its replays is checked by them.
func TestNoHourHarmsAResolverThatTheScreenClears(t *testing.T) {
	testsize.Long(t)
	seeds := []uint64{229, 1559, 2329, 2449, 3553, 3865} // These have failed.
	for i := range *futureCases {
		seeds = append(seeds, *futureFrom+i)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := populationtest.Sized(seed, 60)
			switch seed % 6 {
			case 0, 2, 4:
				c = nearlyQuiet(seed)
			case 1:
				c = populationtest.Changing(seed, 60)
			}
			t.Log(c)
			p, pop := c.Load(t)
			p.Limits = &plan.Limits{}
			spared, harmed, err := newJob(t, p, pop, seed).HarmedThoughCleared(t.Context(), 12)
			t.Log("cleared:", spared)
			if err != nil || len(harmed) > 0 || seed%2 == 0 && seed < 12 && spared == 0 {
				t.Errorf("of %d who are spared, other hours harm %v: %v", spared, harmed, err)
			}
		})
	}
}

// nearlyQuiet returns a sound rollover, and resolvers whose clocks and installs are nearly harmless.
func nearlyQuiet(seed uint64) populationtest.Case {
	r := rand.New(rand.NewPCG(seed, 58))
	pick := func(options ...string) string { return options[r.IntN(len(options))] }
	c := populationtest.Case{Groups: "groups:", Plan: fmt.Sprintf(`
start: 2027-01-01
end: 100d
zone: {dnskey_ttl: %s, signature_validity: %s, resign_every: 5d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a}, {name: b, propagation: %s}]
steps: [{id: publish, at: 5d, publish: [B]}, {id: switch, at: %s, sign: [B]}, {id: last, at: 70d, %s: [A]}]`,
		pick("1h", "12h", "48h"), pick("7d2h", "8d", "21d"), pick("0s", "20m"),
		pick("40d", "60d"), pick("revoke", "remove"))}
	for i := range 12 {
		upstream := ""
		if i > 2 && r.IntN(2) == 0 {
			upstream = fmt.Sprintf(", upstream: g%d", r.IntN(i))
		}
		off := pick("0s", "5m", "70m", "1d")
		c.Groups += fmt.Sprintf(`
- {name: g%d, count: %s, software: %s, restarts: [{mean_gap: %s}], clock_offset: {uniform: [-%s, %[5]s]},
   clock_drift_ppm: %s, installs: [{at: {uniform: [%s]}, anchors: %s}]%s}`,
			i, pick("1", "9"), pick(profile.Names()...), pick("2d", "300d"), off, pick("0", "0", "80", "-400"),
			pick("0d, 12d", "33d, 46d", "55d, 76d", "-9d, 4d"), pick("[A, B]", "[A, B]", "[B]", "[A]"), upstream)
	}
	return c
}
