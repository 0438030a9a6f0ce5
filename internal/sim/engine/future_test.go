package engine_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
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
	"freezes and faults end": func(p *plan.Plan, at int64) {
		eachUnderWay(p, at, func(period *plan.Period) { period.For = at - period.From })
	},
	"freezes and faults go on": func(p *plan.Plan, at int64) {
		eachUnderWay(p, at, func(period *plan.Period) { period.For += 9 * input.Day })
	},
	"unpublished keys are spelled otherwise": func(p *plan.Plan, at int64) {
		for _, name := range unpublished(p, at) {
			rename(p, name, strings.ToLower(name))
		}
	},
	"unpublished keys have another algorithm": func(p *plan.Plan, at int64) {
		for _, name := range unpublished(p, at) {
			p.Keys[name] = dnskey.Key{Algorithm: 14}
		}
	},
	"a spare key is too weak": func(p *plan.Plan, _ int64) { p.Keys["spare"] = dnskey.Key{Algorithm: 10, Bits: 512} },
	"the plan goes on":        func(p *plan.Plan, _ int64) { p.End += 5 * input.Day },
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
	"a step raises the TTL": func(p *plan.Plan, at int64) {
		p.Steps[slices.IndexFunc(p.Steps, func(s plan.Step) bool { return s.At == at })].DNSKEYTTL = 2 * input.Day
	},
	"steps are late": func(p *plan.Plan, at int64) {
		delay := min(p.End/8, 5*input.Day)
		for i := range p.Steps {
			if p.Steps[i].At >= at {
				p.Steps[i].At += delay
			}
		}
		p.End += delay
	},
	"the plan ends": func(p *plan.Plan, at int64) {
		p.Steps, p.End = slices.DeleteFunc(p.Steps, func(s plan.Step) bool { return s.At >= at }), at
	},
}

func changeCapacity(site *plan.Site, at, perSecond int64) {
	site.Changes = append(slices.DeleteFunc(site.Changes, func(c plan.Change) bool { return c.At >= at }),
		plan.Change{At: at, UDPPerSecond: &perSecond, TCPPerSecond: &perSecond})
}

// eachUnderWay visits the freezes and faults that have begun before a moment, and last until then.
func eachUnderWay(p *plan.Plan, at int64, change func(*plan.Period)) {
	visit := func(period *plan.Period) {
		if period.From < at && period.From+period.For >= at {
			change(period)
		}
	}
	for i := range p.Zone.Faults {
		visit(&p.Zone.Faults[i].Period)
	}
	for _, site := range p.Sites {
		for i := range site.Frozen {
			visit(&site.Frozen[i])
		}
	}
}

func unpublished(p *plan.Plan, at int64) []string {
	return slices.DeleteFunc(p.KeyNames(), func(name string) bool {
		return slices.Contains(p.Initial.Publish, name) || slices.ContainsFunc(p.Steps, func(s plan.Step) bool {
			return s.At < at && slices.Contains(s.Publish, name)
		})
	})
}

func rename(p *plan.Plan, from, to string) {
	p.Keys[to] = p.Keys[from]
	delete(p.Keys, from)
	for _, step := range p.Steps {
		for _, names := range [][]string{step.Publish, step.Sign, step.Revoke, step.Remove, step.Destroy} {
			if i := slices.Index(names, from); i >= 0 {
				names[i] = to
			}
		}
	}
}

// This multiplies the cases by the number of steps; what more that finds was not measured. It is off to keep go test
// quick. Turn it on when a rule reads more of the plan. See journal/bugs/phase-key-omits-what-decides-it.md.
var everyFuture = flag.Bool("every-future", false, "try every change at every step, and not each at one")

// An amended run keeps the phases whose keys stay, and must still equal a fresh run.
func TestTheFutureReachesNoPhaseThatKeepsItsKey(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	eachCase(t, func(t *testing.T, p *plan.Plan, pop *population.Population, seed uint64) {
		if seed%4 == 0 { // The baseline is then empty.
			p.Steps[0].At = 0
		}
		before := outcomeOf(t, p, pop, seed)
		for i, name := range slices.Sorted(maps.Keys(futures)) {
			for step := range p.Steps {
				if *everyFuture || name == "the plan ends" || step == (int(seed)+i)%len(p.Steps) {
					before.compareWithFuture(t, name, p.Steps[step].At)
				}
			}
		}
	})
}

// Random cases seldom meet these.
func TestTheFutureReachesNoPhaseInRareCases(t *testing.T) {
	const common = `
start: 2027-01-01
end: 12d
zone: {dnskey_ttl: 1h, signature_validity: 10d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: review, at: 10d30m}]
limits: {users_failing: 5%}
`
	for future, c := range map[string]struct{ sites, fields string }{
		"freezes and faults go on": {
			"sites: [{name: east}, {name: west, share: 3%, frozen: [{from: 9d23h50m, for: 50m}]}]", "software: dnsmasq",
		},
		"unpublished keys are spelled otherwise": {"", "anchors: [K1, K2]"},
	} {
		p := must.Have(plan.Parse("plan.yaml", []byte(common+c.sites)))
		pop := must.Have(population.Parse("population.yaml", []byte("groups: [{name: g, count: 100, "+c.fields+"}]")))
		outcomeOf(t, p, pop, 1).compareWithFuture(t, future, p.Steps[0].At)
	}
}

// An outcome is a rehearsal with its inputs.
type outcome struct {
	job  *engine.Job
	pop  *population.Population
	seed uint64
	// budget is zero for the usual one.
	budget int64
	phases []report.Phase
	shares []engine.Shares
}

func outcomeOf(t *testing.T, p *plan.Plan, pop *population.Population, seed uint64) outcome {
	t.Helper()
	return outcome{pop: pop, seed: seed}.under(t, p)
}

// under rehearses the same resolvers with a plan.
func (o outcome) under(t *testing.T, p *plan.Plan) outcome {
	t.Helper()
	o.job = newJob(t, p, o.pop, o.seed)
	if o.budget != 0 {
		o.job = must.Have(o.job.WithBudget(o.budget))
	}
	o.phases, o.shares, _ = rehearse(t, o.job, 0)
	return o
}

// withFuture returns a changed copy of a plan, or nil. Not every change suits every case.
func withFuture(p *plan.Plan, pop *population.Population, future string, at int64) *plan.Plan {
	amended := must.Have(p.Validated())
	futures[future](amended, at)
	amended, err := amended.Validated()
	if err != nil || pop.Check(amended) != nil {
		return nil
	}
	return amended
}

func (o outcome) compareWithFuture(t *testing.T, future string, at int64) (compared bool) {
	t.Helper()
	amended := withFuture(o.job.Plan(), o.pop, future, at)
	if amended == nil {
		return false
	}
	o.compareWith(t, amended, fmt.Sprintf("%s at %d", future, at))
	return true
}

// compareWith returns the outcome under another plan.
func (o outcome) compareWith(t *testing.T, amended *plan.Plan, what string) outcome {
	t.Helper()
	fresh := o.under(t, amended)
	for phase := range min(len(o.phases), len(fresh.phases)) {
		if o.job.PhaseKey(phase) != fresh.job.PhaseKey(phase) {
			continue
		}
		diff := cmp.Diff(o.phases[phase], fresh.phases[phase])
		if diff != "" || !slices.Equal(o.shares[phase], fresh.shares[phase]) {
			t.Errorf("if %s, phase %d has one key and two results:\n%s", what, phase, diff)
		}
	}
	return fresh
}

// How the load of a phase is settled may depend on whether the phases before it can be a go.
func TestABrokenRuleChangesTheKeysOfLaterPhases(t *testing.T) {
	p := must.Have(plan.Read("../../../examples/textbook/plan.yaml"))
	pop := must.Have(population.Parse("population.yaml", []byte("groups: [{name: g, count: 1}]")))
	weak := must.Have(p.Validated())
	futures["a spare key is too weak"](weak, 0)
	if newJob(t, p, pop, 1).PhaseKey(1) == newJob(t, weak, pop, 1).PhaseKey(1) {
		t.Error("an error in the baseline leaves the next phase its key")
	}
}

func TestAKeyThatNoGroupNamesLeavesEarlierPhasesTheirKeys(t *testing.T) {
	p := must.Have(plan.Read("../../../examples/textbook/plan.yaml"))
	pop := must.Have(population.Parse("population.yaml", []byte("groups: [{name: g, count: 1, anchors: [K1, K2]}]")))
	amended := must.Have(p.Validated())
	futures["a step publishes a key more"](amended, p.Steps[1].At)
	if newJob(t, p, pop, 1).PhaseKey(1) != newJob(t, amended, pop, 1).PhaseKey(1) {
		t.Error("the phase would be computed again")
	}
}
