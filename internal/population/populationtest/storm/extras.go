package storm

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/plan"
)

// Any draws a case of any small kind.
func Any(seed uint64) populationtest.Case {
	switch seed % 16 {
	case 0:
		return Weeks(seed)
	case 1:
		return WithScatteredFleet(Plain(seed), seed)
	case 2, 7, 11:
		return WithChains(New(seed), seed)
	}
	return New(seed)
}

func planOf(c populationtest.Case) *plan.Plan {
	return must.Have(plan.Parse("plan.yaml", []byte(c.Plan)))
}

func withGroups(c populationtest.Case, groups string) populationtest.Case {
	c.Groups = strings.Replace(c.Groups, "groups:\n", "groups:\n"+groups, 1)
	return c
}

// WithScatteredFleet adds resolvers that come into step in parts, each too small for a surge: by births or by cycles
// of restarts, on a grid of round times, with unlike programs, links and TTLs.
func WithScatteredFleet(c populationtest.Case, seed uint64) populationtest.Case {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 49))}
	p := planOf(c)
	grid := min(oneOf(g, p.Zone.DNSKEYTTL, input.Hour, 5*input.Minute), p.End/20/input.Minute*input.Minute)
	cycle, style := grid*g.between(4, 30), g.IntN(4)
	var fleet strings.Builder
	for i := range g.between(20, 150) {
		at := grid * (1 + g.Int64N(p.End/2/grid))
		start := list(fmt.Sprintf("born: %ds", at), fmt.Sprintf("restarts: [{at: %ds}]", at),
			fmt.Sprintf("restarts: [{every: %ds, offset: %ds}]", cycle, at%cycle),
			fmt.Sprintf("restarts: [{every: {uniform: [%ds, %ds]}, offset: %ds}]", cycle, 2*cycle, grid))[style]
		fmt.Fprintf(&fleet, "  - {name: part%d, count: %d, users: 1, software: %s, anchors: [K1, K2], %s%s%s%s}\n",
			i, 1+g.IntN(3), g.software(), start, g.sometimes(40, ", loss: %d%%", g.between(2, 30)),
			g.sometimes(40, ", edns: %d", oneOf(g, 512, 1400, 4096)),
			g.sometimes(40, ", max_ttl: %ds", max(grid/oneOf[int64](g, 1, 2, 3, 4), 5*input.Minute)))
	}
	return withGroups(c, fleet.String())
}

// WithChains adds two tiers of caches, most of which pass queries on to the root, and clients below each tier.
func WithChains(c populationtest.Case, seed uint64) populationtest.Case {
	p := planOf(c)
	g := generator{Rand: rand.New(rand.NewPCG(seed, 59)), ttl: p.Zone.DNSKEYTTL, end: p.End}
	for _, site := range p.Sites {
		g.sites = append(g.sites, site.Name)
	}
	group := func(name string, count int64, software string, upstreams ...string) string {
		text := fmt.Sprintf("  - {name: %s, count: %d, software: %s%s%s%s",
			name, count, g.withAnchors(software), g.restarts(), g.path(), g.clock())
		if len(upstreams) > 0 {
			text += ", upstream: " + oneOf(g, upstreams...) + g.sometimes(40, ", forward_first: true")
		}
		return text + "}\n"
	}
	relay := func() string { return oneOf(g, "dnsmasq", "dnsmasq", g.software()) }
	return withGroups(c, group("top", g.between(1, 6), relay())+
		group("middle", g.between(1, 12), relay(), "top", "top", "[top, top]")+
		group("near", g.between(20, 600), g.software(), "top", "top", "[top, top]")+
		group("far", g.between(20, 600), g.software(), "middle", "middle", "[top, middle]"))
}
