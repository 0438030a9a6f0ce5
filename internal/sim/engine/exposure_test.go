package engine_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

const theft = `
start: 2027-01-01
end: 90d
zone: {dnskey_ttl: 2d, signature_validity: 60d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {A: {algorithm: ED25519}, B: {algorithm: ED25519}}
initial: {publish: [A, B], sign: [A], published_since: {B: -100d}}
sites: [{name: near}, {name: far}]
limits: {users_failing: 1%}
steps:
  - {id: theft, at: 5d, compromise: [A], sign: [B]}
  - {id: revoke, at: 10d, revoke: [A]}
  - {id: remove, at: 50d, remove: [A]}`

// afterTheft returns a job with ten resolvers of some kind, after replacing each old text of the plan by the next.
func afterTheft(t *testing.T, fields string, edits ...string) *engine.Job {
	t.Helper()
	p := must.Have(plan.Parse("plan.yaml", []byte(strings.NewReplacer(edits...).Replace(theft))))
	text := "groups: [{name: sound, count: 10, users: 9}, {name: tried, count: 10, " + fields + "}]"
	return newJob(t, p, must.Have(population.Parse("population.yaml", []byte(text))), 1)
}

func TestWhoeverMayStillTrustAStolenKeyCounts(t *testing.T) {
	t.Parallel()
	const fixed = "updates: manual, anchors: [A, B]"
	frozen := []string{"name: far", "name: far, frozen: [{from: 8d, for: 45d}]"}
	for _, c := range []struct {
		fields           string
		edits            []string
		exposed, unknown int64
		want             report.Decision
	}{
		{"software: unbound", nil, 0, 0, report.Go},
		{"software: bind, restarts: [{every: 7d}]", nil, 0, 0, report.Go},
		{"software: knot, upstream: sound", nil, 0, 0, report.Go},
		{"offline: [{at: 45d, for: 10d}]", nil, 0, 0, report.Go},
		{fixed + ", installs: [{at: 60d, anchors: [B]}]", nil, 0, 0, report.Go},
		{fixed, nil, 10, 0, report.NoGo},
		{fixed, []string{"1%", "1%, users_exposed: 10%"}, 10, 0, report.Go},
		{fixed, []string{"1%", "50%, users_exposed: 9.9%"}, 10, 0, report.NoGo},
		{"offline: [{at: 9d, for: 45d}]", []string{"1%", "1%, except: offline"}, 10, 0, report.NoGo},
		{"anchors: [A, B], state: lost, restarts: [{at: 60d}]", nil, 10, 0, report.NoGo},
		{"updates: opaque", []string{"1%", "50%, users_exposed: 1%"}, 0, 10, report.Undecided},
		{"updates: opaque, candidates: [{updates: automatic}, {" + fixed + "}]", nil, 0, 10, report.Undecided},
		{"software: dnsmasq, anchor_refresh: {every: 1d}", nil, 0, 0, report.Go},
		{"software: resolved, anchors: [A, B]", frozen, 0, 100, report.Undecided},
		{"anchors: [A, B], state: lost, offline: [{at: 89d, for: 2d}]", nil, 0, 10, report.Undecided},
		{"software: bind, " + fixed, nil, 0, 10, report.Undecided},
		{"anchors: [A, B], state: lost", nil, 0, 10, report.Undecided},
		{"validation: 'off', upstream: sound", []string{"1%", "1%, except: validation-off"}, 0, 0, report.Go},
		{"validation: 'off', upstream: plain}, {name: plain, count: 1, users: 0, validation: 'off', upstream: old}, " +
			"{name: old, count: 1, users: 0, " + fixed, []string{"1%", "1%, except: validation-off"}, 0, 10, report.Undecided},
		{"site: near", frozen, 0, 90, report.Undecided},
		{"site: far", frozen, 10, 90, report.NoGo},
	} {
		phases := run(t, afterTheft(t, c.fields, c.edits...))
		last := phases[3]
		if last.Decision != c.want || last.Exposed.Users != c.exposed || last.Exposed.UsersUnknown != c.unknown {
			t.Errorf("{%s} with %q: %s, and %s. %s", c.fields, c.edits, last.Decision, last.Exposed, last.Reason())
		}
		if phases[0].Exposed != nil || phases[1].Exposed.Users < 90 || phases[1].Decision != report.Go {
			t.Errorf("{%s}: the theft itself should expose everybody, and decide nothing: %s", c.fields, phases[1].Reason())
		}
	}
}

func TestTheLimitThatIsBrokenMostIsNamed(t *testing.T) {
	const wrongClock = ", clock_offset: 400d}, {name: fixed, count: 1, updates: manual, anchors: [A, B], users: "
	for exposed, want := range map[string]report.Rule{"500": report.RuleExposed, "50": report.RuleSustained} {
		last := run(t, afterTheft(t, "users: 20, anchors: [B]"+wrongClock+exposed, "1%", "1%, peak: 100%"))[3]
		if last.Decision != report.NoGo || last.Limit.Rule != want {
			t.Errorf("with %s users on the fixed anchor: %s", exposed, last.Reason())
		}
	}
}

// Its only anchor is revoked, so it goes on answering without validation.
func TestExceptingValidationOffHidesNoLostTrustPoint(t *testing.T) {
	for fields, want := range map[string]report.Decision{
		"software: rfc5011, learned: [A], observed_at: 9d": report.NoGo,
		"validation: 'off'": report.Go,
	} {
		job := afterTheft(t, fields, "1%", "1%, except: validation-off", ", sign: [B]}", "}", "revoke: [A]", "revoke: [A], sign: [B]")
		if got := run(t, job)[2]; got.Decision != want || got.UsersByCause["validation-off"] != 10 {
			t.Errorf("{%s}: %v fail. %s", fields, got.UsersByCause, got.Reason())
		}
	}
}

func TestDoubtAboutAStolenKeyOutlastsItsCause(t *testing.T) {
	const remove = "\n  - {id: remove, at: 50d, remove: [A]}"
	for name, job := range map[string]*engine.Job{
		"off at the end, behind an opaque cache": afterTheft(t, "upstream: dark, offline: [{at: 89d, for: 2d}]}, "+
			"{name: dark, count: 1, users: 0, updates: opaque", remove, ""),
		"a site is frozen in the hold-down": afterTheft(t, "software: bind",
			"[A, B], sign: [A], published_since: {B: -100d}", "[B], sign: [B]",
			"name: far", "name: far, frozen: [{from: 4d, for: 20d}]",
			"compromise: [A], sign: [B]", "publish: [A]", "revoke: [A]", "compromise: [A]"),
	} {
		if phases := run(t, job); phases[len(phases)-1].Exposed.UsersUnknown < 10 {
			t.Errorf("%s: %s", name, phases[len(phases)-1].Exposed)
		}
	}
}

func TestAPhaseThatIsNoLongerTheLastIsJudgedAnew(t *testing.T) {
	last := afterTheft(t, "users: 1")
	longer := afterTheft(t, "users: 1", "end: 90d", "end: 99d", "remove: [A]}", "remove: [A]}\n  - {id: look, at: 90d}")
	if last.PhaseKey(2) != longer.PhaseKey(2) || last.PhaseKey(3) == longer.PhaseKey(3) {
		t.Error("only the phase to which users_exposed applied should get another key")
	}
}
