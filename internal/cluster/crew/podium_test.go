package crew_test

import (
	"errors"
	"testing"
	"time"

	"halvard.example/rollcall/internal/cluster/crew"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/troupe"
)

func TestAPodiumResignsSoonerThanSeatATroupe(t *testing.T) {
	for name, story := range map[string]struct {
		prepare        func(*theatre)
		resigns, small bool
	}{
		"calm":                 {func(*theatre) {}, false, false},
		"a worker is lost":     {func(th *theatre) { th.mishap["1"] = gone }, false, false},
		"all workers are lost": {func(th *theatre) { th.mishap["1"], th.mishap["2"] = gone, gone }, true, false},
		"small exchanges":      {func(th *theatre) { th.perCue = time.Microsecond }, true, true},
	} {
		inTheatre(t, 0, func(t *testing.T, th *theatre) {
			podium := handOf(0)
			podium.Podium, podium.Threads = true, 8
			th.crew = crew.New(podium)
			th.hire(1, 3)
			story.prepare(th)
			company := th.newCompany()
			defer company.Dismiss()
			var err error
			for cue := (troupe.Cue{Afresh: true}); cue.Frontier < 3*exchanges && !errors.Is(err, crew.ErrResigned); {
				_, err = company.Cast(t.Context(), new(cue))
				cue.Afresh = err != nil
				if err == nil {
					cue.Frontier++
				}
			}
			var report link.Report
			th.crew.Describe(&report)
			if errors.Is(err, crew.ErrResigned) != story.resigns || report.Small != story.small || th.cast["0"] > 0 {
				t.Errorf("%s: %v; small: %t; %d cast on the podium", name, err, report.Small, th.cast["0"])
			}
		})
	}
}

func TestAPlayThatWasSmallBeginsAtHome(t *testing.T) {
	inTheatre(t, 4, func(t *testing.T, th *theatre) {
		th.crew.ExpectSmall()
		th.mustPerform(calm)
		if th.farCues > 0 {
			t.Errorf("%d cues have travelled", th.farCues)
		}
	})
}
