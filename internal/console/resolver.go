package console

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/console/chart"
	"halvard.example/rollcall/internal/sim/story"
	"halvard.example/rollcall/internal/study/analysis"
)

// Coverage says which phases a list of owners or resolvers speaks of.
func (v *view) Coverage() string {
	reported := v.Shown.Reported()
	text := "This covers the whole plan"
	if reported < len(v.Steps) {
		text = "This covers the plan only to the end of " + v.Steps[reported-1].Step
	}
	if until := v.PlayedUntil(); !until.IsZero() {
		text = "This covers every failure until " + display.Time(until) +
			", when the play of overload ended, and later ones only if no drop or retry could change them"
	}
	if next := v.Shown.Saved + 1; next < reported {
		text += ", and is a forecast from " + v.Steps[next].Step + " on"
	}
	if len(v.Run.Seeds) > 0 {
		text += fmt.Sprint(", on seed ", v.Shown.Seed)
	}
	return text + "."
}

// A searchView is one page of the resolvers that a search found.
type searchView struct {
	*analysis.Matches
	Page pager
	View *view
}

// A storyView is one resolver's story in its run.
type storyView struct {
	*view
	Story *analysis.Story
}

// Chart draws the resolver's verdicts under the root's keys, and a lane of events for each way in which it may behave.
func (s storyView) Chart() *chart.Chart {
	keys := s.keysByAge()
	lanes := append(slices.Clip(keys), "verdict")
	for i := range s.Story.Behaviours {
		if len(s.Story.Behaviours) == 1 {
			lanes = append(lanes, "events")
		} else {
			lanes = append(lanes, fmt.Sprint("no. ", i+1))
		}
	}
	c := s.overTime("The resolver's life beside the keys", lanePixels*len(lanes), chart.Lanes(lanes))
	s.shade(c)
	s.drawKeys(c, keys)
	for i, phase := range s.Story.Phases {
		about := tip(s.Steps[i].Name(), phase.Verdict, strings.Join(phase.Why(), ", "))
		class, label := "verdict verdict-"+phase.Verdict, phase.Verdict
		if phase.Afterwards() != "" {
			class, label = "verdict warn", "fails, "+phase.Afterwards()
		} else if phase.Risk != "" {
			class, label = "verdict warn", "at risk"
		}
		c.Span(class, len(keys), s.Steps[i].window(), label, about)
	}
	for i, behaviour := range s.Story.Behaviours {
		for _, event := range behaviour.Events {
			if event.Kind != story.Step {
				c.Dot(string(event.Kind), chart.Point{
					At: event.At, Value: float64(len(keys) + 1 + i),
					Tip: tip(event.At.Format(time.DateTime), event.Text),
				})
			}
		}
	}
	return c
}
