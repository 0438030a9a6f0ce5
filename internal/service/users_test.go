package service_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

const causeLostUsers = "only because amendments took"

// switched returns a cluster whose record "real" of some resolvers stands before its revocation.
func switched(t *testing.T, resolvers service.Document, seeds ...uint64) *servicetest.Cluster {
	t.Helper()
	c := servicetest.New()
	must.Have(c.Rehearse(t.Context(), service.RehearseRequest{
		Run: "real", Plan: text(limitedPlan), Population: resolvers, Actual: true, Seeds: seeds,
	}))
	must.Have(c.Step(t.Context(), performed("publish", 10)))
	must.Have(c.Step(t.Context(), performed("switch", 60)))
	c.Compute(t, "real")
	return c
}

// Estimates move at random between an ISP and three hosts, which may leave and come back. Two of those then fail.
func TestTheGateCountsTheHarmedAtTheirMostUsers(t *testing.T) {
	testsize.Long(t)
	const total, allowed, idle = 10_000, 200, 200
	outcomes := map[bool]int{}
	for seed := range *rollovers {
		random := rand.New(rand.NewPCG(seed, 1))
		users, most := [3]int{50, 50, 50}, [3]int{50, 50, 50}
		rows := func(updates string) service.Document {
			csv := fmt.Sprintf("id,users,updates\nisp,%d,\n", total-users[0]-users[1]-users[2])
			for i, own := range []string{updates, updates, ""} {
				if users[i] > 0 {
					csv += fmt.Sprintf("host-%d,%d,%s\n", i, users[i], own)
				}
			}
			for i := range idle {
				csv += fmt.Sprintf("idle-%d,0,\n", i)
			}
			return inventory(csv)
		}
		c := switched(t, rows(""))
		for range 6 {
			i, now := random.IntN(3), random.IntN(5)*40
			request := service.AmendRequest{Run: "real"}
			if now < users[i] && random.IntN(4) == 0 {
				request.Reason = "they moved"
			}
			users[i], most[i] = now, max(most[i], now)
			request.Population = rows("")
			must.Have(c.Amend(t.Context(), request))
		}
		must.Have(c.Amend(t.Context(), service.AmendRequest{Run: "real", Population: rows("manual")}))
		atTheirMost := min(users[0], 1)*most[0] + min(users[1], 1)*most[1]
		want := users[0]+users[1] <= allowed && atTheirMost > allowed
		if err := revokeWithoutReason(t, c); strings.Contains(fmt.Sprint(err), causeLostUsers) != want {
			t.Errorf("seed %d: with %v users, and at most %v, the gate says %v", seed, users, most, err)
		}
		outcomes[want]++
	}
	if len(outcomes) < 2 {
		t.Errorf("the outcomes are %v", outcomes)
	}
}

func TestMovedUsersNeedAReasonOnlyIfTheirResolverFails(t *testing.T) {
	for updates, want := range map[string]string{
		"automatic": "<nil>",
		"manual":    "switch may be a go only because amendments took 500 users",
	} {
		c := switched(t, inventory("id,users\nisp,500\nbank,500"))
		for _, update := range []string{"id,users\nbank,0\nisp,1000", "id,updates\nbank," + updates} {
			must.Have(c.Amend(t.Context(), service.AmendRequest{Run: "real", Update: inventory(update)}))
			c.Compute(t, "real")
		}
		if err := revokeWithoutReason(t, c); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %s updates, the gate says %v", updates, err)
		}
	}
}

func TestAnAmendmentsOwnReasonDoesNotAnswerForLostUsers(t *testing.T) {
	c := switched(t, inventory("id,users\nisp,500\nbank,500"))
	for _, update := range []string{"id,users\nbank,1", "id,learned,observed_at\nbank,K1,70d"} {
		must.Have(c.Amend(t.Context(), service.AmendRequest{Run: "real", Update: inventory(update), Reason: "a census"}))
		c.Compute(t, "real")
	}
	if err := revokeWithoutReason(t, c); !strings.Contains(fmt.Sprint(err), causeLostUsers) {
		t.Errorf("the gate says %v", err)
	}
}

func TestLostUsersCountOnEverySeed(t *testing.T) {
	const groups = "groups: [{name: isp, count: 1, users: 10000}, {name: bank, count: 1, %s}]"
	refused := func(seeds ...uint64) bool {
		c := switched(t, text(fmt.Sprintf(groups, "users: {uniform: [0, 400]}")), seeds...)
		amendResolvers(t, c, text(fmt.Sprintf(groups, "users: 0, updates: manual")))
		for _, seed := range seeds[1:] {
			c.Compute(t, fmt.Sprint("real-seed-", seed))
		}
		return strings.Contains(fmt.Sprint(revokeWithoutReason(t, c)), causeLostUsers)
	}
	seedOf := map[bool]uint64{}
	for seed := range uint64(8) {
		seedOf[refused(seed+1)] = seed + 1
	}
	if len(seedOf) != 2 || !refused(seedOf[false], seedOf[true]) {
		t.Errorf("with the seeds %v", seedOf)
	}
}
