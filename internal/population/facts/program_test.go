package facts_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

func TestNoPlanLetsALaterRowEraseAFailure(t *testing.T) {
	t.Parallel()
	const (
		keys    = "keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}\n"
		publish = "steps: [{id: publish, at: 10d, publish: [K2]}, "
		usual   = publish + "{id: switch, at: 129d, sign: [K2]}]"
		outage  = "\nsites: [{name: north, outages: [{from: 82d, for: 20d, transport: tcp}]}]"
		head    = "id,software,anchors,edns\na,"
		unbound = "id,software,observed_at\na,unbound,"
	)
	for name, c := range map[string]struct {
		plan, registered, later string
		phase                   int
	}{
		"an outage": {keys + usual + outage, head + "powerdns,K1,512", unbound + "83d", 2},
		"an outage after its restarts": {keys + usual + outage,
			"id,software,state,edns,restarts,observed_at\na,unbound,lost,512,every 7d,0d", "id,restarts,observed_at\na,none,83d", 2},
		"an algorithm": {"keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: ED448}}\n" + usual,
			head + "resolved,K1 K2,", unbound + "190d", 2},
		"a withdrawal": {keys + publish + "{id: withdraw, at: 85d, remove: [K2]}, {id: again, at: 120d, publish: [K2]}, " +
			"{id: switch, at: 129d, sign: [K2]}]", head + "powerdns,K1,", unbound + "80d", 4},
		"a short signing": {keys + publish + "{id: switch, at: 100d, sign: [K2]}, {id: back, at: 106d, sign: [K1]}]",
			"id,software,state,restarts,observed_at\na,bind,lost,81d,81d", "id,state,observed_at\na,kept,190d", 2},
		"a helper": {keys + publish + "{id: switch, at: 60d, sign: [K2]}, {id: back, at: 66d, sign: [K1]}, " +
			"{id: again, at: 100d, sign: [K2]}, {id: look, at: 150d}]",
			"id,software,anchor_refresh,edns,observed_at\na,powerdns,at_start,1400,61d", "id,edns,observed_at\na,1232,120d", 5},
		"a pause": {keys + publish + "{id: switch, at: 129d, sign: [K2]}, {id: look, at: 170d}]",
			"id,software,installs,settings_before\na,bind-9.18,at 150d anchors K1 K2," +
				"at 19d changed_by 20d validation enforcing; at 20d changed_by 160d validation off", "id,users\na,2", 3},
		"a clock that delays a hold-down": {keys + publish + "{id: switch, at: 44d, sign: [K2]}]",
			"id,software,installs,settings_before\na,unbound,at 2d anchors K1 K2,at 5d changed_by 90d clock_offset 5d",
			"id,users\na,2", 2},
		"a state that lacks the image's key": {
			keys + publish + "{id: switch, at: 100d, sign: [K2]}, {id: back, at: 106d, sign: [K1]}]",
			"id,software,installs,read_only_from,settings_before\n" +
				"a,rfc5011,at 2d anchors K1 K2,3d,at 5d changed_by 190d edns 1400", "id,users\na,2", 2},
		"a theft": {keys + publish + "{id: stolen, at: 50d, compromise: [K1]}, {id: switch, at: 60d, sign: [K2]}, " +
			"{id: revoke, at: 70d, revoke: [K1]}, {id: look, at: 100d}]", head + "powerdns,K1 K2,", unbound + "190d", 5},
	} {
		p := must.Have(plan.Parse("plan.yaml", []byte(`start: 2021-01-01
end: 200d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
limits: {users_failing: 1%, users_exposed: 1%}
`+c.plan)))
		pop := after(t, c.registered, c.later)
		phases, _, err := must.Have(engine.NewJob(p, pop.Manifest, pop.AllChunks(), 1)).Run(t.Context(), engine.Options{})
		got := must.Have(phases, err)[c.phase]
		if got.Decision == report.Go || got.Validates > 0 && got.Exposed == nil {
			t.Errorf("with %s it validates, and the phase is %s", name, got.Decision)
		}
	}
}

func TestALaterProgramErasesNoFailureOfAnUndatedOne(t *testing.T) {
	t.Parallel()
	const registered, later = "id,software,anchors,updates,offline,installs\na,powerdns,", "id,software,observed_at\na,"
	for cells, rows := range map[string][]string{
		"K1,manual,,":                        {signal + "30d,K1 K2", later + "unbound,50d"},
		"K1,,at 55d for 60d,":                {later + "unbound,50d"},
		"K1 K2,,,at 70d anchors K1":          {later + "unbound,170d"},
		"K1,,,at 120d anchors K1 K2":         {later + "unbound,170d"},
		"K1,,,at 30d anchors K1 K2 share 0%": {later + "unbound,170d"},
	} {
		if got := verdicts(t, after(t, registered+cells, rows...)); strings.HasPrefix(got, "validates") {
			t.Errorf("with %s it %s", cells, got)
		}
	}
}

func TestUndatedCachesThatNeedNoNewProgramLeaveTheirClientSound(t *testing.T) {
	t.Parallel()
	each := func(cells string) string { return "\na," + cells + "\nb," + cells + "\nc," + cells }
	const client = "id,software,anchors,upstream,validation,updates,installs\nhome,dnsmasq,K1 K2,a b c,,,"
	later := "id,observed_at,software" + each("90d,unbound")
	for cells, rows := range map[string][]string{
		",package,at 30d anchors K1 K2": {later},
		",,":                            {"id,observed_at,anchors" + each("50d,K1 K2"), later},
		`,package,"[{at: {uniform: [20d, 40d]}, anchors: [K1, K2]}]"`: {later},
		"off,,": {later},
	} {
		registered := client + each("powerdns,K1,,"+cells)
		was := phasesOf(t, after(t, registered, rows[:len(rows)-1]...))[2]
		if got := phasesOf(t, after(t, registered, rows...))[2]; got.Unknown != 0 || got.Fails > was.Fails {
			t.Errorf("with %s, %d are unknown and %d fail", cells, got.Unknown, got.Fails)
		}
	}
	if phasesOf(t, after(t, client+each("powerdns,K1,,permissive,,"), later))[2].Validates == 0 {
		t.Error("the client of permissive caches is unknown")
	}
}

func TestACopyDoesNotShowThatAHelpersKeyIsInTheImage(t *testing.T) {
	t.Parallel()
	for c, want := range map[[2]string]string{
		{"lost,K1,every 1d", "110d"}: "unknown", {"lost,K1,every 1d", "90d"}: "unknown",
		{"lost,K1,every 1d", "5d"}:      "validates",
		{"lost,K1 K2,every 1d", "110d"}: "validates", {"lost,K1,at_start every 1d", "110d"}: "validates",
		{"kept,K1,every 1d", "110d"}: "validates", {"lost,K1,", "110d"}: "validates",
	} {
		pop := after(t, "id,software,updates,restarts,state,anchors,anchor_refresh\na,unbound,manual,185d,"+c[0],
			fixed+c[1]+",K1 K2")
		if got := verdicts(t, pop); !strings.HasSuffix(got, want) {
			t.Errorf("with %s it %s", c, got)
		}
	}
}
