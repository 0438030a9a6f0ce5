package reference_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/report"
)

var (
	cases     = flag.Uint64("cases", 12, "random inputs whose decisions are compared")
	firstCase = flag.Uint64("first-case", 1, "seed of the first random input")
	write     = flag.String("write", "", "folder that gets the files of each random input, under its seed")
	// This tests the decisions of large runs, where playing cannot mend them. It is off because users' small runs are
	// played, and its gain was not measured apart. Turn it on after a change to needed or the gate. See
	// journal/counting-load.md.
	unplayed  = flag.Bool("unplayed", false, "decide each input like one that is too large to be played")
	resolvers = flag.Int("resolvers", 0, "give each random input from so many resolvers to twice as many")
	// The other staged cases cover more kinds of storm, by a gain that was not measured. They are off to keep go test
	// quick. CI turns them on, and so should a change to the load. See journal/yardstick.md.
	all = flag.Bool("all", false, "play every staged case, and not only a few")
)

// Each input is rehearsed with seed 1. To see one in full, give -cases 1 -first-case N -v.
func TestDecisionsAgreeInRandomInputs(t *testing.T) {
	var s score
	t.Cleanup(func() { s.sumUp(t) })
	for seed := *firstCase; seed < *firstCase+*cases; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			in := generate(seed)
			if *write != "" {
				in.save(t, filepath.Join(*write, fmt.Sprint(seed)))
			}
			c := newContest(t.Context(), in, 1)
			s.add(t.Context(), seed, c, examine(t, c, c.beyondSpread(t.Context())))
			for phase, p := range c.rule {
				if p.Decision == report.NoGo && p.Played == nil && c.played[phase].Decision == report.Go {
					t.Errorf("%s is a false no-go, and was not played", p.Step)
				}
				t.Log(c.describe(phase))
			}
		})
	}
}

// Each of these was once a go by the rule, and is a no-go when played.
func TestKnownStormsAreNoGo(t *testing.T) {
	names := list(
		"a-handful-decides", "exact-timers", "fallback-after-overload", "loud-floods-meet", "one-cache-decides",
		"outage-end-rush")
	if *all {
		names = nil
		for _, entry := range must.Have(os.ReadDir("testdata")) {
			names = append(names, entry.Name())
		}
	}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			read := func(file string) string {
				return string(must.Have(os.ReadFile(filepath.Join("testdata", name, file))))
			}
			c := newContest(t.Context(), inputs{read("plan.yaml"), read("population.yaml")}, 1)
			examine(t, c, c.hopeful())
			if decision(c.played) != report.NoGo {
				t.Errorf("playing it gives %s", decision(c.played))
			}
			large := must.Have(engine.NewJob(c.job.Plan(), c.people.Manifest, c.people.Chunks, 1))
			large.NeverPlay()
			phases, _, err := large.Run(t.Context(), engine.Options{Threads: 1})
			if err != nil || decision(withoutTail(phases)) == report.Go {
				t.Errorf("it is a go if it is too large to be played (%v)", err)
			}
			for phase, played := range c.played {
				if played.Decision != report.Go || c.rule[phase].Decision != report.Go {
					t.Log(c.describe(phase))
				}
			}
		})
	}
}

func (in inputs) save(t *testing.T, folder string) {
	t.Helper()
	if err := os.MkdirAll(folder, 0o750); err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{"plan.yaml": in.plan, "population.yaml": in.population} {
		if err := os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

// faults is what one contest found wrong.
type faults struct{ falseGo, shortfall bool }

// examine reports the phases that are wrongly a go, and wherever needed is not enough.
func examine(t *testing.T, c *contest, wrong []int) faults {
	t.Helper()
	shortfalls := c.shortfalls(t.Context())
	for _, phase := range wrong {
		t.Errorf("a false go in %s", c.describe(phase))
	}
	for _, shortfall := range shortfalls {
		t.Errorf("needed is not enough: %s", shortfall)
	}
	return faults{len(wrong) > 0, len(shortfalls) > 0}
}

// score sums up many contests. Its lists hold the seeds of inputs.
type score struct {
	mutex sync.Mutex
	// runs and phases count by the decision when played, and then by the rule's.
	runs, phases                                    map[[2]report.Decision]int
	falseGo, byChance, undecided, gloomy, shortfall []uint64
	// needless holds the undecided that are a go even with the most that the unknown could send.
	needless []uint64
	// ratios holds the rule's seconds of overload over the played ones, where either is more than a little.
	ratios []float64
}

func (s *score) add(ctx context.Context, seed uint64, c *contest, f faults) {
	played, rule := decision(c.played), decision(c.rule)
	undecided := played == report.Go && rule == report.Undecided
	needless := undecided && !*unplayed && decision(c.reports(ctx, reference.Play{Seed: c.seed, Most: true})) == report.Go
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runs == nil {
		s.runs, s.phases = map[[2]report.Decision]int{}, map[[2]report.Decision]int{}
	}
	s.runs[[2]report.Decision{played, rule}]++
	for i := range c.rule {
		s.phases[[2]report.Decision{c.played[i].Decision, c.rule[i].Decision}]++
	}
	for seeds, belongs := range map[*[]uint64]bool{
		&s.falseGo:   f.falseGo,
		&s.byChance:  !f.falseGo && len(c.hopeful()) > 0,
		&s.undecided: undecided,
		&s.needless:  needless,
		&s.gloomy:    played == report.Go && rule == report.NoGo,
		&s.shortfall: f.shortfall,
	} {
		if belongs {
			*seeds = append(*seeds, seed)
		}
	}
	const aLittle = 10_000
	if got, want := overloadSeconds(c.rule), overloadSeconds(c.first); max(got, want) > aLittle {
		s.ratios = append(s.ratios, float64(got)/float64(want))
	}
}

// sumUp prints the score. In enough inputs to tell, at most 5% of the rightful goes may be needlessly undecided.
func (s *score) sumUp(t *testing.T) {
	t.Helper()
	var text strings.Builder
	decisions := []report.Decision{report.Go, report.Undecided, report.NoGo}
	rightful := 0
	for _, played := range decisions {
		fmt.Fprintf(&text, "\nplayed %-9s by the rule, runs (phases):", played)
		for _, rule := range decisions {
			pair := [2]report.Decision{played, rule}
			fmt.Fprintf(&text, "  %s %d (%d)", rule, s.runs[pair], s.phases[pair])
			rightful += s.runs[pair] * count(played == report.Go)
		}
	}
	line := func(what string, seeds []uint64) {
		fmt.Fprintf(&text, "\n%s: %d %v", what, len(seeds), slices.Sorted(slices.Values(seeds)))
	}
	line("a false go in some phase", s.falseGo)
	line("a go that is within the spread between seeds", s.byChance)
	percent := 100 * float64(len(s.undecided)) / float64(rightful)
	line(fmt.Sprintf("undecided, %.1f%% of the rightful goes", percent), s.undecided)
	line("of those, a go with the most load too", s.needless)
	line("no-go for a rightful go", s.gloomy)
	line("needed is not enough", s.shortfall)
	if n := len(s.ratios); n > 0 {
		slices.Sort(s.ratios)
		fmt.Fprintf(&text, "\nseconds of overload, rule over played, in %d inputs:", n)
		for _, percent := range []int{0, 5, 25, 50, 75, 95, 100} {
			fmt.Fprintf(&text, "  %d%%: %.2f", percent, s.ratios[(n-1)*percent/100])
		}
	}
	t.Log(text.String())
	if rightful >= 100 && len(s.needless)*20 > rightful {
		t.Error("too many rightful goes are undecided")
	}
}

// With every candidate's load a burst scatters the boxes, who with only one's meet a later cut in capacity in step.
func TestAGoMustStandWithLessLoadThanTheMostToo(t *testing.T) {
	c := newContest(t.Context(), generate(890), 1)
	examine(t, c, c.hopeful())
}
