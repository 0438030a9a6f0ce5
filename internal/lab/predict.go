package lab

import (
	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// model is the simulator, set up for one timeline.
type model struct{ world *resolver.World }

func newModel(timeline *keyset.Timeline) *model { return &model{resolver.NewWorld(timeline)} }

// predict returns the model's records for the last link, and the times in which it fails.
func (m *model) predict(links []rig.Link) ([]verdict.Record, []keyset.Span) {
	world, chain := m.world, links[len(links)-1:]
	for len(chain[0].Upstreams) > 0 {
		chain = append([]rig.Link{links[chain[0].Upstreams[0]]}, chain...)
	}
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
		r.Start(env, member.Key, &member.Behaviour)
		r.Run(world.End)
		r.Finish(world.End)
	}
	records := make([]verdict.Record, len(world.Phases))
	resolver.Judge(records, accounts)
	return records, verdict.Spans(accounts[0].Failures)
}

// home returns the root site that the model has a link ask first.
func (m *model) home(link rig.Link) int {
	if link.Site >= 0 {
		return link.Site
	}
	home := 0
	for i, site := range m.world.Sites {
		if site.Share > m.world.Sites[home].Share {
			home = i
		}
	}
	return home
}

// quietRoot is a root that nobody else is asking, as the lab's is.
type quietRoot struct{}

func (quietRoot) Admit(resolver.Lane, int64, uint32) (admission resolver.Admission, openUntil int64) {
	return resolver.Served, keyset.Never
}
