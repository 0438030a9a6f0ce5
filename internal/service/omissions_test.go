package service_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/sim/engine"
)

func TestHarmlessAmendmentsDoNotMultiplyThePlays(t *testing.T) {
	groups := "groups:\n"
	for i := range 6 {
		groups += fmt.Sprintf("- {name: g%d, count: 3, users: 100, mtu: 1400}\n", i)
	}
	g := newGuardedWith(t, withCapacity(20000), text(groups))
	for range 6 {
		groups = strings.Replace(groups, "1400", "1450", 1)
		g.amend(service.AmendRequest{Population: text(groups)})
	}
	g.amend(service.AmendRequest{Plan: text(withCapacity(30000))})
	g.objections()
	var plays int
	g.OnPlay(func(*engine.Job) { plays++ })
	g.amend(service.AmendRequest{Plan: text(withCapacity(40000))})
	const omissions, earlierPlans = 32, 2
	if got := g.objections(); got != "" || plays != omissions+earlierPlans {
		t.Errorf("%d plays, and the gate says %q", plays, got)
	}
}

func TestHarmlessAmendmentsHideNoneThatAvertsAStorm(t *testing.T) {
	groups := "groups:\n- {name: isp, count: 99, users: 1000000, software: bind}\n" +
		"- {name: box, count: 3000, users: 300, software: unbound, updates: manual}\n"
	for i := range 9 {
		groups += fmt.Sprintf("- {name: g%d, count: 1, mtu: 1400}\n", i)
	}
	g := guarded{servicetest.New(), t}
	g.Store.Now = func() time.Time { return planDay(78) }
	must.Have(g.Rehearse(t.Context(), service.RehearseRequest{
		Run: "real", Plan: text(withCapacity(20000)), Population: text(groups), Actual: true,
	}))
	for range 9 {
		groups = strings.Replace(groups, "1400", "1450", 1)
		g.amend(service.AmendRequest{Population: text(groups)})
	}
	g.amend(service.AmendRequest{Population: text(strings.Replace(groups, "manual", "automatic", 1))})
	run := g.amend(service.AmendRequest{Plan: text(withCapacity(1))})
	must.Have(g.Step(t.Context(), performed("publish", 10)))
	must.Have(g.Step(t.Context(), performed("switch", 60)))
	if got := g.objections(); !run.IsGoFrom(0) || run.Turned != nil || !strings.Contains(got, "into a go") {
		t.Errorf("got %q", got)
	}
}
