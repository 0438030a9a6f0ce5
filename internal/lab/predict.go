package lab

import (
	"halvard.example/rollcall/internal/model"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/root"
	"halvard.example/rollcall/internal/verdict"
)

// predict returns the model's records for the last resolver of a chain, and the times in which it fails.
func predict(world *model.World, chain []*population.Resolver) ([]verdict.Record, []root.Span) {
	var upstream model.Upstream
	accounts := make([]model.Account, 1)
	for depth, resolver := range chain {
		env := &model.Surroundings{World: world, Network: quietRoot{}, Upstream: upstream, Depth: depth}
		if depth < len(chain)-1 {
			env.History = new(model.History)
			upstream = env.History
		} else {
			env.Account = &accounts[0]
		}
		var r model.Resolver
		r.Start(env, resolver.Key, &resolver.Behaviours[0])
		r.Run(world.End)
		r.Finish(world.End)
	}
	records := make([]verdict.Record, len(world.Phases))
	model.Judge(records, accounts)
	return records, accounts[0].Failures
}

// quietRoot is a root that nobody else is asking, as the lab's is.
type quietRoot struct{}

func (quietRoot) Admit(model.Lane, int64, uint32) (admission model.Admission, openUntil int64) {
	return model.Served, root.Never
}
