// Package records reads a run's per-resolver records, shard by shard.
//
// A run of 2 million resolvers is a few megabytes of verdict blocks for each
// phase, but hundreds once ids and owners are spelled out. So readers hold the
// blocks, and spell out only the few shards that are in flight.
package records

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/gate"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/verdictblock"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// A Run is one run as it stood at one moment.
type Run struct {
	Choice
	Job *engine.Job
	// MostUsers is set for the gate, where a source counts with the users that it has lost: see gate.MostUsers.
	MostUsers map[string]int64

	// blocks returns those of a phase that has a report.
	blocks func(ctx context.Context, phase int) ([][]byte, error)
	blobs  jobs.Blobs
	// service is nil at a coordinator, whose readers ask for no Shares.
	service service.Service
}

// Steps returns the names of the phases that have begun.
func (r *Run) Steps() []string {
	var steps []string
	for _, phase := range r.Phases[:r.Saved+1] {
		steps = append(steps, phase.Step)
	}
	return steps
}

// StepsWithForecast is Steps, and those of a real rollover's forecast.
func (r *Run) StepsWithForecast() []string {
	steps := r.Steps()
	for i := len(steps); r.Forecasts && i < len(r.Phases); i++ {
		steps = append(steps, r.Phases[i].Step)
	}
	return steps
}

// Sealed reports whether a phase's records have been computed.
func (r *Run) Sealed(phase int) bool { return r.Phases[phase].Seal != nil }

// Select returns the numbers of the phase with the given name, or of all phases if it is empty.
func (r *Run) Select(step string) ([]int, error) {
	var phases []int
	for i, name := range r.Steps() {
		if step == "" || step == name {
			phases = append(phases, i)
		}
	}
	if _, planned := r.Find(step); planned && len(phases) == 0 {
		return nil, fault.BadInputf("run %s has not reached the step %s", r.Name, step).
			WithFix("its last phase so far is %s", r.Phases[r.Saved].Step)
	}
	if len(phases) == 0 {
		return nil, input.Unknown("phase", step, r.Steps())
	}
	return phases, nil
}

// SelectWithForecast is Select for a reader of a real rollover's forecast too.
func (r *Run) SelectWithForecast(step string) ([]int, error) {
	if !r.Forecasts {
		return r.Select(step)
	}
	if number, planned := r.Find(step); planned {
		return []int{number}, nil
	}
	if step != "" {
		return nil, input.Unknown("phase", step, r.StepsWithForecast())
	}
	phases := make([]int, len(r.Phases))
	for number := range phases {
		phases[number] = number
	}
	return phases, nil
}

// A Phase holds one phase's records. It is safe for concurrent use.
type Phase struct {
	Step string
	// Forecast is set if a real rollover has yet to take its step.
	Forecast bool

	run    *Run
	number int
	blocks [][]byte
	// packed is set if the blocks are compressed, as they are where memory is short.
	packed bool
	// failures has each shard's, once Culprit has looked for a cache there.
	failures []shardFailures
}

// End returns the second at which the phase is over.
func (p *Phase) End() int64 { return p.run.Job.Timeline().Phases[p.number].To }

// NextSigners returns the keys that go on signing when the plan next drops a signer, if they are published by now.
func (p *Phase) NextSigners() keyset.Keys { return p.run.Job.Timeline().Phases[p.number].NextSigners }

// PhasesAtOnce is how many phases are fetched side by side. Each passes through three nodes, one after the other.
func (c *Choice) PhasesAtOnce() int { return c.roomForPhases(8) }

// roomForPhases returns how many phases' blocks are affordable as they come, up to most.
func (c *Choice) roomForPhases(most int) int {
	const bytesPerResolver = 8
	return parallel.Affordable(c.Resolvers*bytesPerResolver, most)
}

// Fetch returns the records of some phases. Those of an incomplete phase are all not-computed.
func (r *Run) Fetch(ctx context.Context, numbers []int) ([]*Phase, error) {
	phases := make([]*Phase, len(numbers))
	err := parallel.Limited(ctx, len(numbers), r.PhasesAtOnce(), func(ctx context.Context, i int) (err error) {
		phases[i], err = r.fetch(ctx, numbers[i])
		return err
	})
	return phases, err
}

// FetchWithRows is Fetch for a reader who will go through the inventory too. That is fetched during the wait.
func (r *Run) FetchWithRows(ctx context.Context, numbers []int) ([]*Phase, error) {
	if chunks, ok := r.blobs.(*chunkReader); ok {
		var fetched atomic.Bool
		defer fetched.Store(true)
		go chunks.fetchUntil(ctx, &fetched)
	}
	return r.Fetch(ctx, numbers)
}

// Stream sends the records of some phases in order, and fetches a few at a time.
func (r *Run) Stream(ctx context.Context, numbers []int, to chan<- *Phase) error {
	for some := range slices.Chunk(numbers, r.PhasesAtOnce()) {
		phases, err := r.Fetch(ctx, some)
		if err != nil {
			return err
		}
		for _, phase := range phases {
			select {
			case to <- phase:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

func (r *Run) fetch(ctx context.Context, number int) (*Phase, error) {
	phase := &Phase{Step: r.Phases[number].Step, Forecast: number > r.Saved, run: r, number: number}
	phase.failures = make([]shardFailures, r.Job.Shards())
	if r.Phases[number].Latest() == nil {
		phase.blocks = make([][]byte, r.Job.Shards())
		return phase, nil
	}
	var err error
	phase.blocks, err = r.blocks(ctx, number)
	phase.packed = r.roomForPhases(len(r.Phases)) < len(r.Phases)
	if phase.packed {
		phase.blocks = pack(phase.blocks)
	}
	return phase, err
}

func pack(blocks [][]byte) [][]byte {
	packed := make([][]byte, len(blocks))
	var room []byte
	for i, block := range blocks {
		room = s2.EncodeBetter(room[:cap(room)], block)
		packed[i] = slices.Clone(room)
	}
	return packed
}

// Records returns one record for each resolver of a shard.
func (p *Phase) Records(shard *population.Shard) ([]verdict.Record, error) {
	return p.RecordsOf(nil, p.run.Job.Roster().ShardOf(shard.First))
}

// RecordsOf is Records by the shard's number, for a caller that has an earlier result to reuse. Records are far
// cheaper than an inventory's shard, so a reader can tell from them whether it needs that.
func (p *Phase) RecordsOf(room []verdict.Record, number int) ([]verdict.Record, error) {
	first, end := p.run.Span(number)
	block := p.blocks[number]
	if block == nil {
		return slices.Repeat([]verdict.Record{{Cause: verdict.NotComputed}}, end-first), nil
	}
	if p.packed {
		var err error
		block, err = s2.Decode(nil, block)
		if err != nil {
			return nil, err
		}
	}
	records := slices.Grow(room[:0], end-first)[:end-first]
	return records, verdictblock.Read(block, p.run.Job.Timeline().Keys, records)
}

// Span returns the index of a shard's first resolver, and that after its last.
func (r *Run) Span(number int) (first, end int) { return r.Job.Roster().Extent(number) }

// SameAs reports whether a shard has the very same records in a phase of another run of the same population.
func (p *Phase) SameAs(other *Phase, number int) bool {
	return p.run.Population == other.run.Population && bytes.Equal(p.blocks[number], other.blocks[number])
}

// PlayedUntil returns when the play of overload ended, if that is before the end of one of some phases.
func (r *Run) PlayedUntil(ctx context.Context, numbers []int) (time.Time, error) {
	for _, number := range slices.Backward(numbers) { // Every later phase has the same.
		if sealed := r.Phases[number].Latest(); sealed != nil {
			p, err := r.ReportOf(ctx, sealed)
			return p.PlayedUntil, err
		}
	}
	return time.Time{}, nil
}

// Report returns a phase's sealed report.
func (r *Run) Report(ctx context.Context, phase int) (report.Phase, error) {
	return r.ReportOf(ctx, r.Phases[phase].Seal)
}

// ReportOf returns the report that any seal or forecast names.
func (r *Run) ReportOf(ctx context.Context, seal *journal.Sealed) (report.Phase, error) {
	return r.sealedReport(ctx, seal.Report)
}

// Margin returns the gate's, as far as a command can know it.
func (r *Run) Margin(ctx context.Context) (gate.Margin, error) {
	terms, err := gate.TermsOf(ctx, r.service, r.Whole)
	if err != nil {
		return gate.Margin{}, err
	}
	return terms.Margin(ctx, r.sealedReport, r.Whole)
}

func (r *Run) sealedReport(ctx context.Context, hash string) (sealed report.Phase, _ error) {
	encoded, err := r.blobs.Blob(ctx, hash)
	if err == nil {
		err = json.Unmarshal(encoded, &sealed)
	}
	return sealed, err
}

// A Resolver is what the population says about one resolver, whatever the phase.
type Resolver struct {
	ID    string `json:"resolver" parquet:"resolver"`
	Group string `json:"group" parquet:"group,dict"`
	Owner string `json:"owner" parquet:"owner,dict"`
	Users int64  `json:"users" parquet:"users"`
}

// Describe returns the i-th resolver of one of the run's shards.
func (r *Run) Describe(shard *population.Shard, i int) Resolver {
	var id [64]byte
	return Resolver{
		ID:    string(shard.AppendID(id[:0], i)),
		Group: r.Job.Roster().Groups()[shard.Group(i)],
		Owner: strings.Clone(shard.Owner(i)),
		Users: shard.Users(i),
	}
}

// Group returns the number of the group with the given name.
func (r *Run) Group(name string) (int, error) {
	groups := r.Job.Roster().Groups()
	number := slices.Index(groups, name)
	if number < 0 {
		number = slices.IndexFunc(groups, func(group string) bool { return population.SameLabel(group, name) })
	}
	if number < 0 {
		return 0, input.Unknown("group", name, groups)
	}
	return number, nil
}
