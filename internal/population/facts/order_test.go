package facts_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/sim/engine"
)

var (
	orderCases = flag.Uint64("order-cases", 60, "random sets of facts")
	orderFrom  = flag.Uint64("order-from", 0, "the first of them")
)

const headings = "id,source,observed_at,anchors,learned,seen_before,software,updates,candidates," +
	"state,tcp,upstream,assumed,users,group,restarts,owner"

// drawLine returns a dated row from any source. Its few ids and days make rows meet, agree and contradict each other.
func drawLine(r *rand.Rand, id string) string {
	pick := func(values ...string) string { return values[r.IntN(len(values))] }
	seldom := func(values ...string) string { return pick("", "", "", pick(values...)) }
	keys := func() string { return pick("K1", "K1 K2", "K1 K2", "K1 K2", pick("K2", "other")) }
	day := []int{20, 65, 75, 110}[r.IntN(4)] + r.IntN(4)
	source, learned := pick("operator", "files", "configuration", "signal", "signal"), ""
	if source == "operator" || source == "files" {
		learned = pick("", keys(), keys(), "K1 K2@15d")
	}
	updates := seldom("automatic", "manual", "package", "opaque")
	candidates := ""
	if updates == "opaque" {
		candidates = pick("", "[{updates: automatic}, {updates: manual}]", "[{tcp: false}, {anchors: [K1, K2]}]",
			"[{updates: automatic, observed_at: null}, {updates: manual, anchors: [K1], assumed: [upstream]}]")
	}
	upstream := ""
	if id != "cache" {
		upstream = seldom("cache", "none")
	}
	return `"` + strings.Join([]string{
		id, source, fmt.Sprint(day, "d", seldom("8h", "15h")), pick(keys(), keys(), keys(), ""), learned,
		seldom(fmt.Sprintf("at %dd until %dd anchors %s", day-1-r.IntN(20), day-1, keys())),
		pick("unbound", "unbound", "unbound", "unbound", "unbound", pick("bind", "knot", "powerdns")), updates, candidates,
		seldom("kept", "kept", "lost", "read-only"), seldom("true", "true", "false", "disabled"), upstream,
		seldom("updates", "upstream", "learned", "users"), seldom("5", "70"), seldom("east", "west"), "", "",
	}, `","`) + `"`
}

// shuffled returns some lines in any order, with repeats, and split among files.
func shuffled(r *rand.Rand, dated, undated []string) (files []string) {
	lines := slices.Clone(dated)
	for range r.IntN(6) {
		lines = append(lines, dated[r.IntN(len(dated))])
	}
	r.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	for len(lines) > 0 {
		n := 1 + r.IntN(min(len(lines), 4))
		files, lines = append(files, headings+"\n"+strings.Join(lines[:n], "\n")), lines[n:]
	}
	for _, file := range append(undated, undated[r.IntN(len(undated))]) {
		files = slices.Insert(files, r.IntN(len(files)+1), file)
	}
	return files
}

func TestAnyOrderSplitOrRepeatOfUpdatesGivesTheSameDigests(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	var validates, fails, unknown int64
	outcome := func(pop *population.Population) string {
		job := must.Have(engine.NewJob(rollover, pop.Manifest, pop.AllChunks(), 1))
		phases, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
		all := append(pop.Manifest.Assumptions(), fmt.Sprint(must.Have(job.Users())))
		for _, phase := range must.Have(phases, err) {
			all = append(all, phase.Digest)
			validates, fails = validates+phase.Validates, fails+phase.Fails
			unknown += phase.Unknown
		}
		return strings.Join(all, "\n") + "\n" + written(t, pop)
	}
	for seed := *orderFrom; seed < *orderFrom+*orderCases; seed++ {
		r := rand.New(rand.NewPCG(seed, 43))
		registered := headings + "\n" + drawLine(r, "a") + "\ncache,,,,,,bind,,,,,,,,,,\nb,,,,,,knot,,,,,,,,,80d,"
		var dated []string
		for range 3 + r.IntN(12) {
			dated = append(dated, drawLine(r, []string{"a", "a", "b", "b", "new", "new", "cache"}[r.IntN(7)]))
		}
		// Rows without a date count as of their saving, so these give only what no other row does.
		undated := []string{"id,restarts\na,72d\nnew,90d", "id,owner\nb,Bank\nnew,Newcomer"}
		want := outcome(after(t, registered, append(undated, headings+"\n"+strings.Join(dated, "\n"))...))
		for range 2 {
			files := shuffled(r, dated, undated)
			if got := outcome(after(t, registered, files...)); got != want {
				t.Fatalf("case %d: after\n%s\n\n%s\n\nit is\n%s\nand in one file\n%s",
					seed, registered, strings.Join(files, "\n"), got, want)
			}
		}
	}
	if min(validates, fails, unknown) < int64(*orderCases)/2 {
		t.Errorf("%d validate, %d fail and %d are unknown, which shows too little", validates, fails, unknown)
	}
}

func TestAKeptShardDrawsAsADerivedOneWithoutItsChunks(t *testing.T) {
	r, files := rand.New(rand.NewPCG(*orderFrom, 2)), []string{headings + "\ncache,,,,,,bind,,,,,,,,,,", headings}
	for i := range 1500 {
		files[min(i%3, 1)] += "\n" + drawLine(r, fmt.Sprint("r", i/3))
	}
	pop, gone := after(t, files[0], files[1]), false
	source := store.Func(func(hash [32]byte) ([]byte, error) {
		if gone {
			return nil, errors.New("the chunk is gone")
		}
		return pop.AllChunks().Chunk(hash)
	})
	roster, derived := must.Have(population.Bind(pop.Manifest, source, rollover, timeline, 1)), must.Have(bind(pop).Shard(0))
	roster.Keep(derived)
	gone = true
	kept := must.Have(roster.Shard(0))
	for i := range derived.Len() {
		var got, want population.Resolver
		kept.Draw(i, &got)
		derived.Draw(i, &want)
		if !reflect.DeepEqual(got, want) || kept.Group(i) != derived.Group(i) || kept.Index(i) != i {
			t.Fatalf("row %d is %+v, not %+v", i, got, want)
		}
	}
}
