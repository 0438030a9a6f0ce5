package engine_test

import (
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

// futures change what a plan does from a moment on, as an amendment may.
var futures = map[string]func(p *plan.Plan, at int64){
	"the signer stops": func(p *plan.Plan, at int64) {
		p.Zone.Faults = append(p.Zone.Faults, plan.Fault{
			Period: plan.Period{From: at, For: 20 * input.Day}, Kind: plan.SignerStopped,
		})
	},
	"signatures are bad": func(p *plan.Plan, at int64) {
		p.Zone.Faults = append(p.Zone.Faults, plan.Fault{
			Period: plan.Period{From: at, For: input.Day}, Kind: plan.BadSignatures,
		})
	},
	"a site goes out": func(p *plan.Plan, at int64) {
		p.Sites[0].Outages = append(p.Sites[0].Outages, plan.Outage{From: at, For: input.Day})
	},
	"a site freezes": func(p *plan.Plan, at int64) {
		p.Sites[0].Frozen = append(p.Sites[0].Frozen, plan.Period{From: at, For: 20 * input.Day})
	},
	"a site is starved":  func(p *plan.Plan, at int64) { changeCapacity(&p.Sites[0], at, 0) },
	"a site is enlarged": func(p *plan.Plan, at int64) { changeCapacity(&p.Sites[0], at, 1000) },
	"outages end": func(p *plan.Plan, at int64) {
		for i := range p.Sites {
			for k, outage := range p.Sites[i].Outages {
				if outage.From < at {
					p.Sites[i].Outages[k].For = min(outage.For, at-outage.From)
				}
			}
		}
	},
	"the zone's algorithm changes": func(p *plan.Plan, at int64) {
		p.Zone.ZSK[0].Until = &at
		p.Zone.ZSK = append(p.Zone.ZSK, plan.Series{Algorithm: 16, From: &at})
	},
	"a step publishes a key more": func(p *plan.Plan, at int64) {
		step := &p.Steps[slices.IndexFunc(p.Steps, func(s plan.Step) bool { return s.At == at })]
		p.Keys["A"], step.Publish = dnskey.Key{Algorithm: 8, Bits: 4096}, append(step.Publish, "A")
	},
	"a step changes the TTL": func(p *plan.Plan, at int64) {
		p.Steps[slices.IndexFunc(p.Steps, func(s plan.Step) bool { return s.At == at })].DNSKEYTTL = 9 * input.Hour
	},
	"the plan ends": func(p *plan.Plan, at int64) {
		p.Steps, p.End = slices.DeleteFunc(p.Steps, func(s plan.Step) bool { return s.At >= at }), at
	},
}

func changeCapacity(site *plan.Site, at, perSecond int64) {
	site.Changes = append(slices.DeleteFunc(site.Changes, func(c plan.Change) bool { return c.At >= at }),
		plan.Change{At: at, UDPPerSecond: &perSecond, TCPPerSecond: &perSecond})
}

// An amended run keeps the phases whose keys stay, and must still equal a fresh run.
func TestTheFutureReachesNoPhaseThatKeepsItsKey(t *testing.T) {
	eachCase(t, func(t *testing.T, p *plan.Plan, pop *population.Population, seed uint64) {
		at := p.Steps[int(seed)%len(p.Steps)].At
		if seed%4 == 0 { // The baseline is then empty.
			at, p.Steps[0].At = 0, 0
		}
		before := newJob(t, p, pop, seed)
		old, oldShares, _ := rehearse(t, before, 0)
		for name, change := range futures {
			amended, err := p.Validated()
			if err != nil {
				t.Fatal(err)
			}
			change(amended, at)
			amended, err = amended.Validated()
			if err != nil || pop.Check(amended) != nil {
				continue // Not every change suits every case.
			}
			after := newJob(t, amended, pop, seed)
			fresh, freshShares, _ := rehearse(t, after, 0)
			for phase := range min(len(old), len(fresh)) {
				if before.PhaseKey(phase) != after.PhaseKey(phase) {
					continue
				}
				diff := cmp.Diff(old[phase], fresh[phase])
				if diff != "" || !slices.Equal(oldShares[phase], freshShares[phase]) {
					t.Errorf("if %s at %d, phase %d has one key and two results:\n%s", name, at, phase, diff)
				}
			}
		}
	})
}
