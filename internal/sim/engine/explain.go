package engine

import (
	"context"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/story"
)

// Story is one resolver's timeline in plain words.
type Story = story.Story

// Explain replays one resolver through the phases whose cut-offs are given.
func (j *Job) Explain(ctx context.Context, cutoffs []Cutoffs, id string) (*Story, error) {
	index, found, err := j.roster.Find(id)
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, fault.NotFoundf("the population has no resolver %s", input.Quote(id)).
			WithFix("a generated resolver's id is GROUP-N, from 1; `rollcall verdicts` lists them all")
	}
	if len(cutoffs) == 0 || len(cutoffs) > j.Phases() {
		return nil, fault.Unavailablef("no phase of the run is complete yet")
	}
	scene, err := j.scene(cutoffs)
	if err != nil {
		return nil, err
	}
	return story.Tell(story.Setting{Scene: scene, Roster: j.roster, Phases: len(cutoffs), Interrupted: ctx.Err}, index)
}
