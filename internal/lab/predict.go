package lab

import (
	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// model is the simulator, set up for one timeline.
type model struct {
	root *fastforward.Root
	// shares are those of a root that nobody else is asking, as the lab's is.
	shares *load.Shares
}

func newModel(timeline *keyset.Timeline) *model {
	return &model{fastforward.NewRoot(root.NewWorld(timeline)), load.Alone(timeline)}
}

// predict returns the model's records for the last link, and the times in which it fails.
func (m *model) predict(links []rig.Link) ([]verdict.Record, []verdict.Failure) {
	scene := &fastforward.Scene{Root: m.root, Shares: m.shares, Until: m.root.End,
		Cache: func(i int) (*population.Resolver, error) {
			return &population.Resolver{Key: links[i].Key, Behaviours: []population.Behaviour{links[i].Behaviour}}, nil
		}}
	accounts, subject := make([]resolver.Account, 1), &links[len(links)-1]
	player := fastforward.Player{Scene: scene, Account: &accounts[0]}
	_ = player.Play(subject.Key, &subject.Behaviour) // Only a cache that cannot be had would fail it.
	records := make([]verdict.Record, len(m.root.Phases))
	resolver.Judge(records, accounts)
	return records, accounts[0].Failures
}
