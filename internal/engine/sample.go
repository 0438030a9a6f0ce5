package engine

import (
	"slices"

	"halvard.example/rollcall/internal/load"
	"halvard.example/rollcall/internal/model"
)

// A sample of the resolvers shows a storm, or that there is none, for a small part
// of the cost of a pass. It only makes the first guess. No verdict and no figure comes from it.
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
	j, everything := r.job, load.Survey{Bounds: true}
	switch {
	case !j.mayOverload() || j.Shards() < j.large:
		r.orderPass(everything, true, false)
	case j.smallestCapacity() < leastSampledCapacity:
		r.orderPass(everything, false, false) // its verdicts would probably be thrown away
	default:
		r.orderSample(everything)
	}
}

func (r *Rehearsal) orderSample(survey load.Survey) {
	r.order(orders{Units: r.job.Shards(), Pass: &passOrders{Survey: survey, FirstPhase: r.firstPhase, Sample: true}})
}

func (r *Rehearsal) acceptSample(done *passOrders, found *findings) {
	oneIn := r.job.sampleOneIn()
	if done.Survey.Bounds && found.Reading.Series()*oneIn > int64(r.job.roster.Len())*seriesPerResolver*3/4 {
		// The workers may have no room for their logs, and then counting later would take another whole pass.
		r.suspected = r.job.layout.Foresee(found.Reading, oneIn).Clip(r.open())
	}
	layout, everything := r.job.layout.Sampled(oneIn), load.Survey{Bounds: true, Counted: r.suspected}
	if done.Survey.Bounds {
		spikes, _ := layout.Suspects(found.Reading)
		switch spikes = spikes.Clip(r.open()); {
		case r.maySaturate(layout.Background(found.Reading)):
			r.orderPass(everything, false, false) // only a whole pass can tell the pressure
		case spikes.Empty():
			r.orderPass(everything, true, false)
		default:
			r.orderSample(load.Survey{Counted: spikes})
		}
		return
	}

	var likely []wrongSecond
	for lane, seconds := range layout.Busy(found.Reading, done.Survey.Counted) {
		for _, second := range seconds {
			if r.job.world.Capacity(model.Lane(lane)) > 0 {
				likely = append(likely, wrongSecond{model.Lane(lane), int64(second.At), int64(second.Attempts) * oneIn})
			}
		}
	}
	overloaded := slices.ContainsFunc(likely, func(x wrongSecond) bool { return x.attempts > r.job.world.Capacity(x.lane)*3/2 })
	if !overloaded || len(starvedSites(likely)) > 0 {
		r.orderPass(everything, !overloaded, false)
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
		if capacity := r.job.world.Capacity(model.Lane(lane)); capacity > 0 && attempts*r.job.sampleOneIn() > capacity-capacity/10 {
			return true
		}
	}
	return false
}
