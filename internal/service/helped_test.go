package service_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/sim/engine"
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
	for seed := range *settingPairs {
		random, rows := rand.New(rand.NewPCG(seed, 2)), make([]string, 2)
		id := []string{"bank", "cache", "home"}[random.IntN(3)]
		for i := range rows {
			field, value, _ := strings.Cut(drawnSettings[random.IntN(len(drawnSettings))], ",")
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

// Each story has bad news in its second amendment. Its twin leaves the second out.
func TestNoOtherAmendmentHidesHelpThatCameFirst(t *testing.T) {
	type story []service.AmendRequest
	const hosts = "id,users,updates,anchors,upstream\nisp,9000,,,\nbank,700,,,\nshop,1,manual,,\n"
	update := func(rows string) service.AmendRequest { return service.AmendRequest{Update: inventory(rows + "\n")} }
	whole := func(old, row string) service.AmendRequest {
		return service.AmendRequest{Population: inventory(strings.Replace(hosts, old, row, 1))}
	}
	groups := func(bank string) service.AmendRequest {
		return service.AmendRequest{Population: text("groups: [{name: isp, count: 9, users: 1000}," +
			"{name: bank, count: 7, users: 100, " + bank + "}]")}
	}
	profile := func(holdDown, users string) service.AmendRequest {
		return service.AmendRequest{Population: text("profiles: {own: {base: unbound, add_hold_down: " + holdDown + "}}\n" +
			"groups: [{name: isp, count: 9, users: 1000}, {name: bank, count: 7, software: own, users: " + users + "}]")}
	}
	anchor, manual := update("id,anchors\nbank,K1 K2"), update("id,updates\nbank,manual")
	install, grown := update("id,installs\nbank,at 30d anchors K1 K2"), update("id,users\nshop,700")
	automatic := func(date string) service.AmendRequest {
		return update("id,updates,observed_at\nshop,automatic," + date)
	}
	for name, c := range map[string]struct {
		first service.AmendRequest
		story story
	}{
		"a repeat":                   {story: story{automatic("1d"), grown, automatic("2d")}},
		"a second help":              {story: story{anchor, manual, install}},
		"a whole population":         {story: story{whole("700,,", "700,,K1 K2"), manual}},
		"a whole one and its repeat": {story: story{whole("1,manual", "1,automatic"), grown, automatic("2d")}},
		"news in a whole one":        {story: story{anchor, whole("700,,", "700,manual,K1 K2")}},
		"a second help after one":    {story: story{whole("700,,", "700,,K1 K2"), manual, install}},
		"a group that is added":      {story: story{anchor, manual, {}}},
		"news among other updates": {story: story{
			update("id,anchors,users\nbank,K1 K2,\nshop,K1 K2,"), grown, update("id,mtu\nshop,1400"),
			update("id,installs\nshop,at 30d anchors K1 K2"),
		}},
		"a generated group": {groups("mtu: 1400"), story{
			groups("anchors: [K1, K2]"), groups("anchors: [K1, K2], updates: manual"),
		}},
		"a profile": {profile("90d", "1"), story{profile("30d", "1"), profile("30d", "100")}},
	} {
		for news, amendments := range map[bool]story{true: c.story, false: slices.Delete(slices.Clone(c.story), 1, 2)} {
			first := c.first.Population
			if first == nil {
				first = inventory(hosts)
			}
			g := newGuardedWith(t, limitedPlan, first)
			for _, request := range amendments {
				if request.Update == nil && request.Population == nil {
					request.Population = g.withGroup()
				}
				if !g.amend(request).IsGoFrom(0) {
					t.Errorf("%s: no go", name)
				}
			}
			if got := g.objections(); strings.Contains(got, "revoke into a go") != news || !news && got != "" {
				t.Errorf("%s, with bad news %v: %q", name, news, got)
			}
		}
	}
}

// The limit allows 400 of the 20,000 to fail.
func likeRows(field, value string, count int) string {
	lines := []string{"id," + field}
	for i := range count {
		lines = append(lines, fmt.Sprintf("r%d,%s", i, value))
	}
	return strings.Join(lines, "\n")
}

func TestAnUpdateOfAllRowsHidesNoFewThatJustExceedTheMargin(t *testing.T) {
	g := newGuarded(t, limitedPlan, likeRows("users", "1", 20_000))
	g.update(likeRows("anchors", "K1 K2", 20_000))
	for _, manual := range []int{400, 401} {
		g.update(likeRows("updates", "manual", manual))
		if got := g.objections(); (got != "") != (manual > 400) {
			t.Errorf("with %d that need the anchor: %q", manual, got)
		}
	}
}

// withGroup returns the record's population with three more resolvers.
func (g guarded) withGroup() service.Document {
	m := must.Have(population.DecodeManifest(must.Have(g.Blob(g.t.Context(), g.run().Population))))
	m.Groups = append(m.Groups, population.Group{Name: "more", Count: 3})
	return m.Encode()
}

var drawnSettings = []string{
	"anchors,K1 K2", "anchors,K1", "updates,manual", "updates,automatic", "tcp,false", "tcp,true", "mtu,600",
	"state,read-only", "state,kept", "software,dnsmasq", "software,bind", "learned,K1 K2", "validation,off",
}

func TestAWholePopulationNeedsAReasonJustIfTheGoNeedsIt(t *testing.T) {
	const hosts = "id,users\nisp,9000\nbank,700\n"
	for i, news := range drawnSettings {
		updated, value, _ := strings.Cut(news, ",")
		rows := "id," + updated + "\nbank," + value + "\n"
		isHarmless := newGuarded(t, limitedPlan, hosts).update(rows).IsGoFrom(2)
		for _, help := range []string{"anchors,K1 K2", "validation,off", drawnSettings[(i+3)%len(drawnSettings)]} {
			field, value, _ := strings.Cut(help, ",")
			whole := inventory("id,users," + field + "\nisp,9000,\nbank,700," + value + "\n")
			g := newGuarded(t, limitedPlan, hosts)
			staysGo := g.amend(service.AmendRequest{Population: whole}).IsGoFrom(2) && g.update(rows).IsGoFrom(2)
			if got := g.objections(); staysGo && strings.Contains(got, "into a go") == isHarmless {
				t.Errorf("%s, and then %s: %q", help, news, got)
			}
		}
	}
}

func scheduled(revoke, remove int, rolls string) string {
	return fmt.Sprintf(`name: p
start: 2027-04-01
end: 250d
keys: {K1: {algorithm: RSASHA256, bits: 1536}, K2: {algorithm: RSASHA256, bits: 1536}}
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 1536, rolls: %s}}
initial: {publish: [K1], sign: [K1]}
limits: {users_failing: 1%%}
steps: [{id: publish, at: 10d, publish: [K2]}, {id: switch, at: 60d, sign: [K2]},
  {id: revoke, at: %dd, revoke: [K1]}, {id: remove, at: %dd, remove: [K1]}]`, rolls, revoke, remove)
}

func TestStepsAreNotJudgedAmongTheRollsFromBeforeTheirPostponement(t *testing.T) {
	for rolls, helps := range map[string]bool{"[80d, 180d]": false, "[80d, 140d]": true} {
		g := newGuarded(t, scheduled(100, 160, rolls), "id,users\nisp,9000\nbank,700\n")
		g.amend(service.AmendRequest{Plan: text(scheduled(130, 190, "[110d, 210d]"))})
		if run := g.update("id,software,tcp\nbank,unbound,false\n"); !run.IsGoFrom(0) || (g.objections() != "") != helps {
			t.Errorf("with the first rolls at %s: %q", rolls, g.objections())
		}
	}
}

func withCapacity(udp int) string {
	const sites = "sites: [{name: a, udp_per_second: 10000, changes: [{at: 79d, udp_per_second: %d}]}]\n"
	return fmt.Sprintf(sites, udp) + limitedPlan
}

const largeISPs = "groups: [{name: isp, count: 99, users: 1000000, software: bind}]"

func stormingBoxes() string {
	boxes := "id,users,software,updates\n"
	for i := range 3000 {
		boxes += fmt.Sprintf("box%d,300,unbound,manual\n", i)
	}
	return boxes
}

func TestCapacityThatComesBeforeItsStormNeedsAReason(t *testing.T) {
	for udp, needed := range map[int]bool{1: true, 2000: false} {
		g := newGuardedWith(t, withCapacity(udp), text(largeISPs))
		g.amend(service.AmendRequest{Plan: text(withCapacity(20000))})
		if run := g.update(stormingBoxes()); !run.IsGoFrom(0) || run.Turned != nil || (g.objections() != "") != needed {
			t.Errorf("after a capacity of %d: %q", udp, g.objections())
		}
	}
}

func TestAPostponementRevivesNoDateThatAnExemptOneReplaced(t *testing.T) {
	g := newGuarded(t, scheduled(100, 160, "[103d, 200d]"), "id,users\nisp,9000\nbank,700\n")
	g.amend(service.AmendRequest{Plan: text(scheduled(125, 160, "[103d, 200d]"))})
	g.update("id,software,tcp\nbank,unbound,false\n")
	g.amend(service.AmendRequest{Plan: text(scheduled(135, 170, "[103d, 210d]"))})
	if got := g.objections(); got != "" {
		t.Error(got)
	}
}

func TestAPostponementHidesNoRollThatWasMovedBeforeIt(t *testing.T) {
	for _, rolls := range []string{"[90d, 207d]", "[91d, 207d]", "[90d, 207d, 235d]"} {
		late := func(plan string) string { return strings.Replace(plan, "at: 60d", "at: 61d", 1) }
		c := servicetest.New()
		c.Store.Now = func() time.Time { return planDay(78) }
		g := guarded{c, t}
		must.Have(c.Rehearse(t.Context(), service.RehearseRequest{
			Run: "real", Plan: text(late(scheduled(120, 160, "[130d, 200d]"))), Actual: true,
			Population: inventory("id,users\nisp,9000\nbank,700\n"),
		}))
		g.amend(service.AmendRequest{Plan: text(late(scheduled(120, 160, "[90d, 200d]")))})
		must.Have(c.Step(t.Context(), performed("publish", 10)))
		must.Have(c.Step(t.Context(), performed("switch", 60)))
		g.update("id,software,tcp\nbank,unbound,false\n")
		run := g.amend(service.AmendRequest{Plan: text(scheduled(120, 167, rolls))})
		if got := g.objections(); !run.IsGoFrom(0) || !strings.Contains(got, "into a go") {
			t.Errorf("with the last rolls at %s: %q", rolls, got)
		}
	}
}

func TestAWithdrawnOverloadIsPlayedBrieflyAndNotAtAllAfterATurn(t *testing.T) {
	help := service.AmendRequest{Plan: text(withCapacity(20000))}
	news := service.AmendRequest{Update: inventory(stormingBoxes())}
	for turns, order := range map[bool][]service.AmendRequest{false: {help, news}, true: {news, help}} {
		g := newGuardedWith(t, withCapacity(1), text(largeISPs))
		order[0].Run, order[1].Run = g.run().Name, g.run().Name
		must.Have(g.Amend(t.Context(), order[0]))
		if !turns {
			g.run()
		}
		var plays, whole int
		g.OnPlay(func(job *engine.Job) {
			plays++
			if must.Have(job.StoppingEarly()).PhaseKey(0) != job.PhaseKey(0) {
				whole++
			}
		})
		must.Have(g.Amend(t.Context(), order[1]))
		if got := g.objections(); !strings.Contains(got, "into a go") || whole > 0 || (plays == 0) != turns {
			t.Errorf("with a turn %t: %d plays, %d of them to the end, and %q", turns, plays, whole, got)
		}
	}
}

func TestAHarmlessUpdateIsLeftOutAFewRowsAtATime(t *testing.T) {
	g := newGuarded(t, limitedPlan, likeRows("users", "1", 20_000))
	g.update(likeRows("edns", "1400", 20_000))
	var most int
	g.OnOmission(func(o population.Omission) { most = max(most, len(o.IDs())) })
	g.update(likeRows("updates", "manual", 400)) // No margin is left, so no sample will do.
	if got := g.objections(); got != "" || most != 1<<14 {
		t.Errorf("%d rows were held at once, and the gate says %q", most, got)
	}
}
