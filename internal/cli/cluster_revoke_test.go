package cli

import (
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/fault"
)

func TestOnlyALastingRefusalToSpareAReplicaStands(t *testing.T) {
	for lasts, stands := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := askAgainIfRefused(t.Context(), func() error {
				if time.Since(began) < lasts {
					return fault.Refusedf("the journal would lose its quorum")
				}
				return nil
			})
			if (err != nil) != stands {
				t.Errorf("one of %s gives %v", lasts, err)
			}
		})
	}
}
