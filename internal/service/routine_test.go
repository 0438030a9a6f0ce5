package service_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/service"
)

func TestWhatIsRoutineTurnsOnWhatTheRecordHad(t *testing.T) {
	const history = "id,edns,observed_at,source,stated\nbank,1300,20d,files,none\nbank,1400,40d,files,none\n"
	const fleet = "id,group,observed_at,source,stated\nbank,fleet-1,50d,traffic,none\n"
	for name, c := range map[string]struct {
		// The registered rows are followed by a routine update, and then by another or by a whole population.
		registered, first, update, whole string
		routine                          bool
	}{
		"a later repeat":              {first: history, update: "id,edns,observed_at\nbank,1400,50d\n", routine: true},
		"a repeat that narrows a gap": {first: history, update: "id,edns,observed_at\nbank,1400,21d\n"},
		"a repeat for all time":       {first: history, update: "id,edns\nbank,1400\n"},
		"a set value that is repeated beside news": {
			registered: "id,state\nbank,lost\n", routine: true,
			update: "id,state,edns,observed_at,source,stated\nbank,lost,1400,50d,files,state\n",
		},
		"a set value that is outranked": {
			registered: "id,software\nbank,bind\n",
			update:     "id,software,anchors,observed_at,source,stated,assumed\nbank,knot,K1 K2,50d,signal,software,software\n",
		},
		"a stated look of an earlier day": {
			update: "id,seen_before,observed_at,source,stated\nbank,\"[{at: 45d, anchors: [K1, K2]}]\",50d,files,seen_before\n",
		},
		"a stated assumption": {update: "id,assumed,observed_at,source,stated\nbank,upstream,50d,files,assumed\n"},
		"a sound look that a later one replaces": {
			registered: "id,edns,learned,observed_at\nbank,1400,K1,5d\n", routine: true,
			whole: "id,edns,learned,observed_at\nbank,1400,K1 K2,55d\n",
		},
		"a lack that a later look replaces": {
			registered: "id,learned,observed_at\nbank,K1,45d\n", whole: "id,learned,observed_at\nbank,K1 K2,55d\n",
		},
		"a setting that a newer copy erases": {
			registered: "id,edns,observed_at,source,stated\nbank,1300,5d,files,none\n",
			whole:      "id,edns,observed_at,source,stated\nbank,1400,8d,files,none\n",
		},
		"a fleet":                    {update: fleet, routine: true},
		"a cache that joins a fleet": {registered: "id,upstream\nbank,\nshop,bank\n", update: fleet},
		"a copy that does not say what was stated": {
			first: history, update: "id,edns,observed_at,source\nbank,1232,30d,files\n",
		},
		"such a copy on the day of one that does": {
			first: history, update: "id,max_ttl,observed_at,source\nbank,1h,40d,files\n",
		},
		"such a copy beside one that does": {
			update: "id,max_ttl,edns,observed_at,source,stated\nbank,1h,,40d,files,\nbank,,1400,40d,files,none\n",
		},
		"such a copy beside traffic that does": {
			update: "id,max_ttl,mtu,observed_at,source,stated\nbank,1h,,40d,files,\nbank,,1400,40d,traffic,none\n",
		},
		"two copies that both do": {
			update:  "id,max_ttl,edns,observed_at,source,stated\nbank,1h,,40d,files,none\nbank,,1400,40d,files,none\n",
			routine: true,
		},
		"a second copy of one day": {
			first: history, update: "id,max_ttl,observed_at,source,stated\nbank,1h,40d,files,none\n", routine: true,
		},
		"such a copy with only keys and repeats": {
			first: history, update: "id,edns,learned,observed_at,source\nbank,1400,K1 K2,50d,files\n", routine: true,
		},
		"traffic that does not say what was stated": {update: "id,mtu,observed_at,source\nbank,1400,50d,traffic\n"},
		"an own row that looks like a copy":         {update: "id,edns,assumed,observed_at\nbank,1400,learned,50d\n"},
		"a doubt of TCP before the last capture": {
			routine: true, update: "id,assumed,settings_before,observed_at,source,stated\n" +
				"bank,no-tcp,\"[{at: 45d, changed_by: 45d, tcp: false}]\",50d,traffic,none\n",
		},
	} {
		if c.registered == "" {
			c.registered = "id\nbank\n"
		}
		g := newGuarded(t, limitedPlan, c.registered)
		if c.first != "" && len(g.update(c.first).Amendments) > 0 {
			t.Fatalf("%s: the first update is listed", name)
		}
		if c.whole != "" {
			g.amend(service.AmendRequest{Population: inventory(c.whole)})
		} else {
			g.update(c.update)
		}
		if got := g.objections(); strings.Contains(got, "not routine") == c.routine {
			t.Errorf("%s: %q", name, got)
		}
	}
}

func TestWhatWasStatedKeepsNoRetractedNewcomer(t *testing.T) {
	g := newGuarded(t, limitedPlan, "id,users\nbank,100\n")
	g.update("id,state,observed_at,source,stated\nnew,lost,50d,files,state\n")
	wrong := inventory("id,state,observed_at,source\nnew,lost,50d,files\n")
	if run := g.amend(service.AmendRequest{Retract: wrong, Reason: "mistyped"}); run.Resolvers != 1 {
		t.Errorf("%d resolvers are left", run.Resolvers)
	}
}
