package steal

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheShareFollowsTheLatestWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, total := &Meter{read: time.Now()}, seconds{}
		for _, step := range []struct {
			what        string
			times       int
			more        seconds
			least, most float64
		}{
			{"one stolen tick", 1, seconds{0.01, 0.01}, 0, 0.1},
			{"a calm day", 1, seconds{50000, 0}, 0, 0},
			{"a noisy neighbour", 20, seconds{0.5, 0.25}, 0.45, 0.5},
			{"a rest", 1000, seconds{}, 0.45, 0.5},
			{"a counter that goes back", 1, seconds{-7, -8}, 0.45, 0.5},
			{"calm again", 20, seconds{0.5, 0}, 0, 0.05},
		} {
			for range step.times {
				total = seconds{total.wanted + step.more.wanted, total.stolen + step.more.stolen}
				m.take(total, 1)
			}
			if share := m.Share(); share < step.least || share > step.most {
				t.Errorf("after %s, the share is %v", step.what, share)
			}
		}
	})
}
