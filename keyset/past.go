package keyset

import (
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/plan"
)

// Calendar returns a moment of the plan in seconds since 1970. Draws and the phases of timers are addressed by that
// time, so that they do not depend on where the plan starts.
func (t *Timeline) Calendar(at int64) int64 { return t.Start.Unix() + at }

// MaxPast is how long before its start a plan is simulated at most.
const MaxPast = plan.MaxLength

// mostCycles is how many signing cycles are simulated for their own sake. Each can cost every resolver some events.
const mostCycles = 1000

// BuildFromOrigin returns the timeline on which a plan is simulated, given the population's first date or Never.
// It is that of Build, with a FirstDate and an Origin, and with Sets that reach back to a Prelude before the origin.
func BuildFromOrigin(p *plan.Plan, firstDate int64) (*Timeline, error) {
	p, err := p.Validated()
	if err != nil {
		return nil, err
	}
	zone := &p.Zone
	firstDate = withPublications(p, min(firstDate, firstChange(p)))
	origin := max(min(firstDate, 0), -MaxPast, -plan.MaxKeySets*zone.ResignEvery)
	prelude := min(2*zone.SignatureValidity, mostCycles*zone.ResignEvery) + zone.ResignEvery + zone.DNSKEYTTL
	t, err := buildFrom(p, p.Lookback()+prelude-origin)
	if err != nil {
		return nil, err
	}
	t.FirstDate, t.Origin = firstDate, origin
	t.Prelude = prelude
	for i := range t.Layouts[1:] { // Everybody begins in the first.
		t.Layouts[i].To = max(t.Layouts[i].To, origin)
		t.Layouts[i+1].From = t.Layouts[i].To
	}
	return t, nil
}

// withPublications takes a first date back to each published_since, unless a long time without any date follows that
// before the start. Whoever can learn a key has done so by then, so such a key counts as always published.
func withPublications(p *plan.Plan, first int64) int64 {
	long := min(max(mostCycles*p.Zone.ResignEvery, 90*input.Day, 3*p.Zone.DNSKEYTTL), input.Year)
	for _, since := range slices.Backward(slices.Sorted(maps.Values(p.Initial.PublishedSince))) {
		if since >= min(first, 0)-long {
			first = min(first, since)
		}
	}
	return first
}

// firstChange returns the first moment at which a step, the signer or a site changes anything, or Never.
func firstChange(p *plan.Plan) int64 {
	dates := []int64{Never}
	for _, step := range p.Steps {
		if len(slices.Concat(step.Publish, step.Sign, step.Revoke, step.Remove)) > 0 || step.DNSKEYTTL > 0 {
			dates = append(dates, step.At)
		}
	}
	for _, fault := range p.Zone.Faults {
		dates = append(dates, fault.From)
	}
	for _, site := range p.Sites {
		dates = append(dates, valueOr(site.From, Never))
		for _, outage := range site.Outages {
			dates = append(dates, outage.From)
		}
		for _, frozen := range site.Frozen {
			dates = append(dates, frozen.From)
		}
		for _, change := range site.Changes {
			dates = append(dates, change.At)
		}
	}
	return slices.Min(dates)
}
