package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

var (
	edgeCases = flag.Uint64("edge-cases", 7, "random inputs with clocks near the margins, or with unwise steps")
	edgeFrom  = flag.Uint64("edge-from", 0, "the first of them")
)

func eachEdgeCase(t *testing.T, test func(t *testing.T, c populationtest.Case, seed uint64), seeds ...uint64) {
	testsize.Long(t)
	for i := range *edgeCases {
		seeds = append(seeds, *edgeFrom+i)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := populationtest.Sized(seed, 4).OnEdge(seed)
			if seed%3 == 0 {
				c = c.Unwise(seed)
			}
			t.Log(c)
			test(t, c, seed)
		})
	}
}

// withoutFuture returns a plan without any fault, outage, freeze or change from a moment on.
func withoutFuture(p *plan.Plan, at int64) *plan.Plan {
	p = must.Have(p.Validated())
	eachUnderWay(p, at, func(period *plan.Period) { period.For = at - period.From })
	futures["outages end"](p, at)
	p.Zone.Faults = slices.DeleteFunc(p.Zone.Faults, func(f plan.Fault) bool { return f.From >= at })
	for i := range p.Sites {
		s := &p.Sites[i]
		s.Outages = slices.DeleteFunc(s.Outages, func(o plan.Outage) bool { return o.From >= at })
		s.Frozen = slices.DeleteFunc(s.Frozen, func(f plan.Period) bool { return f.From >= at })
		s.Changes = slices.DeleteFunc(s.Changes, func(c plan.Change) bool { return c.At >= at })
	}
	return must.Have(p.Validated())
}

// withEveryFuture returns a plan in which about half of all that can happen does, from a step on.
func withEveryFuture(p *plan.Plan, step int, r *rand.Rand) *plan.Plan {
	from := p.Steps[step].At
	soon := func() int64 { return from + []int64{0, 1, r.Int64N(input.Hour), r.Int64N(p.End - from)}[r.IntN(4)] }
	period := func() plan.Period { return plan.Period{From: soon(), For: 1 + r.Int64N(input.Hour<<r.IntN(10))} }
	site := func(p *plan.Plan) *plan.Site { return &p.Sites[r.IntN(len(p.Sites))] }
	for _, change := range []func(p *plan.Plan){
		func(p *plan.Plan) { s := site(p); s.Frozen = append(s.Frozen, period()) },
		func(p *plan.Plan) {
			s := site(p)
			s.Outages = append(s.Outages, plan.Outage{From: soon(), For: input.Day})
		},
		func(p *plan.Plan) {
			kind := []string{plan.SignerStopped, plan.BadSignatures, plan.BadDataSignatures}[r.IntN(3)]
			p.Zone.Faults = append(p.Zone.Faults, plan.Fault{Period: period(), Kind: kind})
		},
		func(p *plan.Plan) { p.Steps[step].DNSKEYTTL = []int64{input.Hour, 20 * input.Day}[r.IntN(2)] },
		func(p *plan.Plan) { p.Steps[step].Compromise = []string{p.KeyNames()[r.IntN(len(p.Keys))]} },
		func(p *plan.Plan) { p.End += r.Int64N(p.End) },
		func(p *plan.Plan) {
			p.Keys["later"] = dnskey.Key{Algorithm: 8, Bits: 4096}
			p.Steps[step].Publish = append(p.Steps[step].Publish, "later")
		},
		func(p *plan.Plan) {
			next := []plan.Series{{Algorithm: 16}, {Algorithm: 5, Bits: 4096}, {Algorithm: 13}}[r.IntN(3)]
			next.From, next.SignsKeySet = new(soon()), r.IntN(3) == 0
			p.Zone.ZSK = append(p.Zone.ZSK, next)
		},
		func(p *plan.Plan) {
			s := site(p)
			s.Changes = append(s.Changes, plan.Change{At: soon(), Propagation: new(r.Int64N(input.Hour << r.IntN(9)))})
		},
		func(p *plan.Plan) {
			p.Sites = append(p.Sites, plan.Site{
				Name: "later", From: new(soon()), Share: input.Whole / 3, Propagation: r.Int64N(3 * input.Day),
				MaxReply: []int{512, 1232, 1400}[r.IntN(3)],
			})
		},
	} {
		next := must.Have(p.Validated())
		change(next)
		if valid, err := next.Validated(); err == nil && r.IntN(2) == 0 {
			p = valid
		}
	}
	return p
}

func TestAPhaseIsTheSameWithoutAFutureAndWithAny(t *testing.T) {
	eachEdgeCase(t, func(t *testing.T, c populationtest.Case, seed uint64) {
		p, pop := c.Load(t)
		r := rand.New(rand.NewPCG(seed, 58))
		step := r.IntN(len(p.Steps))
		p = withoutFuture(p, p.Steps[step].At)
		calm := outcomeOf(t, p, pop, seed)
		calm.compareWithFuture(t, "the plan ends", p.Steps[step].At)
		for range 3 {
			if amended := withEveryFuture(p, step, r); pop.Check(amended) == nil {
				calm.compareWith(t, amended, "it becomes\n"+string(must.Have(amended.YAML())))
			}
		}
	}, 1054, 1060, 1134, 1148, 1169, 1240) // These have failed.
}

// A list says when each of its elements holds. Any other field would tell every phase of the whole plan.
func TestOnlyTheForesightOfAWorldDependsOnItsFuture(t *testing.T) {
	eachEdgeCase(t, func(t *testing.T, c populationtest.Case, seed uint64) {
		p, _ := c.Load(t)
		const firstDate = -input.Day
		worldOf := func(p *plan.Plan) reflect.Value {
			return reflect.ValueOf(root.NewWorld(must.Have(keyset.BuildFromOrigin(p, firstDate)))).Elem()
		}
		was := worldOf(withoutFuture(p, p.Steps[0].At))
		is := worldOf(withEveryFuture(p, 0, rand.New(rand.NewPCG(seed, 59))))
		for field, value := range was.Fields() {
			switch kind := value.Kind(); {
			case kind == reflect.Slice, kind == reflect.Pointer:
			case slices.Contains([]string{"Foresight", "Lasts", "signer"}, field.Name):
			case !value.Equal(is.FieldByIndex(field.Index)):
				t.Errorf("%s is %v, and with another future %v", field.Name, value, is.FieldByIndex(field.Index))
			}
		}
	})
}

// The plain scheduler has no root.Foresight, so this also shows that none decides anything.
func TestClocksNearTheMarginsAndUnwisePlansAreAsInThePlainScheduler(t *testing.T) {
	eachEdgeCase(t, func(t *testing.T, c populationtest.Case, seed uint64) {
		p, pop := c.Load(t)
		if amended := withEveryFuture(p, 0, rand.New(rand.NewPCG(seed, 60))); seed%2 == 0 && pop.Check(amended) == nil {
			p = amended
			t.Log(string(must.Have(p.YAML())))
		}
		job := newJob(t, p, pop, seed)
		compareWithPlain(t, job)
		run(t, job)
	})
}

// Each plan has a blank, which one text or another fills. They differ only after the step "look".
func TestNoListOfTheWorldIsReadBeyondAPhase(t *testing.T) {
	t.Parallel()
	const head = `start: 2027-01-01
end: 60d
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}, C: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
zone: {dnskey_ttl: 48h, resign_every: 10d, signature_validity: 21d, zsk: {algorithm: RSASHA256}}
`
	for name, c := range map[string]struct{ plan, one, other, groups string }{
		"an outage lasts until a helper may restart it": {
			"steps: [{id: publish, at: 9d, publish: [B]}, {id: look, at: 38d2h}]\n" +
				"sites: [{name: a, outages: [{from: 38d, for: %s}]}]", "3h", "3d",
			"{name: g, count: 20, software: knot, updates: manual, anchor_refresh: {every: 1d}, anchors: [A], observed_at: 20d}",
		},
		"a step comes before its clock is set": {
			"steps: [{id: publish, at: 14d, publish: [B]}, {id: look, at: 44d12h30m%s}, {id: switch, at: 55d, sign: [B]}]",
			"", ", publish: [C]",
			"{name: g, count: 20, software: bind, clock_offset: -3d, clock_set_after: 1h, restarts: [{at: 44d12h}]}",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			under := func(blank string) populationtest.Case {
				return populationtest.Case{Plan: head + fmt.Sprintf(c.plan, blank), Groups: "groups: [" + c.groups + "]"}
			}
			p, pop := under(c.one).Load(t)
			amended, _ := under(c.other).Load(t)
			was := outcomeOf(t, p, pop, 1)
			if is := was.compareWith(t, amended, "it has "+c.other); is.job.PhaseKey(1) != was.job.PhaseKey(1) {
				t.Error("the keys differ")
			}
		})
	}
}
