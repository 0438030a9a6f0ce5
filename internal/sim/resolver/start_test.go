package resolver_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

var (
	propertyCases = flag.Uint64("property-cases", 40, "random cases for each property of the verdicts")
	propertyFrom  = flag.Uint64("property-from", 0, "the first of them")
)

// dice draws a case.
type dice struct{ *rand.Rand }

// stride is the signing cycle in days. Plans sign in the same seconds if their starts are whole strides apart.
const stride = 4

func date(strides int) string { return dateOfDay(strides * stride) }

// dayAfter is for a step, which must not race with what happens to a resolver.
func dayAfter(strides int) string { return dateOfDay(strides*stride+1) + oddHour }

const oddHour = "T01:37:00Z"

func dateOfDay(days int) string {
	return time.Date(2027, time.January, 1+days, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
}

func (d dice) between(first, last int) int { return first + d.IntN(last-first+1) }

func (d dice) oneOf(options ...string) string { return options[d.IntN(len(options))] }

// maybe returns further fields of a record, or nothing.
func (d dice) maybe(percent int, format string, args ...any) string {
	if d.IntN(100) >= percent {
		return ""
	}
	return ", " + fmt.Sprintf(format, args...)
}

const propertyPlan = `
start: %s
end: %s
zone: {dnskey_ttl: 6h, signature_validity: 21d, resign_every: 4d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}, C: {algorithm: RSASHA256}}
initial: %s
steps: [%s]
`

// verdictsOf returns each resolver's id, and its records by the phase's step.
func verdictsOf(t *testing.T, planText, people string) (ids []string, records map[string][]verdict.Record) {
	t.Helper()
	return verdictsBySeed(t, planText, people, 1)
}

func verdictsBySeed(t *testing.T, planText, people string, seed uint64) (
	ids []string, records map[string][]verdict.Record,
) {
	t.Helper()
	p, err := plan.Parse("plan.yaml", []byte(planText))
	if err != nil {
		t.Fatalf("%v\n%s", err, planText)
	}
	pop, err := population.Parse("population.yaml", []byte(people))
	if err != nil {
		t.Fatalf("%v\n%s", err, people)
	}
	job := must.Have(engine.NewJob(p, pop.Manifest, pop.Chunks, seed))
	// No site here is short. There is one shard, whose blocks come in the order of the phases.
	records = map[string][]verdict.Record{}
	keep := func(_ engine.Key, _ int, block []byte) {
		records[job.Timeline().Phases[len(records)].Step] = must.Have(job.Records(0, block))
	}
	task := job.NewTask(nil, 0)
	must.Have(job.Compute(t.Context(), task, task.Shards(), engine.Options{Threads: 1, Keep: keep}))
	for i := range job.Roster().Len() {
		ids = append(ids, must.Have(job.Roster().ID(i)))
	}
	return ids, records
}

func TestMovingTheStartChangesNoRecord(t *testing.T) {
	seen := map[verdict.Verdict]int{}
	for seed := *propertyFrom; seed < *propertyFrom+*propertyCases; seed++ {
		if err := compareStartsOf(t, seed, seen); err != nil {
			t.Error(err)
		}
	}
	t.Logf("verdicts compared: %v", seen)
	if min(seen[verdict.Validates], seen[verdict.Fails]) < int(*propertyCases) {
		t.Errorf("the verdicts are too much alike to show anything: %v", seen)
	}
}

// compareStartsOf rehearses one case from a start before all its dates and from one after many, and counts its verdicts.
func compareStartsOf(t *testing.T, seed uint64, seen map[verdict.Verdict]int) error {
	t.Helper()
	d := dice{rand.New(rand.NewPCG(seed, 1))}
	published := d.between(3, 8)
	start := published + d.between(1, 12)
	switched := start + d.between(2, 6)
	signers := d.oneOf("[A]", "[A]", "[A, B]")
	// Odd cases have their steps at midnight, as a plan with plain dates does.
	dayAfter := func(strides int) string {
		return strings.TrimSuffix(dayAfter(strides), [...]string{"", oddHour}[seed%2])
	}
	steps := fmt.Sprintf("{id: look, at: %s}, {id: switch, at: %s, sign: [B]}", dayAfter(start), dayAfter(switched))
	hour := d.oneOf("", "T00:07:00Z") // Without one, dates may fall in the very second of a start.
	first := -d.between(0, 10)
	steps = "{id: begin, at: " + date(start) + hour + "}, " + steps
	publish := fmt.Sprintf("{id: publish, at: %s, publish: [B], sign: %s}, ", dayAfter(published), signers)
	sites, faults := d.sites(start), d.signerFaults(published, start)
	early := fmt.Sprintf(propertyPlan, date(first)+hour, date(switched+3), "{publish: [A], sign: [A]}", publish+steps)
	late := fmt.Sprintf(propertyPlan, date(start)+hour, date(switched+3),
		fmt.Sprintf("{publish: [A, B], sign: %s, published_since: {B: %s}}", signers, dayAfter(published)), steps)
	early, late = withZone(early, faults)+sites, withZone(late, faults)+sites
	people := d.datedPopulation(start)

	ids, want := verdictsOf(t, early, people)
	_, got := verdictsOf(t, late, people)
	for _, step := range []string{"begin", "look", "switch"} {
		for i, id := range ids {
			a, b := want[step][i], got[step][i]
			seen[a.Verdict]++
			if a.Verdict == verdict.Fails {
				a.FirstFailure -= int64(start-first) * stride * input.Day
			}
			if step == "begin" { // This flag refers to the phase before, which the two plans do not share.
				a.NewlyFailing = b.NewlyFailing
			}
			if a != b {
				return fmt.Errorf("case %d, %s in %s:\n%+v, but from the later start\n%+v%s%s",
					seed, id, step, a, b, late, partAbout(id, people))
			}
		}
	}
	return nil
}

func TestAnOwnerRepairsBeforeTheStart(t *testing.T) {
	people := fmt.Sprintf("groups: [{name: g, count: 1, anchors: [other], observed_at: %s, repair_after: 1d}]", date(1))
	verdictFrom := func(start int) verdict.Verdict {
		text := fmt.Sprintf(propertyPlan, date(start), date(12), "{publish: [A], sign: [A]}",
			"{id: look, at: "+date(10)+"}")
		_, records := verdictsOf(t, text, people)
		return records["look"][0].Verdict
	}
	if early, late := verdictFrom(0), verdictFrom(10); early != verdict.Validates || late != early {
		t.Errorf("the verdict is %s, and %s from the later start", early, late)
	}
}

// It is seen without any key of the plan, so it may be stuck until its owner steps in, a week after that look.
func TestTheOwnerOfAStuckResolverGoesByItsLook(t *testing.T) {
	people := fmt.Sprintf("groups: [{name: g, count: 1, learned: [other], observed_at: %s, repair_after: 7d}]", date(4))
	for start := range 10 {
		text := fmt.Sprintf(propertyPlan, date(start), date(12),
			"{publish: [A, B], sign: [A], published_since: {B: "+date(-1)+"}}", "{id: look, at: "+date(10)+"}")
		if _, records := verdictsOf(t, text, people); records["look"][0].Verdict != verdict.Validates {
			t.Errorf("from %s the verdict is %s", date(start), records["look"][0].Verdict)
		}
	}
}

func TestHelpThatALookShowsToBeOverdueMayNeverCome(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), date(40), "{publish: [A], sign: [A]}", fmt.Sprintf(
		"{id: publish, at: %s, publish: [B]}, {id: switch, at: %s, sign: [B]}, {id: review, at: %s}",
		dayAfter(1), dayAfter(20), date(35)))
	const holdDown, beforeSwitch, soon, late = 4, 18, 21, 25
	for _, c := range []struct {
		help      string
		seen      int
		isOverdue bool
	}{
		{"repair_after: 7d", beforeSwitch, false},
		{"repair_after: 7d", soon, false},
		{"repair_after: 7d", late, true},
		{"updates: manual, repair_after: 7d", soon, false},
		{"updates: manual, repair_after: 7d", late, true},
		{"updates: manual, repair_after: 7d, installs: [{at: 120d, anchors: [B]}]", late, false},
		{"updates: manual, anchor_refresh: {every: 1d}", holdDown, false},
		{"updates: manual, anchor_refresh: {every: 1d}", beforeSwitch, true},
		{"updates: manual, anchor_refresh: {every: 1d}", late, true},
		{"updates: manual, anchor_refresh: {every: 1d}, repair_after: 7d", beforeSwitch, false},
		{"updates: manual, anchor_refresh: {at_start: true}, restarts: [{at: 120d}]", late, false},
		{"updates: manual, anchor_refresh: {at_start: true}, restarts: [{every: 7d}]", late, true},
	} {
		people := fmt.Sprintf("groups: [{name: g, count: 1, anchors: [A], observed_at: %s, %s}]", date(c.seen), c.help)
		_, records := verdictsOf(t, text, people)
		if got := records["review"][0].Verdict; (got != verdict.Validates) != c.isOverdue {
			t.Errorf("seen on %s with %s, the verdict is %s", date(c.seen), c.help, got)
		}
	}
}

// In each of these cases, a cache is seen before the later start without the key that signs.
func TestTheStartChangesNoReadingOfALook(t *testing.T) {
	for _, seed := range []uint64{5600270, 5600585, 5600880, 5601316} {
		if err := compareStartsOf(t, seed, map[verdict.Verdict]int{}); err != nil {
			t.Error(err)
		}
	}
}

// period returns one that begins before a start, and ends before it or on its first day.
func (d dice) period(start int) string {
	from := d.between(1, start-1)
	hours := 24*stride*d.between(1, start-from) - d.between(0, 1)*50
	return fmt.Sprintf("from: %sT12:00:00Z, for: %dh", dateOfDay(from*stride+2), min(hours, 24*stride*(start-from)-57))
}

// sites returns one or two, with their faults.
func (d dice) sites(start int) string {
	faults := func() string {
		return d.maybe(30, "outages: [{%s, transport: %s}]", d.period(start), d.oneOf("udp", "tcp", "both")) +
			d.maybe(30, "frozen: [{%s}]", d.period(start)) + d.maybe(15, "propagation: %s", d.oneOf("20m", "31h"))
	}
	return "sites: [{name: a" + faults() + "}" + d.maybe(60, "{name: b%s}", faults()) + "]\n"
}

// signerFaults returns some fields of a zone. A stop would put off a step, but not a date in published_since.
func (d dice) signerFaults(published, start int) string {
	period := d.period(start)
	if period > "from: "+dayAfter(published) {
		return d.maybe(30, "faults: [{%s, kind: %s}]", period, d.oneOf("signer-stopped", "bad-signatures"))
	}
	return d.maybe(15, "faults: [{%s, kind: bad-signatures}]", period)
}

func withZone(planText, fields string) string {
	return strings.Replace(planText, "resign_every: 4d", "resign_every: 4d"+fields, 1)
}

// datedPopulation has lives with dates up to a start, and with events at random.
func (d dice) datedPopulation(start int) string {
	when := func() string {
		at := d.between(1, start)
		if at < start && d.IntN(3) == 0 {
			return fmt.Sprintf("%sT%02d:11:00Z", dateOfDay(at*stride+d.IntN(stride)), d.IntN(24))
		}
		return date(at)
	}
	repeated := func() string { return d.oneOf("mean_gap: 2d", "mean_gap: 50d", "every: 7d, offset: "+when()) }
	var groups, mends strings.Builder
	for i := range 24 {
		fields := "software: " + d.oneOf("rfc5011", "unbound", "bind", "knot", "powerdns", "dnsmasq", "resolved") +
			d.maybe(15, "updates: manual%s", d.maybe(50, "anchor_refresh: {%s}",
				d.oneOf("every: 6h", "at_start: true"))) +
			d.maybe(50, "offline: [{at: %s, for: %dd}%s]", when(), stride*d.between(1, 9),
				d.maybe(30, "{%s, for: %s}", repeated(), d.oneOf("20m", "{lognormal: {median: 3h, sigma: 1}}"))) +
			d.maybe(45, "restarts: [{%s}, {%s}]", d.oneOf("at: "+when(), repeated()), d.oneOf("at: "+when(), repeated())) +
			d.maybe(30, "installs: [{at: %s, anchors: [A, B]}]", when()) +
			d.maybe(15, "repair_after: 7d7h") +
			d.maybe(30, "%s", d.oneOf("born: "+when(), "born: "+when()+", anchors: [A, B], anchor_form: ds",
				"anchors: [A, B]", "anchors: [A, B], anchor_form: ds")) +
			d.maybe(20, "site: a") + d.maybe(10, "max_ttl: 2h") + d.maybe(15, "forwarding: %s", d.oneOf("strict", "pass"))
		if cache := d.IntN(min(i+1, 6)); i > 2 && cache < i && d.IntN(3) == 0 {
			fields += fmt.Sprintf(", upstream: [g%d%s]", cache, d.maybe(25, "g%d", (cache+1)%3)) +
				d.maybe(20, "forward_first: true")
		}
		fault, cure, _ := strings.Cut(d.oneOf("state: lost|state: kept", "validation: 'off'|validation: enforcing",
			"read_only_from: "+when()+"|state: kept", "state: read-only|state: kept", "loss: 100%|loss: 0%",
			"clock_offset: "+d.oneOf("40d", "18d", "2d", "-3h")+"|clock_offset: 0s",
			"edns: 1000, tcp: false|tcp: true", "tcp: true|add_keys: [B]", "validation: permissive|validation: enforcing"), "|")
		if !strings.Contains(fault, "clock") {
			const set = ", clock_set_after: 10m"
			fields += d.maybe(25, "clock_offset: %s",
				d.oneOf("-400d"+set, "-156h"+set, "-30m"+set, "156h"+set, "400d"+set, "2d", "-2h", "18d"))
		}
		if !strings.Contains(fault, "loss") {
			fields += d.maybe(20, "loss: %s", d.oneOf("2%", "60%", "90%", "99.9%"))
		}
		if !strings.Contains(fault, "tcp") {
			fields += d.maybe(25, "%s", d.oneOf("edns: 512", "tcp: false"))
		}
		switch d.IntN(3) {
		case 0:
			fields += ", " + fault
			fmt.Fprintf(&mends, "  - {owners: [g%d], from: %s, %s}\n", i, when(), cure)
		case 1:
			fields += d.maybe(70, "learned: %s", d.oneOf("[A]", "[A, B]", "[]", "[other]")) + ", observed_at: " + when() +
				d.maybe(30, "seen_before: [{at: %s, learned: %s}]", when(), d.oneOf("[A]", "[A, B]", "[other]"))
		}
		fmt.Fprintf(&groups, "  - {name: g%d, count: 1, %s}\n", i, fields)
	}
	return "groups:\n" + groups.String() + "mends:\n" + mends.String()
}

var groupName = regexp.MustCompile(`\bg\d+\b`)

// partAbout returns the lines of a population that describe a resolver and its caches, which come before it.
func partAbout(id, people string) (part string) {
	wanted := []string{groupName.FindString(id)}
	for _, line := range slices.Backward(slices.Collect(strings.Lines(people))) {
		if names := groupName.FindAllString(line, -1); names != nil && slices.Contains(wanted, names[0]) {
			wanted = append(wanted, names[1:]...)
		}
	}
	for line := range strings.Lines(people) {
		if name := groupName.FindString(line); name == "" || slices.Contains(wanted, name) {
			part += line
		}
	}
	return part
}

func TestAKeyOfLongAgoIsLearnedOnlyAfterItsHoldDown(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), date(3), "{publish: [A, B], sign: [A], published_since: {B: -500d}}",
		"{id: switch, at: 1d, sign: [B]}")
	for holdDown, want := range map[string]verdict.Verdict{"30d": verdict.Validates, "600d": verdict.Fails} {
		_, records := verdictsOf(t, text, "profiles: {own: {base: bind, add_hold_down: "+holdDown+"}}\n"+
			"groups: [{name: g, count: 1, software: own}]")
		if got := records["switch"][0].Verdict; got != want {
			t.Errorf("with a hold-down of %s the verdict is %s", holdDown, got)
		}
	}
}

func TestAFaultKeepsAKeyOfLongAgoFromAResolverUntilItIsMended(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), date(3), "{publish: [A, B], sign: [A], published_since: {B: -800d}}",
		"{id: switch, at: 1d, sign: [B]}")
	for fault, cure := range map[string]string{
		"loss: 100%": "loss: 0%", "tcp: false, edns: 1000": "tcp: true", "clock_offset: -40d": "clock_offset: 0s",
	} {
		for from, want := range map[string]verdict.Verdict{"-8d": verdict.Fails, "-40d": verdict.Validates} {
			ids, records := verdictsOf(t, text, fmt.Sprintf(`
groups: [{name: cache, count: 1, %s}, {name: client, count: 1, software: knot, upstream: cache}]
mends: [{owners: [cache], from: %s, %s}]`, fault, from, cure))
			for i, got := range records["switch"] {
				if got.Verdict != want {
					t.Errorf("with %s until %s, %s %s", fault, from, ids[i], got.Verdict)
				}
			}
		}
	}
}

// Outages at random have always gone on, so the first has long since left this client on TCP.
func TestAnOutageBeforeTheOriginStrandsAClient(t *testing.T) {
	const caches = "groups: [{name: cache, count: 1, offline: [{mean_gap: 100d, for: 20m}]},\n" +
		"  {name: relay, count: 1, software: dnsmasq, upstream: cache},\n" +
		"  {name: sound, count: 1}, {name: both, count: 1, upstream: [cache, sound]},\n" +
		"  {name: client, count: 1, software: knot, "
	for fields, want := range map[string]verdict.Verdict{
		"upstream: cache, tcp: false": verdict.Fails,
		"upstream: relay, tcp: false": verdict.Fails,
		"upstream: both, tcp: false":  verdict.Unknown,
		"upstream: cache":             verdict.Validates,
		"upstream: cache, tcp: false, state: lost, restarts: [{mean_gap: 1h}]": verdict.Validates,
	} {
		for _, start := range []int{-200, 0} {
			text := fmt.Sprintf(propertyPlan, date(start), date(2), "{publish: [A], sign: [A]}",
				"{id: look, at: "+date(1)+"}")
			ids, records := verdictsOf(t, text, caches+fields+"}]")
			if got := records["look"][slices.Index(ids, "client-1")].Verdict; got != want {
				t.Errorf("%s, from %s: the verdict is %s", fields, date(start), got)
			}
		}
	}
}

// In this case such an outage fell between the two origins.
func TestMovingTheStartPastAnOutageAtRandomChangesNoRecord(t *testing.T) {
	if err := compareStartsOf(t, 9011675, map[verdict.Verdict]int{}); err != nil {
		t.Error(err)
	}
}

// In this case the caches fall silent in the very second of the later start.
func TestMovingTheStartKeepsEachSecondOfAFailureBehindAChainOfCaches(t *testing.T) {
	if err := compareStartsOf(t, 9310110, map[verdict.Verdict]int{}); err != nil {
		t.Error(err)
	}
}

func TestAKeyOfLongAgoIsNotLearnedFromRepliesThatNeverArrived(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), date(3),
		"{publish: [A, B, C], sign: [A], published_since: {B: -800d, C: -800d}}",
		"{id: shrink, at: 1d, remove: [C]}, {id: switch, at: 5d, sign: [B]}")
	_, records := verdictsOf(t, text, "groups: [{name: g, count: 1, tcp: false}]")
	if records["switch"][0].Verdict == verdict.Validates {
		t.Error("it trusts the key four days after it could first see it")
	}
}
