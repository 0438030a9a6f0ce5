package population_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/profile"
)

const (
	hour, day = input.Hour, input.Day

	k1, k2 keyset.Keys = 1, 2
)

const planText = `
name: test
start: 2027-01-01
end: 100d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 2048}}
keys: {K1: {algorithm: RSASHA256, bits: 2048}, K2: {algorithm: RSASHA256, bits: 2048}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: north}, {name: south}]
steps: [{id: publish, at: 10d, publish: [K2]}]
`

func testPlan() *plan.Plan { return must.Have(plan.Parse("plan.yaml", []byte(planText))) }

// combine reads pairs of a file's name and its text.
func combine(files ...string) (*population.Population, error) {
	var sources []population.Source
	for pair := range slices.Chunk(files, 2) {
		sources = append(sources, population.Source{Name: pair[0], Data: []byte(pair[1])})
	}
	return population.Combine(sources...)
}

func bind(p *plan.Plan, pop *population.Population) *population.Roster {
	m := must.Have(population.DecodeManifest(pop.Manifest.Encode()))
	return must.Have(population.Bind(m, pop.AllChunks(), p, must.Have(keyset.Build(p)), 7))
}

// drawn is a resolver with its upstreams by id, so that two populations can be compared.
type drawn struct {
	population.Resolver
	Owner     string
	Upstreams []string
}

func drawAll(r *population.Roster) map[string]drawn {
	all := map[string]drawn{}
	for n := range r.Shards() {
		shard := must.Have(r.Shard(n))
		for i := range shard.Len() {
			d := drawn{Owner: shard.Owner(i)}
			shard.Draw(i, &d.Resolver)
			for j := range d.Behaviours {
				b := &d.Behaviours[j]
				for _, index := range b.Upstreams {
					d.Upstreams = append(d.Upstreams, must.Have(r.ID(index)))
				}
				b.Upstreams = nil
			}
			all[string(shard.AppendID(nil, i))] = d
		}
	}
	return all
}

func drawFiles(files ...string) map[string]drawn {
	return drawAll(bind(testPlan(), must.Have(combine(files...))))
}

func drawGroup(count int, fields string) map[string]drawn {
	return drawFiles("p.yaml", fmt.Sprintf("groups: [{name: g, count: %d, %s}]", count, fields))
}

func same(t *testing.T, want, got any) {
	t.Helper()
	byName := cmp.Comparer(func(a, b *profile.Profile) bool { return a.Name == b.Name })
	diff := cmp.Diff(want, got, cmpopts.EquateEmpty(), cmp.AllowUnexported(population.Restarts{}), byName)
	if diff != "" {
		t.Fatalf("(-want +got):\n%s", diff)
	}
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance {
		t.Errorf("%s = %.4f, want %.4f ± %v", what, got, want, tolerance)
	}
}

func builtin(name string) *profile.Profile {
	p, _ := profile.Builtin(name)
	return p
}

func defaults() population.Behaviour {
	return population.Behaviour{Profile: builtin("rfc5011"), Users: 1, Anchors: k1, ReadOnlyFrom: keyset.Always,
		Born: keyset.Always,
		EDNS: 1232, TCP: true, Fragments: true, Site: population.None, Strict: builtin("rfc5011").Strict}
}

func TestAResolverMayHaveItsOwnTTLCap(t *testing.T) {
	rows := drawFiles("i.csv", "id,software,max_ttl\na,unbound,1h\nb,unbound,0s\nc,unbound,\n")
	for id, want := range map[string]int64{"a": hour, "b": 0, "c": day} {
		same(t, want, rows[id].Behaviours[0].Profile.MaxTTL)
	}
}

func TestFields(t *testing.T) {
	type behaviour = population.Behaviour
	for fields, change := range map[string]func(*behaviour){
		"owner: x":                    func(*behaviour) {},
		"state: null":                 func(*behaviour) {},
		"updates: Manual":             func(b *behaviour) { b.Updates = population.Manual },
		"anchors: []":                 func(b *behaviour) { b.Anchors = 0 },
		"anchors: K2":                 func(b *behaviour) { b.Anchors = k2 },
		"anchor_form: ds":             func(b *behaviour) { b.AnchorsAsDS = true },
		"learned: []":                 func(b *behaviour) { b.HasLearned = true },
		"state: read-only":            func(b *behaviour) { b.State = population.ReadOnly },
		"read_only_from: 3d":          func(b *behaviour) { b.State, b.ReadOnlyFrom = population.ReadOnly, 3*day },
		"born: 2027-01-03":            func(b *behaviour) { b.Born = 2 * day },
		"clock_offset: -4d":           func(b *behaviour) { b.ClockOffset = -4 * day },
		"clock_drift_ppm: -1.5":       func(b *behaviour) { b.ClockDriftPPB = -1500 },
		"edns: 4096, loss: 0.2%":      func(b *behaviour) { b.EDNS, b.LossPPB = 4096, 2_000_000 },
		"tcp: no, fragments: false":   func(b *behaviour) { b.TCP, b.Fragments = false, false },
		"site: south":                 func(b *behaviour) { b.Site = 1 },
		"forward_first: true":         func(b *behaviour) { b.ForwardFirst = true },
		"forwarding: strict":          func(b *behaviour) { b.Strict = true },
		"anchors: [K1, other]":        func(b *behaviour) { b.Anchors = k1 | k2<<1 },
		"observed_at: 2026-12-30":     func(b *behaviour) { b.ObservedAt, b.Observed = -2*day, true },
		"repair_after: 3h":            func(b *behaviour) { b.RepairAfter = 3 * hour },
		"validation: off":             func(b *behaviour) { b.Validation = population.Off },
		"clock_set_after: 1h":         func(b *behaviour) { b.ClockSetAfter = hour },
		"anchor_refresh: none":        func(*behaviour) {},
		"anchor_refresh: {every: 1d}": func(b *behaviour) { b.AnchorRefresh.Every = day },
		"anchor_refresh: at_start every 1d": func(b *behaviour) {
			b.AnchorRefresh = population.AnchorRefresh{AtStart: true, Every: day}
		},
		"software: dnsmasq, edns: 512, forwarding: pass": func(b *behaviour) {
			b.Profile = builtin("dnsmasq")
			b.Updates = population.Package
			b.EDNS = 512
			b.Strict = false
		},
		"learned: [K1, {key: K2, pending_since: 2026-12-31}]": func(b *behaviour) {
			b.HasLearned = true
			b.Learned = []population.Learned{{Key: k1, PendingSince: keyset.Always}, {Key: k2, PendingSince: -day}}
		},
		"installs: [{at: 9d, anchors: [K2]}, {at: -1d, anchors: [K1, K2]}, {at: 2d, anchors: [K1]}, {at: 3d, " +
			"anchors: [], share: 0%}]": func(b *behaviour) {
			b.Installs = []population.Install{
				{At: -day, Anchors: k1 | k2}, {At: 2 * day, Anchors: k1}, {At: 9 * day, Anchors: k2},
			}
		},
		"restarts: [{at: 50d}, {every: 30d, offset: -10d}, {at: 1d}, {at: 100d}]": func(b *behaviour) {
			b.Restarts.Times = []int64{day, 50 * day, 100 * day}
			b.Restarts.Cycles = []population.Cycle{{First: -10 * day, Every: 30 * day}}
		},
		"born: 40d, restarts: [{every: 40d}]": func(b *behaviour) {
			b.Born, b.Restarts.Cycles = 40*day, []population.Cycle{{Every: 40 * day}}
		},
		"offline: [{every: 60d, offset: -1h, for: 2h}, {at: 1h, for: 1h}, " +
			"{at: 5d, for: 0s}, {at: -9d, for: 1d}]": func(b *behaviour) {
			b.Outages = []keyset.Span{
				{From: -9 * day, To: -8 * day}, {From: -hour, To: 2 * hour}, {From: 60*day - hour, To: 60*day + hour},
			}
		},
	} {
		t.Run(fields, func(t *testing.T) {
			want := defaults()
			change(&want)
			same(t, []behaviour{want}, drawGroup(1, fields)["g-1"].Behaviours)
		})
	}
}

func TestCandidatesOverrideFieldsAndShareDraws(t *testing.T) {
	const shared = "state: lost, restarts: [{mean_gap: 5d}], clock_offset: {uniform: [-1h, 1h]}"
	plain := drawGroup(1, shared)["g-1"].Behaviours[0]
	r := drawGroup(1, shared+", updates: opaque, candidates: [{}, {updates: manual, state: null}]")["g-1"]
	second := plain
	second.Updates, second.State = population.Manual, population.Kept
	same(t, []population.Behaviour{plain, second}, r.Behaviours)
	if sealed := drawGroup(1, "updates: opaque")["g-1"]; !r.Opaque || !sealed.Opaque || len(sealed.Behaviours) != 0 {
		t.Errorf("got %+v with candidates and %+v without", r, sealed)
	}
}

func TestCustomProfile(t *testing.T) {
	b := drawFiles("p.yaml", `
profiles:
  box: {base: unbound, edns: 600, algorithms: [RSASHA256, ED25519]}
  slow-box: {base: box, max_ttl: 1h}
groups: [{name: g, count: 1, software: slow-box}]`)["g-1"].Behaviours[0]
	p := b.Profile
	if p.Name != "slow-box" || b.EDNS != 600 || p.MaxTTL != hour || !p.Algorithms.Has(15) || p.Algorithms.Has(13) {
		t.Errorf("got %+v", p)
	}
}

func TestDistributions(t *testing.T) {
	const count = 20_000
	all := drawGroup(count, `owner: {zipf: {among: 1000, exponent: 1.2}},
		state: {mix: [{share: 20%, value: {mix: [{share: 50%, value: lost}, {share: 50%, value: null}]}}, {share: 80%, value: kept}]},
		clock_offset: {uniform: [-1s, 2s]}, born: {lognormal: {median: 1000s, sigma: 1, plus: 2026-01-01}},
		restarts: [{mean_gap: 10d, share: 40%}], offline: [{every: 50d, for: {uniform: [1s, 2s]}}]`)
	mean := func(of func(drawn, *population.Behaviour) int) (sum float64) {
		for _, r := range all {
			sum += float64(of(r, &r.Behaviours[0]))
		}
		return sum / count
	}
	share := func(has func(drawn, *population.Behaviour) bool) float64 {
		return mean(func(r drawn, b *population.Behaviour) int { return map[bool]int{true: 1}[has(r, b)] })
	}
	var harmonic float64
	for rank := range 1000 {
		harmonic += math.Pow(float64(rank+1), -1.2)
	}
	type behaviour = population.Behaviour
	near(t, "second owner", share(func(r drawn, _ *behaviour) bool { return r.Owner == "g-owner-2" }),
		math.Pow(2, -1.2)/harmonic, 0.008)
	near(t, "lost", share(func(_ drawn, b *behaviour) bool { return b.State == population.Lost }), 0.1, 0.008)
	near(t, "highest offset", share(func(_ drawn, b *behaviour) bool { return b.ClockOffset == 2 }), 0.25, 0.012)
	near(t, "born within a sigma", share(func(_ drawn, b *behaviour) bool { return b.Born < 2718-365*day }),
		0.841, 0.012)
	near(t, "restarting", share(func(_ drawn, b *behaviour) bool { return b.Restarts.MeanGap > 0 }), 0.4, 0.012)
	near(t, "restarts", mean(func(_ drawn, b *behaviour) int {
		return len(b.Restarts.During(keyset.Span{To: 100 * day}))
	}), 4, 0.15)
	near(t, "outages of equal length",
		share(func(_ drawn, b *behaviour) bool { return b.Outages[1].To-50*day == b.Outages[0].To }), 0.5, 0.015)
}

func TestZipfTotalIsExact(t *testing.T) {
	for _, c := range []struct {
		count    int
		total    int64
		exponent float64
	}{{1, 5, 1}, {6000, 150_000_000, 0.9}, {9000, 17, 1}, {5000, 1e11, 0}, {3000, 1e9, 10}} {
		all := drawGroup(c.count, fmt.Sprintf("users: {zipf: {total: %d, exponent: %v}}", c.total, c.exponent))
		var sum int64
		var harmonic float64
		for rank := range c.count {
			harmonic += math.Pow(float64(rank+1), -c.exponent)
		}
		for rank := 1; rank <= c.count; rank++ {
			users := all[fmt.Sprint("g-", rank)].Users
			want := float64(c.total) * math.Pow(float64(rank), -c.exponent) / harmonic
			near(t, fmt.Sprint("users of rank ", rank), float64(users), want, 2+want*0.01)
			sum += users
		}
		same(t, c.total, sum)
	}
}

func TestDrawsDependOnlyOnTheResolver(t *testing.T) {
	const (
		caches = "  - {name: caches, count: 30, users: {uniform: [0, 9]}}\n"
		homes  = "  - {name: homes, count: 300, upstream: caches, restarts: [{mean_gap: 9d}], offline: [{mean_gap: " +
			"20d, for: {uniform: [1h, 2h]}}]"
	)
	before := drawFiles("p.yaml", "groups:\n"+caches+homes+"}")

	longer := testPlan()
	longer.End, longer.Steps[0].At = 300*day, 70*day
	after := drawAll(bind(longer,
		must.Have(combine("p.yaml",
			"groups:\n"+homes+", loss: {uniform: [0%, 1%]}}\n  - {name: a, count: 7}\n"+caches))))
	for id, want := range before {
		b := &after[id].Behaviours[0]
		b.LossPPB = 0
		b.Outages = slices.DeleteFunc(b.Outages, func(s keyset.Span) bool { return s.From >= 100*day })
		same(t, want, after[id])
	}
}

func TestRandomPopulationsKeepTheResolversPromises(t *testing.T) {
	testsize.Long(t)
	for seed := range uint64(300) {
		p, pop := populationtest.New(seed).Load(t)
		roster := bind(p, pop)
		var reused population.Resolver
		var users int64
		index := 0
		for n := range roster.Shards() {
			shard := must.Have(roster.Shard(n))
			for i := range shard.Len() {
				var fresh population.Resolver
				shard.Draw(i, &fresh)
				shard.Draw(i, &reused)
				if fmt.Sprint(fresh) != fmt.Sprint(reused) ||
					fmt.Sprint(fresh) != fmt.Sprint(*must.Have(roster.Cache(index))) {
					t.Fatalf("seed %d: resolver %d is drawn in more than one way", seed, index)
				}
				found, ok, err := roster.Find(string(shard.AppendID(nil, i)))
				if !ok || err != nil || found != index || shard.First+i != index || roster.ShardOf(index) != n {
					t.Fatalf("seed %d: Find gives %d, %v, %v for resolver %d", seed, found, ok, err, index)
				}
				for _, b := range fresh.Behaviours {
					if problem := brokenPromise(roster, p, &b); problem != "" {
						t.Fatalf("seed %d: resolver %d: %s: %+v", seed, index, problem, b)
					}
				}
				users, index = users+fresh.Users, index+1
			}
		}
		same(t, []int64{int64(index), users}, []int64{int64(roster.Len()), must.Have(roster.Users())})
	}
}

func brokenPromise(roster *population.Roster, p *plan.Plan, b *population.Behaviour) string {
	if !slices.IsSorted(b.Restarts.Times) {
		return "restarts are out of order"
	}
	for i, s := range b.Outages {
		if s.To <= s.From || s.From >= p.End || i > 0 && s.From <= b.Outages[i-1].To {
			return "outages are out of order"
		}
	}
	for i, index := range b.Upstreams {
		if slices.Contains(b.Upstreams[:i], index) {
			return "it has one cache twice"
		}
		for _, above := range must.Have(roster.Cache(index)).Behaviours {
			if must.Have(roster.Depth(&above)) >= must.Have(roster.Depth(b)) {
				return "it is no deeper than its cache"
			}
		}
	}
	return ""
}

func halvard(count string) (*plan.Plan, *population.Population) {
	text := string(must.Have(input.ReadFile("../../examples/halvard/population.yaml", input.MaxFileBytes)))
	text = strings.ReplaceAll(text, "000\n", count+"\n")
	return must.Have(plan.Read("../../examples/halvard/plan.yaml")),
		must.Have(population.Parse("population.yaml", []byte(text)))
}

func TestDrawDoesNotAllocate(t *testing.T) {
	roster := bind(halvard("000"))
	same(t, []int{2_000_000, 1000}, []int{roster.Len(), roster.Shards()})
	for n := 0; n < roster.Shards(); n += 30 {
		secondPass := func() float64 {
			var r population.Resolver
			shard := must.Have(roster.Shard(n))
			return testing.AllocsPerRun(1, func() {
				for i := range shard.Len() {
					shard.Draw(i, &r)
				}
			})
		}
		// The count includes the runtime's own goroutines. Draws start afresh each time, so theirs
		// would show in all three.
		if allocations := min(secondPass(), secondPass(), secondPass()); allocations > 0 {
			t.Errorf("shard %d allocates %v times", n, allocations)
		}
	}
}

func benchmarkDraws(b *testing.B, roster *population.Roster) {
	b.Helper()
	var r population.Resolver
	resolvers, restarts := 0, 0
	for n := 0; b.Loop(); n = (n + 37) % roster.Shards() {
		shard := must.Have(roster.Shard(n))
		for i := range shard.Len() {
			shard.Draw(i, &r)
			for j := range r.Behaviours {
				restarts += len(r.Behaviours[j].Restarts.Times)
			}
		}
		resolvers += shard.Len()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(resolvers), "ns/resolver")
	b.ReportMetric(float64(restarts)/float64(resolvers), "restarts/resolver")
}

func BenchmarkDrawGroups(b *testing.B) { benchmarkDraws(b, bind(halvard("000"))) }

func BenchmarkBind20Million(b *testing.B) {
	p, pop := halvard("0000")
	timeline := must.Have(keyset.Build(p))
	for b.Loop() {
		must.Have(must.Have(population.Bind(pop.Manifest, nil, p, timeline, 1)).Users())
	}
}

func TestADateMakesAKeptStateReadOnlyUnlessOthersAreMeant(t *testing.T) {
	for fields, want := range map[string]population.State{
		"state: kept": population.ReadOnly,
		"state: {mix: [{share: 99.99%, value: kept}, {share: 0.01%, value: lost}]}":      population.ReadOnly,
		"state: {mix: [{share: 99.99%, value: kept}, {share: 0.01%, value: read-only}]}": population.Kept,
		"state: {mix: [{share: 99.99%}, {share: 0.01%, value: read-only}]}":              population.Kept,
		"updates: opaque, candidates: [{state: kept}, {state: read-only}]":               population.Kept,
	} {
		same(t, want, drawGroup(1, "read_only_from: 5d, "+fields)["g-1"].Behaviours[0].State)
	}
}

func TestAFurtherScheduleKeepsTheRestartsOfTheOthers(t *testing.T) {
	year := keyset.Span{To: testPlan().End}
	alone := drawGroup(200, "restarts: [{mean_gap: 20d}]")
	for _, gap := range []string{"5d", "80d"} {
		added := 0
		for id, d := range drawGroup(200, "restarts: [{mean_gap: 20d}, {mean_gap: "+gap+"}]") {
			all, own := d.Behaviours[0].Restarts.During(year), alone[id].Behaviours[0].Restarts.During(year)
			if slices.ContainsFunc(own, func(at int64) bool { return !slices.Contains(all, at) }) {
				t.Fatalf("with %s, %s restarts at %v, and not at all of %v", gap, id, all, own)
			}
			added += len(all) - len(own)
		}
		if want := 200 * int(year.To/must.Have(input.ParseDuration(gap))); added < want*8/10 || added > want*13/10 {
			t.Errorf("with %s, %d restarts are added, and not about %d", gap, added, want)
		}
	}
}

func TestAMendsInstallsHaveDrawsOfTheirOwn(t *testing.T) {
	const push = "installs: [{at: 9d, anchors: [K2], share: 50%}]"
	const other = "installs: [{at: 9d, anchors: [K1, K2], share: 50%}]" // The very same would be a copy.
	var reached [4]int
	for _, d := range drawFiles("p.yaml",
		"groups: [{name: g, count: 800, "+push+"}]\nmends: [{owners: [g], "+push+"}, {owners: [g], "+other+"}]") {
		reached[len(d.Behaviours[0].Installs)]++
	}
	if slices.Min(reached[:]) < 70 || max(reached[0], reached[3]) > 130 {
		t.Errorf("of 800, so many get none to all of three pushes to half of them: %v", reached)
	}
}
