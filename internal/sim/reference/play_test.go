package reference_test

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/plan"
)

// Without limits and outages the lottery has no say, so a late start must change no record.
func TestAPlayThatBeginsLateHasTheRecordsOfAWholeOne(t *testing.T) {
	for seed := *firstCase; seed < *firstCase+min(*cases, 300); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			in := generate(seed)
			p := must.Have(plan.Parse("plan.yaml", []byte(capacityOrOutage.ReplaceAllString(in.plan, ""))))
			people := must.Have(population.Parse("population.yaml", []byte(in.population)))
			job := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1))
			whole := play(t, job.Timeline(), job.Roster(), reference.Play{})
			from := p.Steps[int(seed)%len(p.Steps)].At
			late := must.Have(open(t, job, from).Play(t.Context(), reference.Play{}))
			for i := range whole.Records {
				if !slices.Equal(whole.Records[i], late.Records[i]) {
					t.Fatalf("resolver %d, from second %d (-whole +late):\n%s",
						i, from, cmp.Diff(whole.Records[i], late.Records[i]))
				}
			}
		})
	}
}

func open(t *testing.T, job *engine.Job, from int64) *reference.Opening {
	t.Helper()
	return must.Have(reference.Open(job.Timeline(), job.Roster(), from, job.NewBringer(t.Context()), t.Context().Err))
}

// The copy's memory has been through another lottery, and the original is played last.
func TestACopyOfAnOpeningIsPlayedLikeTheOriginal(t *testing.T) {
	for seed := *firstCase; seed < *firstCase+min(*cases, 300); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p, people := generate(seed).parse()
			job := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1))
			from := p.Steps[int(seed)%len(p.Steps)].At
			original, copied := open(t, job, from), new(reference.Opening)
			playCopy := func(how reference.Play) *reference.Yardstick {
				original.CopyTo(copied)
				return must.Have(copied.Play(t.Context(), how))
			}
			how := reference.Play{Seed: 1, Sparing: true}
			playCopy(reference.Play{Seed: 2, Most: true, Sparing: true})
			want := must.Have(open(t, job, from).Play(t.Context(), how))
			for _, got := range list(playCopy(how), must.Have(original.Play(t.Context(), how))) {
				if !reflect.DeepEqual(got.Records, want.Records) || !reflect.DeepEqual(got.Queries, want.Queries) {
					t.Errorf("it costs %v, not %v, or has other records or queries", got.Spent, want.Spent)
				}
			}
		})
	}
}

func TestAPlayEndsWithTheLastPhaseThatItsBudgetPaysFor(t *testing.T) {
	timeline, roster := named("one storm").bind(t, 1)
	spent := play(t, timeline, roster, reference.Play{}).Spent
	for budget, want := range map[int64]int{spent[0] - 1: 0, spent[0]: 1, spent[1] - 1: 1, spent[1]: 2} {
		if got := play(t, timeline, roster, reference.Play{Budget: budget}).Spent; !slices.Equal(got, spent[:want]) {
			t.Errorf("a budget of %d pays for %v of %v", budget, got, spent)
		}
	}
}

// A flood that is twice the capacity takes half of all tries, and loss takes 40% of the rest. So each of a start's
// three tries fails seven times in ten. If only one of the two could defeat a fetch, 18% would fail, and not 34%.
func TestAFetchFailsIfEachTryIsEitherLostOrDropped(t *testing.T) {
	c := trial{ttl: "12h", end: "7790s", sites: oneSite(2500), groups: list(
		"count: 4000, loss: 40%, "+static+"software: rfc5011, restarts: [{at: {uniform: [2h, 2h9m]}}]",
		"count: 100, users: 15000, updates: manual, anchors: [K3], software: dnsmasq")}
	timeline, roster := c.bind(t, 1)
	var failing float64
	for _, records := range play(t, timeline, roster, reference.Play{}).Records[:4000**scale] {
		failing += float64(count(records[1].Cause.IsFailure() && records[1].FirstFailure > 7200))
	}
	if got := failing / float64(4000**scale); math.Abs(got-0.343) > 0.025 {
		t.Errorf("%.1f%% fail, want 34.3%%", 100*got)
	}
}

// The floods are two and a half times the capacity, and somebody else asks only every few seconds.
func TestSparingTheSecondsWithoutAFetchChangesNobodysOdds(t *testing.T) {
	c := trial{ttl: "1h", end: "12h", sites: oneSite(20), groups: list(
		"count: 600, "+static+"software: once", "count: 600, updates: manual, anchors: [K3], software: unbound")}
	timeline, roster := c.bind(t, 1)
	var harms harm
	for _, sparing := range list(false, true) {
		y := play(t, timeline, roster, reference.Play{Sparing: sparing})
		harms.add(y.Records)
	}
	if all, spared := harms.seconds[0], harms.seconds[1]; all == 0 || math.Abs(all-spared) > all/15 {
		t.Errorf("%.0f seconds are lost, and %.0f if it is sparing", all, spared)
	}
}
