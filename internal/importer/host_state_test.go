package importer_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
)

// onDay counts from the start of rolloverPlan, whose switch is on day 60.
func onDay(day float64) time.Time {
	return time.Date(2027, 1, 1, 1, 0, 0, 0, time.UTC).Add(time.Duration(day * float64(24*time.Hour)))
}

// unboundCopy has the old key, and the new one in a state with a count and the day of its last change.
func unboundCopy(queried, succeeded float64, state, count int, changed float64) string {
	return fmt.Sprintf(`-- a/unbound.conf --
server:
 auto-trust-anchor-file: root.key
-- a/root.key --
;;id: . 1
;;last_queried: %d
;;last_success: %d
;;query_failed: %.0f
. IN DNSKEY $OLD ;;state=2 ;;count=0 ;;lastchange=1600000000
. IN DNSKEY $NEW ;;state=%d ;;count=%d ;;lastchange=%d
`, onDay(queried).Unix(), onDay(succeeded).Unix(), 5*(queried-succeeded), state, count, onDay(changed).Unix())
}

// bindCopy has the old key, and the new one with the end of its hold-down.
func bindCopy(refresh, ends float64) string {
	const layout = "20060102150405"
	return fmt.Sprintf(`-- a/named.conf --
options { dnssec-validation yes; };
trust-anchors { . initial-key $OLD; };
-- a/managed-keys.bind --
@ IN SOA . . 6 0 0 0 0
 KEYDATA %[1]s 20200101000000 19700101000000 $OLD
 KEYDATA %[1]s %s 19700101000000 $NEW
`, onDay(refresh).Format(layout), onDay(ends).Format(layout))
}

func bindJournal(lastSerial uint32) string {
	header := binary.BigEndian.AppendUint32([]byte(";BIND LOG V9.2\n\x00\x00\x00\x00\x01\x00\x00\x02\x00"), lastSerial)
	return "-- a/managed-keys.bind.jnl --\n" + string(header) + strings.Repeat("\x00", 36)
}

func TestAllThatAStateSaysCounts(t *testing.T) {
	const pending, valid = 1, 2
	for name, c := range map[string]struct {
		files  string
		copied float64
		set    string
		// want is for the switch's phase: it validates, fails or is unknown.
		want string
	}{
		"trusted in time":       {unboundCopy(80, 80, valid, 0, 10), 80, "", "validates"},
		"trusted late":          {unboundCopy(80, 80, valid, 0, 75), 80, "", "fails"},
		"seen once, just now":   {unboundCopy(20, 20, pending, 1, 20), 20, "", "validates"},
		"seen once, and failed": {unboundCopy(21, 20, pending, 1, 20), 21, "", "unknown"},
		"failed once":           {unboundCopy(20, 19.8, valid, 0, 10), 20, "", "validates"},
		"failing for days":      {unboundCopy(20, 17, valid, 0, 10), 20, "", "unknown"},
		"failing past its cap":  {unboundCopy(20, 18.1, valid, 0, 10), 20, "", "unknown"},
		"probing":               {bindCopy(21, 40), 20, "", "validates"},
		"probe overdue":         {bindCopy(17, 40), 20, "", "unknown"},
		"ended before":          {bindCopy(71, 58), 70, "", "validates"},
		"drawn clock":           {bindCopy(41, 45), 40, "clock_offset={uniform: [0s, 1h]}", "unknown"},
		"journal in step":       {bindCopy(21, 40) + bindJournal(6), 20, "", "validates"},
		"journal ahead":         {bindCopy(21, 40) + bindJournal(7), 20, "", "unknown"},
		"negative anchor":       {bindCopy(21, 40) + "-- a/_default.nta --\n. forced 20270125000000\n", 20, "", "unknown"},
		"read-only since":       {bindCopy(21, 40), 70, "state=read-only; read_only_from=21d", "unknown"},
		"stuck, and then lost":  {bindCopy(20, 10), 40, "state=lost; anchors=old; restarts=70d", "unknown"},
	} {
		inventory := importer.Inventory{Rows: []importer.Row{{ID: "a", Cells: stateRow(t, c.files, c.copied, c.set)}}}
		last := lastPhase(t, rolloverPlan(t), must.Have(population.Parse("copy.csv", inventory.CSV())))
		if got := []string{"unknown", "validates", "fails"}[last.Validates+2*last.Fails]; got != c.want {
			t.Errorf("%s: got %s for %s", name, got, inventory.CSV())
		}
	}
}

func stateRow(t *testing.T, files string, copied float64, set string) importer.Cells {
	t.Helper()
	return importArchive(t, files, func(o *importer.InventoryOptions) {
		o.Observed, o.Fields = onDay(copied), map[string]string{}
		for pair := range strings.SplitSeq(set, "; ") {
			if field, value, given := strings.Cut(pair, "="); given {
				o.Fields[field] = value
			}
		}
	})["a"]
}

// A stock Unbound probes every 12 hours, so it has let three probes pass.
func TestAnUnboundThatIsSilentFor46HoursMayBeStuck(t *testing.T) {
	if row := stateRow(t, unboundCopy(18.1, 18.1, 2, 0, 10), 20, ""); row["updates"] != "opaque" {
		t.Errorf("got %v", row)
	}
}

func TestAnUnboundMayBeStuckAfterTwoOfItsOwnIntervals(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 82))
	for range 60 {
		hours := 2 + random.IntN(70)
		patience := min(float64(hours)/24, 2) // The root's TTL is two days.
		silent := patience * []float64{0.5 * random.Float64(), 1.01 + random.Float64()}[random.IntN(2)]
		files := strings.Replace(unboundCopy(20-silent, 20-silent, 2, 0, 10), "server:",
			fmt.Sprint("server:\n cache-max-ttl: ", hours*3600), 1)
		if row := stateRow(t, files, 20, ""); (row["updates"] == "opaque") != (silent > patience) {
			t.Errorf("with a cap of %d hours, and silent for %.2f days: %v", hours, silent, row)
		}
	}
}

func TestBINDMayNotHaveTakenAKeyThatItCallsTrusted(t *testing.T) {
	row := stateRow(t, bindCopy(71, 60.5), 70, "")
	if !strings.Contains(row["learned"], "new@") || !strings.Contains(row["candidates"], `learned: [{"key":"new"}`) {
		t.Errorf("got %v", row)
	}
}

func TestAHoldDownIsDatedInTrueTime(t *testing.T) {
	for set, first := range map[string]float64{
		"clock_offset=-3d": 31, "clock_offset=1d": 27, "clock_offset=-3d; clock_set_after=1h": 28,
		"clock_drift_ppm=-1000": 28.028,
	} {
		_, since, _ := strings.Cut(stateRow(t, bindCopy(41, 58), 40, set)["learned"], "@")
		if got := must.Have(time.Parse(time.RFC3339, since)); got.Sub(onDay(first)).Abs() > time.Minute {
			t.Errorf("%s: pending since %s", set, since)
		}
	}
}

func TestAKeyThatMayHaveComeWithTheStateIsNotLate(t *testing.T) {
	late := unboundCopy(80, 80, 2, 0, 75)
	for _, c := range []struct{ files, set, look string }{
		{late, "born=74d", ""},
		{strings.Replace(late, "1600000000", fmt.Sprint(onDay(75).Unix()), 1), "", madeOn(onDay(75), `"new","old"`)},
		{strings.Replace(late, ". IN DNSKEY $OLD", ";", 1), "", madeOn(onDay(75), `"new"`)},
	} {
		if row := stateRow(t, c.files, 80, c.set); row["seen_before"] != c.look || row["updates"] != "automatic" {
			t.Errorf("got %v", row)
		}
	}
}

func madeOn(date time.Time, keys string) string {
	return "[{at: " + input.FormatDate(date) + ", anchors: [" + keys + "], learned: []}]"
}

func TestARevocationDoesNotMakeTheKeyOfANewStateLate(t *testing.T) {
	p := rolloverPlan(t)
	p.Steps = append(p.Steps, plan.Step{ID: "revoke", At: 80 * input.Day, Revoke: []string{"old"}})
	bind := regexp.MustCompile(` KEYDATA .*\$OLD\n`).ReplaceAllString(bindCopy(91, 70), "")
	gone := madeOn(p.Time(80*input.Day), `"new"`)
	for name, c := range map[string]struct {
		files  string
		isLate bool
		look   string
	}{
		"an Unbound":               {strings.Replace(unboundCopy(90, 90, 2, 0, 70), ". IN DNSKEY $OLD", ";", 1), false, gone},
		"a BIND that lists it":     {strings.Replace(bind, "$OLD;", "$OLD; . initial-key $NEW;", 1), false, gone},
		"one that had to learn it": {bind, true, ""},
	} {
		row := importArchive(t, c.files, func(o *importer.InventoryOptions) { o.Plan, o.Observed = p, onDay(90) })["a"]
		if strings.Contains(row["learned"], "new@") != c.isLate || row["seen_before"] != c.look {
			t.Errorf("%s: got %v", name, row)
		}
	}
}

// updated returns a population with more rows.
func updated(t *testing.T, p *plan.Plan, first, update string) *population.Population {
	t.Helper()
	own := must.Have(population.Parse("own.csv", []byte(first)))
	roster := must.Have(engine.NewJob(p, own.Manifest, own.AllChunks(), 1)).Roster()
	news := []population.Source{{Name: "news.csv", Data: []byte(update)}}
	pop, _, err := roster.Revise(t.Context(), population.Revision{Update: news, Now: onDay(40)})
	return must.Have(pop, err)
}

func csvOf(cells importer.Cells) string {
	return string((&importer.Inventory{Rows: []importer.Row{{ID: "a", Cells: cells}}}).CSV())
}

// A hold-down that ends on day 59.5 by its own clock does so a day after the switch.
func TestAClockFromAnotherRowCorrectsAHoldDown(t *testing.T) {
	p := rolloverPlan(t)
	p.Zone.InceptionOffset = 4 * input.Day
	const clock = "id,clock_offset\na,-36h"
	copyWith := func(ends float64, set string) string { return csvOf(stateRow(t, bindCopy(39.5, ends), 40, set)) }
	validates := func(first, update string) bool { return lastPhase(t, p, updated(t, p, first, update)).Validates > 0 }
	if validates(clock, copyWith(59.5, "")) || validates(copyWith(59.5, ""), clock) {
		t.Error("it validates, although its hold-down ends after the switch")
	}
	if !validates(clock, copyWith(57.5, "")) || !validates(clock, copyWith(57.5, "clock_offset=-36h")) {
		t.Error("it does not validate, although its hold-down ends before the switch")
	}
	random := rand.New(rand.NewPCG(1, 82))
	for range 4 {
		hours := 24 + random.IntN(24) // That is how far behind it was as the hold-down began.
		for _, other := range []string{
			fmt.Sprintf(`clock_offset|{uniform: [-%dh, -%dh]}`, hours, hours-1),
			fmt.Sprintf(`clock_offset|{mix: [{share: 100%%, value: -%dh}]}`, hours),
			fmt.Sprintf(`clock_offset|{lognormal: {median: 1m, sigma: 0.1, plus: -%dh}}`, hours),
			fmt.Sprintf(`clock_drift_ppm|-%d`, hours*700),
			fmt.Sprintf(`settings_before|[{at: 35d, changed_by: 36d, clock_offset: -%dh}]`, hours),
		} {
			field, cell, _ := strings.Cut(other, "|")
			row := csvOf(importer.Cells{field: cell})
			if validates(row, copyWith(59.7, "")) || validates(copyWith(59.7, ""), row) {
				t.Errorf("with %s it validates, although its hold-down ends after the switch", other)
			}
			if field == "clock_offset" && !validates(row, copyWith(55, "")) {
				t.Errorf("with %s it does not validate, although its hold-down ends before the switch", other)
			}
		}
	}
}

// Its clock is 400 days behind only for some minutes after a start.
func TestAClockThatIsSetAfterADrawnTimeDelaysNoHoldDown(t *testing.T) {
	p := rolloverPlan(t)
	for _, after := range []string{"2m", "{uniform: [1m, 5m]}", "{lognormal: {median: 2m, sigma: 0.5}}"} {
		clock := csvOf(importer.Cells{"clock_offset": "-400d", "clock_set_after": after})
		if lastPhase(t, p, updated(t, p, clock, csvOf(stateRow(t, bindCopy(39.5, 42), 39, "")))).Validates == 0 {
			t.Errorf("with %s it does not validate", after)
		}
	}
}

// Its state calls the key trusted since shortly before the switch.
func TestASlowClockCorrectsAHoldDownThatHasEnded(t *testing.T) {
	p := rolloverPlan(t)
	p.Zone.InceptionOffset = 4 * input.Day
	for _, since := range []float64{55, 57.5, 58.5, 59.7} {
		for _, files := range []string{unboundCopy(68, 68, 2, 0, since), bindCopy(68.5, since)} {
			validates := func(first, set string) bool {
				row := importArchive(t, files, func(o *importer.InventoryOptions) {
					o.Plan, o.Observed = p, onDay(68)
					if set != "" {
						o.Fields = map[string]string{"clock_offset": set}
					}
				})["a"]
				return lastPhase(t, p, updated(t, p, first, csvOf(row))).Validates > 0
			}
			sound, slow := validates("id\na", ""), validates("id,clock_offset\na,-3d", "")
			if drawn := validates("id\na", "{uniform: [-73h, -72h]}"); !sound || slow != (since < 57) || drawn && !slow {
				t.Errorf("since day %.2f it validates: %t, with a slow clock: %t, and a drawn one: %t\n%s",
					since, sound, slow, drawn, files)
			}
		}
	}
}

// A stock Unbound probes every 12 hours, and each is copied at some time of day 5.
func TestADateWithoutAnHourHidesNoSilence(t *testing.T) {
	const midnight, pending, valid = 5 - 1.0/24, 1, 2
	for _, c := range []struct {
		silent, hour float64
		state        int
		want         string
	}{
		{0.98, 0, pending, "stuck"}, {0.52, 0, pending, "stuck"}, {-0.1, 0, pending, "validates"},
		{0.4, 0, pending, "assumed"}, {0.01, 0, pending, "assumed"},
		{0.4, 2, pending, "validates"}, {0.4, 23, pending, "stuck"},
		{1.02, 0, valid, "stuck"}, {0.98, 0, valid, "validates"}, {0.4, 0, valid, "validates"},
	} {
		row := importArchive(t, unboundCopy(midnight-c.silent, midnight-c.silent, c.state, 9, -10),
			func(o *importer.InventoryOptions) { o.Observed = onDay(5).Add(time.Duration(c.hour-1) * time.Hour) })["a"]
		got := lastVerdict(t, rolloverPlan(t), csvOf(row), "id\na")
		if strings.Contains(row["candidates"], "manual") {
			got = "stuck"
		} else if strings.Contains(row["assumed"], "updates") {
			got = "assumed"
		}
		if got != c.want {
			t.Errorf("%+v: it is %s: %v", c, got, row)
		}
	}
}

// The switch is on day 60 and the revocation on day 80. The state has had only the new key since some day.
func TestAStateFromAfterTheSwitchClearsNoEarlierTime(t *testing.T) {
	p := rolloverPlan(t)
	p.Steps = append(p.Steps, plan.Step{ID: "revoke", At: 80 * input.Day, Revoke: []string{"old"}})
	p.End = 130 * input.Day
	copyOn := func(files string, day float64, set map[string]string) string {
		return csvOf(importArchive(t, files, func(o *importer.InventoryOptions) {
			o.Plan, o.Observed = p, onDay(day)
			o.Fields = set
		})["a"])
	}
	verdicts := func(first, update string) (all string) {
		pop := updated(t, p, first, update)
		job := must.Have(engine.NewJob(p, pop.Manifest, pop.AllChunks(), 1))
		phases, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
		for _, phase := range must.Have(phases, err)[len(phases)-2:] {
			all += []string{"?", "v", "f"}[phase.Validates+2*phase.Fails]
		}
		return all
	}
	random := rand.New(rand.NewPCG(1, 82))
	for range 12 {
		since := []float64{40 + 19*random.Float64(), 61 + 18*random.Float64(), 81 + 20*random.Float64()}[random.IntN(3)]
		want := map[bool]string{true: "v", false: "?"}
		lone := strings.Replace(unboundCopy(120, 120, 2, 0, since), ". IN DNSKEY $OLD", ";", 1)
		if got := verdicts("id\na", copyOn(lone, 120, nil)); got != want[since < 60]+want[since < 80] {
			t.Errorf("since day %.1f: got %s", since, got)
		}
		if got := verdicts(copyOn(unboundCopy(50, 50, 2, 0, 40), 50, nil), copyOn(lone, 120, nil)); got != "vv" {
			t.Errorf("since day %.1f, and seen with the key before the switch: got %s", since, got)
		}
		if got := verdicts("id,anchors\na,old", copyOn(lone, 120, nil)); got != want[since < 60]+want[since < 80] {
			t.Errorf("since day %.1f, after a row with the old key: got %s", since, got)
		}
		born := copyOn(lone, 120, map[string]string{"born": input.FormatDate(onDay(since))})
		if got := verdicts("id\na", born); since > 60 && got != want[since < 80]+"v" {
			t.Errorf("born on day %.1f: got %s", since, got)
		}
	}
	knot := "-- a/kresd.conf --\ntrust_anchors.add_file('root.keys')\n-- a/root.keys --\n. 86400 DNSKEY $NEW ; Valid: \n"
	if got := verdicts("id\na", copyOn(knot, 120, nil)); got != "??" {
		t.Errorf("a state without dates: got %s", got)
	}
	if got := verdicts(copyOn(knot+". 86400 DNSKEY $OLD ; Valid: \n", 50, nil), copyOn(knot, 120, nil)); got != "vv" {
		t.Errorf("a state without dates, which was seen with the key before the switch: got %s", got)
	}
}

// lastVerdict returns that of the only resolver in the last phase, after some files have been registered or sent.
func lastVerdict(t *testing.T, p *plan.Plan, first, update string) string {
	t.Helper()
	phase := lastPhase(t, p, updated(t, p, first, update))
	return []string{"unknown", "validates", "fails"}[phase.Validates+2*phase.Fails]
}

// Its owner deleted the state on some day. If that is after the switch on day 60, it may have failed until then.
func TestAStateMadeAnewWithBothKeysClearsNoEarlierTime(t *testing.T) {
	p, random := rolloverPlan(t), rand.New(rand.NewPCG(2, 82))
	for range 6 {
		day := []float64{51 + 8*random.Float64(), 61 + 18*random.Float64()}[random.IntN(2)]
		unbound := strings.Replace(unboundCopy(80, 80, 2, 0, day), "1600000000", fmt.Sprint(onDay(day).Unix()), 1)
		bind := strings.Replace(bindCopy(80.5, day), "20200101000000", onDay(day).Format("20060102150405"), 1)
		for files, before := range map[string]struct{ pending, trusted string }{
			unbound: {unboundCopy(5, 5, 1, 9, -20), unboundCopy(50, 50, 2, 0, 10)},
			bind:    {bindCopy(5.5, 10), bindCopy(50.5, 10)},
		} {
			for earlier, hadKey := range map[string]bool{
				"id\na": false, "id,anchors\na,old": false,
				csvOf(stateRow(t, before.pending, 5, "")): false, csvOf(stateRow(t, before.trusted, 50, "")): true,
			} {
				want := map[bool]string{true: "validates", false: "unknown"}[hadKey || day < 60]
				if got := lastVerdict(t, p, earlier, csvOf(stateRow(t, files, 80, ""))); got != want {
					t.Errorf("made on day %.1f, it is %s after\n%s\n%s", day, got, earlier, files)
				}
			}
		}
	}
}

// A Knot failed from the switch on day 60 until its state was made anew. Its file dates neither key.
func TestAKnotMadeAnewWithBothKeysClearsNoEarlierTime(t *testing.T) {
	const files = "-- a/kresd.conf --\ntrust_anchors.add_file('root.keys')\n-- a/root.keys --\n" +
		". 86400 DNSKEY $OLD ; Valid: \n. 86400 DNSKEY $NEW ; Valid: \n"
	var wrong error
	hidden := errors.New("it validates throughout")
	if lastVerdict(t, rolloverPlan(t), "id\na", csvOf(stateRow(t, files, 80, ""))) == "validates" {
		wrong = hidden
	}
	known.Issue(t, wrong, hidden)
}

// checkSeenBy demands that a sound host's row validates, and that the gate takes it for seen no later than some moment.
func checkSeenBy(t *testing.T, row importer.Cells, by time.Time) {
	t.Helper()
	p, own := rolloverPlan(t), csvOf(row)
	for _, files := range [][2]string{{"id\na", own}, {own, own}} {
		pop := updated(t, p, files[0], files[1])
		var drawn population.Resolver
		must.Have(must.Have(engine.NewJob(p, pop.Manifest, pop.AllChunks(), 1)).Roster().Shard(0)).Draw(0, &drawn)
		if got := p.Time(drawn.ObservedAt()); got.After(by) || by.Sub(got) > 24*time.Hour {
			t.Errorf("it counts as seen on %s, and not by %s:\n%s", got, by, own)
		}
		if lastPhase(t, p, pop).Validates == 0 {
			t.Errorf("it does not validate:\n%s", own)
		}
	}
}

// A host trusts the new key at some hour of day 19, and is copied then. Its clock is fast, and shows day 20.
func TestAFastClockCarriesNoCopyIntoTheNextDay(t *testing.T) {
	const midnight = 19 - 1.0/24
	random := rand.New(rand.NewPCG(3, 82))
	for range 6 {
		fast := 0.05 + 0.9*random.Float64()
		copied := midnight + 1 - fast*(0.01+0.98*random.Float64())
		shown := copied + fast
		for _, files := range []string{unboundCopy(shown, shown, 2, 0, shown), bindCopy(shown+1, shown)} {
			for _, set := range []string{"", "updates=automatic", fmt.Sprintf("clock_offset=%.0fs", fast*86400)} {
				checkSeenBy(t, stateRow(t, files, midnight, set), onDay(midnight+1).Add(-time.Second))
				checkSeenBy(t, stateRow(t, files, copied, set), onDay(midnight+1).Add(-time.Second))
			}
		}
	}
}

// Each was last written on day 20, and is copied when one probe is late, but not yet two.
func TestAStateThatHasMissedAProbeIsSeenAtItsLastWrite(t *testing.T) {
	for files, interval := range map[string]float64{unboundCopy(20, 20, 2, 0, 10): 0.5, bindCopy(21, 10): 1} {
		for _, late := range []float64{1.02, 1.5, 1.98} {
			checkSeenBy(t, stateRow(t, files, 20+late*interval, ""), onDay(20))
		}
		if row := stateRow(t, files, 20+0.98*interval, ""); row["updates"] != "automatic" {
			t.Errorf("before its next probe: %v", row)
		}
	}
}

// The table says how each host updates. One is stale, one has missed a probe, and one has a fast clock.
func TestAGivenWayOfUpdatingDatesNoState(t *testing.T) {
	for _, c := range []struct {
		written, changed, copied, seenBy float64
		said, stated                     string
	}{
		{20, 10, 50, 20, "automatic", "updates"}, {20, 10, 50, 20, "manual", "updates"},
		{20, 10, 20.8, 20, "Automatic", "none"}, {20.2, 20.2, 19.5, 19.96, "automatic", "none"},
		{20, 10, 20.1, 20.1, "automatic", "none"},
	} {
		files := unboundCopy(c.written, c.written, 2, 0, c.changed)
		row := importWith(t, files, nil, given{"updates": c.said}, onDay(c.copied))
		checkSeenBy(t, row, onDay(c.seenBy))
		if row["stated"] != c.stated {
			t.Errorf("%+v: the row states %q", c, row["stated"])
		}
	}
	const ways = "[{updates: automatic}, {updates: automatic, edns: 1400}]"
	for _, said := range []given{{"candidates": ways}, {"updates": "opaque", "candidates": ways}} {
		checkSeenBy(t, importWith(t, unboundCopy(20, 20, 2, 0, 10), nil, said, onDay(50)), onDay(20))
	}
}

func TestAStaleStateIsRoutineUnderAnUnchangedTable(t *testing.T) {
	p := rolloverPlan(t)
	copyOf := func(written, copied float64) string {
		return csvOf(importWith(t, unboundCopy(written, written, 2, 0, 10), nil, given{"updates": "automatic"}, onDay(copied)))
	}
	bind := func(pop *population.Population) *population.Roster {
		return must.Have(engine.NewJob(p, pop.Manifest, pop.AllChunks(), 1)).Roster()
	}
	first := copyOf(20, 20.1)
	isRoutine := func(update string) bool {
		was, is := bind(updated(t, p, first, first)), bind(updated(t, p, first, update))
		return len(must.Have(population.Compare(t.Context(), was, is)).NotRoutine) == 0
	}
	if !isRoutine(copyOf(50, 50.1)) {
		t.Error("a fresh state is not routine")
	}
	expected := errors.New("a stale state is not routine")
	var wrong error
	if !isRoutine(copyOf(47, 50.1)) {
		wrong = expected
	}
	known.Issue(t, wrong, expected)
}

// --observed is rounded down, or is the day in another time zone. The switch is on day 60.
func TestADateThatIsHoursTooEarlyHidesNoRepair(t *testing.T) {
	p := rolloverPlan(t)
	row := stateRow(t, unboundCopy(60.5, 60.5, 2, 0, 10), 59.75, "")
	if row["observed_at"] != input.FormatDate(onDay(60.5)) {
		t.Errorf("a state from after the switch: %v", row)
	}
	for made, observed := range map[float64]float64{75.4: 75.375, 76.25: 75.5} {
		for _, files := range []string{
			strings.Replace(unboundCopy(made, made, 2, 0, made), "1600000000", fmt.Sprint(onDay(made).Unix()), 1),
			strings.Replace(bindCopy(made+1, made), "20200101000000", onDay(made).Format("20060102150405"), 1),
		} {
			if got := lastVerdict(t, p, "id\na", csvOf(stateRow(t, files, observed, ""))); got != "unknown" {
				t.Errorf("made on day %.1f, it is %s after\n%s", made, got, files)
			}
		}
	}
}

// It is copied before its next probe, so its row has the very second in which the state was made.
func TestAStateThatIsCopiedOnTheDayOfItsMakingClearsNoEarlierTime(t *testing.T) {
	p := rolloverPlan(t)
	for _, files := range []string{
		strings.Replace(unboundCopy(75.4, 75.4, 2, 0, 75.4), "1600000000", fmt.Sprint(onDay(75.4).Unix()), 1),
		strings.Replace(bindCopy(76.4, 75.4), "20200101000000", onDay(75.4).Format("20060102150405"), 1),
		strings.Replace(bindCopy(76.39, 75.4), "20200101000000", onDay(75.4).Format("20060102150405"), 1),
	} {
		row := csvOf(stateRow(t, files, 75-1.0/24, ""))
		first, later := lastVerdict(t, p, row, "id\na"), lastVerdict(t, p, "id\na", row)
		if first != "unknown" || later != first {
			t.Errorf("it is %s, and %s as an update:\n%s", first, later, row)
		}
	}
}

// Its owner listed only the new key on some day, perhaps while the old one signed. BIND then took both from a set.
func TestANewStateDoesNotShowAnOldKeyInItsImage(t *testing.T) {
	p := rolloverPlan(t)
	files := strings.NewReplacer("20200101000000", onDay(75).Format("20060102150405"),
		"initial-key $OLD", "initial-key $NEW").Replace(bindCopy(80.5, 75))
	p.Steps = append(p.Steps, plan.Step{ID: "later", At: 90 * input.Day})
	pop := updated(t, p, "id\na", csvOf(stateRow(t, files, 80, "")))
	phases, _, err := must.Have(engine.NewJob(p, pop.Manifest, pop.AllChunks(), 1)).Run(t.Context(), engine.Options{})
	for i, phase := range must.Have(phases, err) {
		if (phase.Validates > 0) != (i == 2) {
			t.Errorf("in phase %d, %d validate", i, phase.Validates)
		}
	}
}

// The hold-downs of the new key and of a standby key end together.
func TestAStandbyKeyHidesNoLateKey(t *testing.T) {
	p := rolloverPlan(t)
	p.Keys["standby"] = must.Have(plan.Parse("", []byte(withKeys(`
start: 2027-01-01
end: 1d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {standby: {dnskey: "$OTHER"}}
initial: {publish: [standby], sign: [standby]}
steps: []`)))).Keys["standby"]
	p.Initial.Publish = append(p.Initial.Publish, "standby")
	p.Initial.PublishedSince["standby"] = p.Initial.PublishedSince["new"]
	for _, since := range []float64{10, 59, 65, 75} {
		for _, files := range []string{unboundCopy(80, 80, 2, 0, since), bindCopy(80.5, since)} {
			lines := slices.Collect(strings.Lines(files))
			files += strings.Replace(lines[len(lines)-1], "$NEW", "$OTHER", 1)
			row := importArchive(t, files, func(o *importer.InventoryOptions) { o.Plan, o.Observed = p, onDay(80) })["a"]
			if got := lastVerdict(t, p, "id\na", csvOf(row)); (got == "validates") != (since < 60) {
				t.Errorf("since day %.0f it is %s: %v", since, got, row)
			}
		}
	}
}

func TestAStateIsNoNewerThanItsCopyOrItsLastWrite(t *testing.T) {
	ahead := stateRow(t, unboundCopy(25, 25, 2, 0, 10), 20, "")
	if ahead["updates"] != "opaque" || ahead["candidates"] != "" || ahead["observed_at"] != input.FormatDate(onDay(20)) {
		t.Errorf("five days ahead of its copy: %v", ahead)
	}
	if row := stateRow(t, unboundCopy(20.9, 20.9, 2, 0, 10), 20, ""); row["observed_at"] != ahead["observed_at"] {
		t.Errorf("some hours ahead of its copy: %v", row)
	}
	if row := stateRow(t, unboundCopy(25, 25, 2, 0, 15), 20, "clock_offset=5d"); row["updates"] != "automatic" {
		t.Errorf("with its clock: %v", row)
	}
	p, stale := rolloverPlan(t), unboundCopy(20, 20, 2, 0, 10)
	for _, first := range []string{"id\na", csvOf(stateRow(t, stale, 35, ""))} {
		pop := updated(t, p, first, csvOf(stateRow(t, stale, 39, "")))
		var drawn population.Resolver
		must.Have(must.Have(engine.NewJob(p, pop.Manifest, pop.AllChunks(), 1)).Roster().Shard(0)).Draw(0, &drawn)
		if got := p.Time(drawn.ObservedAt()); !got.Equal(onDay(20)) {
			t.Errorf("a state of day 20 counts as seen on %s, after\n%s", got, first)
		}
	}
}

// Its timer ran out on day 58.5 by its own clock, which is after the switch. So it may only call the key trusted.
func TestASlowClockFromAnotherRowLeavesBINDInDoubt(t *testing.T) {
	p := rolloverPlan(t)
	p.Zone.InceptionOffset = 4 * input.Day
	copyWith := func(since, copied float64, set map[string]string) string {
		return csvOf(importArchive(t, bindCopy(68.5, since), func(o *importer.InventoryOptions) {
			o.Plan, o.Observed = p, onDay(copied)
			o.Fields = set
		})["a"])
	}
	const clock = "id,clock_offset\na,-3d"
	told := copyWith(55, 71, map[string]string{"clock_offset": "-3d"})
	if got := lastVerdict(t, p, clock, told); got != "validates" {
		t.Errorf("a hold-down that the import has corrected to day 58 leaves it %s", got)
	}
	p.Steps = append(p.Steps, plan.Step{ID: "later", At: 80 * input.Day})
	for since, want := range map[float64]string{55: "validates", 58.5: "unknown"} {
		copied := copyWith(since, 68, nil)
		if got, turned := lastVerdict(t, p, clock, copied), lastVerdict(t, p, copied, clock); got != want || turned != want {
			t.Errorf("since day %.1f it is %s, and %s in the other order", since, got, turned)
		}
	}
}

// Its hold-down ends on day 58 by its own clock.
func TestARarelySlowClockFailsNobody(t *testing.T) {
	p := rolloverPlan(t)
	p.Zone.InceptionOffset = 4 * input.Day
	for clock, want := range map[string]string{
		"{mix: [{share: 99%, value: 0s}, {share: 1%, value: -3d}]}": "unknown", "{uniform: [-3d, 0s]}": "unknown",
		"{uniform: [-80h, -72h]}": "fails", "{uniform: [-12h, 12h]}": "validates",
	} {
		first := csvOf(importer.Cells{"clock_offset": clock})
		if got := lastVerdict(t, p, first, csvOf(stateRow(t, bindCopy(39.5, 58), 39, ""))); got != want {
			t.Errorf("with %s it is %s", clock, got)
		}
	}
}
