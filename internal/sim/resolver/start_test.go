package resolver_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

var propertyCases = flag.Uint64("property-cases", 40, "random cases for each property of the verdicts")

// dice draws the dates of a case. They are four days apart, so a hold-down never ends within a probe of another.
type dice struct{ *rand.Rand }

const stride = 4

func date(strides int) string { return dateOfDay(strides * stride) }

// dayAfter is for a step, which must not race with what happens to a resolver.
func dayAfter(strides int) string { return dateOfDay(strides*stride + 1) }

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
	p, err := plan.Parse("plan.yaml", []byte(planText))
	if err != nil {
		t.Fatalf("%v\n%s", err, planText)
	}
	pop, err := population.Parse("population.yaml", []byte(people))
	if err != nil {
		t.Fatalf("%v\n%s", err, people)
	}
	job := must.Have(engine.NewJob(p, pop.Manifest, pop.Chunks, 1))
	_, shares, err := job.Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	records = map[string][]verdict.Record{}
	for i, phase := range job.Timeline().Phases {
		records[phase.Step] = must.Have(job.Records(0, must.Have(job.Block(t.Context(), shares, i, 0))))
	}
	for i := range job.Roster().Len() {
		ids = append(ids, must.Have(job.Roster().ID(i)))
	}
	return ids, records
}

func TestMovingTheStartChangesNoVerdict(t *testing.T) {
	seen := map[verdict.Verdict]int{}
	for seed := range *propertyCases {
		d := dice{rand.New(rand.NewPCG(seed, 1))}
		published := d.between(3, 8)
		start := published + d.between(1, 12)
		switched := start + d.between(2, 6)
		signers := d.oneOf("[A]", "[A]", "[A, B]")
		steps := fmt.Sprintf("{id: look, at: %s}, {id: switch, at: %s, sign: [B]}", dayAfter(start), dayAfter(switched))
		publish := fmt.Sprintf("{id: publish, at: %s, publish: [B], sign: %s}, ", dayAfter(published), signers)
		sites := d.sites(start)
		early := fmt.Sprintf(propertyPlan, date(0), date(switched+3), "{publish: [A], sign: [A]}", publish+steps) + sites
		late := fmt.Sprintf(propertyPlan, date(start), date(switched+3),
			fmt.Sprintf("{publish: [A, B], sign: %s, published_since: {B: %s}}", signers, dayAfter(published)), steps) +
			sites
		people, helped := d.datedPopulation(start, signers == "[A]")

		ids, want := verdictsOf(t, early, people)
		_, got := verdictsOf(t, late, people)
		for _, step := range []string{"look", "switch"} {
			for i, id := range ids {
				a, b := want[step][i], got[step][i]
				seen[a.Verdict]++
				if helped[strings.TrimSuffix(id, "-1")] {
					a.Verdict, b.Verdict = lasting(a), lasting(b)
				}
				if a.Verdict != b.Verdict || a.FailingAtEnd != b.FailingAtEnd || a.AtRisk() != b.AtRisk() {
					t.Errorf("case %d, %s in %s: %+v, but from the later start %+v\n%s%s",
						seed, id, step, a, b, late, people)
				}
			}
		}
	}
	if min(seen[verdict.Validates], seen[verdict.Fails]) < int(*propertyCases) {
		t.Errorf("the verdicts are too much alike to show anything: %v", seen)
	}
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

// lasting returns a verdict, leaving out a failure that ends within a run of the helper. Whether a cached set
// lasts until that run is drawn, and another start draws anew.
func lasting(r verdict.Record) verdict.Verdict {
	const helperRunsEvery = 6 * 3600
	if r.Verdict == verdict.Fails && !r.FailingAtEnd && r.SecondsFailing <= helperRunsEvery {
		return verdict.Validates
	}
	return r.Verdict
}

// sites returns one or two, with faults that are over before a start.
func (d dice) sites(start int) string {
	period := func() string {
		from := d.between(1, start-2)
		return fmt.Sprintf("from: %sT12:00:00Z, for: %dd", dateOfDay(from*stride+2), stride*d.between(1, start-1-from))
	}
	faults := func() string {
		return d.maybe(30, "outages: [{%s, transport: %s}]", period(), d.oneOf("udp", "tcp", "both")) +
			d.maybe(30, "frozen: [{%s}]", period())
	}
	return "sites: [{name: a" + faults() + "}" + d.maybe(60, "{name: b%s}", faults()) + "]\n"
}

// datedPopulation has lives in which everything has a date, up to a start.
// It also says who has a helper, or a cache that has.
func (d dice) datedPopulation(start int, fitsUDP bool) (text string, helped map[string]bool) {
	helped = map[string]bool{}
	when := func() string { return date(d.between(1, start)) }
	var groups, mends strings.Builder
	for i := range 24 {
		fields := "software: " + d.oneOf("rfc5011", "unbound", "bind", "knot", "powerdns") +
			d.maybe(15, "updates: manual%s", d.maybe(50, "anchor_refresh: {%s}",
				d.oneOf("every: 6h", "at_start: true"))) +
			d.maybe(50, "offline: [{at: %s, for: %dd}]", when(), stride*d.between(1, 9)) +
			d.maybe(30, "restarts: [{at: %s}, {at: %s}]", when(), when()) +
			d.maybe(30, "installs: [{at: %s, anchors: [A, B]}]", when()) +
			d.maybe(15, "repair_after: 7d7h") +
			d.maybe(30, "%s", d.oneOf("born: "+when(), "born: "+when()+", anchors: [A, B], anchor_form: ds",
				"anchors: [A, B]", "anchors: [A, B], anchor_form: ds")) +
			d.maybe(20, "site: a")
		name := fmt.Sprint("g", i)
		helped[name] = strings.Contains(fields, "every: 6h")
		if cache := d.IntN(12); i > 2 && cache < 3 {
			fields += fmt.Sprintf(", upstream: g%d", cache)
			helped[name] = helped[name] || helped[fmt.Sprint("g", cache)]
		}
		fault, cure, _ := strings.Cut(d.oneOf("state: lost|state: kept", "validation: 'off'|validation: enforcing",
			"read_only_from: "+when()+"|state: kept", "state: read-only|state: kept", "loss: 100%|loss: 0%",
			"clock_offset: 40d|clock_offset: 0s", "edns: 1000, tcp: false|tcp: true", "tcp: true|add_keys: [B]"), "|")
		if !strings.Contains(fault, "clock") {
			fields += d.maybe(20, "clock_offset: %s, clock_set_after: 10m", d.oneOf("-400d", "-156h", "-30m", "156h", "400d"))
		}
		if !strings.Contains(fault, "tcp") {
			// One that is failing for want of TCP when the set shrinks races with that step, by its retries.
			fields += d.maybe(25, "%s", d.oneOf("edns: 512", fmt.Sprintf("tcp: %t", !fitsUDP)))
		}
		switch d.IntN(3) {
		case 0:
			fields += ", " + fault
			fmt.Fprintf(&mends, "  - {owners: [g%d], from: %s, %s}\n", i, when(), cure)
		case 1:
			fields += d.maybe(70, "learned: %s", d.oneOf("[A]", "[A, B]", "[]", "[other]")) + ", observed_at: " + when()
		}
		fmt.Fprintf(&groups, "  - {name: g%d, count: 1, %s}\n", i, fields)
	}
	return "groups:\n" + groups.String() + "mends:\n" + mends.String(), helped
}
