package fastforward_test

import (
	"flag"
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/testsize"
)

var layoutCases = flag.Uint64("layout-cases", 60, "random cases whose sites arrive or change")

func TestSkippingPastSitesThatArriveOrChangeChangesNothing(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	check := func(seed, reshaping uint64) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := caseOf(seed).Reshaped(reshaping)
			if _, err := compare(t, c, seed); err != nil {
				t.Errorf("%v\n%s", err, c.Plan)
			}
		})
	}
	once := caseOf(218) // A resolver coasted by what another had found in an earlier layout.
	check(218, uint64(len(once.Plan)+len(once.Groups)))
	for seed := *firstCase; seed < *firstCase+*layoutCases; seed++ {
		check(seed, seed)
	}
}
