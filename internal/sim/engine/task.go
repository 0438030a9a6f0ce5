package engine

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/report"
)

// Cutoffs is the stored form of one phase's cut-offs and pressure: a load.Congestion.
type Cutoffs = []byte

// Task is one round of a rehearsal. It must be computed exactly once for each of its Shards.
type Task struct {
	orders orders
	// encoded is kept because one task goes to many workers.
	encoded func() ([]byte, error)
}

func newTask(o orders) *Task {
	return &Task{orders: o, encoded: sync.OnceValues(func() ([]byte, error) { return encode(nil, &o) })}
}

// orders is a task's content. Exactly one of Pass, RollCall, Gather, Step and Keep is set.
type orders struct {
	Units int
	// Cutoffs is the best guess at all cut-offs so far.
	Cutoffs []byte
	Pass    *passOrders
	// Watched is where a roll call, a gathering or a step looks for better cut-offs, or what divides a pass.
	Watched load.Spans
	// Division names a first half that holds under Cutoffs, and watched all of Watched. It may be zero.
	Division Key
	RollCall bool
	Gather   *gatherOrders
	Step     *stepOrders
	// Keep tells a worker that Cutoffs are final, and with them the blocks computed from them.
	Keep bool
}

// Shards returns the positions for which the task must be computed.
func (t *Task) Shards() Range { return Range{To: t.orders.Units} }

// Result is a task's answer for some positions.
type Result struct{ findings findings }

type findings struct {
	Covered []Range
	// Hashes holds each shard's block hashes, and Tallies the counts, by phase from the task's first.
	Hashes  map[int][][32]byte
	Tallies []*report.Tally
	Reading load.Reading
	Audit   load.Audit
	// Unlogged counts the shards whose attempts were too many to keep.
	Unlogged int
	// Involved answers a roll call, by shard.
	Involved map[int]load.Members
	// Settled holds the cut-offs that a gathering found.
	Settled []byte
	Step    *stepFindings
}

// Positions counts the positions that the result covers.
func (r *Result) Positions() (n int) {
	for _, covered := range r.findings.Covered {
		n += covered.To - covered.From
	}
	return n
}

// ErrOverlap is returned for an attempt to count a position twice.
var ErrOverlap = errors.New("two results cover the same shard")

// Merge adds the same task's result for other positions. It uses up the other.
func (r *Result) Merge(other *Result) error {
	f, o := &r.findings, &other.findings
	covered := slices.Concat(f.Covered, o.Covered)
	slices.SortFunc(covered, func(a, b Range) int { return a.From - b.From })
	joined := covered[:0]
	for _, next := range covered {
		switch last := len(joined) - 1; {
		case last >= 0 && next.From < joined[last].To:
			return fmt.Errorf("%w: position %d", ErrOverlap, next.From)
		case last >= 0 && next.From == joined[last].To:
			joined[last].To = next.To
		default:
			joined = append(joined, next)
		}
	}
	if len(f.Covered) == 0 {
		*f = *o
	} else {
		f.add(o)
	}
	f.Covered = joined
	return nil
}

func (f *findings) add(other *findings) {
	f.Hashes, f.Involved = union(f.Hashes, other.Hashes), union(f.Involved, other.Involved)
	f.Unlogged += other.Unlogged
	if other.Step != nil {
		f.Step.add(other.Step)
	}
	for phase, tally := range other.Tallies {
		f.Tallies[phase].Merge(tally)
	}
	f.Reading.Merge(other.Reading)
	f.Audit.Merge(other.Audit)
}

func union[V any](a, b map[int]V) map[int]V {
	if a == nil {
		return b
	}
	maps.Copy(a, b)
	return a
}

// Conflicts reports whether two results for the same positions give different answers.
func (r *Result) Conflicts(other *Result) bool {
	f, o := &r.findings, &other.findings
	return slices.Equal(f.Covered, o.Covered) &&
		(!maps.EqualFunc(f.Hashes, o.Hashes, slices.Equal) || !slices.EqualFunc(f.Tallies, o.Tallies, (*report.Tally).Equal) ||
			!slices.EqualFunc(f.Audit, o.Audit, slices.Equal) || !bytes.Equal(f.Settled, o.Settled))
}

// String names the round, for logs.
func (t *Task) String() string {
	switch o := &t.orders; {
	case o.Pass != nil && o.Pass.Sample:
		return "sample"
	case o.Pass != nil && o.Pass.Half == firstHalf:
		return "judge the untouched"
	case o.Pass != nil && o.Pass.Half == secondHalf:
		return "judge the touched"
	case o.Pass != nil && o.Pass.Judge:
		return "judge"
	case o.Pass != nil:
		return "survey"
	case o.RollCall:
		return "roll call"
	case o.Gather != nil:
		return "gather"
	case o.Step != nil:
		return "step"
	}
	return "keep"
}
