package engine

import (
	"encoding/json"

	"halvard.example/rollcall/report"
)

// solution is what the solver has found for a census. Nobody changes it.
type solution struct {
	// Shares and Loads are indexed by phase.
	Shares []Shares
	Loads  [][]report.Site
	// Clumping is as in an overload.Solution.
	Clumping []bool
}

// A Checkpoint holds what has been solved in a rehearsal, so that another process
// can take it over without counting or solving that again. The zero value holds nothing.
type Checkpoint struct {
	solved *solution
}

// Checkpoint returns what has been solved so far.
func (r *Rehearsal) Checkpoint() Checkpoint { return Checkpoint{r.solved} }

// MarshalBinary encodes the checkpoint for a process of the same Version.
func (c Checkpoint) MarshalBinary() ([]byte, error) { return json.Marshal(c.solved) }

// UnmarshalBinary reads what MarshalBinary wrote.
func (c *Checkpoint) UnmarshalBinary(data []byte) error { return json.Unmarshal(data, &c.solved) }
