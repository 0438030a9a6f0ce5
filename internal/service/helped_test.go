package service_test

import (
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
