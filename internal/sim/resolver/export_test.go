package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/verdict"
)

// StepAndListen is Step for a resolver without caches. It also tells which site's reply it acted on, if any.
// It goes by the rules' own state, and by nothing that they note for a Counter.
func (r *Resolver) StepAndListen() (site uint8, heeded bool) {
	before := *r
	// A copy that has seen no set shows whether one arrives.
	watch := *r
	watch.seen, watch.Account = NoSet, nil
	watch.entry.counted = false
	watch.Step()

	event := r.Step()
	arrived := watch.seen != NoSet
	site = r.route.Home
	waitedForSite := false
	if event < Fetches && before.Timers.Fetch[event].Stage == Trying {
		site, waitedForSite = r.outcomes[event].site, r.outcomes[event].snag == verdict.RootOutage
	}
	// The replies to one that rejects them all are part of its flood, unless an outage has held them back.
	floods := before.cache.bogus() && r.cache.bogus() && before.life.on && !waitedForSite
	return site, arrived && !floods && r.behaviour.Validation != population.Off
}
