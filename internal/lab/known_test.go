package lab

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/lab/rig"
)

// In the base plan K2 is published on day 10 and signs alone from day 60,
// and K1 is revoked on day 80 and removed on day 120. The plan ends on day 130.
const (
	publish    = "{id: publish, at: 10d, publish: [K2]}"
	switchOver = "{id: switch, at: 60d, sign: [K2]}"
	retire     = "{id: revoke, at: 80d, revoke: [K1]}, {id: remove, at: 120d, remove: [K1]}"
	baseSteps  = publish + "," + switchOver + "," + retire
)

// fates gives the outcome for each program, and for any of its releases that differs.
type fates map[string]fate

// in returns the outcome for each program of a release.
func (f fates) in(release rig.Release) fates {
	found := fates{}
	for _, program := range rig.Programs() {
		for _, name := range []string{program, release.Profile(program)} {
			if want, ok := f[name]; ok {
				found[program] = want
			}
		}
	}
	return found
}

func three(unbound, bind, knot fate) fates {
	return fates{"unbound": unbound, "bind": bind, "knot": knot}
}

func allThree(f fate) fates { return three(f, f, f) }

func allSix(f fate) fates {
	return fates{"unbound": f, "bind": f, "knot": f, "powerdns": f, "dnsmasq": f, "resolved": f}
}

// A situation is one resolver under one plan, and what each program is known to do in it.
type situation struct {
	name string
	// resolver holds the subject's fields, and the others those of its upstreams.
	resolver, cache, otherCache string
	// These replace parts of the base plan.
	steps, newKey, resignEvery, sites, initial, zsk, faults string
	// mend holds the fields of one for the subject.
	mend string
	// pause holds the days on which the subject's validation is turned off, and on again.
	pause [2]int
	want  fates
}

var situations = slices.Concat(anchorSituations, pathSituations, datedSituations, transportSituations)

var anchorSituations = []situation{
	{name: "an ordinary rollover", want: allThree(validates)},
	{name: "restarted on day 25 with its state", resolver: "restarts: [{at: 25d}]", want: allThree(validates)},
	{
		name: "state wiped on day 45", resolver: "state: lost, restarts: [{at: 45d}]",
		want: three(failsFrom(60).until(75), validates, failsFrom(60)),
	},
	{
		name: "state wiped on day 70", resolver: "state: lost, restarts: [{at: 70d}]",
		steps: baseSteps + ", {id: look, at: 82d}",
		want:  three(failsFrom(70).unvalidatedBy(82), failsFrom(70), failsFrom(70)),
	},
	{
		name: "off from day 5 to 48", resolver: "offline: [{at: 5d, for: 43d}]",
		want: three(failsFrom(60).until(78), failsFrom(60), failsFrom(60)),
	},
	{
		name: "off from day 15 to 65", resolver: "offline: [{at: 15d, for: 50d}]",
		want: three(validates, validates, failsFrom(65)),
	},
	{name: "off from day 45 to 125", resolver: "offline: [{at: 45d, for: 80d}]", want: allThree(validates)},
	{name: "static K1", resolver: "updates: manual", want: allSix(failsFrom(60))},
	{name: "static K1 and K2", resolver: "updates: manual, anchors: [K1, K2]", want: allSix(validates)},
	{
		name: "K2 signs from day 35", steps: publish + ", {id: switch, at: 35d, sign: [K2]}," + retire,
		want: three(failsFrom(35).until(40), failsFrom(35), failsFrom(35)),
	},
	{
		name:  "K2 withdrawn from day 25 to 35",
		steps: baseSteps + ", {id: withdraw, at: 25d, remove: [K2]}, {id: republish, at: 35d, publish: [K2]}",
		want:  three(failsFrom(60).until(65), failsFrom(60), failsFrom(60)),
	},
	{name: "TCP refused", resolver: "tcp: false", want: three(tooLarge, failsFrom(81).until(120), tooLarge)},
	{
		name: "state read-only from the start", resolver: "state: read-only, restarts: [{at: 50d}]",
		want: allThree(downFrom(0)),
	},
	{
		name: "state read-only from day 5", resolver: "state: read-only, read_only_from: 5d, restarts: [{at: 50d}]",
		want: three(downFrom(5), downFrom(50), downFrom(5)),
	},
	{
		name:  "K1 revoked on day 30, with K2 pending",
		steps: publish + ", {id: revoke, at: 30d, sign: [K2], revoke: [K1]}, {id: look, at: 32d}",
		want:  three(failsFrom(30).unvalidatedBy(32), failsFrom(30), failsFrom(30)),
	},
	{name: "clock 15 days behind", resolver: "clock_offset: -15d", want: allThree(failsFrom(0))},
	{name: "clock 2 days ahead", resolver: "clock_offset: 2d", want: allThree(validates)},

	{
		name: "behind an Unbound stuck on K1", resolver: "anchors: [K1, K2]",
		cache: "software: unbound, updates: manual", want: pastStuckCache,
	},
	{
		name: "behind a BIND stuck on K1", resolver: "anchors: [K1, K2]", cache: "software: bind, updates: manual",
		want: pastStuckCache,
	},
	{
		name: "behind a Knot stuck on K1", resolver: "anchors: [K1, K2]", cache: "software: knot, updates: manual",
		want: pastStuckCache,
	},

	{
		name: "first started on day 55 of a switch that is backed out", resolver: "born: 55d",
		steps: publish + ", {id: switch, at: 50d, sign: [K2]}, {id: back-out, at: 60d, sign: [K1]}, {id: again, at: " +
			"110d, sign: [K2]}",
		want: three(failsFrom(55).until(60), failsFrom(55).until(60).andFrom(110), failsFrom(55).until(60)),
	},
	{
		name:     "first started after the switch, then given K2 by a package",
		resolver: "born: 65d, installs: [{at: 70d, anchors: [K1, K2]}]",
		want:     three(failsFrom(65).unvalidatedBy(120), failsFrom(65).until(70), failsFrom(65)),
	},
	{
		name: "sees K1 revoked, and K2 within a month while still pending", resolver: "restarts: [{at: 100d}]",
		steps: revokeBoth(50), want: fates{"bind": failsFrom(30).unvalidatedBy(100)},
	},
	{
		name: "sees K1 revoked, and K2 over a month later while still pending", resolver: "restarts: [{at: 100d}]",
		steps: revokeBoth(80), want: fates{"bind": failsFrom(30)},
	},
	{
		name:     "has forgotten both revoked keys, and is given K3 by a package",
		resolver: "installs: [{at: 100d, anchors: [K3]}]",
		steps:    revokeBoth(80), want: fates{"bind": failsFrom(30).until(100)},
	},
	{
		name:     "read-only and permissive, and first started after the switch",
		resolver: "state: read-only, validation: permissive, born: 65d", steps: publish + "," + switchOver,
		want: fates{"unbound": failsFrom(65).unvalidatedBy(65)},
	},
	{
		name: "behind a read-only Unbound that has never verified a set", resolver: "born: 66d, anchors: [K2]",
		cache: "software: unbound, state: read-only, born: 65d", want: fates{"powerdns": failsFrom(80)},
	},
	{
		name:     "shipped with K2's digest early, and restarted",
		resolver: "anchors: [K1, K2], anchor_form: ds, born: 1d, restarts: [{at: 15d}]",
		steps:    publish + ", {id: switch, at: 25d, sign: [K2]}",
		want:     three(failsFrom(25).until(40), failsFrom(25), validates),
	},
	{
		name: "static anchors and a read-only state", resolver: "updates: manual, anchors: [K1, K2], state: read-only",
		want: three(validates, downFrom(0), validates),
	},
	{
		name: "state read-only from day 5, never restarted", resolver: "state: read-only, read_only_from: 5d",
		want: fates{"bind": failsFrom(60)},
	},
	{
		name:     "state read-only from day 20, and an early switch that is backed out",
		resolver: "state: read-only, read_only_from: 20d",
		steps: publish + ", {id: switch, at: 25d, sign: [K2]}, {id: back-out, at: 30d, sign: [K1]}, {id: again, at: " +
			"90d, sign: [K2]}",
		want: fates{"bind": failsFrom(25).until(30).andFrom(90)},
	},
	{
		name: "TCP refused, behind a cache that is off from day 20 to 25", resolver: "tcp: false, anchors: [K1, K2]",
		steps: publish + "," + switchOver, cache: "software: bind, offline: [{at: 20d, for: 5d}]",
		want: three(failsFrom(20).until(25), failsFrom(20).until(25), failsFrom(20)),
	},
	{name: "K2 signs from day 43", steps: publish + ", {id: switch, at: 43d, sign: [K2]}", want: allThree(validates)},
	{
		name: "K2 signs from day 38, and it is restarted on day 50", resolver: "restarts: [{at: 50d}]",
		steps: publish + ", {id: switch, at: 38d, sign: [K2]}",
		want:  three(failsFrom(38).until(40), failsFrom(38), failsFrom(38)),
	},
	{
		name:     "stuck on K1, then given K2 by a package",
		resolver: "offline: [{at: 5d, for: 60d}], installs: [{at: 70d, anchors: [K1, K2]}]",
		steps:    publish + "," + switchOver, want: allThree(failsFrom(65)),
	},
	{
		name:     "stuck on K1, and restarted after its revocation",
		resolver: "offline: [{at: 5d, for: 60d}], restarts: [{at: 90d}]",
		want:     three(failsFrom(65).unvalidatedBy(120), failsFrom(65).unvalidatedBy(120), failsFrom(65)),
	},
	{
		name: "sees K2 withdrawn, and is off until after the switch", resolver: "offline: [{at: 30d, for: 40d}]",
		steps: publish + ", {id: withdraw, at: 25d, remove: [K2]}, {id: republish, at: 35d, publish: [K2]}," +
			switchOver,
		want: three(failsFrom(70), validates, failsFrom(70)),
	},
	{
		name:     "sees K2 once, and is off until after the switch",
		resolver: "offline: [{at: 5d, for: 10d}, {at: 15d2h, for: 50d}]",
		steps:    publish + "," + switchOver, want: three(failsFrom(65), validates, failsFrom(65)),
	},
	{
		name: "clock 12 hours behind signatures that are always new", resolver: "anchors: [K1, K2], clock_offset: -12h",
		resignEvery: "6h",
		want: fates{
			"unbound": validates, "bind": failsFrom(0), "knot": failsFrom(0), "powerdns": failsFrom(0),
			"dnsmasq": failsFrom(0), "resolved": failsFrom(0),
		},
	},
	{
		name: "TCP refused, static anchors", resolver: "tcp: false, anchors: [K1, K2]",
		want: fates{"powerdns": tooLarge, "dnsmasq": tooLarge},
	},
	{
		name: "fragments lost", resolver: "anchors: [K1, K2], edns: 4096, fragments: false", newKey: rsa3072,
		sites: roomySites(1),
		want: fates{
			"unbound": validates, "bind": validates, "knot": validates, "dnsmasq-2.90": validates,
			"dnsmasq": tooLarge, "powerdns": tooLarge, "resolved": tooLarge,
		},
	},
	{
		name: "a large buffer and no TCP, behind Unbound", resolver: largeBuffer, cache: "software: unbound",
		want: fates{"unbound-1.17": validates, "unbound": tooLarge},
	},
	{
		name: "a large buffer and no TCP, behind BIND", resolver: largeBuffer, cache: "software: bind",
		want: fates{"bind": tooLarge},
	},
	{
		name: "a large buffer and no TCP, behind Knot", resolver: largeBuffer, cache: "software: knot",
		want: fates{"bind": tooLarge},
	},
	{
		name: "a large buffer and no TCP, behind PowerDNS", resolver: largeBuffer,
		cache: "software: powerdns, anchors: [K1, K2]",
		want:  fates{"bind": tooLarge},
	},
	{
		name: "behind a PowerDNS stuck on K1", resolver: "anchors: [K1, K2]", cache: "software: powerdns",
		want: fates{"bind": validates},
	},
}

// revokeBoth revokes K1 on day 30, which leaves K2 pending for good, and then K2 in favour of K3.
func revokeBoth(day int) string {
	return publish + ", {id: revoke, at: 30d, sign: [K2], revoke: [K1]}, {id: next, at: 40d, publish: [K3]}, " +
		fmt.Sprintf("{id: revoke-next, at: %dd, sign: [K3], revoke: [K2]}", day)
}

const largeBuffer = "edns: 4096, tcp: false"

// tooLarge is the fate of a resolver that cannot fetch the key set while it holds the revoked key.
var tooLarge = failsFrom(80).until(120)

// Those that forward without the CD bit need their cache to validate.
var pastStuckCache = fates{
	"unbound": validates, "bind": validates, "powerdns": validates, "knot-5.6": validates, "resolved-252": validates,
	"knot": failsFrom(60), "resolved": failsFrom(60), "dnsmasq": failsFrom(60),
}

func TestModelInKnownSituations(t *testing.T) {
	for _, release := range rig.Releases {
		t.Run(release.Codename, func(t *testing.T) {
			eachSituation(t, release, func(t *testing.T, c Case, want fate) { want.check(t, modelFate(c)) })
		})
	}
}

func eachSituation(t *testing.T, release rig.Release, check func(*testing.T, Case, fate)) {
	for _, s := range situations {
		for software, want := range s.want.in(release) {
			t.Run(strings.ReplaceAll(s.name, ",", "")+"/"+software, func(t *testing.T) {
				t.Parallel()
				check(t, s.caseFor(t, release, software), want)
			})
		}
	}
}
