package population_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
)

func TestEverySpellingOfSeveralUpstreams(t *testing.T) {
	const caches = "id,upstream\na,\nb,\nb c,\n[::1],\n"
	for cell, want := range map[string][]string{
		`b a`: {"b", "a"}, `b;a`: {"b", "a"}, `"b, a"`: {"b", "a"}, `"[b, a]"`: {"b", "a"}, `"[""b""]"`: {"b"},
		`[a]`: {"a"}, "b\u00a0a": {"b", "a"}, `a a`: {"a"}, `b c`: {"b c"}, `[::1]`: {"[::1]"},
		`[::1] a`: {"[::1]", "a"},
	} {
		same(t, want, drawFiles("i.csv", caches+"client,"+cell+"\n")["client"].Upstreams)
	}
}

func TestASecondUpstreamDiffersAndKeepsTheFirst(t *testing.T) {
	draw := func(upstream string) map[string]drawn {
		return drawFiles("p.yaml", "groups: [{name: c, count: 3}, {name: g, count: 200, upstream: "+upstream+"}]")
	}
	one, four := draw("c"), draw("[c, c, {zipf: {among: c, exponent: 2}}, c]")
	for id, d := range one {
		if len(d.Upstreams) > 0 {
			got := four[id].Upstreams
			same(t, []any{3, d.Upstreams[0], true}, []any{
				len(got), got[0], got[0] != got[1] && got[1] != got[2] && got[0] != got[2],
			})
		}
	}
}

func TestDepthFollowsTheLongestChainOfAnyCandidate(t *testing.T) {
	roster := bind(testPlan(), must.Have(combine("p.yaml", `groups:
  - {name: a, count: 1}
  - {name: b, count: 1, updates: opaque, candidates: [{software: bind}, {upstream: a}]}
  - {name: c, count: 1, upstream: [a, b]}`)))
	var c population.Resolver
	must.Have(roster.Shard(0)).Draw(2, &c)
	same(t, 2, must.Have(roster.Depth(&c.Behaviours[0])))
}

func TestACandidateMayNameTheLastField(t *testing.T) {
	d := drawGroup(1, "updates: opaque, repair_after: 1h, candidates: [{clock_set_after: 1d}, {software: bind}]")["g-1"]
	a, b := d.Behaviours[0], d.Behaviours[1]
	same(t, []int64{hour, day, hour, 0}, []int64{a.RepairAfter, a.ClockSetAfter, b.RepairAfter, b.ClockSetAfter})
}
