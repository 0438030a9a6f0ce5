package link

import (
	"bytes"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
)

// Whole asks one worker for a rehearsal.
type Whole struct{ FirstPhase int }

// Percent is the range that goes with a Whole. It only measures its progress.
var Percent = dispatch.Range{To: 100}

// WholeKey is the Key of a Whole.
func WholeKey(inputs journal.Inputs) string { return journal.Hash(fmt.Append(nil, inputs))[:32] }

// Rehearsed answers a Whole. It is empty if the worker could not do it by itself.
type Rehearsed struct {
	// Phases is a list of report.Phase, as JSON.
	Phases []byte
	Shares []engine.Shares
}

func (r Rehearsed) conflicts(other Rehearsed) bool {
	return r.Phases != nil && other.Phases != nil &&
		(!bytes.Equal(r.Phases, other.Phases) || !slices.EqualFunc(r.Shares, other.Shares, bytes.Equal))
}
