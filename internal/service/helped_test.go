package service_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/service"
)

func TestAnAmendmentThatMakesUpForLaterNewsNeedsAReason(t *testing.T) {
	const faulty = "sites: [{name: a, share: 50%, outages: [{from: 90d, for: 20d}]}, {name: b, share: 50%}]\n"
	sound := strings.Replace(faulty, ", outages: [{from: 90d, for: 20d}]", "", 1)
	for name, c := range map[string]struct {
		plan, bank string
		help       service.AmendRequest
		news       string
	}{
		"a setting": {help: service.AmendRequest{Update: inventory("id,anchors\nlarge,K1 K2\n")}, news: "id,updates\nlarge,manual\n"},
		"another resolver's setting": {
			bank: "manual", help: service.AmendRequest{Update: inventory("id,anchors\nbank,K1 K2\n")},
			news: "id,updates\nshop,manual\n",
		},
		"an earlier end": {
			help: service.AmendRequest{Plan: text(strings.Replace(limitedPlan, "end: 120d", "end: 95d", 1))},
			news: "id,updates,anchors,installs,users\nnew,manual,K1 K2,at 100d anchors K1,900\n",
		},
		"an outage that is called off": {
			plan: faulty, help: service.AmendRequest{Plan: text(sound + limitedPlan)}, news: "id,site\nlarge,a\n",
		},
	} {
		for _, crowd := range []int{0, 5000} {
			hosts := "id,users,updates\nisp,9000,\nlarge,700,\nshop,150,\nbank,150," + c.bank + "\n"
			for i := range crowd {
				hosts += "idle" + strconv.Itoa(i) + ",0,\n"
			}
			g := newGuarded(t, c.plan+limitedPlan, hosts)
			g.amend(c.help)
			g.update("id,mtu\nisp,1400\n")
			if needless := g.objections(); needless != "" {
				t.Errorf("%s, with harmless news: %s", name, needless)
			}
			if !g.update(c.news).IsGoFrom(0) || !strings.Contains(g.objections(), "revoke into a go") {
				t.Errorf("%s among %d, with bad news: %q", name, crowd, g.objections())
			}
		}
	}
}

func TestManySmallUpdatesHideNoLargeOne(t *testing.T) {
	g := newGuarded(t, limitedPlan, "id,users\nisp,9000\nbank,700\ntiny,1\n")
	for i := range 17 {
		g.update("id,mtu\ntiny," + strconv.Itoa(1300+i) + "\n")
	}
	g.update("id,anchors\nbank,K1 K2\n")
	g.update("id,updates\nbank,manual\n")
	if !strings.Contains(g.objections(), "into a go") {
		t.Errorf("got %q", g.objections())
	}
}

var settingPairs = flag.Uint64("setting-pairs", 40, "how many pairs of updates to make in both orders")

func TestTwoSettingsGiveTheSameObjectionsInBothOrders(t *testing.T) {
	settings := []string{
		"anchors,K1 K2", "anchors,K1", "updates,manual", "updates,automatic", "tcp,false", "tcp,true", "mtu,600",
		"state,read-only", "state,kept", "software,dnsmasq", "software,bind", "learned,K1 K2", "validation,off",
	}
	for seed := range *settingPairs {
		random, rows := rand.New(rand.NewPCG(seed, 2)), make([]string, 2)
		id := []string{"bank", "cache", "home"}[random.IntN(3)]
		for i := range rows {
			field, value, _ := strings.Cut(settings[random.IntN(len(settings))], ",")
			date := []string{"", "", "5d", "50d", "70d"}[random.IntN(5)]
			rows[i] = fmt.Sprintf("id,%s,observed_at\n%s,%s,%s\n", field, id, value, date)
		}
		var objections, decisions [2]string
		for first := range rows {
			g := newGuarded(t, limitedPlan, "id,users,upstream\nisp,9000,\nbank,700,\ncache,0,\nhome,700,cache\n")
			g.update(rows[first])
			run := g.update(rows[1-first])
			objections[first], decisions[first] = g.objections(), fmt.Sprint(run.DecisionOf(2), run.DecisionOf(3))
		}
		// An undated row speaks of a later time than those before it, so the two orders need not say the same.
		if decisions[0] == decisions[1] && objections[0] != objections[1] {
			t.Errorf("%q: %q", rows, objections)
		}
	}
}
