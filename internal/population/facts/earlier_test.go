package facts_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// The phase switch runs from day 100, and revoke from day 180. Only the latter needs TCP.
func TestALaterSettingLeavesAnEarlierFailure(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const (
		seen   = "id,learned,observed_at,validation\na,K1 K2,"
		said   = "id,observed_at,validation\na,"
		files  = "id,source,updates,anchors,observed_at,tcp,edns,software\na,files,manual,K1 K2,"
		wall   = "id,observed_at,tcp\na,"
		disk   = "id,learned,observed_at,state\na,"
		clock  = "id,observed_at,clock_offset\na,"
		mended = "fails validates"
		narrow = "id,software,edns,updates,anchors\na,unbound,512,manual,K1 K2"
		wiped  = "id,software,restarts\na,unbound,105d"
	)
	for _, c := range []struct {
		name, registered string
		updates          []string
		want             string
	}{
		{"validation that is on again", seen + "110d,off", []string{seen + "150d,enforcing"}, mended},
		{"both as updates", unbound, []string{seen + "110d,off", seen + "150d,enforcing"}, mended},
		{"without a second look", unbound, []string{seen + "110d,off", said + "150d,enforcing"}, mended},
		{"off for a while", unbound,
			[]string{seen + "60d,enforcing", seen + "110d,off", seen + "150d,enforcing"}, mended},
		{"on again before the switch", unbound, []string{seen + "50d,off", seen + "90d,enforcing"}, healthy},
		{"on again at some time", unbound, []string{seen + "50d,off", seen + "150d,enforcing"}, "unknown validates"},
		{"on too late to learn", unbound, []string{said + "90d,off", said + "95d,enforcing"}, mended},
		{"off only later", unbound, []string{seen + "185d,enforcing", seen + "190d,off"}, "validates fails"},
		{"off at some time", unbound, []string{seen + "150d,enforcing", seen + "180d,off"}, "unknown fails"},
		{"another value of the same date", seen + "110d,off", []string{seen + "110d,enforcing"}, "unknown unknown"},
		{"one without a date", seen + "110d,off", []string{"id,validation\na,enforcing"}, healthy},
		{"one without a date, of a row without", "id,validation\na,off", []string{"id,validation\na,enforcing"}, healthy},
		{"a row without a date", "id,validation\na,off", []string{seen + "150d,enforcing"}, "unknown validates"},
		{"a firewall that is opened", narrow, []string{wall + "110d,false", wall + "150d,true"}, mended},
		{"in time", narrow, []string{wall + "50d,false", wall + "90d,true"}, healthy},
		{"files that show no firewall", narrow,
			[]string{wall + "50d,false", files + "110d,true,512,unbound", wall + "150d,true"}, "unknown validates"},
		{"a larger buffer", unbound,
			[]string{files + "110d,disabled,512,unbound", files + "150d,true,1232,unbound"}, mended},
		{"two sound setups", unbound,
			[]string{files + "50d,disabled,1232,unbound", files + "90d,true,512,unbound"}, healthy},
		{"a state that is now kept", wiped,
			[]string{disk + "K1 K2,60d,lost", disk + ",110d,lost", disk + "K1 K2,150d,kept"},
			"unknown validates"},
		{"a clock that is set", "id,anchors\na,K1 K2", []string{clock + "110d,60d", clock + "150d,0s"}, mended},
	} {
		for range 2 {
			pop := after(t, c.registered, c.updates...)
			for _, pop := range []*population.Population{pop, after(t, written(t, pop))} {
				if got := verdicts(t, pop); got != c.want {
					t.Errorf("%s: it %s, as\n%s", c.name, got, written(t, pop))
				}
			}
			if must.Have(bind(pop).Promised()) {
				t.Errorf("%s: it rests on a promise", c.name)
			}
			slices.Reverse(c.updates)
		}
	}
}

func TestARetractedSettingLeavesNoPast(t *testing.T) {
	t.Parallel()
	const off, on = "id,observed_at,validation\na,110d,off", "id,observed_at,validation\na,150d,enforcing"
	if got := verdicts(t, after(t, unbound, off, on, "-"+off)); got != healthy {
		t.Errorf("it %s", got)
	}
}

func TestTheClientsOfAMendedCacheFailOnlyUntilThen(t *testing.T) {
	t.Parallel()
	const loss = "id,observed_at,loss\na,"
	phases := phasesOf(t, after(t, "id,software,born,anchors,upstream\na,unbound,0s,K1 K2,\nb,unbound,0s,K1 K2,a",
		loss+"110d,100%", loss+"150d,0%"))
	if phases[2].Fails != 2 || phases[3].Validates != 2 {
		t.Errorf("%d fail in switch, and %d validate in revoke", phases[2].Fails, phases[3].Validates)
	}
}

func TestALaterSettingChangesNoVerdictBeforeTheEarlierOne(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 3))
		usually := func(usual string, others ...string) string {
			return append(others, usual, usual, usual)[random.IntN(len(others)+3)]
		}
		said := func(day int, learned string) string {
			return fmt.Sprintf("id,observed_at,learned,validation,state,tcp,edns,clock_offset\na,%dd,", day) +
				strings.Join([]string{
					learned, usually("enforcing", "off", "permissive"), usually("kept", "lost", "read-only"),
					usually("true", "false", "disabled"), usually("1232", "512"), usually("0s", "60d"),
				}, ",")
		}
		registered := "id,software,restarts\na," + usually("unbound", "bind", "knot") + "," + usually("", "every 9d")
		updates := []string{said(5+random.IntN(170), usually("", "K1", "K1 K2")), said(181, "")}
		was, is := after(t, registered, updates...), after(t, registered, append(updates, said(190, ""))...)
		if a, b := verdicts(t, was), verdicts(t, is); strings.Fields(a)[0] != strings.Fields(b)[0] {
			t.Errorf("seed %d: it %s, and then it %s, as\n%s", seed, a, b, written(t, is))
		}
	}
}

func TestARepairIsCalledOffWithItsSetting(t *testing.T) {
	t.Parallel()
	for delay, want := range map[string]string{"5d": "fails validates", "30d": "fails fails"} {
		pop := after(t, "id,updates,settings_before\na,manual,at 110d changed_by 111d repair_after "+delay)
		if got := verdicts(t, pop); got != want {
			t.Errorf("with a repair after %s, it %s", delay, got)
		}
	}
}

func TestALaterWayOfUpdatingLeavesAnEarlierFailure(t *testing.T) {
	t.Parallel()
	const said = "id,observed_at,updates\na,"
	if got := verdicts(t, after(t, unbound, said+"110d,manual", said+"150d,automatic")); got != "fails unknown" {
		t.Errorf("it %s", got)
	}
}

func TestAnEarlierSetupCountsForItsOwnTime(t *testing.T) {
	t.Parallel()
	const head = "id,observed_at,software,updates,clock_offset,learned\na,"
	for rows, want := range map[[2]string]string{
		{"110d,unbound,manual,,", "150d,unbound,automatic,,K1 K2"}: "fails validates",
		{"5d,unbound,manual,,", "20d,unbound,automatic,,"}:         healthy,
		{"110d,unbound,,400d,", "150d,knot,,0s,K1 K2"}:             "fails validates",
		{"110d,unbound,,,K1 K2", "150d,bind,,,K1 K2"}:              "unknown validates", // Its image lacks K2.
		{"50d,unbound,,,K1 K2", "90d,bind,,,K1 K2"}:                healthy,
		{"80d,unbound,,,", "90d,knot,,,"}:                          "unknown unknown",
	} {
		pop := after(t, unbound, head+rows[0], head+rows[1])
		for _, pop := range []*population.Population{pop, after(t, written(t, pop))} {
			if got := verdicts(t, pop); got != want {
				t.Errorf("after %q it %s", rows, got)
			}
		}
	}
}

func TestNoNumberOfValuesErasesAFailure(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	rows := []string{"id,observed_at,loss\na,110d,100%"}
	for i := range 170 {
		rows = append(rows, fmt.Sprintf("id,observed_at,loss\na,120d%dh,0.%d%%", i, 1+i%2))
	}
	for count, want := range map[int]string{30: "fails validates", len(rows): "unknown validates"} {
		if got := verdicts(t, after(t, "id,anchors,updates\na,K1 K2,manual", rows[:count]...)); got != want {
			t.Errorf("after %d it %s", count, got)
		}
	}
}

func TestAVerdictInAGapHoldsForAnyDayOfChange(t *testing.T) {
	t.Parallel()
	const head = "id,updates,anchors,forwarding,upstream,installs,restarts,settings_before\n"
	for cache, want := range map[string]int64{
		"manual,K1 K2,,,,,at 50d changed_by 150d loss 100%":                                  2,
		"manual,K1 K2,,,,,at 50d changed_by 150d edns 1400":                                  0,
		"manual,K1,strict,,,,at 5d changed_by 185d validation off":                           1,
		`automatic,K1,,,"[{at: 90d, anchors: [K1]}]",,at 1d changed_by 9d state lost`:        0,
		`automatic,K1,,,"[{at: 170d, anchors: [K1, K2]}]",,at 1d changed_by 175d state lost`: 1,
	} {
		if got := phasesOf(t, after(t, head+"a,"+cache+"\nb,manual,K1 K2,,a,,,"))[2]; got.Unknown != want {
			t.Errorf("with %s, %d are unknown in switch, and %d fail", cache, got.Unknown, got.Fails)
		}
	}
}

func TestALaterRowClearsNoTimeInWhichAKnownHostWasOpaque(t *testing.T) {
	t.Parallel()
	const files = "id,source,learned,observed_at,updates\na,files,K1 K2,"
	before, later := files+"60d,automatic", files+"150d,automatic"
	doubt := files + "110d,opaque"
	if got := verdicts(t, after(t, unbound, before, doubt, later)); got != "unknown validates" {
		t.Errorf("it %s", got)
	}
	if got := verdicts(t, after(t, unbound, doubt, later)); got != "unknown validates" {
		t.Errorf("a better copy leaves it %s", got)
	}
	if got := verdicts(t, after(t, unbound, doubt, later, "-"+doubt)); got != healthy {
		t.Errorf("a retraction leaves it %s", got)
	}
	const said = "id,observed_at,updates\na,"
	if got := verdicts(t, after(t, unbound, said+"5d,opaque", said+"110d,automatic")); got != "unknown unknown" {
		t.Errorf("an answer that shows no keys leaves it %s", got)
	}
}

func TestALaterCopyClearsNoForwarderThatNobodyIdentified(t *testing.T) {
	t.Parallel()
	const (
		files   = "id,source,learned,assumed,observed_at,updates,candidates\na,files,K1 K2,"
		stuck   = `,opaque,"[{updates: automatic}, {updates: manual, anchors: [K1], assumed: [upstream]}]"`
		doubt   = files + "upstream,110d" + stuck
		later   = files + ",150d,automatic,"
		doubted = "unknown validates"
	)
	for _, c := range []struct {
		name, registered string
		updates          []string
		want             string
	}{
		{"the first copy", unbound, []string{doubt, later}, doubted},
		{"a registered copy", doubt, []string{later}, doubted},
		{"a known host", unbound, []string{files + ",60d,automatic,", doubt, later}, doubted},
		{"no candidates", unbound, []string{files + "upstream,110d,opaque,", later}, doubted},
		{"a later copy with other candidates", unbound,
			[]string{doubt, files + `,150d,opaque,"[{edns: 1232}, {edns: 1400}]"`}, doubted},
		{"gone before the switch", unbound, []string{files + "upstream,60d" + stuck, files + ",90d,automatic,"}, healthy},
		{"vouched for later", unbound, []string{doubt, "id,observed_at,upstream\na,120d,[]", later}, doubted},
		{"vouched for without a date", unbound, []string{doubt, "id,upstream\na,[]", later}, healthy},
		{"imported again", doubt, []string{files + ",110d,automatic,", later}, doubted},
		{"retracted", unbound, []string{doubt, later, "-" + doubt}, healthy},
	} {
		pop := after(t, c.registered, c.updates...)
		for _, pop := range []*population.Population{pop, after(t, written(t, pop))} {
			if got := verdicts(t, pop); got != c.want {
				t.Errorf("%s: it %s, as\n%s", c.name, got, written(t, pop))
			}
		}
	}
}

func TestAFormerForwarderSpoilsNothingBeforeTheSwitch(t *testing.T) {
	t.Parallel()
	const files = "id,source,software,anchors,observed_at,updates,candidates\na,files,dnsmasq,K1 K2,"
	pop := after(t, files+`60d,opaque,"[{updates: package}, {updates: manual, anchors: [K1], assumed: [upstream]}]"`,
		files+"150d,package,")
	if got := verdicts(t, pop); got != "unknown validates" {
		t.Errorf("it %s", got)
	}
	var r population.Resolver
	must.Have(bind(pop).Shard(0)).Draw(0, &r)
	if r.Behaviours[0].Holds().From != keyset.Always {
		t.Errorf("nothing is known of its past, as\n%s", written(t, pop))
	}
}

func TestTooManyCoursesLeaveOnlyThePastInDoubt(t *testing.T) {
	t.Parallel()
	pop := after(t, "id,software,anchors,settings_before\na,unbound,K1 K2,"+
		`"[{at: 110d, changed_by: 150d, software: knot, max_ttl: 1h, forwarding: strict, anchor_form: ds, `+
		`edns: 1400, loss: 1%, clock_offset: 1s, clock_drift_ppm: 1}]"`, state+"150d,K1 K2")
	if got := verdicts(t, pop); got != "unknown validates" {
		t.Errorf("it %s", got)
	}
}
