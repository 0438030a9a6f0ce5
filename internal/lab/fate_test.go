package lab

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

const planEnd = 130 * day

// fate is what becomes of a resolver in a whole plan.
type fate struct {
	failures []keyset.Span
	// down is set if the daemon is not running at the end.
	down bool
	// unvalidatedFrom is the first phase that it spends answering without validation, if any.
	unvalidatedFrom int64
	// lucky is a milder fate that the real program has in some runs. The model must foresee the worse.
	lucky *fate
}

var validates = fate{}

func failsFrom(days int64) fate { return validates.andFrom(days) }

func downFrom(days int64) fate {
	f := failsFrom(days)
	f.down = true
	return f
}

func (f fate) andFrom(days int64) fate {
	f.failures = append(f.failures, keyset.Span{From: days * day, To: planEnd})
	return f
}

func (f fate) orWithLuck(lucky fate) fate {
	f.lucky = &lucky
	return f
}

func (f fate) until(days int64) fate {
	f.failures[len(f.failures)-1].To = days * day
	return f
}

func (f fate) unvalidatedBy(days int64) fate {
	f.unvalidatedFrom = days * day
	return f
}

// matches allows each moment to be out by the plan's TTL, within which a resolver notices a change.
func (f fate) matches(got fate) bool {
	near := func(want, got int64) bool { return got > want-day && got <= want+2*day }
	return slices.EqualFunc(f.failures, got.failures, func(w, g keyset.Span) bool {
		return near(w.From, g.From) && near(w.To, g.To)
	}) &&
		f.down == got.down && (f.unvalidatedFrom == 0) == (got.unvalidatedFrom == 0) &&
		got.unvalidatedFrom <= f.unvalidatedFrom
}

func (f fate) check(t *testing.T, got fate) {
	t.Helper()
	if !f.matches(got) {
		t.Errorf("it %v; want: it %v", got, f)
	}
}

func (f fate) String() string {
	if len(f.failures) == 0 {
		return "validates"
	}
	var text strings.Builder
	for _, span := range f.failures {
		fmt.Fprintf(&text, "fails from %s to %s, ", duration(span.From), duration(span.To))
	}
	return text.String() + fmt.Sprintf("down %t, unvalidated from %s", f.down, duration(f.unvalidatedFrom))
}

func modelFate(c Case) fate {
	f := fate{failures: verdict.Spans(c.modelFailures)}
	// A read-only state is also the cause when a running daemon could not learn the signer.
	f.down = slices.ContainsFunc(c.Model, func(r verdict.Record) bool {
		set := c.Timeline.Sets[c.Timeline.SetAt(r.FirstFailure)]
		return r.Cause == verdict.ReadOnlyState && r.Trusts&set.Signers&^set.Revoked != 0
	})
	i := slices.IndexFunc(c.modelFailures, func(f verdict.Failure) bool { return f.Cause == verdict.ValidationOff })
	if i >= 0 {
		f.unvalidatedFrom = c.modelFailures[i].From
	}
	return f
}

func realFate(history rig.History) fate {
	f := fate{down: history[len(history)-1].Status == rig.Down}
	for _, span := range history.Failures(planEnd) {
		span.From = max(span.From, 0)
		// A resolver may flap for a few hours as it recovers.
		if last := len(f.failures) - 1; last >= 0 && span.From-f.failures[last].To < 6*hour {
			f.failures[last].To = span.To
		} else {
			f.failures = append(f.failures, span)
		}
	}
	if i := slices.IndexFunc(history, func(c rig.Change) bool { return c.Status == rig.Insecure }); i >= 0 {
		f.unvalidatedFrom = history[i].At
	}
	return f
}

var stepPattern = regexp.MustCompile(`\{id: [a-z-]+, at: (\d+)d[^}]*\}`)

func (s situation) caseFor(t *testing.T, release rig.Release, software string) Case {
	t.Helper()
	steps := stepPattern.FindAllStringSubmatch(cmp.Or(s.steps, baseSteps), -1)
	dayOf := func(step []string) int { n, _ := strconv.Atoi(step[1]); return n }
	slices.SortFunc(steps, func(a, b []string) int { return dayOf(a) - dayOf(b) })
	var thirdKey string
	if strings.Contains(s.steps, "K3") {
		thirdKey = ", K3: {" + rsa2048 + "}"
	}
	scenario := Scenario{Name: software, Population: "groups:\n", Plan: `
name: known
start: 2027-01-01
end: 130d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: ` + cmp.Or(s.resignEvery, "10d") + `, inception_offset: 0s,
  zsk: ` + cmp.Or(s.zsk, "{"+rsa2048+"}") + `, faults: [` + s.faults + `]}
keys: {K1: {` + rsa2048 + `}, K2: {` + cmp.Or(s.newKey, rsa2048) + `}` + thirdKey + `}
initial: {` + cmp.Or(s.initial, "publish: [K1], sign: [K1]") + `}
` + s.sites + `
steps:
`}
	for _, step := range steps {
		scenario.Plan += "  - " + step[0] + "\n"
	}
	fields := "software: " + software
	var upstreams []string
	for i, cache := range []string{s.cache, s.otherCache} {
		if cache != "" {
			upstreams = append(upstreams, fmt.Sprint("cache", i))
			scenario.Population += "  - {name: " + upstreams[i] + ", count: 1, " + cache + "}\n"
		}
	}
	if len(upstreams) > 0 {
		fields += ", upstream: [" + strings.Join(upstreams, ", ") + "]"
	}
	scenario.Population += "  - {name: subject, count: 1, " + fields + ", " + s.resolver + "}\n"
	if s.mend != "" {
		scenario.Population += "mends: [{owners: [subject], " + s.mend + "}]\n"
	}
	if s.pause[1] != 0 {
		scenario.Population += fmt.Sprintf("mends: [{owners: [subject], from: %dd, validation: off}, "+
			"{owners: [subject], from: %dd, validation: enforcing}]\n", s.pause[0], s.pause[1])
	}
	for _, program := range rig.Programs() {
		scenario.Population = strings.NewReplacer(
			"software: "+program+",", "software: "+release.Profile(program)+",",
			"software: "+program+"}", "software: "+release.Profile(program)+"}",
		).Replace(scenario.Population)
	}
	c, err := scenario.Case()
	if err != nil {
		t.Fatal(err)
	}
	return c
}
