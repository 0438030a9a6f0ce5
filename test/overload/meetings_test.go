package overload

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
)

// meeting is the second in which the fleets of this file all fetch. It has many divisors.
const meeting = 720720

// aroundMeeting returns inputs whose last phase lasts only a few minutes.
func aroundMeeting(ttl string, at int, groups string) populationtest.Case {
	return populationtest.Case{Groups: "groups:" + groups, Plan: fmt.Sprintf(`
start: 2030-01-01
end: %ds
zone: {dnskey_ttl: %s, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: review, at: %ds}]
limits: {users_failing: 1%%}`, at+100, ttl, at-100)}
}

// threes returns some groups of three resolvers.
func threes(groups int, fields func(i int) string) string {
	var text strings.Builder
	for i := range groups {
		fmt.Fprintf(&text, "\n  - {name: g%d, count: 3, software: powerdns, %s}", i, fields(i))
	}
	return text.String()
}

func restartingAt(second, every int) string {
	return fmt.Sprintf("restarts: [{every: %ds, offset: %ds}]", every, second%every)
}

func TestNeededAllowsForTheMeetingOf(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for name, in := range map[string]populationtest.Case{
		"unlike caps on the TTL": aroundMeeting("48h", meeting, threes(50, func(i int) string {
			return fmt.Sprintf("max_ttl: %ds, born: %ds", 1001+i, meeting-50*(1001+i))
		})),
		"unlike cycles of restarts": aroundMeeting("48h", meeting, threes(50, func(i int) string {
			return restartingAt(meeting, 7001+i)
		})),
		"echoes of such cycles": aroundMeeting("1h", meeting, threes(50, func(i int) string {
			return restartingAt(meeting-3600*(1+i%20), 93001+7*i)
		})),
		"throngs that cycles of whole minutes have moved": aroundMeeting("1h", meeting, threes(160, func(i int) string {
			return restartingAt(meeting-3600*(i%40), 150_060+420*(i/40))
		})),
		"a throng and steady fetches that are about as many": aroundMeeting("1m", 4200, threes(60, func(i int) string {
			return fmt.Sprintf("born: %dm", 1+i)
		})+"\n  - {name: steady, count: 9000, software: powerdns}"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			neededSuffices(t, in)
		})
	}
}

// Each of these has a period of its own, but they meet only by chance.
func TestNeededDoesNotAddUpGapsThatWereDrawn(t *testing.T) {
	r := neededSuffices(t, aroundMeeting("6h", meeting, `
  - {name: g, count: 1000, software: powerdns, restarts: [{every: {uniform: [1d, 3d]}, offset: {uniform: [0s, 1d]}}]}`))
	if needed := r.phases[1].Sites[0].UDP.Needed; needed > 30 {
		t.Errorf("it needs %d", needed)
	}
}

// Those who got the shorter TTL first are back before the last have got it, so that those seconds have twice the load.
func TestNeededAllowsForTheOverlapAfterACutOfTheTTL(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for name, steps := range map[string]string{
		"one cut":  "at: 40s, dnskey_ttl: 38s",
		"two cuts": "at: 40s, dnskey_ttl: 27s}, {id: again, at: 120s, dnskey_ttl: 25s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := trial{ttl: "40s", end: "5m", sites: "{name: a}"}.with("count: 20000, " + static + "software: powerdns")
			c.Plan = strings.Replace(c.Plan, "at: 1h", steps+"}, {id: review, at: 200s", 1)
			neededSuffices(t, c)
		})
	}
}

// Nothing happens to these in the last phase, but they are in step.
func TestNeededAllowsForAThrong(t *testing.T) {
	var oneByOne, weekly, unlike strings.Builder
	for hour := range 200 {
		fmt.Fprintf(&weekly, "\n  - {name: g%d, count: 1, software: powerdns, restarts: [{every: 7d, offset: %dh}]}",
			hour, hour%168)
		fmt.Fprintf(&unlike, "\n  - {name: g%d, count: 1, software: powerdns, born: %[1]dh, "+
			"loss: %d%%, edns: %d, max_ttl: %dm}", hour+1, hour%5*5, 512<<(hour%3), 60/(1+hour%4))
		fmt.Fprintf(&oneByOne, "\n  - {name: g%d, count: 1, software: %s, updates: manual, max_ttl: %dm, born: %[1]dh}",
			hour+1, []string{"powerdns", "knot", "dnsmasq"}[hour%3], 30<<(hour%2))
	}
	for name, c := range map[string]struct{ end, review, groups string }{
		"that came into step one by one": {"10d", "9d", oneByOne.String()},
		"that weekly restarts gather":    {"10d", "9d", weekly.String()},
		"whose links all differ":         {"10d", "9d", unlike.String()},
		"whose cycles all differ": {"3d", "50h", `
  - {name: g, count: 300, software: powerdns, restarts: [{every: {uniform: [20d, 40d]}, offset: 2d}]}`},
		"that is the last of a fleet which restarts at random": {"26h", "24h30m", `
  - {name: g, count: 6000, software: powerdns, restarts: [{at: 1h}, {mean_gap: 6h}]}`},
		"whose fetches each take some seconds": {"111700s", "111420s", `
  - {name: g, count: 500, updates: manual, software: bind, edns: 4096, fragments: false, restarts: [{at: 3400s}]}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			neededSuffices(t, populationtest.Case{Groups: "groups:" + c.groups, Plan: fmt.Sprintf(`
start: 2030-01-01
end: %s
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 4096}}
keys: {K1: {algorithm: RSASHA256, bits: 4096}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: review, at: %s}]
limits: {users_failing: 1%%}`, c.end, c.review)})
		})
	}
}

// A week is no multiple of five hours, so each turn moves the beat.
func TestNeededAllowsForAThrongThatEachTurnOfACycleMoves(t *testing.T) {
	in := populationtest.Case{Groups: "groups:", Plan: `
start: 2030-01-01
end: 20d
zone: {dnskey_ttl: 5h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: review, at: 16d}]
limits: {users_failing: 1%}`}
	for hour := range 168 {
		in.Groups += fmt.Sprintf(
			"\n  - {name: g%d, count: 3, software: powerdns, restarts: [{every: 7d, offset: %[1]dh}]}", hour)
	}
	neededSuffices(t, in)
}
