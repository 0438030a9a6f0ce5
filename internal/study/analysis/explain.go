package analysis

import (
	"context"
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/sim/story"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/records"
)

// A Story is one resolver's replay, which begins with whatever the run's record holds against it.
type Story struct {
	*story.Story
	Seed uint64 `json:"seed"`
	// LackedKeyOn is the last day on which its saved signals lacked a key against this story, unless later evidence
	// has settled that.
	LackedKeyOn time.Time `json:"lacked_key_on,omitzero"`
}

// Explain tells the story that every interface shows.
func Explain(ctx context.Context, svc service.Service, chosen records.Choice, id string) (*Story, error) {
	replay, err := svc.Explain(ctx, chosen.Name, id)
	run := &records.Run{Choice: chosen}
	if err == nil && ReadsSignals(chosen) {
		run, err = chosen.Open(ctx, svc)
	}
	if err != nil {
		return nil, err
	}
	return Confront(ctx, run, replay)
}

// ReadsSignals reports whether a story needs the run's population, to find its resolver among saved signals.
func ReadsSignals(chosen records.Choice) bool { return chosen.Whole.Signals != nil }

// Confront is Explain for a replay that is at hand. Unless ReadsSignals, the run needs only its Choice.
func Confront(ctx context.Context, run *records.Run, replay *story.Story) (told *Story, err error) {
	told = &Story{Story: replay, Seed: run.Seed}
	if isOverdue(run, told.PromisedBy, time.Now()) {
		told.lead("Its owner's promise for "+display.Time(told.PromisedBy)+" is overdue: nobody has seen it kept.",
			"Ask its owner for its files, or for a new date.")
	}
	if ReadsSignals(run.Choice) {
		told.LackedKeyOn, err = observe.LackedOn(ctx, run, told.Resolver)
	}
	if !told.LackedKeyOn.IsZero() {
		told.lead(fmt.Sprintf("It is at risk: on %s its signals lacked a key that it is forecast to hold. "+
			"That contradicts the simulation, which follows.", display.Time(told.LackedKeyOn)), remedyForLack)
	}
	return told, err
}

func (s *Story) lead(sentence, remedy string) {
	s.Summary, s.Remedies = sentence+" "+s.Summary, slices.Insert(s.Remedies, 0, remedy)
}
