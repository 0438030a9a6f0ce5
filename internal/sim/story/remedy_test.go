package story_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/story"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

func TestSoftwareThatCannotVerifyTheNewKeyIsOnlyToldToUpgrade(t *testing.T) {
	const rsaOnly = "profiles: {old: {base: unbound, algorithms: [RSASHA256]}}\ngroups: [{name: old, count: 1, " +
		"software: old}]"
	stories, _ := tellAll(t, must.Have(plan.Read("../../../examples/rsa-to-ecdsa/plan.yaml")),
		must.Have(population.Parse("old.yaml", []byte(rsaOnly))))
	if got, want := stories[0].Remedies, []string{verdict.UnsupportedAlgorithm.Remedy()}; !slices.Equal(got, want) {
		t.Errorf("the remedies are %q, want %q", got, want)
	}
}

func TestAStoryTellsAStoppedSignerFromAFrozenSite(t *testing.T) {
	const planText = `
start: 2027-01-01
end: 40d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}, faults: [%s]}
keys: {K1: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: only, frozen: [%s]}]`
	for want, text := range map[string]string{
		"expired on 2027-01-22. The signer has signed nothing since 2027-01-01.": fmt.Sprintf(planText,
			"{from: 5d, for: 30d, kind: signer-stopped}", ""),
		"expired on 2027-01-22. The signer has a newer one": fmt.Sprintf(planText,
			"", "{from: 5d, for: 30d}"),
	} {
		stories, _ := tellAll(t, must.Have(plan.Parse("plan.yaml", []byte(text))),
			must.Have(population.Parse("one.yaml", []byte("groups: [{name: one, count: 1}]"))))
		events := stories[0].Behaviours[0].Events
		if !slices.ContainsFunc(events, func(e story.Event) bool { return strings.Contains(e.Text, want) }) {
			t.Errorf("no event says %q: %v", want, events)
		}
	}
}

// The cache is away for two hours, at a time that each case chooses. The forwarder never gets the new key.
func TestTheCauseThatLastsComesFirst(t *testing.T) {
	const groups = `groups:
  - {name: box, count: 1, updates: manual, upstream: cache}
  - {name: cache, count: 1, offline: {at: %s, for: 2h}}`
	for when, at := range map[string]string{"in an earlier phase": "20d", "at the start of the same phase": "60d"} {
		told := textbook(t, must.Have(population.Parse("two.yaml", fmt.Appendf(nil, groups, at))))[0]
		if !strings.HasPrefix(told.Summary, "It fails of stale-anchor for ") ||
			!strings.Contains(told.Summary, "It also fails of upstream-down for 2h, which makes ") {
			t.Errorf("%s: %s", when, told.Summary)
		}
		want := []string{
			"Put K2 in its image before 2027-03-02.", verdict.StaleAnchor.Remedy(), verdict.UpstreamDown.Remedy(),
		}
		if !slices.Equal(told.Remedies, want) {
			t.Errorf("%s: the remedies are %q, want %q", when, told.Remedies, want)
		}
		for _, phase := range told.Phases {
			if phase.FailingAtEnd && phase.Why()[0] != "stale-anchor" {
				t.Errorf("%s: phase %s is put down to %q", when, phase.Step, phase.Why())
			}
		}
	}
}

func TestAStorySaysThatItCountsOnAPromise(t *testing.T) {
	const promised = `groups: [{name: box, count: 1, state: lost, restarts: {every: 7d}}]
mends: [{owners: [box], from: 30d, state: kept, add_keys: [K2]}]`
	told := textbook(t, must.Have(population.Parse("box.yaml", []byte(promised))))[0]
	const summary = "It validates in every phase. That counts on what its owner has promised for 2027-01-31."
	if told.Summary != summary {
		t.Errorf("the summary is %q, want %q", told.Summary, summary)
	}
	var timeline string
	for _, event := range told.Behaviours[0].Events {
		timeline += event.At.Format("2006-01-02 ") + event.Text + "\n"
	}
	const mend = `2027-01-31 Its owner is assumed to keep a promise. That adds K2 and ends "loses its state on restart".`
	if !strings.Contains(timeline, mend) || strings.Contains(timeline, "An install") {
		t.Errorf("the timeline does not tell the mend as one:\n%s", timeline)
	}
}

// Its verdict is only unknown from the switch on, but its owner is asked to act for the risk before that.
func TestARiskLeadsWhereNoFailureLasts(t *testing.T) {
	const box = `groups:
  - {name: box, count: 1, updates: opaque, candidates: [{updates: automatic}, {updates: manual}]}`
	told := textbook(t, must.Have(population.Parse("box.yaml", []byte(box))))[0]
	const want = "It is at risk: it validates at the end of phase publish, but may not trust K2"
	if !strings.HasPrefix(told.Summary, want) || !strings.HasSuffix(told.Summary, "unknown in phase switch.") {
		t.Errorf("the summary is %q", told.Summary)
	}
	if !slices.Contains(told.Remedies, verdict.StaleAnchor.Remedy()) ||
		!strings.Contains(told.Remedies[len(told.Remedies)-1], "Ask its owner for its files") {
		t.Errorf("the remedies are %q, want those for the risk and for the doubt", told.Remedies)
	}
}

func TestADateThatIsGivenIsNotAskedFor(t *testing.T) {
	stories := textbook(t, must.Have(population.Parse("bank.yaml", []byte(`groups:
  - {name: bank, count: 1, updates: manual, anchors: [K1, K2], observed_at: 2027-04-01,
     seen_before: {at: 2027-02-20, anchors: K1}, installs: {at: 2027-03-20, anchors: [K1, K2]}}`))))
	if got := strings.Join(stories[0].Remedies, " "); !strings.Contains(got, "before the install of 2027-03-20") {
		t.Errorf("the remedies are %q", got)
	}
}
