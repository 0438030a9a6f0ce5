package resolver_test

import (
	"fmt"
	"slices"
	"testing"

	"halvard.example/rollcall/verdict"
)

// An owner's repair counts from the first failure for want of a key, which a failing cache hides until it is off.
func TestARepairBehindAnOpaqueCacheIsInDoubt(t *testing.T) {
	planText := fmt.Sprintf(propertyPlan, "2027-01-01", "70d", "{publish: [A], sign: [A]}",
		"{id: publish, at: 1d, publish: [B]}, {id: switch, at: 50d, sign: [B]}, {id: last, at: 66d}")
	lastBehind := func(cache string) verdict.Verdict {
		ids, records := verdictsOf(t, planText, `groups:
  - {name: above, count: 1, `+cache+`}
  - {name: first, count: 1, software: bind, anchors: [A, B], upstream: above, offline: [{at: 63d, for: 28d}]}
  - {name: second, count: 1, software: powerdns, anchors: [A, B]}
  - {name: client, count: 1, software: resolved, repair_after: 8d, upstream: [first, second]}
`)
		return records["last"][slices.Index(ids, "client-1")].Verdict
	}
	const sound, cutOff = "software: powerdns, anchors: [A, B]", "software: powerdns, loss: 100%"
	if got := lastBehind(cutOff); got != verdict.Fails {
		t.Fatalf("behind a cache that is cut off, the client %v", got)
	}
	if lastBehind("updates: opaque, candidates: [{"+sound+"}, {"+cutOff+"}]") == verdict.Validates {
		t.Error("the client validates, although one candidate for its cache leaves it failing")
	}
}
