package link_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/cluster/link"
)

func TestALongOutageCostsFewDialsAndLittleDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = time.Minute
		ctx, cancel := context.WithTimeout(t.Context(), outage)
		defer cancel()
		began := time.Now()
		var dials []time.Duration
		dial := link.Dialer(func(context.Context, string) (io.ReadWriteCloser, error) {
			dials = append(dials, time.Since(began))
			return nil, errors.New("no quorum")
		})
		_, _, _ = dial.Reach(ctx, []string{"coordinator"}, 0, nil)
		for i, at := range dials[1:] {
			if pause := at - dials[i]; pause > max(dials[i]/8, 320*time.Millisecond) {
				t.Errorf("after %v it paused for %v", dials[i], pause)
			}
		}
		if len(dials) > 50 {
			t.Errorf("it dialled %d times in %v", len(dials), outage)
		}
	})
}
