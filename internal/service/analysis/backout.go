package analysis

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/records"
	"halvard.example/rollcall/plan"
)

// backOutStep is the id of the step that both of a back-out's branches take instead of the irreversible one.
const backOutStep = "back-out"

// BackOutQuery says which back-outs to try.
type BackOutQuery struct {
	// Before is the only step to back out before. Empty means each irreversible step that the run has come to.
	Before string
	// After is the seconds from the back-out to the moment at which resolvers are compared.
	After int64
	// Examples is how many resolvers to name.
	Examples int
}

// A BackOut is the effect of returning to the earlier signers instead of taking a step.
//
// It is measured against holding, which is to take no step at all: only then is
// every difference the back-out's own doing. Both are branches of the run.
type BackOut struct {
	Before string    `json:"before"`
	At     time.Time `json:"at"`
	// Impossible, if not empty, says why there is no way back. The other fields are then empty.
	Impossible string `json:"impossible,omitempty"`
	// Signers are the keys that would sign again.
	Signers    []string  `json:"signers,omitempty"`
	MeasuredAt time.Time `json:"measured_at,omitzero"`
	HoldRun    string    `json:"hold_run,omitempty"`
	BackOutRun string    `json:"back_out_run,omitempty"`
	// Effect compares who is failing at MeasuredAt.
	Effect *PhaseDiff `json:"effect,omitempty"`
}

// BackOuts tries a back-out from each safe point of a run. It adds two branches for each, and leaves the run as it is.
func BackOuts(ctx context.Context, svc service.Service, run *records.Run, query BackOutQuery) ([]BackOut, error) {
	steps, err := backOutSteps(run, query.Before)
	if err != nil {
		return nil, err
	}
	results := []BackOut{}
	for _, step := range steps {
		result, err := tryBackOut(ctx, svc, run, step, query)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return results, nil
}

// backOutSteps returns the positions in the plan of the steps to back out before.
func backOutSteps(run *records.Run, only string) ([]int, error) {
	var steps []int
	var reached []string
	planned := run.Job.Plan().Steps
	for i, step := range planned[:min(run.Saved+1, len(planned))] {
		reached = append(reached, step.ID)
		if step.ID == only || only == "" && step.Irreversible() {
			steps = append(steps, i)
		}
	}
	if only != "" && len(steps) == 0 {
		return nil, fault.BadInputf("%s is not a step that run %s has come to", input.Quote(only), run.Name).
			WithFix("use one of %s", strings.Join(reached, ", "))
	}
	return steps, nil
}

func tryBackOut(ctx context.Context, svc service.Service, run *records.Run, position int, query BackOutQuery) (BackOut, error) {
	p := run.Job.Plan()
	planned := p.Steps[position]
	result := BackOut{Before: planned.ID, At: p.Time(planned.At)}
	hold := plan.Step{ID: backOutStep, At: planned.At}
	for p.StepIndex(hold.ID) >= 0 {
		hold.ID += "-again"
	}
	back, impossible := wayBack(p, position, hold)
	if impossible != "" {
		result.Impossible = impossible
		return result, nil
	}
	held, err := branchInstead(ctx, svc, run, position, hold, query.After, "hold")
	if err != nil {
		return result, err
	}
	backedOut, err := branchInstead(ctx, svc, run, position, back, query.After, "back-out")
	if err != nil {
		return result, err
	}
	diff, err := Compare(ctx, held, backedOut, DiffQuery{Phase: hold.ID, AtEnd: true, Examples: query.Examples})
	if err != nil {
		return result, err
	}
	result.Signers, result.MeasuredAt = back.Sign, p.Time(planned.At+query.After)
	result.HoldRun, result.BackOutRun, result.Effect = held.Name, backedOut.Name, diff.Phases[0]
	return result, nil
}

// wayBack fills in the step that undoes the last change of signers before a position in the plan, or says why none can.
func wayBack(p *plan.Plan, position int, step plan.Step) (back plan.Step, impossible string) {
	states := p.States()
	now := states[position]
	for _, state := range slices.Backward(states[:position]) {
		if !slices.Equal(state.Signers, now.Signers) && len(state.Signers) > 0 {
			step.Sign = state.Signers
			break
		}
	}
	if step.Sign == nil {
		return step, "the signers have not changed yet"
	}
	for _, key := range step.Sign {
		for _, earlier := range p.Steps[:position] {
			if slices.Contains(earlier.Revoke, key) {
				return step, fmt.Sprintf("%s was revoked in the step %s", key, earlier.ID)
			}
			if slices.Contains(earlier.Destroy, key) {
				return step, fmt.Sprintf("%s was destroyed in the step %s", key, earlier.ID)
			}
		}
		if !slices.Contains(now.Published, key) {
			step.Publish = append(step.Publish, key)
		}
	}
	return step, ""
}

// branchInstead rehearses a branch that takes the given step at a position in the plan, and ends a while after it.
// The name follows from the inputs, so asking again finds the branch already computed.
func branchInstead(
	ctx context.Context, svc service.Service, run *records.Run, position int, step plan.Step, after int64, label string,
) (*records.Run, error) {
	p := *run.Job.Plan()
	at := p.Steps[position].ID
	p.Steps, p.End = append(slices.Clone(p.Steps[:position]), step), step.At+after
	document, err := json.Marshal(&p)
	if err != nil {
		return nil, err
	}
	inputs := sha256.Sum256(fmt.Append(document, run.Name, run.Inputs))
	branch, err := svc.Branch(ctx, service.BranchRequest{
		Run: run.Name, At: at, Name: fmt.Sprintf("%s-%x", label, inputs[:5]), Plan: document, Rehearse: true, Background: true,
	})
	if err != nil {
		return nil, err
	}
	if branch, err = service.Await(ctx, svc, branch, service.Wait{}); err != nil {
		return nil, err
	}
	return records.Open(ctx, svc, branch)
}
