package lab

import (
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

// predict returns the model's records for the last resolver of a chain, and the times in which it fails.
func predict(world *resolver.World, chain []*population.Resolver) ([]verdict.Record, []keyset.Span) {
	var upstream resolver.Upstream
	accounts := make([]resolver.Account, 1)
	for depth, member := range chain {
		env := &resolver.Surroundings{World: world, Network: quietRoot{}, Upstream: upstream, Depth: depth}
		if depth < len(chain)-1 {
			env.History = new(resolver.History)
			upstream = env.History
		} else {
			env.Account = &accounts[0]
		}
		var r resolver.Resolver
		r.Start(env, member.Key, &member.Behaviours[0])
		r.Run(world.End)
		r.Finish(world.End)
	}
	records := make([]verdict.Record, len(world.Phases))
	resolver.Judge(records, accounts)
	return records, verdict.Spans(accounts[0].Failures)
}

// quietRoot is a root that nobody else is asking, as the lab's is.
type quietRoot struct{}

func (quietRoot) Admit(resolver.Lane, int64, uint32) (admission resolver.Admission, openUntil int64) {
	return resolver.Served, keyset.Never
}
