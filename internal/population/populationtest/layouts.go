package populationtest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/plan"
)

// Reshaped returns the case with sites that arrive or change. In some, a site that resolvers name arrives late.
func (c Case) Reshaped(seed uint64) Case {
	p := must.Have(plan.Parse("plan.yaml", []byte(c.Plan)))
	late := must.Have(p.Validated())
	if n := len(p.Sites); seed%3 == 0 && n > 1 {
		last := &late.Sites[n-1]
		late.Sites[0].Share += last.Share
		last.From = new(p.End / 3)
		if valid, err := late.Validated(); err == nil { // It may have had an outage by then.
			p = valid
		}
	}
	c.Plan = string(must.Have(Reshape(p, -p.End/20, seed).YAML()))
	return c
}

// Captured returns the case with another inventory: caches that only the root's traffic shows, and their clients.
func (c Case) Captured(seed uint64) Case {
	g, p := &generator{Rand: rand.New(rand.NewPCG(seed, 1452))}, must.Have(plan.Parse("plan.yaml", []byte(c.Plan)))
	program := func() string { return pick(g, "", "unbound", "bind", "knot", "dnsmasq") }
	const caches = 4
	c.Inventory = "id,source,learned,observed_at,tcp,edns,updates,software,upstream\n"
	for i := range caches {
		c.Inventory += fmt.Sprintf("row%d,traffic,%s,0d,%s,%s,%s,%s,\n", i, strings.Join(p.Initial.Sign, " "),
			pick(g, "true", "true", "false", ""), pick(g, "", "4096", "1232"),
			pick(g, "automatic", "manual"), program())
	}
	for i := range 2 * caches {
		upstream := pick(g, fmt.Sprint("row", g.IntN(caches)), "row0 row1")
		c.Inventory += fmt.Sprintf("row%d,,,,,,,%s,%s\n", caches+i, program(), upstream)
	}
	return c
}

// Reshape returns a plan in which sites arrive, and any settings change, from a moment on.
func Reshape(p *plan.Plan, from int64, seed uint64) *plan.Plan {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 7720)), end: p.End, ttl: p.Zone.DNSKEYTTL}
	rate := int64(1) // One far below the case's own would make a storm without end.
	for _, site := range p.Sites {
		rate = max(rate, *cmp.Or(site.UDPPerSecond, &rate), *cmp.Or(site.TCPPerSecond, &rate))
	}
	for left := 1 + g.IntN(4); left > 0; {
		at := pick(g, from, from+g.Int64N(p.End-from), from+g.Int64N(1+(p.End-from)/4))
		if len(p.Steps) > 0 && g.chance(40) {
			at = max(from, pick(g, p.Steps...).At+pick(g, -1, 0, 0, 1, 5, g.ttl/2))
		}
		next := must.Have(p.Validated())
		if g.chance(45) {
			next.Sites = append(next.Sites, g.arrival(fmt.Sprint("late", len(p.Sites)), at, rate))
		} else {
			site := &next.Sites[g.IntN(len(p.Sites))]
			site.Changes = append(site.Changes, g.siteSettings(at, rate))
			slices.SortFunc(site.Changes, func(a, b plan.Change) int { return int(a.At - b.At) })
		}
		if next, err := next.Validated(); err == nil {
			p, left = next, left-1
		}
	}
	return p
}

func sometimes[T any](g *generator, options ...T) *T {
	if !g.chance(35) {
		return nil
	}
	return new(pick(g, options...))
}

func (g *generator) siteSettings(at, rate int64) plan.Change {
	rates := []int64{0, (rate + 1) / 2, rate, rate, 2 * rate, 10 * rate}
	c := plan.Change{
		At: at, UDPPerSecond: sometimes(g, rates...), TCPPerSecond: sometimes(g, rates...),
		Share:       sometimes[int64](g, 0, input.Whole/10, input.Whole/2, input.Whole),
		Propagation: sometimes(g, 0, 1, minute, g.ttl/2, 3*hour, 2*day), Cookies: sometimes(g, true, false),
		MaxReply: pick(g, 0, 0, 0, 512, 880, 1232, 1400, 4096),
	}
	if g.chance(20) {
		c.TCPConnections, c.TCPIdle = new(rate*pick[int64](g, 30, 60, 500)), pick[int64](g, 0, 5, 30)
	}
	return c
}

func (g *generator) arrival(name string, at, rate int64) plan.Site {
	c := g.siteSettings(at, rate)
	site := plan.Site{
		Name: name, From: &at, Share: pick[int64](g, 0, input.Whole/5, input.Whole/3, input.Whole/2, input.Whole),
		UDPPerSecond: c.UDPPerSecond, TCPPerSecond: c.TCPPerSecond,
		TCPConnections: c.TCPConnections, TCPIdle: c.TCPIdle,
		MaxReply: c.MaxReply, NoCookies: g.chance(30), Propagation: pick(g, 0, 0, 1, minute, g.ttl/2, 3*hour, 2*day),
	}
	trouble := plan.Period{From: at + pick(g, 0, g.Int64N(g.end)), For: pick(g, 5, g.ttl, g.end/8+1)}
	if g.chance(25) {
		site.Outages = []plan.Outage{{From: trouble.From, For: trouble.For, Transport: pick(g, "", "udp", "tcp")}}
	} else if g.chance(20) {
		site.Frozen = []plan.Period{trouble}
	}
	return site
}
