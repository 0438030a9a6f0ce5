package reference_test

import (
	"fmt"
	"strings"
	"testing"
)

// meeting is the second in which the fleets of this file all fetch. It has many divisors.
const meeting = 720720

// aroundMeeting returns inputs whose last phase lasts only a few minutes.
func aroundMeeting(ttl string, at int, groups string) inputs {
	return inputs{population: "groups:" + groups, plan: fmt.Sprintf(`
start: 2030-01-01
end: %ds
zone: {dnskey_ttl: %s, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: review, at: %ds}]
limits: {users_failing: 1%%}`, at+100, ttl, at-100)}
}

// threes returns some groups that are each too small to be a surge.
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
	for name, in := range map[string]inputs{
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
			examine(t, newContest(t.Context(), in, 1), nil)
		})
	}
}

// Each of these has a period of its own, but they meet only by chance.
func TestNeededDoesNotAddUpGapsThatWereDrawn(t *testing.T) {
	c := newContest(t.Context(), aroundMeeting("6h", meeting, `
  - {name: g, count: 1000, software: powerdns, restarts: [{every: {uniform: [1d, 3d]}, offset: {uniform: [0s, 1d]}}]}`), 1)
	examine(t, c, nil)
	if needed := c.rule[1].Sites[0].UDP.Needed; needed > 30 {
		t.Errorf("it needs %d", needed)
	}
}

// Those who got the shorter TTL first are back before the last have got it, so that those seconds have twice the load.
func TestNeededAllowsForTheOverlapAfterACutOfTheTTL(t *testing.T) {
	for name, steps := range map[string]string{
		"one cut":  "at: 40s, dnskey_ttl: 38s",
		"two cuts": "at: 40s, dnskey_ttl: 27s}, {id: again, at: 120s, dnskey_ttl: 25s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := trial{ttl: "40s", end: "5m", sites: list("name: a")}
			c.groups = list("count: 20000, " + static + "software: powerdns")
			plan := strings.Replace(c.plan(), "at: 1h", steps+"}, {id: review, at: 200s", 1)
			examine(t, newContest(t.Context(), inputs{plan + "limits: {users_failing: 1%}", c.population()}, 1), nil)
		})
	}
}
