package journal

import (
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// Baseline names the phase before the first step.
const Baseline = plan.Baseline

// Inputs is everything that determines a run's verdicts.
type Inputs struct {
	// Plan and Population are the hashes of the plan and of the population's manifest.
	Plan       string `json:"plan"`
	Population string `json:"population"`
	Seed       uint64 `json:"seed"`
	// Model is the version of the model that computes the verdicts.
	Model string `json:"model"`
}

// Run is the state of one rehearsal at one version of the journal.
type Run struct {
	Name string `json:"name"`
	Inputs
	Resolvers int64 `json:"resolvers"`
	Users     int64 `json:"users"`
	// Phases holds the baseline and then one phase for each of the plan's steps, saved or not.
	Phases []Phase `json:"phases"`
	// Saved counts the saved steps, and so is the index of the current phase.
	Saved int `json:"saved"`
	// Target is the phase up to which the journal saves steps by itself, as reports are sealed.
	Target int `json:"target"`
	// Actual marks the record of a real rollover, which advances only by an explicit step.
	Actual bool `json:"actual"`
	// Background runs, such as a sweep's, give way to the others.
	Background bool `json:"background"`
	// Parent is the run from which this one branched.
	Parent    string    `json:"parent,omitempty"`
	CreatedBy string    `json:"created_by"`
	CreatedAt time.Time `json:"created_at"`
	// Epoch counts the claims on the run. Only Coordinator, who made the last, can seal.
	Epoch       uint64 `json:"epoch"`
	Coordinator string `json:"coordinator,omitempty"`
	// Alarm says why the run has stopped for good.
	Alarm string `json:"alarm,omitempty"`
	// Head is the hash of the run's last entry.
	Head string `json:"head"`
	// Version is the version of the journal at which the run last changed.
	Version uint64 `json:"version"`
}

// Phase is what the journal knows of one step and the time until the next.
type Phase struct {
	Step         string `json:"step"`
	Irreversible bool   `json:"irreversible"`
	// Key is the hash of everything that determines the phase's report.
	Key string `json:"key"`
	// Seal is nil until the report for this key is complete.
	Seal *Sealed `json:"seal,omitempty"`
}

// Sealed identifies a complete report.
type Sealed struct {
	// Report is the Hash of the report's JSON.
	Report      string          `json:"report"`
	Digest      string          `json:"digest"`
	Decision    report.Decision `json:"decision"`
	CutoffsHash string          `json:"cutoffs_hash"`
}

// Find returns the index of the phase that a step begins.
func (r Run) Find(step string) (phase int, ok bool) {
	phase = slices.IndexFunc(r.Phases, func(p Phase) bool { return p.Step == step })
	return phase, phase >= 0
}

// FirstUnsealed returns the index of the first phase without a seal, or len(r.Phases).
func (r Run) FirstUnsealed() int {
	if phase := slices.IndexFunc(r.Phases, func(p Phase) bool { return p.Seal == nil }); phase >= 0 {
		return phase
	}
	return len(r.Phases)
}

// Complete reports whether the current phase and all before it are sealed.
func (r Run) Complete() bool { return r.FirstUnsealed() > r.Saved }

// Pending reports whether the run is waiting for a coordinator to seal a report.
func (r Run) Pending() bool { return r.Alarm == "" && !r.Complete() }

// Stopped returns the refusal that an alarm gives to every write, or nil if there is no alarm.
func (r Run) Stopped() error {
	if r.Alarm == "" {
		return nil
	}
	return fault.Refusedf("run %s was stopped by an alarm: %s", r.Name, r.Alarm).
		WithFix("check the workers' hardware and releases, then rehearse under a new name")
}
