package sweep

import "testing"

// Every window of passing dates [from, until) among a few sizes of range.
func TestEarliestFindsTheStartOfAnyWindowWiderThanItsStride(t *testing.T) {
	for _, count := range []int{1, 2, 15, 16, 17, 100, 151} {
		for from := 0; from <= count; from++ {
			for until := from; until <= count; until++ {
				tries := 0
				passes := func(i int) (bool, error) {
					tries++
					return from <= i && i < until, nil
				}
				want := from
				if from == until {
					want = count
				}
				got, _ := Earliest(count, coarseProbes, passes)
				narrow := until-from <= count/(coarseProbes-1) && until < count
				if got != want && (!narrow || got != count) || tries > coarseProbes+4 {
					t.Fatalf("[%d, %d) of %d: found %d in %d tries", from, until, count, got, tries)
				}
				if got, _ := Earliest(count, count, passes); got != want {
					t.Fatalf("[%d, %d) of %d: trying every date found %d", from, until, count, got)
				}
			}
		}
	}
}
