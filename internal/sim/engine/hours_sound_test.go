package engine_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// soundRoot returns a rollover without a fault, whose new key is published on day 10.
func soundRoot(ttl, steps, end, rest, groups string) populationtest.Case {
	return populationtest.Case{Groups: "groups: [" + groups + "]", Plan: fmt.Sprintf(`
start: 2027-01-01
end: %s
zone: {dnskey_ttl: %s, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [%s]
%s`, end, ttl, steps, cmp.Or(rest, "limits: {users_failing: 1%}"))}
}

const (
	publishB = "{id: publish, at: 10d, publish: [B]}, "
	switchB  = publishB + "{id: switch, at: 70d, sign: [B]}"
	stolenA  = publishB + "{id: switch, at: 70d, sign: [B], compromise: [A]}, {id: revoke, at: 80d, revoke: [A]}, "
)

func TestASoundRootSparesNobodyTheReplays(t *testing.T) {
	testsize.Long(t)
	const isp = "{name: isp, count: 1, "
	for name, c := range map[string]populationtest.Case{
		"probes by a stored TTL": soundRoot("48h", "{id: lower, at: 3d, dnskey_ttl: 1h}, "+publishB+
			"{id: switch, at: 40d6h, sign: [B]}", "60d", "", isp+"software: knot}"),
		"a late sighting under a longer TTL": soundRoot("4d", publishB+"{id: lower, at: 60d, dnskey_ttl: 10m}, "+
			"{id: switch, at: 70d, sign: [B]}", "80d", "", isp+"software: bind, learned: [A], observed_at: 39d}"),
		"seen with the stolen key": soundRoot("48h", stolenA+"{id: remove, at: 140d, remove: [A]}", "150d", "",
			isp+"software: bind, learned: [A, B], observed_at: 139d18h}"),
		"a cache cuts a revocation short": soundRoot("1h", stolenA+"{id: remove, at: 80d61m, remove: [A]}", "90d", "",
			"{name: cache, count: 1, users: 0, software: powerdns, anchors: [A, B], restarts: [{at: 80d65m}]}, "+
				isp+"software: bind, upstream: cache}"),
		"seen without the key that a slow site still signs with": soundRoot("48h", switchB, "80d",
			"limits: {users_failing: 1%}\nsites: [{name: a, share: 70%}, {name: b, share: 30%, propagation: 12h}]",
			isp+"software: bind, site: b, learned: [B], observed_at: 70d1h}"),
		"the plan ends during the last tries": soundRoot("10m", switchB+", {id: revoke, at: 80d, revoke: [A]}", "80d10m", "",
			isp+"software: resolved, anchors: [A, B], tcp: false}"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, pop := c.Load(t)
			if found, differ := goesBesideNoGoes(t, p, pop); len(found) > 0 || !differ {
				t.Errorf("the seeds differ: %t. %v", differ, found)
			}
		})
	}
}

// One date of install has them all fetch at midnight, months later.
func TestAGoStandsIfTheTimersOfAFleetDrift(t *testing.T) {
	const fleet = "{name: box, count: 1000, users: 5, software: powerdns, installs: [{at: 20d, anchors: [A, B]}]}"
	for length, want := range map[string]report.Decision{"6h": report.Undecided, "5m": report.Go} {
		c := soundRoot("48h", switchB, "250d", "limits: {users_failing: 2%}", fleet)
		c.Plan = strings.Replace(c.Plan, "10d, zsk", "10d, faults: [{from: 240d9h, for: "+length+", kind: bad-signatures}], zsk", 1)
		p, pop := c.Load(t)
		if got := run(t, newJob(t, p, pop, 1))[2]; got.Fails > 0 || got.Decision != want || got.InStep != (want != report.Go) {
			t.Errorf("with a fault of %s, %d fail: %s", length, got.Fails, got.Reason())
		}
	}
}

// The same number of resolvers is too many if each takes more work, wherever that is done.
func TestReplaysAreBoundedByTheirWork(t *testing.T) {
	for gap, tooMuch := range map[string]bool{"20d": false, "5m": true} {
		some := "{name: box, count: 40, software: bind, restarts: [{mean_gap: " + gap + "}]}"
		p, pop := soundRoot("48h", switchB, "80d", "limits: {users_failing: 0%}", some).Load(t)
		var needed []int64
		for _, threads := range []int{1, 3} {
			phases, _, err := newJob(t, p, pop, 1).Run(t.Context(), engine.Options{Threads: threads})
			if err != nil {
				t.Fatal(err)
			}
			needed = append(needed, phases[2].MarginNeeded)
		}
		if needed[0] != needed[1] || needed[0] > 0 != tooMuch {
			t.Errorf("with restarts every %s, the margins needed are %v", gap, needed)
		}
	}
}

// The bound decides a phase, so its count must be the same whatever comes later.
func TestTheWorkOfReplaysGoesByNothingLater(t *testing.T) {
	const limits = "limits: {users_failing: 0%, except: [bad-signatures]}\nsites: [{name: a}]"
	const groups = `{name: away, count: 30, offline: [{at: {uniform: [90d, 99d]}, for: 1h}]},
  {name: busy, count: 30, restarts: [{mean_gap: 30d}, {mean_gap: 40d}], offline: [{mean_gap: 20d, for: 2d}]},
  {name: box, count: 30, software: dnsmasq, anchors: [A, B], upstream: busy}`
	workWith := func(edit ...string) string {
		c := soundRoot("48h", switchB, "80d", limits, groups)
		c.Plan = strings.NewReplacer(edit...).Replace(c.Plan)
		c.Inventory = "id,source,anchors,observed_at,tcp,edns,updates\nrow,traffic,A,0d,true,4096,automatic\n"
		p, pop := c.Load(t)
		return fmt.Sprint(must.Have(newJob(t, p, pop, 1).WorkOfReplays(t.Context()))[:2])
	}
	for _, edit := range [][]string{
		{"end: 80d", "end: 200d"},
		{"10d, zsk", "10d, faults: [{from: 75d, for: 3d, kind: bad-signatures}], zsk"},
		{"{name: a}", "{name: a, changes: [{at: 75d, max_reply: 4096}]}"},
	} {
		if got, want := workWith(edit...), workWith(); got != want {
			t.Errorf("with %s, the work is %s, and not %s", edit[1], got, want)
		}
	}
}

func TestTheWorkOfReplaysIsTheSameWithAnyFuture(t *testing.T) {
	eachEdgeCase(t, func(t *testing.T, c populationtest.Case, seed uint64) {
		p, pop := c.Load(t)
		r := rand.New(rand.NewPCG(seed, 61))
		step := r.IntN(len(p.Steps))
		p = withoutFuture(p, p.Steps[step].At)
		p.Limits = cmp.Or(p.Limits, &plan.Limits{})
		want := must.Have(newJob(t, p, pop, seed).WorkOfReplays(t.Context()))[:step+1]
		if later := withEveryFuture(p, step, r); pop.Check(later) == nil {
			if got := must.Have(newJob(t, later, pop, seed).WorkOfReplays(t.Context()))[:step+1]; !slices.Equal(got, want) {
				t.Errorf("the work is %v, and not %v, in\n%s", got, want, must.Have(later.YAML()))
			}
		}
	}, 8800210) // This has failed.
}

// 4^14 paths lead from one client to the cache at the top, which wraps a sum over them around to zero.
func TestACacheCountsEachClientOnce(t *testing.T) {
	groups := "{name: t0, count: 4, users: 0}"
	for tier := range 15 {
		groups += fmt.Sprintf(", {name: t%d, count: 4, users: 0, upstream: [t%[2]d-1, t%[2]d-2, t%[2]d-3, t%[2]d-4]}", tier+1, tier)
	}
	p, pop := soundRoot("48h", switchB, "80d", "", groups+", {name: box, count: 1, users: 68719476736, upstream: t15}").Load(t)
	job := newJob(t, p, pop, 1)
	got, err := job.StakesBy(t.Context(), func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
		return job.Compute(ctx, task, task.Shards(), engine.Options{})
	})
	if want := 15*4 + 2; err != nil || strings.Count(got, " 68719476736 ") != want {
		t.Errorf("%d should have the client's users at stake: %s, %v", want, got, err)
	}
}
