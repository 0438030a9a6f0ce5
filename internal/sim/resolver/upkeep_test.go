package resolver_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/verdict"
)

func TestAHelpersHoldDownBeginsAgainRightAfterAnInstall(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, "2027-01-01", "55d", "{publish: [A], sign: [A]}",
		"{id: publish, at: 1d, publish: [B]}, {id: switch, at: 50d, sign: [B]}")
	for at, inTime := range map[string]bool{"5d": true, "17d": true, "25d": false} {
		_, records := verdictsOf(t, text, "groups: [{name: g, count: 200, software: powerdns, "+
			"anchor_refresh: {every: 1d}, installs: [{at: "+at+", anchors: [A]}]}]")
		all := true
		for _, record := range records["switch"] {
			all = all && record.Verdict == verdict.Validates
		}
		if all != inTime {
			t.Errorf("after an install at %s, all validate: %t", at, all)
		}
	}
}
