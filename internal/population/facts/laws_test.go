package facts_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/report"
)

// samples has some values of each setting. The first is the default.
var samples = map[string][]string{
	"software": {"rfc5011", "unbound", "bind", "knot", "dnsmasq"}, "updates": {"automatic", "manual", "package"},
	"anchor_form": {"dnskey", "ds"}, "installs": {"[]", "[{at: 60d, anchors: [K1, K2]}]"},
	"state": {"kept", "lost", "read-only"}, "read_only_from": {"900d", "5d"}, "born": {"-400d", "95d"},
	"restarts": {"[]", "every 9d", "105d"}, "offline": {"[]", "at 5d for 90d"}, "clock_offset": {"0s", "60d"},
	"clock_drift_ppm": {"0", "200000"}, "edns": {"1232", "512", "4096"}, "tcp": {"true", "false", "disabled"},
	"fragments": {"true", "false"}, "loss": {"0%", "100%"}, "upstream": {"none", "cache", "stale"},
	"site": {"null"}, "forward_first": {"false", "true"}, "forwarding": {"pass", "strict"},
	"anchor_refresh": {"{at_start: false}", "{every: 1d}"}, "repair_after": {"900d", "2d"},
	"validation": {"enforcing", "permissive", "off"}, "clock_set_after": {"900d", "10m"}, "max_ttl": {"7d", "2h"},
	"max_reply": {"4096", "512"}, "mtu": {"1500", "576"},
}

const (
	caches = "id,software,updates,forwarding\ncache,bind,,\nstale,bind,manual,strict\na,rfc5011,,"
	// notSettings are drawn by drawLine.
	notSettings = "owner users candidates anchors learned observed_at assumed seen_before source stated " +
		"settings_before known_before"
)

// drawSettings picks some from the schema.
func drawSettings(t *testing.T, r *rand.Rand) (names []string) {
	t.Helper()
	for _, name := range value.FieldNames {
		switch {
		case slices.Contains(strings.Fields(notSettings), name):
		case samples[name] == nil:
			t.Fatalf("%s has no samples", name)
		case r.IntN(7) == 0 || name == "updates":
			names = append(names, name)
		}
	}
	return names
}

func drawSettingsRow(r *rand.Rand, names []string, day int) string {
	row := fmt.Sprintf("id,observed_at,%s\na,%dd", strings.Join(names, ","), day)
	for _, name := range names {
		row += `,"` + samples[name][r.IntN(len(samples[name]))*r.IntN(2)] + `"`
	}
	return row
}

func TestHistoriesOfEveryFieldKeepTheLawsOfEvidence(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	failures := 0
	for seed := *orderFrom; seed < *orderFrom+*orderCases; seed++ {
		r := rand.New(rand.NewPCG(seed, 56))
		names := drawSettings(t, r)
		rows := []string{drawSettingsRow(r, names, 105+r.IntN(60))}
		for range r.IntN(3) {
			rows = append(rows, drawSettingsRow(r, names, 60+r.IntN(100)))
		}
		for range r.IntN(2) {
			rows = append(rows, headings+"\n"+drawLine(r, "a"))
		}
		then := func(more ...string) []string { return slices.Concat(rows, more) }
		want, was := written(t, after(t, caches, rows...)), phasesOf(t, after(t, caches, rows...))[2]
		failures += int(2 - was.Validates)

		reordered, wrong := then(), drawSettingsRow(r, names, 60+r.IntN(130))
		slices.Reverse(reordered)
		if r.IntN(2) == 0 {
			wrong = headings + "\n" + drawLine(r, "a")
		}
		for law, rows := range map[string][]string{"order": reordered, "retraction": then(wrong, "-"+wrong)} {
			if got := written(t, after(t, caches, rows...)); got != want && !slices.Contains(reordered, wrong) {
				t.Errorf("case %d, %s: %q gives\n%s, not\n%s", seed, law, rows, got, want)
			}
		}
		for law, rows := range map[string][]string{
			"a later row": then(drawSettingsRow(r, names, 185)),
			"bad news":    then(fmt.Sprintf("id,observed_at,anchors,learned\na,%dd,K1,K1", 101+r.IntN(70))),
		} {
			if phasesOf(t, after(t, caches, rows...))[2].Validates > was.Validates {
				t.Errorf("case %d, %s: %d were unknown in switch, and it validates after %q", seed, law, was.Unknown, rows)
			}
		}
	}
	if failures < int(*orderCases)/4 {
		t.Errorf("only %d did not validate, which shows too little", failures)
	}
}

func TestADefaultOfADatedRowHasItsDate(t *testing.T) {
	t.Parallel()
	pop := after(t, "id,observed_at,anchors,clock_offset\na,110d,K1 K2,60d", "id,observed_at,clock_set_after\na,185d,1m")
	if got := verdicts(t, pop); !strings.HasPrefix(got, "fails") {
		t.Errorf("it %s", got)
	}
}

func TestAnEmptyCellOutranksNoEarlierValue(t *testing.T) {
	t.Parallel()
	const registered, said = "id,software,observed_at,learned\na,bind,5d,K1", "id,observed_at,validation\na,"
	if got := verdicts(t, after(t, registered, said+"2d,off")); got != "fails fails" {
		t.Errorf("it %s", got)
	}
	if got := verdicts(t, after(t, registered, said+"2d,off", said+"185d,enforcing")); got != "unknown unknown" {
		t.Errorf("after a later row it %s", got)
	}
}

func TestADefaultThatIsSpelledOutIsNoChange(t *testing.T) {
	t.Parallel()
	for name := range strings.FieldsSeq(
		"validation updates state clock_offset clock_drift_ppm tcp fragments loss mtu forward_first edns forwarding " +
			"anchor_form") {
		for i, sample := range samples[name][:2] {
			pop := after(t, "id,observed_at,learned\na,5d,K1", "id,observed_at,"+name+"\na,150d,"+sample)
			if got := written(t, pop); strings.Contains(got, "changed_by") != (i > 0) {
				t.Errorf("%s %s gives\n%s", name, sample, got)
			}
		}
	}
}

func TestALookCountsThatIsLaterThanItsRow(t *testing.T) {
	t.Parallel()
	for _, date := range []string{"", "50d"} {
		pop := after(t, "id,updates,anchors,seen_before,observed_at\na,manual,K1 K2,at 110d anchors K1,"+date)
		if got := verdicts(t, pop); got != "fails fails" {
			t.Errorf("with the date %q it %s", date, got)
		}
	}
}

func TestAPendingKeyWasNotSeenAgainThroughALostPath(t *testing.T) {
	t.Parallel()
	pop := after(t, "id,software,learned,observed_at,offline,settings_before\n"+
		"a,unbound,K1 K2@15d,30d,at 30d for 71d,at 31d changed_by 32d loss 100%")
	if got := verdicts(t, pop); strings.Contains(got, "validates") {
		t.Errorf("it %s", got)
	}
}

func TestALaterRowSettlesNoEarlierDoubt(t *testing.T) {
	t.Parallel()
	const said = "id,observed_at,updates,upstream\na,"
	for _, rows := range [][]string{
		{said + "118d,,stale", said + "118d,,none", said + "185d,,none"},
		{"id,source,observed_at,anchors\na,signal,60d,K1 K2", "id,state,restarts\na,lost,95d",
			said + "150d,automatic,", said + "185d,manual,"},
		{"id,source,observed_at,anchors\na,signal,65d,K1", said + "150d,automatic,", said + "185d,manual,"},
	} {
		if got := phasesOf(t, after(t, caches, rows...))[2]; got.Validates != 1 {
			t.Errorf("after %q it validates in switch", rows)
		}
	}
}

func TestCachesInAnotherOrderAreNoChange(t *testing.T) {
	t.Parallel()
	const said = "id,observed_at,upstream\na,"
	if got := phasesOf(t, after(t, "id\na\nb\nc", said+`110d,"[b, c]"`, said+`150d,"[c, b]"`))[2]; got.Validates != 3 {
		t.Errorf("%d are unknown", got.Unknown)
	}
}

func TestASignalIsReadByTheProgramOfItsDate(t *testing.T) {
	t.Parallel()
	const said = "id,observed_at,software\na,"
	if verdicts(t, after(t, "id,updates\na,manual", said+"110d,powerdns", "id,observed_at,software,anchors\n"+
		"a,185d,unbound,K1 K2", "id,source,observed_at,anchors\na,signal,60d,K1 K2")) == healthy {
		t.Error("a client's signal clears a PowerDNS that lacked the key")
	}
}

func TestHarmlessChangesOfCachesLeaveTheirClientsSound(t *testing.T) {
	t.Parallel()
	const change = ",K1 K2,,at 1d changed_by 240d clock_offset 1s\n"
	if phasesOf(t, after(t, "id,anchors,upstream,settings_before\nb"+change+"c"+change+`a,,"[b, c]",`))[0].Unknown > 0 {
		t.Error("the client is unknown")
	}
}

func TestASilentProgramKeepsTheSignalsOfTheOneBefore(t *testing.T) {
	t.Parallel()
	const said = "id,observed_at,software\na,"
	for want, days := range map[string][2]string{
		healthy: {"181d", "185d"}, "unknown unknown": {"50d", "70d"}, "fails fails": {"40d", "50d"},
	} {
		got := verdicts(t, after(t, "id,updates\na,manual", said+days[0]+",unbound", said+days[1]+",powerdns",
			signal+"60d,K1 K2"))
		if got != want {
			t.Errorf("with a change in %v it %s", days, got)
		}
	}
}

func TestSoftwareThatWasSetOnSignalsOutranksNoOther(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"signal,software", "traffic,"} {
		row := "id,source,assumed,observed_at,anchors,software\na," + source + ",60d,K1 K2,unbound"
		if got := verdicts(t, after(t, "id,software\na,powerdns", row)); got != "fails fails" {
			t.Errorf("after a row from %s it %s", source, got)
		}
	}
}

func TestAWayOfUpdatingFromATableOfSignalsHasAPast(t *testing.T) {
	t.Parallel()
	pop := after(t, unbound, "id,source,observed_at,anchors,updates\na,signal,20d,K1,manual",
		"id,observed_at,updates\na,185d,automatic")
	if got := verdicts(t, pop); strings.Contains(got, "validates") {
		t.Errorf("it %s", got)
	}
}

func TestDatedCandidatesWithoutKeysAreNoLook(t *testing.T) {
	t.Parallel()
	pop := after(t, "id,state,restarts\na,lost,90d", state+"60d,K1 K2",
		"id,observed_at,updates,candidates\n"+`a,95d,opaque,"[{edns: 1400}, {edns: 4096}]"`)
	if got := verdicts(t, pop); got != "fails fails" {
		t.Errorf("it %s", got)
	}
}

func TestARetractedLookLeavesNoTraceInTheCandidates(t *testing.T) {
	t.Parallel()
	const said = "id,updates,candidates\n" + `a,opaque,"[{observed_at: null}, {updates: manual}]"`
	want := written(t, after(t, unbound, said))
	if got := written(t, after(t, unbound, said, signal+"20d,K1", "-"+signal+"20d,K1")); got != want {
		t.Errorf("it is\n%s, not\n%s", got, want)
	}
}

func TestALaterProgramTakesNoSignalsFromAnUndatedOne(t *testing.T) {
	t.Parallel()
	const later = "id,observed_at,software,learned\na,185d,unbound,"
	for _, program := range []string{"powerdns", "dnsmasq", "box"} {
		for _, rows := range [][]string{{later}, {signal + "60d,K1 K2", later}, {later + "K2", signal + "60d,K1 K2"}} {
			if got := verdicts(t, after(t, "id,software\na,"+program, rows...)); !strings.HasPrefix(got, "unknown") {
				t.Errorf("after %q a %s %s", rows, program, got)
			}
			joined := after(t, "id\nb", append([]string{"id,software\na," + program}, rows...)...)
			if got := phasesOf(t, joined)[2]; got.Unknown != 1 {
				t.Errorf("after %q a %s that joined is not unknown", rows, program)
			}
		}
	}
}

func TestAnUndatedProgramThatIsReplacedInTimeDoesNoHarm(t *testing.T) {
	t.Parallel()
	for _, row := range []string{"0d,unbound,", "5d,unbound,", "40d,bind,", "80d,unbound,K1 K2"} {
		pop := after(t, "id,software\na,powerdns", "id,observed_at,software,learned\na,"+row)
		if got := verdicts(t, pop); got != healthy {
			t.Errorf("after %s it %s", row, got)
		}
	}
}

func TestASoundSignalBeforeASilentProgramLeavesTheVerdict(t *testing.T) {
	t.Parallel()
	for registered, want := range map[string]string{"K1 K2,automatic": healthy, "K1,manual": "fails fails"} {
		keys, _, _ := strings.Cut(registered, ",")
		for _, setting := range []string{"edns\na,90d,1232", "edns\na,210d,1400", "clock_offset\na,90d,1s"} {
			pop := after(t, "id,software,observed_at,anchors,updates\na,bind,1d,"+registered, signal+"59d,"+keys,
				"id,observed_at,"+setting, "id,observed_at,software\na,212d,dnsmasq")
			if got := verdicts(t, pop); got != want {
				t.Errorf("with %s and %q it %s", registered, setting, got)
			}
		}
	}
}

func TestASignalIsRetractedFromThePrefixThatGotIt(t *testing.T) {
	t.Parallel()
	for prefix, ids := range map[string][2]string{
		"192.0.2.0/24": {"192.0.2.1", "192.0.2.1"}, "2001:db8::/64": {"2001:DB8:0::1", "2001:db8::1"},
	} {
		registered, own := "id,software\n"+prefix+",unbound", "id,software\n"+ids[1]+",bind"
		on := func(day string) string { return "id,source,anchors,observed_at\n" + ids[0] + ",signal,K1," + day }
		for _, c := range [][2][]string{
			{{on("60d"), own, "-" + on("60d"), "-" + on("60d")}, {own}},
			{{on("60d"), own, on("70d"), "-" + on("60d")}, {own, on("70d")}},
			{{on("60d"), own, on("70d"), "-" + on("70d")}, {on("60d"), own}},
			{{on("60d"), own, on("60d"), "-" + on("60d")}, {own}}, // The repeat added no fact.
		} {
			got, want := written(t, after(t, registered, c[0]...)), written(t, after(t, registered, c[1]...))
			if got != want {
				t.Errorf("%q gives\n%s, not\n%s", c[0], got, want)
			}
		}
	}
}

func TestAGroupIsOneInEitherUnicodeForm(t *testing.T) {
	t.Parallel()
	const composed, decomposed = "caf\u00e9", "cafe\u0301"
	for _, forms := range [][2]string{{composed, decomposed}, {decomposed, composed}} {
		a, b := "\na,"+forms[0], "\nb,"+forms[1]
		for _, pop := range []*population.Population{after(t, "id,group"+a, "id,group"+b), after(t, "id,group"+a+b)} {
			if groups := bind(pop).Groups(); len(groups) != 1 {
				t.Errorf("the groups are %+q", groups)
			}
		}
	}
}

func TestASignalDoesNotShowThatAHelpersKeyIsInTheImage(t *testing.T) {
	t.Parallel()
	for row, want := range map[string]string{
		"lost,K1,every 1d": "unknown", "lost,K1 K2,every 1d": "validates", "lost,K1,at_start every 1d": "validates",
		"kept,K1,every 1d": "validates", "lost,K1,": "validates", "lost,K1,{at_start: false}": "validates",
	} {
		pop := after(t, "id,software,updates,restarts,state,anchors,anchor_refresh\na,unbound,manual,185d,"+row,
			signal+"110d,K1 K2")
		if got := verdicts(t, pop); !strings.HasSuffix(got, want) {
			t.Errorf("with %s it %s", row, got)
		}
	}
}

func TestALaterRowPutsNoHelpersKeyIntoAnEarlierImage(t *testing.T) {
	t.Parallel()
	for _, later := range []string{"automatic,,", ",kept,", ",,at_start"} {
		const said = "id,observed_at,updates,state,anchor_refresh\na,"
		pop := after(t, "id,software,restarts\na,unbound,120d", signal+"80d,K1 K2",
			said+"181d,manual,lost,every 1d", said+"185d,"+later)
		if got := verdicts(t, pop); !strings.HasPrefix(got, "unknown") {
			t.Errorf("after %s it %s", later, got)
		}
	}
}

func TestALaterSetValueErasesNoEarlierFailure(t *testing.T) {
	t.Parallel()
	const registered = "id,software,restarts\na,unbound,90d"
	for _, c := range []struct{ field, bad, good string }{
		{"state", "lost", "kept"}, {"clock_offset", "400d", "0s"}, {"loss", "100%", "0%"},
	} {
		for _, source := range []string{"traffic", "signal"} {
			set := "id,source,observed_at," + c.field + "\na," + source + ","
			bad, good := set+"95d,"+c.bad, set+"185d,"+c.good
			later := phasesOf(t, after(t, registered, bad, good))
			if got := verdicts(t, after(t, registered, bad)); !strings.HasPrefix(got, "fails") {
				t.Errorf("after %q it %s", bad, got)
			}
			if later[2].Validates != 0 {
				t.Errorf("%q erases the failure", good)
			}
			if got := verdicts(t, after(t, registered, set+"95d,"+c.good, good)); got != healthy {
				t.Errorf("after %q twice it %s", good, got)
			}
		}
	}
}

func TestASetValueHasAPastEvenIfTrafficCouldSuggestOne(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ registered, field, bad, good string }{
		{"id,software,state\na,unbound,lost", "restarts", "90d", "1d"},
		{"id,software,edns,fragments\na,unbound,4096,false", "mtu", "600", "1500"},
	} {
		for _, source := range []string{"traffic," + c.field, "signal,"} {
			set := "id,source,stated,observed_at," + c.field + "\na," + source + ","
			rows := []string{set + "105d," + c.bad, set + "185d," + c.good}
			for n := range rows {
				if got := verdicts(t, after(t, c.registered, rows[:n+1]...)); !strings.HasPrefix(got, "fails") {
					t.Errorf("after %q it %s", rows[:n+1], got)
				}
			}
		}
	}
}

func TestTheEstimatesOfDailyCapturesPileUpNoPast(t *testing.T) {
	t.Parallel()
	var rows []string
	for day := 110; day < 130; day++ {
		rows = append(rows, fmt.Sprintf("id,source,observed_at,restarts\na,traffic,%dd,%[1]dd", day))
	}
	if got := verdicts(t, after(t, unbound, rows...)); got != healthy {
		t.Errorf("it %s", got)
	}
}

func TestUndatedCachesThatCannotHaveFailedLeaveTheirClientSound(t *testing.T) {
	t.Parallel()
	each := func(cells string) string { return "\na," + cells + "\nb," + cells + "\nc," + cells }
	for day, anchors := range map[string]string{"50d": "K1", "60d": "K1 K2", "190d": "K1 K2"} {
		pop := after(t, "id,software,anchors,upstream\nhome,dnsmasq,K1 K2,a b c"+each("powerdns,"+anchors+","),
			"id,observed_at,software"+each(day+",unbound"))
		if got := phasesOf(t, pop)[2]; got.Validates != 4 {
			t.Errorf("with %s, replaced by %s, %d are unknown", anchors, day, got.Unknown)
		}
	}
}

// A few rows of any source come again and again, so that a repeat may outrank another row. Each date must keep its veto.
func TestNoRepeatOfAnyRowClearsAPhaseThatIsOver(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for seed := *orderFrom; seed < *orderFrom+*orderCases; seed++ {
		r := rand.New(rand.NewPCG(seed, 82))
		var pool [][]string
		for range 2 + r.IntN(2) {
			pool = append(pool, strings.Split(drawLine(r, "a"), `","`))
		}
		var rows []string
		var was []report.Phase
		for _, day := range []int{20, 60, 95, 104, 130, 181, 184, 187, 190} {
			const observedAt, seenBefore = 2, 5
			cells := pool[r.IntN(len(pool))]
			cells[observedAt], cells[seenBefore] = fmt.Sprint(day, "d"), ""
			rows = append(rows, headings+"\n"+strings.Join(cells, `","`))
			is := phasesOf(t, after(t, "id,software\na,unbound\ncache,bind", rows...))
			for k := range was {
				if timeline.Phases[k].To <= int64(day)*input.Day && is[k].Validates > was[k].Validates {
					t.Errorf("case %d: the last row clears %s\n%s", seed, is[k].Step, strings.Join(rows, "\n"))
				}
			}
			was = is
		}
	}
}
