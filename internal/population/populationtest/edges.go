package populationtest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/verdict"
)

// OnEdge returns the case with sites that are seldom far apart or short, and with caches in tiers whose clocks are near
// the margins of the signatures.
func (c Case) OnEdge(seed uint64) Case {
	g, p := &generator{Rand: rand.New(rand.NewPCG(seed, 4034))}, must.Have(plan.Parse("plan.yaml", []byte(c.Plan)))
	zone := &p.Zone
	zone.DNSKEYTTL = max(zone.DNSKEYTTL, p.End/200) // That keeps the plain scheduler quick.
	if g.chance(40) {
		zone.SignatureValidity = zone.ResignEvery + zone.DNSKEYTTL + pick(g, minute, 30*minute, 5*hour, 2*day)
	}
	for i := range p.Sites {
		site := &p.Sites[i]
		site.Propagation = pick(g, 0, 1, minute, 5*minute, 10*minute, site.Propagation)
		site.UDPPerSecond, site.TCPPerSecond = nil, nil
		site.Changes = nil
		if g.chance(70) {
			site.Frozen = nil
		}
	}
	c.Plan = string(must.Have(must.Have(p.Validated()).YAML()))

	margin := zone.SignatureValidity - zone.ResignEvery
	offset := func() string {
		near := pick(g, margin, margin, margin-zone.DNSKEYTTL, -zone.InceptionOffset, 0)
		return input.FormatDuration(near + pick[int64](g, -1, 1)*g.Int64N(pick(g, 10*minute, 3*hour, 2*day)))
	}
	var text strings.Builder
	for i := range 16 {
		fields := g.maybe(45, "clock_offset", offset()) + g.maybe(20, "clock_drift_ppm", fmt.Sprint(g.IntN(1800)-900)) +
			g.maybe(70, "anchors", "[K1, K2]") + g.maybe(8, "tcp", "false") + g.maybe(8, "validation", "off") +
			g.maybe(20, "restarts", pick(g, "[{mean_gap: 9d}]", "[{every: 7d}]"))
		if i > 1 {
			cache := func() string { return fmt.Sprint("edge", g.IntN(min(i, 6))) }
			fields += g.maybe(70, "upstream", pick(g, cache(), cache(), g.some(2, cache)))
		}
		fmt.Fprintf(&text, "  - {name: edge%d, count: 1, software: %s%s}\n", i, pick(g, profile.Names()...), fields)
	}
	c.Groups = strings.Replace(c.Groups, "\ngroups:\n", "\ngroups:\n"+text.String(), 1)
	return c
}

// Unwise returns the case with any valid actions in its steps, such as revoking the last signer, and with limits
// that except some causes.
func (c Case) Unwise(seed uint64) Case {
	g, p := &generator{Rand: rand.New(rand.NewPCG(seed, 5))}, must.Have(plan.Parse("plan.yaml", []byte(c.Plan)))
	limits := "{users_failing: " + pick(g, "0%", "1%", "60%") + ", except: " + g.some(3, func() string {
		for {
			if cause := verdict.Cause(g.IntN(int(verdict.Causes))); cause.IsFailure() {
				return pick(g, cause, cause, verdict.StaleAnchor).String()
			}
		}
	}) + "}"
	p.Limits = nil
	p = must.Have(plan.Parse("plan.yaml", append(must.Have(p.YAML()), "limits: "+limits+"\n"...)))
	for tries, left := 0, 1+g.IntN(3); left > 0 && tries < 100 && len(p.Steps) > 0; tries++ {
		next, i := must.Have(p.Validated()), g.IntN(len(p.Steps))
		step, keys := &next.Steps[i], []string{pick(g, p.KeyNames()...)}
		if g.chance(50) {
			keys = slices.Clone(p.States()[i].Signers)
		}
		if g.chance(50) {
			*step = plan.Step{ID: step.ID, At: step.At}
		}
		*pick(g, &step.Revoke, &step.Revoke, &step.Sign, &step.Publish, &step.Remove, &step.Compromise) = keys
		for k := i + 1; k <= len(next.Steps); k++ { // Later steps that no longer fit become checkpoints.
			if valid, err := next.Validated(); err == nil {
				p, left = valid, left-1
				break
			}
			if k < len(next.Steps) {
				next.Steps[k] = plan.Step{ID: next.Steps[k].ID, At: next.Steps[k].At}
			}
		}
	}
	c.Plan = string(must.Have(p.YAML()))
	return c
}
