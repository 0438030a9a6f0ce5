package resolver

import (
	"testing"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/profile"
)

func TestEachCacheAboveAResolverIsFollowedOnce(t *testing.T) {
	const tiers = 12
	below := func(tier int) population.Behaviour {
		b := population.Behaviour{Profile: new(profile.Profile), Site: population.None}
		if tier < tiers {
			b.Upstreams = []int{2 * tier, 2*tier + 1}
		}
		return b
	}
	visits := 0
	cacheAt := func(index int) (*population.Resolver, error) {
		visits++
		return &population.Resolver{Behaviours: []population.Behaviour{below(index/2 + 1)}}, nil
	}
	_, err := new(unplayed).follow(new(root.World), new(below(0)), cacheAt, map[int]bool{})
	if err != nil || visits != 2*tiers {
		t.Errorf("%d visits: %v", visits, err)
	}
}
