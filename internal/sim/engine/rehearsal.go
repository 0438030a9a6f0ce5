package engine

import (
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/report"
)

// Rehearsal decides, round by round, what must be computed.
//
// It starts from a guess at the overloaded seconds (see sample.go), and tests it
// with a pass over all resolvers (see package load). Where the guess is wrong, a
// settlement finds better cut-offs, and the test is repeated. Everything before
// the first wrong second was right, and that second is right afterwards, so this
// ends. Verdicts count only from a pass under cut-offs that the test accepts.
type Rehearsal struct {
	job        *Job
	firstPhase int
	next       *Task
	err        error
	done       float64

	guess   load.Congestion
	encoded []byte
	// suspected is where the bounds have failed so far, or are expected to. columns is set if they must be finer than usual.
	suspected load.Spans
	columns   []int
	// last is the latest settlement, and unsettled the work for those after it.
	last        *settlement
	unsettled   [][]wrongSecond
	settlements int
	// division is the first half of a pass that holds under the guess, or nil.
	division *division
	// Under the present cut-offs: judged is the pass with verdicts, and busy the seconds above the thresholds.
	judged     *findings
	audit      load.Audit
	busy       load.Busy
	background []load.Rates
	// kept is set if the workers have stored the judged blocks.
	kept bool
}

// Rehearse starts on the phases from firstPhase to the plan's end. It needs the final cut-offs of those before.
func (j *Job) Rehearse(firstPhase int, earlier []Cutoffs) *Rehearsal {
	lanes := j.world.Lanes()
	r := &Rehearsal{job: j, firstPhase: firstPhase, suspected: make(load.Spans, lanes)}
	r.guess, r.err = load.DecodeCongestion(lanes, earlier...)
	r.encoded = r.guess.Encode(keyset.Span{To: j.world.End})
	r.orderFirst()
	return r
}

// smallestCapacity leaves out the lanes that serve nobody, since they need no cut-offs.
func (j *Job) smallestCapacity() int64 {
	smallest := keyset.Unlimited
	for lane := range resolver.Lane(j.world.Lanes()) {
		if capacity := j.world.Capacity(lane); capacity > 0 {
			smallest = min(smallest, capacity)
		}
	}
	return smallest
}

// mayOverload reports whether any lane could conceivably be over its capacity.
func (j *Job) mayOverload() bool {
	const mostAtOnce = 3 * profile.MaxTries // every try of a probe, a client's fetch and a flood
	return j.smallestCapacity() < mostAtOnce*int64(j.roster.Len())
}

// Next returns the next round's task, until the outcome is known.
func (r *Rehearsal) Next() (*Task, bool) { return r.next, r.next != nil }

// Progress returns a rough share of the work done, from 0 to 1, given the share of the next task. It never falls.
func (r *Rehearsal) Progress(ofNext float64) float64 {
	if r.next == nil {
		return 1
	}
	return r.done + (1-r.done)*r.weight()*ofNext
}

// weight guesses the next task's share of the work that is left.
func (r *Rehearsal) weight() float64 {
	switch o := &r.next.orders; {
	case o.Pass != nil && o.Pass.Sample:
		return 0.03
	case o.Pass != nil && o.Pass.Half != wholePass:
		return 0.65
	case o.Pass != nil && o.Pass.Judge:
		return 0.9
	case o.Pass != nil && o.Pass.Survey.Bounds, o.Gather != nil:
		return 0.3
	case o.Step != nil && r.last.steps > 1:
		return 0.002
	}
	return 0.08
}

func (r *Rehearsal) order(o orders) {
	o.Cutoffs = r.encoded
	if d := r.division; d != nil && o.Watched.NotWithin(d.watched).Empty() {
		o.Division = d.key
	}
	r.next = newTask(o)
}

func (r *Rehearsal) orderPass(survey load.Survey, judge, proven bool) {
	if survey.Daily, survey.Columns = judge, r.columns; survey.Counted == nil {
		survey.Counted = make(load.Spans, len(r.suspected))
	}
	r.order(orders{Units: r.job.Shards(), Pass: &passOrders{
		Survey: survey, Judge: judge, FirstPhase: r.firstPhase, Final: proven || !r.job.mayOverload(),
	}})
}

// Accept takes the merged result of the task that Next returned.
func (r *Rehearsal) Accept(result *Result) error {
	if r.err != nil {
		return r.err
	}
	done, found := &r.next.orders, &result.findings
	if whole := r.next.Shards(); whole.To > 0 && !slices.Equal(found.Covered, []Range{whole}) {
		return fmt.Errorf("the result covers positions %v, not %v", found.Covered, whole)
	}
	r.done = r.Progress(1)
	switch {
	case done.Pass != nil && done.Pass.Sample:
		r.acceptSample(done.Pass, found)
	case done.Pass != nil && done.Pass.Half != wholePass:
		r.acceptHalf(done.Pass, found)
	case done.Pass != nil:
		r.acceptPass(done.Pass, found)
	case done.Step != nil:
		r.acceptStep(done.Step, found.Step)
	case done.RollCall:
		r.acceptRollCall(found.Involved)
	case done.Gather != nil:
		return r.acceptGathering(found.Settled)
	default:
		r.next = nil
	}
	return nil
}

func (r *Rehearsal) acceptPass(done *passOrders, found *findings) {
	layout := r.job.layout
	if done.Survey.Bounds {
		first := r.background == nil
		r.background = layout.Background(found.Reading)
		if pressure := layout.Pressure(r.guess.Pressure, r.open().From, r.background); !pressure.Equal(r.guess.Pressure) {
			r.tryPressure(pressure, first && !done.Judge, done.Judge)
			return
		}
	}
	if done.Judge {
		r.judged, r.kept = found, done.Final
	}
	r.busy = r.busy.With(layout.Busy(found.Reading, done.Survey.Counted), done.Survey.Counted)

	// The next pass counts whatever the bounds cannot clear, unless this one has.
	var uncounted load.Spans
	var mayOverload bool
	if done.Survey.Bounds {
		r.audit = found.Audit
		uncounted, mayOverload = layout.Suspects(found.Reading)
		uncounted = uncounted.Clip(r.open()).NotWithin(done.Survey.Counted)
		r.suspected = r.suspected.Union(uncounted)
	}
	switch wrong := r.wrongSeconds(); {
	case !uncounted.Empty():
		// Counting from the workers' logs is cheap. Without them, it may as well bring verdicts.
		judge := r.judged == nil && (!mayOverload || found.Unlogged > r.job.Shards()/4)
		r.orderPass(load.Survey{Counted: uncounted}, judge, !mayOverload && len(wrong) == 0)
	case len(wrong) > 0:
		r.settle(wrong)
	case r.judged == nil:
		r.orderPass(load.Survey{}, true, true)
	case !r.kept:
		r.order(orders{Units: r.job.Shards(), Keep: true})
	default:
		r.next = nil
	}
}

// tryPressure changes the guess. Pressure hardly changes the background load that causes it,
// so the first one found is probably right, and the search for storms can start afresh under it.
func (r *Rehearsal) tryPressure(pressure load.Pressure, afresh, judge bool) {
	if r.guess.Pressure = pressure; afresh {
		r.encoded = r.guess.Encode(keyset.Span{To: r.job.world.End})
		r.orderFirst()
	} else {
		r.testGuess(judge)
	}
}

func (r *Rehearsal) testGuess(judge bool) {
	r.encoded = r.guess.Encode(keyset.Span{To: r.job.world.End})
	r.judged, r.busy = nil, nil
	if d := r.division; d != nil && d.key == r.divisionKey(d.watched) {
		r.orderHalf(secondHalf)
		return
	}
	r.division = nil
	r.orderPass(load.Survey{Bounds: true, Counted: r.suspected}, judge, false)
}

// open is the time that is not sealed already.
func (r *Rehearsal) open() keyset.Span {
	return keyset.Span{From: r.job.phaseStart(r.firstPhase), To: keyset.Never}
}

// Outcome returns the report and the final cut-offs of each phase from the first. Next must have returned false.
func (r *Rehearsal) Outcome() (phases []report.Phase, cutoffs []Cutoffs) {
	j := r.job
	hashes := make([][32]byte, j.Shards())
	for k, tally := range r.judged.Tallies {
		for shard := range hashes {
			hashes[shard] = r.judged.Hashes[shard][k]
		}
		index := r.firstPhase + k
		phase := j.frames[index].Complete(tally, j.roster.Groups())
		phase.Digest, phase.Sites = Digest(hashes), r.sites(index)
		phases, cutoffs = append(phases, phase), append(cutoffs, r.guess.Encode(j.world.Phases[index].Span))
	}
	return phases, cutoffs
}
