package cli

import (
	"testing"
	"time"
)

func TestEstimateFollowsThePaceOfLate(t *testing.T) {
	var e estimate
	for _, step := range []struct {
		second   int64
		fraction float64
		want     string
	}{
		{1, 0.5, ""},
		{11, 0.6, ", about 40s left at this pace"},
		{21, 0.61, ", about 6m30s left at this pace"},
		{31, 0.61, ", in a slow part of unknown length"},
		{32, 0.1, ""},
	} {
		if got := e.left(time.Unix(step.second, 0), step.fraction); got != step.want {
			t.Errorf("at %d s: got %q, want %q", step.second, got, step.want)
		}
	}
}
