package reference

import (
	"context"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

// IsStrainedBefore reports whether a root that answers everything exceeds a rate or its connections before a second.
func IsStrainedBefore(ctx context.Context, t *keyset.Timeline, roster *population.Roster, until int64) (bool, error) {
	s := scheduler{world: root.NewBlindWorld(roster.Timeline())}
	s.root = newRootSites(load.WithoutConnections(s.world.Timeline), roster.Len(), load.Lottery{},
		load.Terms{AmpleUntil: until})
	open, opened := make([]load.Rate, len(t.Sites)), make([][]load.Rate, len(t.Sites))
	strained := false
	s.root.served = func(i int, span keyset.Span, o load.Offered) {
		o.Tries.Add(o.Floods)
		site, lanes := &t.Sites[i], o.Tries.Lanes(load.All)
		for now := span.From; now < min(span.To, until); now++ {
			open[i], opened[i] = open[i]+lanes[keyset.TCP], append(opened[i], lanes[keyset.TCP])
			if int64(len(opened[i])) > site.Idle {
				open[i], opened[i] = open[i]-opened[i][0], opened[i][1:]
			}
			for transport := range keyset.Transports {
				capacity, _ := site.CapacityAt(transport, now)
				strained = strained || lanes[transport].Whole() > capacity || open[i].Whole() > site.Connections
			}
		}
	}
	_, err := s.finish(ctx, t, roster)
	return strained, err
}
