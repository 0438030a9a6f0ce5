package engine

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// Shares is the stored form of one phase's load.Shares. Stored names and routes call it cut-offs.
type Shares = []byte

// Task is one round of a rehearsal. It must be computed exactly once for each of its Shards.
type Task struct {
	shards int
	// shares holds those of each phase up to the last that is to be judged.
	shares []Shares
	// firstPhase is the first that is to be judged.
	firstPhase int
	kind       taskKind
	// unfinished is how many of the last phases have no final shares, so that their records must not be kept.
	unfinished int
	// lottery is the one that the shares are of. Only a census minds whose load it counts.
	lottery load.Lottery
	// byHome is how many of the last phases are also tallied so. The spared homes are left out, unless touched.
	byHome int
	spared homes
	// look is that of a census.
	look census.Look
	// errand, unless nil, is done instead, for positions of its own.
	errand errand
}

type taskKind uint8

// A task gives the records, only the decisions, or a census. The last needs no shares.
const (
	forRecords taskKind = iota
	forDecisions
	forLoad
)

// NewTask returns the round that gives the records from a phase on. Without shares, the root drops nothing.
func (j *Job) NewTask(shares []Shares, firstPhase int) *Task {
	if shares == nil {
		shares = encode(load.NewShares(j.schedule), j.Phases(), keyset.Never)
	}
	return &Task{shards: j.Shards(), shares: shares, firstPhase: firstPhase}
}

func (j *Job) provisionalTask(shares []Shares, lottery load.Lottery) *Task {
	return &Task{shards: j.Shards(), shares: shares, kind: forDecisions, lottery: load.Lottery{Number: lottery.Number}}
}

// Shards returns the positions for which the task must be computed.
func (t *Task) Shards() Range { return Range{To: t.shards} }

// HasTallies reports whether its results are mostly those, and so get smaller when they are merged.
func (t *Task) HasTallies() bool { return t.errand == nil && t.kind != forLoad }

// String names the round, for logs.
func (t *Task) String() string {
	if t.errand != nil {
		return t.errand.String()
	}
	return [...]string{"verdicts", "decisions", "census"}[t.kind]
}

// Result is a task's answer for some positions. The zero value covers none.
type Result struct {
	covered []Range
	// hashes holds each shard's block hashes, and tallies the counts, by phase from the task's first.
	hashes  map[int][][32]byte
	tallies []*judge.Tally
	byHome  map[homeTally]*judge.Tally
	// sheets holds each shard's in a census, and each position's answer in an errand.
	sheets map[int][]byte
}

// Positions counts the positions that the result covers.
func (r *Result) Positions() (n int) {
	for _, covered := range r.covered {
		n += covered.To - covered.From
	}
	return n
}

// ErrOverlap is returned for an attempt to count a position twice.
var ErrOverlap = errors.New("two results cover the same shard")

// Merge adds the same task's result for other positions. It uses up the other.
func (r *Result) Merge(other *Result) error {
	covered := slices.Concat(r.covered, other.covered)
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
	if len(r.covered) == 0 {
		*r = *other
	} else {
		r.add(other)
	}
	r.covered = joined
	return nil
}

func (r *Result) add(other *Result) {
	maps.Copy(r.hashes, other.hashes)
	maps.Copy(r.sheets, other.sheets)
	for key, tally := range other.byHome {
		r.homeTally(key).Merge(tally)
	}
	parallel.For(len(other.tallies), func(phase int) { r.tallies[phase].Merge(other.tallies[phase]) })
}

// Conflicts reports whether two results for the same positions give different answers.
// Two sheets of a census may put the same load in different ways.
func (r *Result) Conflicts(other *Result) bool {
	if !slices.Equal(r.covered, other.covered) || len(r.sheets) > 0 && len(other.sheets) > 0 {
		return false
	}
	ours, err := r.MarshalBinary()
	theirs, otherErr := other.MarshalBinary()
	return err != nil || otherErr != nil || !bytes.Equal(ours, theirs)
}
