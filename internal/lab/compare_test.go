package lab

import (
	"slices"
	"testing"

	"halvard.example/rollcall/internal/lab/rig"
)

func TestComparison(t *testing.T) {
	// The model has this Unbound fail from day 60 to day 75.
	wiped := situation{resolver: "state: lost, restarts: [{at: 45d}]"}
	backedOut := situation{
		resolver: "updates: manual", steps: publish + "," + switchOver + ", {id: back-out, at: 70d, sign: [K1]}",
	}
	// It has this one bogus from day 70, and answering without validation once K1 is revoked.
	stranded := situation{resolver: "state: lost, restarts: [{at: 70d}]"}
	failing := func(edges ...int64) rig.History {
		history := rig.History{{At: 0, Status: rig.Secure}}
		for i, at := range edges {
			history = append(history, rig.Change{At: at, Status: []rig.Status{rig.Error, rig.Secure}[i%2]})
		}
		return history
	}
	for _, test := range []struct {
		name      string
		situation situation
		actual    rig.History
		want      []Difference
		missed    int
	}{
		{"the same", wiped, failing(60*day+hour, 75*day), nil, 0},
		{"never fails", wiped, failing(), []Difference{OtherVerdict}, 0},
		{"starts days later", wiped, failing(63*day, 75*day), []Difference{OtherStart}, 0},
		{"recovers for most of the time", wiped, failing(60*day+hour, 62*day, 74*day, 75*day),
			[]Difference{OtherLength}, 0},
		{"stays bogus where the model stops validating", stranded, failing(70 * day),
			[]Difference{OtherManner, OtherManner}, 0},
		{"fails briefly elsewhere", wiped, failing(20*day, 20*day+hour, 60*day, 75*day), []Difference{OtherVerdict}, 1},
		{"never recovers", wiped, failing(60 * day), []Difference{OtherEnd, OtherVerdict, OtherVerdict}, 1},
		{"recovers a minute before the model", backedOut, failing(60*day+hour, 70*day), []Difference{SlowRecovery}, 0},
		{"fails again after recovering", backedOut, failing(60*day+hour, 70*day, 90*day, 91*day),
			[]Difference{OtherStart}, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := test.situation.caseFor(t, rig.Release{}, "unbound")
			result := c.compare(test.actual)
			var got []Difference
			for _, phase := range result.Phases {
				if phase.Difference != Same {
					got = append(got, phase.Difference)
				}
			}
			if !slices.Equal(got, test.want) {
				t.Errorf("differences %v, want %v", got, test.want)
			}
			agrees := len(test.want) == 0 || test.want[0] == SlowRecovery
			tally := summarise([]Result{result}).Software[0]
			if (tally.Agree == 1) != agrees || tally.Missed != test.missed {
				t.Errorf("tally %+v, want agreement %t and %d missed", tally, agrees, test.missed)
			}
		})
	}
}

func TestOnlyAResolverWithAChoiceCanBeLucky(t *testing.T) {
	const sites = "sites: [{name: a}, {name: b, frozen: [{from: 25d, for: 25d}]}]"
	secure := rig.History{{At: 0, Status: rig.Secure}}
	worse := rig.History{secure[0], {At: 20 * day, Status: rig.Error}}
	for _, test := range []struct {
		resolver string
		actual   rig.History
		lucky    bool
	}{
		{bothKeys, secure, true},
		{bothKeys, worse, false},
		{bothKeys + ", site: b", secure, false},
	} {
		c := situation{resolver: test.resolver, sites: sites}.caseFor(t, rig.Release{}, "powerdns")
		if result := c.compare(test.actual); result.Agrees || result.Lucky != test.lucky {
			t.Errorf("%s with %v: agrees %t, lucky %t", test.resolver, test.actual, result.Agrees, result.Lucky)
		}
	}
}

func TestDoubtInOnePhaseExcusesNoOther(t *testing.T) {
	// The model leaves this one open until it is observed, and fails it from day 100 on.
	s := situation{resolver: bothKeys + ", observed_at: 70d, installs: [{at: 100d, anchors: [K1]}]"}
	s.steps = baseSteps + ", {id: look, at: 70d}"
	c := s.caseFor(t, rig.Release{}, "powerdns")
	secure := rig.History{{At: 0, Status: rig.Secure}}
	for _, test := range []struct {
		name   string
		actual rig.History
		lucky  bool
		missed int
	}{
		{"differs only there", append(secure, rig.Change{At: 100 * day, Status: rig.Error}), true, 0},
		{"never fails", secure, false, 0},
		{"fails for good", append(secure, rig.Change{At: 60 * day, Status: rig.Error}), false, 1},
	} {
		result := c.compare(test.actual)
		if tally := summarise([]Result{result}).Software[0]; result.Lucky != test.lucky || tally.Missed != test.missed {
			t.Errorf("%s: lucky %t, and %d missed", test.name, result.Lucky, tally.Missed)
		}
	}
}

func TestOnlyAMissedRevocationIsLuckBelowAnErraticCache(t *testing.T) {
	// The model has the first bogus from day 70 and unvalidated once K1 is revoked, and the second bogus from day 60.
	const stranded, stale, off = "state: lost, restarts: [{at: 70d}]", "updates: manual", "validation: off"
	from := func(first, then rig.Status, at int64) rig.History {
		return rig.History{{At: 0, Status: first}, {At: at, Status: then}}
	}
	for _, test := range []struct {
		name, cache, resolver string
		actual                rig.History
		lucky                 bool
	}{
		{"stays bogus", "resolved", stranded, from(rig.Secure, rig.Error, 70*day), true},
		{"stays bogus below another cache", "unbound", stranded, from(rig.Secure, rig.Error, 70*day), false},
		{"validates in the end", "resolved", off, from(rig.Insecure, rig.Secure, 125*day), false},
		{"validates throughout", "resolved", stranded, rig.History{{At: 0, Status: rig.Secure}}, false},
		{"stops validating", "resolved", stale,
			append(from(rig.Secure, rig.Error, 60*day), rig.Change{At: 81 * day, Status: rig.Insecure}), false},
		{"stops validating, with an old key installed later", "resolved",
			stale + ", " + bothKeys + ", installs: [{at: 100d, anchors: [K1]}]",
			from(rig.Secure, rig.Insecure, 100*day), false},
		{"is bogus before any revocation", "resolved", off, rig.History{{At: 0, Status: rig.Error}}, false},
		{"is bogus though it never validated", "resolved", off, from(rig.Insecure, rig.Error, 81*day), false},
	} {
		s := situation{resolver: test.resolver, cache: "software: " + test.cache + ", " + bothKeys}
		c := s.caseFor(t, rig.Release{}, "unbound")
		if result := c.compare(test.actual); result.Agrees || result.Lucky != test.lucky {
			t.Errorf("%s: agrees %t, lucky %t", test.name, result.Agrees, result.Lucky)
		}
	}
}

func TestARecoveryAtTheStartIsSlowOnlyIfBothWereFailing(t *testing.T) {
	const manual, mended = "updates: manual, ", "{at: 1h, anchors: [K1, K2]}]"
	failingUntil := func(at int64) rig.History {
		return rig.History{{At: -day, Status: rig.Error}, {At: at, Status: rig.Secure}}
	}
	for _, test := range []struct {
		name, resolver string
		actual         rig.History
		want           Difference
	}{
		{"both were", "anchors: [K2], installs: [" + mended, failingUntil(0), SlowRecovery},
		{"only the real one was", bothKeys, failingUntil(hour), OtherVerdict},
		{"only the model was", "anchors: [K2], installs: [" + mended, rig.History{{At: -day, Status: rig.Secure}},
			OtherVerdict},
		{"the model begins later", bothKeys + ", installs: [{at: 8s, anchors: [K2]}, " + mended, failingUntil(0),
			OtherVerdict},
	} {
		c := situation{resolver: manual + test.resolver}.caseFor(t, rig.Release{}, "unbound")
		if got := c.compare(test.actual).Phases[0].Difference; got != test.want {
			t.Errorf("%s: the difference is %s, want %s", test.name, got, test.want)
		}
	}
}

func TestCaveatsNameWhatTheLabCannotApply(t *testing.T) {
	bookworm := rig.Releases[0]
	for _, test := range []struct {
		software, resolver string
		want               []string
	}{
		{"bind-9.18", "max_ttl: 1h", nil},
		{"bind-9.18", "forwarding: unsigned", []string{"The lab leaves each cache's forwarding as its software has it."}},
		{"bind-9.18", "tcp: disabled", []string{"The lab leaves TCP open to the clients of a cache with tcp: disabled."}},
		{"knot", "max_ttl: 1h", []string{"The lab runs knot-5.6, where the model has knot."}},
		{"resolved-252", "max_ttl: 1h", []string{"The lab cannot apply max_ttl to dnsmasq or systemd-resolved."}},
	} {
		c := situation{resolver: test.resolver}.caseFor(t, rig.Release{}, test.software)
		if got := append(c.caveats(), c.releaseCaveats(bookworm)...); !slices.Equal(got, test.want) {
			t.Errorf("%s: got %q, want %q", test.software, got, test.want)
		}
	}
}
