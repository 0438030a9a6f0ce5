package engine

import (
	"context"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/sim/story"
)

// Story is one resolver's timeline in plain words.
type Story = story.Story

// Explain replays one resolver through the phases whose shares are given.
// The first begun of them are those whose steps have been taken, and the rest are told as a forecast.
func (j *Job) Explain(ctx context.Context, shares []Shares, begun int, id string) (*Story, error) {
	index, found, err := j.roster.Find(id)
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, fault.NotFoundf("the population has no resolver %s", input.Quote(id)).
			WithFix("a generated resolver's id is GROUP-N, from 1; `rollcall verdicts` lists them all")
	}
	if len(shares) == 0 || len(shares) > j.Phases() {
		return nil, fault.Unavailablef("no phase of the run is complete yet")
	}
	scene, err := j.scene(ctx, shares)
	if err != nil {
		return nil, err
	}
	setting := story.Setting{Scene: scene, Roster: j.roster, Phases: len(shares), Begun: begun, Interrupted: ctx.Err}
	setting.Allocate, setting.Without = memory.For(ctx), j.behaviourWithout
	return story.Tell(setting, index)
}
