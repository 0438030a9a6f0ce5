package population_test

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

func TestEverySpellingOfSeveralUpstreams(t *testing.T) {
	const caches = "id,upstream\na,\nb,\nb c,\n[::1],\n"
	for cell, want := range map[string][]string{
		`b a`: {"a", "b"}, `b;a`: {"a", "b"}, `"b, a"`: {"a", "b"}, `"[b, a]"`: {"a", "b"}, `"[""b""]"`: {"b"},
		`[a]`: {"a"}, "b\u00a0a": {"a", "b"}, `a a`: {"a"}, `b c`: {"b c"}, `[::1]`: {"[::1]"},
		`[::1] a`: {"a", "[::1]"},
	} {
		same(t, want, drawFiles("i.csv", caches+"client,"+cell+"\n")["client"].Upstreams)
	}
}

func TestEverySpellingOfNoUpstream(t *testing.T) {
	for _, cell := range []string{"none", "None", "[]", "null"} {
		same(t, 0, len(drawFiles("i.csv", "id,upstream\nclient,"+cell+"\n")["client"].Upstreams))
	}
}

func TestANewcomerCannotTakeOverTheNameOfAnUpstream(t *testing.T) {
	const clients = "id,upstream\nclient,cache\nother,caches-2"
	for _, c := range []struct {
		caches, newcomer string
		refused          bool
	}{
		{"id,group\nc1,cache", "id\ncache", true},
		{"id\ncache", "id,group\nlibrary,cache", true},
		{"id\ncache", "id,group\nlibrary,caches-2", true},
		{"id\ncache", "groups: [{name: caches-2, count: 1}]", true},
		{"id,group\nc1,cache", "id,group\nc2,cache", false},
		{"id,group\ncache,cache\nc1,cache", "id\nlibrary", false},
		{"id,group\ncache,cache", "id\nlibrary", false},
	} {
		roster := bind(testPlan(),
			must.Have(combine("a.csv", clients, "b.csv", c.caches, "c.yaml", "groups: [{name: caches, count: 2}]")))
		file := population.Source{Name: "new.csv", Data: []byte(c.newcomer)}
		if strings.HasPrefix(c.newcomer, "groups") {
			file.Name = "new.yaml"
		}
		_, err := roster.Extend(t.Context(), file)
		if (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "both a resolver's id and a group") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestOtherIsRefusedWithItsReasonIfThePlanHasNoRoom(t *testing.T) {
	p := testPlan()
	for i := 0; len(p.Keys) < plan.MaxKeys; i++ {
		p.Keys[fmt.Sprint("spare", i)] = p.Keys["K1"]
	}
	err := must.Have(combine("i.csv", "id,anchors\na,K1 other")).Check(p)
	if err == nil || !strings.Contains(err.Error(), "limit of 32") {
		t.Errorf("got %v", err)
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
