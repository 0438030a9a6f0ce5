package engine

import (
	"encoding/json"
	"maps"

	"halvard.example/rollcall/report"
)

// solution is what the solver has found for one census. Nobody changes it.
type solution struct {
	// Shares and Loads are indexed by phase.
	Shares      []Shares
	Loads       [][]report.Site
	Unconfirmed []report.Unconfirmed
}

// A Checkpoint holds all that has been solved in a rehearsal and its retrials, so that another process
// can take it over without counting or solving that again. The zero value holds nothing.
type Checkpoint struct {
	byCandidate map[int]solution
}

// Checkpoint returns what has been solved so far. It stays as it is when the rehearsal goes on.
func (r *Rehearsal) Checkpoint() Checkpoint { return Checkpoint{maps.Clone(r.first.solved)} }

// MarshalBinary encodes the checkpoint for a process of the same Version.
func (c Checkpoint) MarshalBinary() ([]byte, error) { return json.Marshal(c.byCandidate) }

// UnmarshalBinary reads what MarshalBinary wrote.
func (c *Checkpoint) UnmarshalBinary(data []byte) error { return json.Unmarshal(data, &c.byCandidate) }
