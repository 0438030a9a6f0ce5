package report

import "time"

// Site is the load on one root site during a phase.
type Site struct {
	Name string `json:"name"`
	UDP  Load   `json:"udp"`
	TCP  Load   `json:"tcp"`
}

// Load is the demand on one transport of one site. It counts every query: first tries, retries and floods.
type Load struct {
	// Capacity is the queries served each second, at its lowest in the phase. It is absent for a site without a limit.
	Capacity *int64 `json:"capacity,omitempty"`
	// Needed is a capacity that should have dropped nothing, if every other site had had enough too.
	// NeededAt is when it takes that much.
	Needed   int64     `json:"needed,omitempty"`
	NeededAt time.Time `json:"needed_at,omitzero"`
	// WhenNeeded is present if the capacity at NeededAt is not the lowest.
	WhenNeeded *Moment `json:"when_needed,omitempty"`
	// Threshold is the load that makes a burst at the phase's start. It is at most the capacity.
	Threshold int64 `json:"threshold"`
	// Peak is the queries offered in the busiest second. PeakExact is set if all of them were counted.
	// Otherwise it is an estimate: of that second if there is Busiest, or else perhaps only a mean over hours.
	Peak      int64     `json:"peak"`
	PeakAt    time.Time `json:"peak_at"`
	PeakExact bool      `json:"peak_exact"`
	// Busiest holds the queries offered in each second from BusiestFrom: the part of a burst around the peak.
	Busiest     []int64   `json:"busiest,omitempty"`
	BusiestFrom time.Time `json:"busiest_from,omitzero"`
	// Bursts lists the worst waves of load, in order of time. MoreBursts sums up the others.
	Bursts     []Burst `json:"bursts,omitempty"`
	MoreBursts *Bursts `json:"more_bursts,omitempty"`
	// Offered is all the queries of the phase. For TCP, those are the fallbacks.
	Offered           int64 `json:"offered,omitempty"`
	Dropped           int64 `json:"dropped"`
	OverloadedSeconds int64 `json:"overloaded_seconds"`
	// Sustained is the highest rate of floods, and of the retries of resolvers that fail whatever
	// the root answers. SaturatedSeconds is how long those alone were over the capacity.
	Sustained        int64 `json:"sustained"`
	SaturatedSeconds int64 `json:"saturated_seconds"`
	// Daily holds the queries offered in each 24 hours from the phase's start.
	// DailyServed holds those that were answered, if any were dropped.
	Daily       []int64 `json:"daily"`
	DailyServed []int64 `json:"daily_served,omitempty"`
}

// Moment is what a site could serve at one time. Capacity is absent if it had no limit.
type Moment struct {
	Capacity *int64 `json:"capacity,omitempty"`
}

// CapacityWhenNeeded returns the one to set against Needed, or nil for no limit.
func (l Load) CapacityWhenNeeded() *int64 {
	if l.WhenNeeded != nil {
		return l.WhenNeeded.Capacity
	}
	return l.Capacity
}

// Burst is a stretch in which no quarter of an hour stayed below the threshold.
type Burst struct {
	From    time.Time `json:"from"`
	Seconds int64     `json:"seconds"`
	Peak    int64     `json:"peak"`
	PeakAt  time.Time `json:"peak_at,omitzero"`
	Dropped int64     `json:"dropped"`
}

// Bursts sums up several. Peak and PeakAt are those of the highest.
type Bursts struct {
	Count   int64     `json:"count"`
	Seconds int64     `json:"seconds"`
	Peak    int64     `json:"peak"`
	PeakAt  time.Time `json:"peak_at,omitzero"`
	Dropped int64     `json:"dropped"`
}
