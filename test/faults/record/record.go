// Package record holds what clients sent to a cluster and got back, and checks it against the
// promises of docs/promises.md. It knows the product only from its documents, and imports none of it.
package record

import (
	"fmt"
	"time"
)

// Kind is what a client asked for.
type Kind string

// The four writes are named after their commands, and so are the three reads.
const (
	Rehearse Kind = "rehearse"
	Step     Kind = "step"
	Amend    Kind = "amend"
	Branch   Kind = "branch"

	ReadJournal  Kind = "journal"
	ReadReport   Kind = "report"
	ReadVerdicts Kind = "verdicts"
)

// Outcome is what a client may conclude from an answer.
type Outcome string

// A fault may make any outcome Unknown. It never excuses Broken.
const (
	Done    Outcome = "done"
	Refused Outcome = "refused" // exit code 2 or 3: nothing was saved
	Unknown Outcome = "unknown" // exit code 4, a lost connection or a killed client
	Broken  Outcome = "broken"  // an internal error, or an answer that cannot be read
)

// Keep stands for the plan or population that an amendment leaves as it is.
const Keep = -1

// Inputs determine a run's reports. Plan and Population number the variants of a Script.
type Inputs struct {
	Plan, Population int
	Seed             uint64
}

// Call is one request and its answer.
type Call struct {
	Client string
	Actor  string `json:",omitempty"` // the name in the client's certificate
	Kind   Kind
	Run    string
	Parent string `json:",omitempty"` // of a branch
	Phase  int    // the step to take, branch at or rehearse through, or the phase to export
	Inputs Inputs
	Note   string `json:",omitempty"` // unique, so it leads from a journal entry back to its call

	Sent, Answered time.Duration
	Outcome        Outcome
	Message        string   `json:",omitempty"`
	Journal        *Journal `json:",omitempty"`
	Report         *Report  `json:",omitempty"`
	Export         *Export  `json:",omitempty"`
}

func (c *Call) String() string {
	return fmt.Sprintf("%s's %s of %s (phase %d, note %q, %.3f s to %.3f s, %s %s)",
		c.Client, c.Kind, c.Run, c.Phase, c.Note, c.Sent.Seconds(), c.Answered.Seconds(), c.Outcome, c.Message)
}

// Script describes the variants of one plan that the clients choose from.
type Script struct {
	Phases       []string // baseline, then the steps
	Irreversible []bool   // for each phase, whether its step revokes or destroys a key
	Moved        []int    // for each variant, the one step whose date it changes, or 0
}

// Last returns the number of the last step.
func (s Script) Last() int { return len(s.Phases) - 1 }

// agree reports whether two variants have the same first steps.
func (s Script) agree(a, b, steps int) bool {
	untouched := func(variant int) bool { return s.Moved[variant] == 0 || s.Moved[variant] > steps }
	return a == b || untouched(a) && untouched(b)
}

// Truth gives the answers of runs that met no fault.
type Truth interface {
	// Identify finds the variants behind the hashes in a journal entry.
	Identify(planHash, populationHash string) (plan, population int, ok bool)
	Report(Inputs) *Report
	Export(in Inputs, phase int) *Export
}

// Promise names what a violation breaks.
type Promise string

// The first four are the numbered promises.
const (
	Saved     Promise = "saved steps stay, in order"
	Identical Promise = "identical verdicts"
	Counted   Promise = "each resolver counts once"
	Gated     Promise = "irreversible steps wait"
	OneChain  Promise = "one history"
	OnlyTime  Promise = "a fault costs only time"
)

// Violation is one broken promise.
type Violation struct {
	Promise Promise
	Detail  string
}

func (v Violation) String() string { return fmt.Sprintf("%s: %s", v.Promise, v.Detail) }
