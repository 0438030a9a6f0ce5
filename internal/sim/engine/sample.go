package engine

import (
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
)

// A sample of the resolvers shows a storm, or that there is none, for a small part
// of the cost of a pass, and how finely that pass must measure. It only makes the
// first guess. No verdict and no figure comes from it.
const (
	leastOneIn = 16
	// leastSampledCapacity is the smallest whose overload stands out from a sample's noise.
	leastSampledCapacity = 12 * leastOneIn
)

// sampleOneIn thins the sample of a large population, as far as the smallest capacity allows.
func (j *Job) sampleOneIn() int64 {
	const enoughResolvers, enoughCapacity = 125_000, 18
	return max(min(int64(j.roster.Len())/enoughResolvers, j.smallestCapacity()/enoughCapacity), leastOneIn)
}

// orderFirst orders a rehearsal's first round.
func (r *Rehearsal) orderFirst() {
	j, everything := r.job, r.everything()
	switch {
	case j.Shards() < j.large:
		r.orderPass(everything, true, false)
	case !r.smallLanes().Empty():
		r.orderDivision(r.smallLanes())
	case j.smallestCapacity() < leastSampledCapacity:
		r.orderPass(everything, false, false) // its verdicts would probably be thrown away
	default:
		r.orderSample(everything)
	}
}

func (r *Rehearsal) orderSample(survey load.Survey) {
	r.order(orders{Units: r.job.Shards(), Pass: &passOrders{Survey: survey, FirstPhase: r.firstPhase, Sample: true}})
}

// playSample keeps an account, which nobody reads, so that series end where they will in a pass with verdicts.
func (p *player) playSample() {
	if len(p.accounts) == 0 {
		p.accounts = append(p.accounts, resolver.Account{})
	}
	if addsLoad(&p.drawn) {
		p.playBehaviour(0, &p.accounts[0])
	}
}

func (r *Rehearsal) acceptSample(done *passOrders, found *findings) {
	if done.Survey.Bounds {
		r.acceptSampledBounds(found.Reading)
	} else {
		r.acceptSampledSpikes(found.Reading, done.Survey.Counted)
	}
}

// everything is the survey that tests a guess.
func (r *Rehearsal) everything() load.Survey { return load.Survey{Bounds: true, Counted: r.suspected} }

func (r *Rehearsal) acceptSampledBounds(sample load.Reading) {
	j, oneIn := r.job, r.job.sampleOneIn()
	layout := j.layout.Sampled(oneIn)
	// If the workers have no room for their logs, any doubt that a pass leaves will cost another whole pass.
	crowded, refined := sample.Series()*oneIn > int64(j.roster.Len())*seriesPerResolver*3/4, false
	if crowded {
		if finer := j.layout.Refine(sample, oneIn); finer != nil {
			r.columns, refined = finer, true
		}
	}
	switch {
	case r.background == nil && r.maySaturate(layout.Background(sample)):
		r.orderPass(r.everything(), false, false) // only a whole pass can tell the pressure
		return
	case refined:
		r.orderSample(load.Survey{Bounds: true, NoBackground: true, Columns: r.columns})
		return
	}
	r.countAhead(sample, crowded)
	spikes, _ := layout.Suspects(sample)
	if spikes = spikes.Clip(r.open()); spikes.Empty() {
		r.orderPass(r.everything(), true, false)
	} else {
		r.orderSample(load.Survey{Counted: spikes})
	}
}

// countAhead has the first pass count the seconds that its bounds will probably not clear.
// With logs that only saves a round, so it is done only where it costs next to nothing.
func (r *Rehearsal) countAhead(sample load.Reading, crowded bool) {
	const narrow, wide, cheap = 15 * 60, 6 * 3600, 24 * 3600
	layout, oneIn := r.job.layout, r.job.sampleOneIn()
	if crowded {
		r.suspected = layout.Foresee(sample, oneIn, wide).Clip(r.open())
	} else if foreseen := layout.Foresee(sample, oneIn, narrow).Clip(r.open()); foreseen.Seconds() <= cheap {
		r.suspected = foreseen
	}
}

func (r *Rehearsal) acceptSampledSpikes(sample load.Reading, spikes load.Spans) {
	oneIn := r.job.sampleOneIn()
	var likely []wrongSecond
	for lane, seconds := range r.job.layout.Sampled(oneIn).Busy(sample, spikes) {
		for _, second := range seconds {
			if r.job.world.Capacity(resolver.Lane(lane)) > 0 {
				likely = append(likely, wrongSecond{resolver.Lane(lane), int64(second.At), int64(second.Attempts) * oneIn})
			}
		}
	}
	overloaded := slices.ContainsFunc(likely, func(x wrongSecond) bool { return x.attempts > r.job.world.Capacity(x.lane)*3/2 })
	if !overloaded || len(starvedSites(likely)) > 0 {
		r.orderPass(r.everything(), !overloaded, false)
		return
	}
	r.settle(likely)
}

// maySaturate reports whether a sample's background load, scaled up, comes near any lane's capacity.
func (r *Rehearsal) maySaturate(background []load.Rates) bool {
	open := r.open()
	open.To = r.job.world.End
	for lane, rates := range background {
		attempts, _ := rates.Highest(open)
		if capacity := r.job.world.Capacity(resolver.Lane(lane)); capacity > 0 && attempts*r.job.sampleOneIn() > capacity-capacity/10 {
			return true
		}
	}
	return false
}
