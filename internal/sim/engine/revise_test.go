package engine_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/engine/enginetest"
	"halvard.example/rollcall/internal/sim/holdings"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

var (
	revisionCases = flag.Uint64("revision-cases", 12, "random series of updates")
	revisionFrom  = flag.Uint64("revision-from", 0, "the first of them")
)

const revisedPlan = `{name: revised, start: 2030-01-01, end: 120d,
  zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 2048}},
  keys: {K1: {algorithm: RSASHA256, bits: 2048}, K2: {algorithm: RSASHA256, bits: 2048}},
  initial: {publish: [K1], sign: [K1]}, limits: {users_failing: 1%},
  steps: [{id: publish, at: 10d, publish: [K2]}, {id: switch, at: 60d, sign: [K2]}, {id: revoke, at: 90d, revoke: [K1]}]}`

// drawRows returns so many rows among some ids, or the first of those in turn. A row forwards only to lower numbers.
func drawRows(r *rand.Rand, rows, ids int) string {
	pick := func(values ...string) string { return values[r.IntN(len(values))] }
	seldom := func(values ...string) string { return pick("", "", "", pick(values...)) }
	lines := []string{"id,group,owner,users,software,updates,candidates,upstream,offline,anchors,observed_at,source"}
	for i := range rows {
		n, day := i, r.IntN(110)
		if rows < ids {
			n = r.IntN([]int{12, ids, ids, ids, ids, ids}[r.IntN(6)])
		}
		group, upstreams := seldom("east", "west", "west", pick("east", "rare")), []string{"none", "fleet-2"}
		for cache := range min(n, 8) {
			upstreams = append(upstreams, fmt.Sprint("r", cache))
		}
		if n == 0 || n < 4 && r.IntN(2) == 0 {
			group = "hubs"
		} else if n >= 4 {
			upstreams = append(upstreams, "hubs", "r1 r2")
		}
		updates, candidates := seldom("manual", "automatic", "opaque"), ""
		if updates == "opaque" {
			candidates = pick("", "[{updates: manual}, {upstream: "+pick(upstreams...)+"}]")
		}
		lines = append(lines, `"`+strings.Join([]string{
			fmt.Sprint("r", n), group, seldom("a", "b", "{zipf: {among: fleet, exponent: 1}}"), seldom("0", "7", "900"),
			pick("unbound", "bind", "knot", "dnsmasq"), updates, candidates, pick("", pick(upstreams...)),
			seldom(fmt.Sprintf("at %dd for %dh", r.IntN(100), 1+r.IntN(1500))), pick("K1", "K1 K2"),
			fmt.Sprint(day, "d"), seldom("signal"),
		}, `","`)+`"`)
		if rows < ids && r.IntN(8) == 0 {
			lines = append(lines, fmt.Sprintf("r%d-new,fleet,,,bind,,,,,,%dd,", n, day))
		}
	}
	return strings.Join(lines, "\n")
}

// A computed job has all that a Revision needs of it.
type computedJob struct {
	*engine.Job
	precedents []engine.Precedent
	result     []byte
}

func computeWith(job *engine.Job, compute func(*engine.Task, engine.Options) (*engine.Result, error)) computedJob {
	c, task := computedJob{Job: job, precedents: make([]engine.Precedent, job.Phases())}, job.NewTask(nil, 0)
	blocks := map[engine.Key][][]byte{}
	for phase := range c.precedents {
		blocks[job.PhaseKey(phase)] = make([][]byte, job.Shards())
	}
	keep := func(key engine.Key, shard int, block []byte) { blocks[key][shard] = block }
	result := must.Have(compute(task, engine.Options{Threads: 2, Keep: keep}))
	for phase, tally := range must.Have(result.Tallies(task)) {
		c.precedents[phase] = engine.Precedent{Tally: tally, Blocks: blocks[job.PhaseKey(phase)]}
	}
	c.result = must.Have(result.MarshalBinary())
	return c
}

func (c computedJob) precedent(phase int) (engine.Precedent, error) { return c.precedents[phase], nil }

func (c computedJob) differenceFrom(want computedJob) string {
	for phase, own := range c.precedents {
		for shard, block := range want.precedents[phase].Blocks {
			diff := cmp.Diff(must.Have(c.Records(shard, block)), must.Have(c.Records(shard, own.Blocks[shard])))
			if !bytes.Equal(block, own.Blocks[shard]) {
				return fmt.Sprintf("phase %d, shard %d: %s", phase, shard, diff)
			}
		}
		if diff := cmp.Diff(want.precedents[phase].Tally, own.Tally); diff != "" {
			return fmt.Sprintf("the tally of phase %d: %s", phase, diff)
		}
	}
	return "the hashes"
}

func computeAfresh(t *testing.T, job *engine.Job) computedJob {
	return computeWith(job, func(task *engine.Task, options engine.Options) (*engine.Result, error) {
		return job.Compute(t.Context(), task, task.Shards(), options)
	})
}

func jobToRevise(groups, rows string) *engine.Job {
	pop := must.Have(population.Combine(population.Source{Name: "groups.yaml", Data: []byte(groups)},
		population.Source{Name: "rows.csv", Data: []byte(rows)}))
	return must.Have(engine.NewJob(must.Have(plan.Parse("plan.yaml", []byte(revisedPlan))), pop.Manifest, pop.Chunks, 1))
}

func updated(t *testing.T, job *engine.Job, rows string) (*engine.Job, error) {
	pop, _, err := job.Roster().Revise(t.Context(), populationtest.Revision(rows))
	if err != nil {
		return nil, err
	}
	return engine.NewJob(job.Plan(), pop.Manifest, pop.AllChunks(), 1)
}

// A sideline is what else a Revision revises.
type sideline struct {
	forecast *holdings.Forecast
	heads    *engine.Result
	users    map[resolver.DenialPath]int64
	largest  string
	// recounted is set if the stakes could not be revised.
	recounted bool
}

// tallied revises an earlier one, unless the revision is nil.
func tallied(t *testing.T, job *engine.Job, window keyset.Span, r *engine.Revision, earlier *sideline) *sideline {
	s := new(sideline)
	shares, task := job.NoDrops(), job.HeadcountTask()
	if r == nil {
		s.forecast = must.Have(job.Holdings(t.Context(), shares, window, nil))
	} else {
		s.forecast = must.Have(r.Holdings(t.Context(), earlier.forecast, shares, window))
		s.heads, _ = r.Heads(t.Context(), task, earlier.heads)
	}
	s.recounted = s.heads == nil
	if s.recounted {
		s.heads = must.Have(job.Compute(t.Context(), task, task.Shards(), engine.Options{Threads: 2}))
	}
	s.users, s.largest = job.HeadsIn(t.Context(), s.heads)
	maps.DeleteFunc(s.users, func(_ resolver.DenialPath, users int64) bool { return users == 0 })
	return s
}

func (s *sideline) plain() []string {
	lines := []string{fmt.Sprint(s.users), s.largest}
	for _, sheet := range s.forecast.Sheets {
		var table holdings.Table
		must.Have(0, table.Open(sheet))
		for _, row := range table.Rows {
			lines = append(lines, fmt.Sprint(row.ID, row.Users, row.ObservedAt, row.Plain,
				table.Lives[row.Life].Courses(), slices.Collect(table.Routes[row.Route].Caches)))
		}
	}
	return lines
}

func TestARevisionGivesWhatARoundWould(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const steps = 8
	var revised, withStakes uint64
	for seed := *revisionFrom; seed < *revisionFrom+*revisionCases; seed++ {
		r, ids := rand.New(rand.NewPCG(seed, 43)), []int{20, 60, 20, 60, 300, 2*population.ShardSize - 2}[seed%6]
		groups := []string{"]", "]", "]", ", {name: homes, count: 5, upstream: r5}]",
			"]\nmends: [{owners: [a], add_keys: [K2], from: 50d}]", "]\nmends: [{owners: [fleet-2], add_keys: [K2]}]"}
		last := computeAfresh(t, jobToRevise("groups: [{name: fleet, count: 3}"+groups[r.IntN(6)], drawRows(r, ids, ids)))
		window := keyset.Span{From: r.Int64N(60) * input.Day, To: (60 + r.Int64N(70)) * input.Day}
		rows, kept := "", tallied(t, last.Job, window, nil, nil)
		for step := range steps {
			if rows != "" && rows[0] != '-' && r.IntN(3) == 0 {
				rows = "-" + rows
			} else {
				rows = drawRows(r, 1+r.IntN(1+r.IntN(2)*ids/20), ids+ids/8)
			}
			job, err := updated(t, last.Job, rows)
			if fault.KindOf(err) == fault.BadInput { // It retracts what only repeated a registered row.
				continue
			}
			want, revision := computeAfresh(t, must.Have(job, err)), job.RevisionOf(last.Job, population.MaxResolvers)
			got := want
			if revision != nil {
				revised++
				got = computeWith(job, func(task *engine.Task, options engine.Options) (*engine.Result, error) {
					return revision.Compute(t.Context(), task, last.precedent, options)
				})
			}
			if !bytes.Equal(got.result, want.result) {
				t.Fatalf("case %d differs after update %d:\n%.2000s\n%s", seed, step, rows, got.differenceFrom(want))
			}
			last, kept = got, tallied(t, job, window, revision, kept)
			if !kept.recounted {
				withStakes++
			}
			if diff := cmp.Diff(tallied(t, job, window, nil, nil).plain(), kept.plain()); diff != "" {
				t.Fatalf("case %d differs after update %d:\n%.2000s\n%.2000s", seed, step, rows, diff)
			}
		}
	}
	if revised < *revisionCases*steps/2 || withStakes < revised/2 {
		t.Errorf("only %d updates were revisions, and %d of them of the stakes too", revised, withStakes)
	}
}

// An update that leaves a cache's row as it was puts that in the delta, but not its clients.
func TestRevisedStakesKeepACacheWhoseClientsHaveNoUsers(t *testing.T) {
	t.Parallel()
	const rows = "id,users,upstream,updates,observed_at\ncache,900,,manual,9d\nidle,0,cache,,9d"
	last, window := jobToRevise("groups: [{name: g, count: 1}]", rows), keyset.Span{To: input.Day}
	job := must.Have(updated(t, last, "id,updates,observed_at\ncache,manual,1d"))
	got := tallied(t, job, window, job.RevisionOf(last, population.MaxResolvers), tallied(t, last, window, nil, nil))
	if want := tallied(t, job, window, nil, nil); got.largest != want.largest {
		t.Errorf("the stakes are %.40s, not %.40s", got.largest, want.largest)
	}
}

func TestARevisionCountsTheClientsOfAChangedCache(t *testing.T) {
	t.Parallel()
	last := computeAfresh(t, jobToRevise("groups: [{name: g, count: 1}]", "id,upstream\na,\nb,a\nc,b\nd,\ne,d"))
	for id, rows := range map[string]int{"a": 3, "b": 2, "c": 1, "new": 1} {
		job := must.Have(updated(t, last.Job, "id,updates\n"+id+",manual"))
		for most, want := range map[int]error{rows - 1: population.ErrLargeDelta, rows: nil} {
			_, err := job.RevisionOf(last.Job, most).Compute(t.Context(), job.NewTask(nil, 0), last.precedent, engine.Options{})
			if !errors.Is(err, want) {
				t.Errorf("an update of %s, with room for %d rows, gives %v", id, most, err)
			}
		}
	}
}

// censusOf returns the result of a job's first census and all that is solved from it. The revision may be nil.
func censusOf(t *testing.T, job *engine.Job, revision *engine.Revision, earlier *engine.Result) (*engine.Result, []byte) {
	var first *engine.Result
	shelf := new(enginetest.Shelf)
	rehearsal := engine.Rehearsal{Job: job, Shelf: shelf}
	rehearsal.Round = func(ctx context.Context, task *engine.Task) (_ *engine.Result, err error) {
		switch {
		case task.CountsHeads():
			return job.Compute(ctx, task, task.Shards(), engine.Options{Threads: 2})
		case !task.IsFirstCensus():
			return nil, context.Canceled
		case revision != nil:
			first, err = revision.Census(ctx, earlier)
		default:
			first, err = job.Compute(ctx, task, task.Shards(), engine.Options{Threads: 2})
		}
		return first, err
	}
	_, _, err := rehearsal.Run(t.Context())
	if !errors.Is(err, context.Canceled) && !errors.Is(err, census.ErrRecount) {
		t.Fatal(err)
	}
	var solved []byte
	for _, item := range shelf.History() {
		solved = append(solved, item.Data...)
	}
	return first, solved
}

func TestARevisionGivesWhatACensusWould(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const steps = 4
	var revised uint64
	for seed := *revisionFrom; seed < *revisionFrom+*revisionCases/4; seed++ {
		r, ids := rand.New(rand.NewPCG(seed, 44)), []int{300, 300, 20_000}[seed%3]
		last := jobToRevise("groups: [{name: fleet, count: 3}]", drawRows(r, ids, ids))
		sheets, _ := censusOf(t, last, nil, nil)
		for step := range steps {
			job := must.Have(updated(t, last, strings.ReplaceAll(drawRows(r, ids/20, ids), "-new,fleet", ",")))
			fresh, want := censusOf(t, job, nil, nil)
			edited, got := censusOf(t, job, job.RevisionOf(last, population.MaxResolvers), sheets)
			last, sheets = job, fresh
			if edited == nil {
				continue
			}
			if !bytes.Equal(got, want) {
				t.Fatalf("case %d differs after update %d: %.2000s", seed, step, cmp.Diff(want, got))
			}
			sheets, revised = edited, revised+1
		}
	}
	if revised < *revisionCases/4*steps/2 {
		t.Errorf("only %d censuses were revised", revised)
	}
}

// The client r1578 has just as many own behaviours as a resolver may, and one more that stands for its forecasts.
func TestAResolverWithTheMostBehavioursAndAForecastIsJudged(t *testing.T) {
	t.Parallel()
	job := jobToRevise("groups: [{name: fleet, count: 3}]", string(must.Have(os.ReadFile("testdata/most-behaviours.csv"))))
	shard, most := must.Have(job.Roster().Shard(job.Shards()-1)), 0
	for i := range shard.Len() {
		var drawn population.Resolver
		shard.Draw(i, &drawn)
		most = max(most, len(drawn.Behaviours))
	}
	for _, p := range run(t, job) {
		if most != population.MaxBehaviours+1 || p.Validates+p.Fails+p.Unknown != 8 {
			t.Errorf("with %d behaviours, %s has %+v", most, p.Step, p.Counts)
		}
	}
}
