package resolver_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"halvard.example/rollcall/verdict"
)

// Each case has caches whose past is known, and the same with less known of it: only a later look at their anchors,
// or only that they are one of several things. No resolver may then validate where it is known to fail.
func TestWithholdingEvidenceGivesNoBetterVerdict(t *testing.T) {
	failures, cleared := 0, 0
	for seed := *propertyFrom; seed < *propertyFrom+*propertyCases; seed++ {
		d := dice{rand.New(rand.NewPCG(seed, 2))}
		second := d.between(11, 14)
		third := second + d.between(9, 14)
		look := d.between(second, third+2)
		// Phases are short, so that no failure hides behind the doubt of another time.
		steps := map[int]string{1: ", publish: [B]", 10: ", sign: [B]", second: ", publish: [C]", third: ", sign: [C]"}
		var stepList []string
		for at := range third + 10 {
			stepList = append(stepList, fmt.Sprintf("{id: s%d, at: %s%s}", at, date(at), steps[at]))
		}
		planText := fmt.Sprintf(propertyPlan, date(0), date(third+10), "{publish: [A], sign: [A]}",
			strings.Join(stepList, ", "))
		known, withheld := d.knownAndWithheld(look)

		ids, truth := verdictsOf(t, planText, known)
		_, got := verdictsOf(t, planText, withheld)
		for step, records := range truth {
			for i, want := range records {
				switch is := got[step][i].Verdict; {
				case want.Verdict == verdict.Validates && is == verdict.Validates:
					cleared++
				case want.Verdict != verdict.Fails || !want.FailingAtEnd:
				case is == verdict.Validates:
					t.Fatalf("case %d, %s in %s: it validates, but with more evidence %+v\n%s%s%s",
						seed, ids[i], step, want, planText, known, withheld)
				default:
					failures++
				}
			}
		}
	}
	if min(failures, cleared) < 10*int(*propertyCases) {
		t.Errorf("%d failures and %d sound phases are too few to show anything", failures, cleared)
	}
}

func (d dice) knownAndWithheld(look int) (known, withheld string) {
	known, withheld = "groups:\n", "groups:\n"
	const caches = 3
	for i := range 12 {
		group := fmt.Sprintf("  - {name: g%d, count: 1", i)
		if i >= caches {
			group += fmt.Sprintf(", upstream: g%d, software: %s", d.IntN(min(i, 2*caches)),
				d.oneOf("rfc5011", "unbound", "bind", "knot", "knot-5.6")) +
				d.maybe(30, "offline: [{at: %s, for: %dd}]", dayAfter(d.between(1, look+4)), stride*d.between(1, 5)) +
				d.maybe(20, "state: lost, anchors: [A, B], restarts: [{at: %s}]", dayAfter(d.between(1, look+4))) +
				d.maybe(20, "forwarding: strict") + "}\n"
			known, withheld = known+group, withheld+group
			continue
		}
		anchors := d.oneOf("[A, B]", "[A, B, C]", "[A, B, C]")
		program := "software: " + d.oneOf("unbound", "bind", "powerdns") + d.maybe(40, "forwarding: strict")
		life := fmt.Sprintf("%s, updates: manual, installs: [{at: %s, anchors: %s}]",
			program, dayAfter(d.between(0, look-1)), anchors)
		known += group + ", " + life + "}\n"
		withheld += group + ", " + d.oneOf(
			fmt.Sprintf("%s, updates: manual, anchors: %s, observed_at: %s", program, anchors, date(look)),
			fmt.Sprintf("%s, updates: manual, anchors: %s, observed_at: %s", program, anchors, date(look)),
			"updates: opaque, candidates: [{software: bind}, {"+life+"}]") + "}\n"
	}
	return known, withheld
}
