package facts_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

var rollover = must.Have(plan.Parse("plan.yaml", []byte(`
name: facts
start: 2021-01-01
end: 200d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 2048}}
keys: {K1: {algorithm: RSASHA256, bits: 2048}, K2: {algorithm: RSASHA256, bits: 2048}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: north}]
steps:
  - {id: publish, at: 10d, publish: [K2]}
  - {id: switch, at: 100d, sign: [K2]}
  - {id: revoke, at: 180d, revoke: [K1]}
`)))

var timeline = must.Have(keyset.Build(rollover))

func bind(pop *population.Population) *population.Roster {
	return must.Have(population.Bind(pop.Manifest, pop.AllChunks(), rollover, timeline, 1))
}

// after returns a registered inventory after some revisions, which are all entered when the plan has ended.
func after(t *testing.T, registered string, revisions ...string) *population.Population {
	t.Helper()
	pop := must.Have(population.Combine(population.Source{Name: "registered.csv", Data: []byte(registered)},
		population.Source{Name: "profiles.yaml", Data: []byte("profiles: {box: {base: powerdns}}")}))
	for _, text := range revisions {
		revision := populationtest.Revision(text)
		revision.Now = rollover.Start.Add(300 * 24 * time.Hour)
		next, _, err := bind(pop).Revise(t.Context(), revision)
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		pop = next
	}
	return pop
}

func written(t *testing.T, pop *population.Population) string {
	t.Helper()
	return string(must.Have(bind(pop).Files(t.Context()))[1].Data)
}

func phasesOf(t *testing.T, pop *population.Population) []report.Phase {
	t.Helper()
	job := must.Have(engine.NewJob(rollover, pop.Manifest, pop.AllChunks(), 1))
	phases, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
	return must.Have(phases, err)
}

// verdicts returns those of a lone resolver in switch and in revoke.
func verdicts(t *testing.T, pop *population.Population) string {
	t.Helper()
	var words []string
	for _, phase := range phasesOf(t, pop)[2:] {
		words = append(words, []string{"unknown", "validates", "fails"}[phase.Validates+2*phase.Fails])
	}
	return strings.Join(words, " ")
}

const (
	unbound = "id,software\na,unbound"
	signal  = "id,source,observed_at,anchors\na,signal,"
	fixed   = "id,source,updates,tcp,observed_at,anchors\na,files,manual,true,"
	state   = "id,observed_at,learned\na,"
	healthy = "validates validates"
)

func TestWhatFactsSayInEitherOrder(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for _, c := range []struct {
		name, registered string
		updates          []string
		want             string
	}{
		{"an older copy", unbound, []string{fixed + "60d,K1 K2", fixed + "110d,K1"}, "fails fails"},
		{"a newer one", unbound, []string{fixed + "60d,K1", fixed + "90d,K1 K2"}, healthy},
		{"files behind a firewall", "id,software,tcp\na,unbound,false", []string{fixed + "60d,K1 K2"}, "validates fails"},
		{"TCP that is on again", "id,software,tcp\na,unbound,disabled", []string{fixed + "60d,K1 K2"}, healthy},
		{"a signal and a read-only disk", "id,restarts\na,120d",
			[]string{signal + "80d,K1 K2", "id,state\na,read-only"}, "unknown unknown"},
		{"a client's signal", "id,software,anchors\na,box,K1", []string{signal + "80d,K1 K2"}, "fails fails"},
		{"one that is registered", "id,source,software,anchors,learned,observed_at\na,signal,box,K1,K1 K2,80d",
			nil, "fails fails"},
		{"one of a drawn program", `id,software
a,"{mix: [{share: 50%, value: powerdns}, {share: 50%, value: dnsmasq}]}"`,
			[]string{signal + "80d,K1 K2", "id,updates\na,manual"}, "fails fails"},
		{"a signal that confirms", unbound, []string{signal + "20d,K1", signal + "120d,K1 K2"}, healthy},
		{"one that is overdue", unbound, []string{signal + "60d,K1"}, "unknown unknown"},
		{"a last one without a key of the plan", unbound,
			[]string{signal + "80d,K1 K2", signal + "95d,other"}, "unknown unknown"},
		{"an earlier such one", unbound, []string{signal + "80d,other", signal + "95d,K1 K2"}, healthy},
		{"such a one after an outage", unbound,
			[]string{signal + "105d,K1", signal + "108d,K1", signal + "110d,other", signal + "130d,K1 K2"},
			"fails validates"},
		{"two signals of one day", unbound, []string{signal + "110d,K1", signal + "110d,K1 K2"}, "fails fails"},
		{"a key that comes and goes", unbound,
			[]string{signal + "60d,K1 K2", signal + "70d,K1", signal + "80d,K1 K2"}, "unknown unknown"},
		{"one that has stayed since", unbound,
			[]string{signal + "45d,K1 K2", signal + "50d,K1", signal + "55d,K1 K2", signal + "90d,K1 K2"}, healthy},
		{"an outage inside a span", unbound, []string{
			"id,source,observed_at,anchors,seen_before\na,signal,170d,K1 K2,at 50d until 169d anchors K1 K2",
			state + "110d,K1", state + "111d,K1", state + "112d,K1", state + "113d,K1",
		}, "fails validates"},
		{"dated users", unbound, []string{"id,users,observed_at\na,5,110d"}, healthy},
		{"a dated owner after a look", "id,state,restarts\na,lost,90d",
			[]string{state + "60d,K1 K2", "id,owner,observed_at\na,Bank,95d"}, "fails fails"},
		{"a date alone", unbound, []string{state + "5d,K1", "id,observed_at\na,110d"}, "fails fails"},
		{"two settings of one day", unbound, []string{
			"id,observed_at,learned,updates\na,20d,K1,manual", "id,observed_at,learned,updates\na,20d,K1,automatic",
		}, "unknown unknown"},
	} {
		for range 2 {
			if pop := after(t, c.registered, c.updates...); verdicts(t, pop) != c.want {
				t.Errorf("%s: it %s, as\n%s", c.name, verdicts(t, pop), written(t, pop))
			}
			slices.Reverse(c.updates)
		}
	}
}

func TestOnlyARetractionTakesAFactBack(t *testing.T) {
	t.Parallel()
	const wrong, right, manual = state + "110d,K1", state + "110d,K1 K2", "id,updates\na,manual"
	for _, c := range []struct {
		name, registered string
		revisions        []string
		want             string
	}{
		{"the same date again", unbound, []string{wrong, right}, "fails fails"},
		{"a retraction", unbound, []string{wrong, right, "-" + wrong}, healthy},
		{"one in another spelling", "id,updates\na,manual",
			[]string{fixed + "60d,K1 K2", "-" + fixed + "60d,k2 k1"}, "fails fails"},
		{"one of dated users", "id,observed_at,anchors\na,110d,K1",
			[]string{"id,users,observed_at\na,5,110d", "-id,users,observed_at\na,5,110d"}, "fails fails"},
		{"one that is undone", unbound, []string{wrong, "-" + wrong, wrong}, "fails fails"},
		{"one of a registered look", wrong, []string{"-" + wrong}, healthy},
		{"one of another day", unbound, []string{wrong, state + "111d,K1", "-" + wrong}, "fails fails"},
		{"one of a statement", unbound, []string{manual, "-" + manual}, healthy},
		{"the statement before it", unbound,
			[]string{manual, "id,updates\na,automatic", "-id,updates\na,automatic"}, "fails fails"},
		{"a copy that may be older than a statement", unbound,
			[]string{manual, "id,source,updates,observed_at,learned\na,files,automatic,5d,K1"}, "unknown unknown"},
		{"or than a copy without a date", unbound, []string{fixed + ",K1", fixed + "60d,K1 K2"}, "unknown unknown"},
		{"the date of that copy", unbound, []string{fixed + ",K1 K2", fixed + "60d,K1 K2"}, healthy},
	} {
		if pop := after(t, c.registered, c.revisions...); verdicts(t, pop) != c.want {
			t.Errorf("%s: it %s, as\n%s", c.name, verdicts(t, pop), written(t, pop))
		}
	}
}

func TestEqualLooksAreOneSpanAndOnlyANewerOneIsExempt(t *testing.T) {
	days := []string{signal + "20d,K1", signal + "21d,K1", signal + "22d,K1", signal + "25d,K1",
		signal + "50d,K1 K2", signal + "51d,K1 K2", signal + "53d,K1 K2", signal + "54d,K1 K2"}
	compare := func(before []string, next string) population.Difference {
		return must.Have(population.Compare(t.Context(), bind(after(t, unbound, before...)),
			bind(after(t, unbound, append(slices.Clip(before), next)...))))
	}
	for i, next := range days {
		if d := compare(days[:i], next); !d.OnlyObserved() || d.Observed != 1 || d.TakenBack {
			t.Errorf("%s gives %+v", next, d)
		}
	}
	if row := written(t, after(t, unbound, days...)); strings.Count(row, "{at:") != 3 {
		t.Errorf("two spans are written as\n%s", row)
	}
	if d := compare(days, signal+"45d,K1 K2"); d.OnlyObserved() || d.TakenBack {
		t.Errorf("an older look gives %+v", d)
	}
	if d := compare(days, "-"+days[3]); d.OnlyObserved() || !d.TakenBack {
		t.Errorf("a retraction gives %+v", d)
	}
}

func TestLooksWithATimeOfDayAmongDailySignalsAreOneSpan(t *testing.T) {
	t.Parallel()
	signals := signal + "50d,K1 K2"
	for day := 51; day <= 70; day++ {
		signals += "\na,signal," + strconv.Itoa(day) + "d,K1 K2"
	}
	want := written(t, after(t, unbound, signals))
	got := written(t, after(t, unbound, signals, state+"55d8h,K1 K2\na,60d15h,K1 K2"))
	if got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}

func TestARevisionThatWouldMissItsFactIsRefused(t *testing.T) {
	t.Parallel()
	const look = "id,owner,users,observed_at,learned\nNS1.example,Bank,"
	roster := bind(after(t, "id,owner\nNS1.example,Bank\n2001:DB8:0::53,Bank", look+"5,60d,K1 K2"))
	for text, want := range map[string]string{
		"-" + look + "5,60d,K1":    "gives for its keys",
		"-" + look + ",,K1 K2":     "gives for its keys",
		"-" + look + "6,60d,K1 K2": "gives for users",
		"id,users\nns1.example.,5": `the run has "NS1.example"`,
		"id,users\n2001:db8::53,5": `the run has "2001:DB8:0::53"`,
	} {
		_, _, err := roster.Revise(t.Context(), populationtest.Revision(text))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestADatedSettingIsEvidenceOfThatDate(t *testing.T) {
	t.Parallel()
	const registered, setting = "id,tcp\na,true", "id,tcp,observed_at\na,true,190d"
	dated, retracted := bind(after(t, registered, setting)), bind(after(t, registered, setting, "-"+setting))
	if got := must.Have(dated.LastObserved()); got != 190*24*3600 {
		t.Errorf("the last evidence is of second %d", got)
	}
	if d := must.Have(population.Compare(t.Context(), dated, retracted)); !d.TakenBack {
		t.Errorf("its retraction gives %+v", d)
	}
}

func TestABlankCellOfADatedCountIsNoLook(t *testing.T) {
	t.Parallel()
	const registered = "id,software,users\na,unbound,7"
	for rows, isLook := range map[string]bool{
		"id,users,observed_at\na,,60d": false, "id,observed_at\na,60d": true, "id,learned,observed_at\na,,60d": true,
	} {
		if got := written(t, after(t, registered, rows)); strings.Contains(got, "observed_at") != isLook {
			t.Errorf("after %q:\n%s", rows, got)
		}
	}
}

func TestAnotherLinesMembersSilenceNoDate(t *testing.T) {
	t.Parallel()
	const counted = `{"id": "b", "users": 3, "observed_at": "60d"}` + "\n"
	for line, isLook := range map[string]bool{
		`{"id": "a", "observed_at": "50d"}`: true, `{"id": "a", "users": null, "observed_at": "50d"}`: false,
	} {
		update := population.Revision{Update: []population.Source{{Name: "news.jsonl", Data: []byte(counted + line)}}}
		next, _, err := bind(after(t, "id,software\na,unbound\nb,unbound")).Revise(t.Context(), update)
		if got := written(t, must.Have(next, err)); strings.Contains(got, "2021-02-20") != isLook {
			t.Errorf("after %s:\n%s", line, got)
		}
	}
}

// The last release kept a blank row as a date alone, which nothing tells from another file's.
func TestRetractingABlankRowTakesNoLook(t *testing.T) {
	t.Parallel()
	const registered, blank = "id,software,users\na,unbound,7", "id,users,observed_at\na,,60d"
	const seen, dated = "id,learned,observed_at\na,K1,60d", "id,observed_at\na,60d"
	_, _, err := bind(after(t, registered, dated, blank)).Revise(t.Context(), populationtest.Revision("-"+blank))
	if err == nil || !strings.Contains(err.Error(), "this row's or another's") {
		t.Errorf("beside a date alone: %v", err)
	}
	for _, c := range []struct{ saved, left []string }{
		{[]string{dated, "-" + dated}, nil}, {[]string{blank}, nil}, {[]string{seen, blank}, []string{seen}},
	} {
		got := written(t, after(t, registered, append(c.saved, "-"+blank, "-"+blank)...))
		if want := written(t, after(t, registered, c.left...)); got != want {
			t.Errorf("after %q:\n%s\nwant\n%s", c.saved, got, want)
		}
	}
}
