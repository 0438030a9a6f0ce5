package fastforward_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
)

func TestSkippingThroughChangedSettingsChangesNothing(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	parallel.For(int(*cases/5+1), func(n int) {
		seed := *firstCase + uint64(n)
		c := populationtest.Changing(seed, 12).Recent()
		if seed%5 == 0 {
			c = c.Flooded(seed)
		}
		if _, err := compare(t, c, seed); err != nil {
			t.Errorf("case %d: %v\n%s", seed, err, c.Plan)
		}
	})
}
