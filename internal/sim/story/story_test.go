package story_test

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/story"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

var update = flag.Bool("update", false, "rewrite testdata/stories.txt")

// tellAll rehearses a plan, and returns every resolver's story and the records of each phase.
func tellAll(
	t *testing.T, p *plan.Plan, pop *population.Population,
) (stories []*story.Story, records [][]verdict.Record) {
	t.Helper()
	job := must.Have(engine.NewJob(p, pop.Manifest, pop.Chunks, 1))
	_, shares, err := job.Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	for index := range job.Roster().Len() {
		id := must.Have(job.Roster().ID(index))
		stories = append(stories, must.Have(job.Explain(t.Context(), shares, job.Phases(), id)))
	}
	records = make([][]verdict.Record, job.Phases())
	for phase := range records {
		for shard := range job.Shards() {
			block := must.Have(job.Block(t.Context(), shares, phase, shard))
			records[phase] = append(records[phase], must.Have(job.Records(shard, block))...)
		}
	}
	return stories, records
}

func textbook(t *testing.T, pop *population.Population) []*story.Story {
	t.Helper()
	stories, _ := tellAll(t, must.Have(plan.Read("../../../examples/textbook/plan.yaml")), pop)
	return stories
}

func TestStoriesReadAsWritten(t *testing.T) {
	var got strings.Builder
	for _, s := range textbook(t, must.Have(population.Read("testdata/population.yaml"))) {
		fmt.Fprintf(&got, "== %s\n%s\n", s.Resolver, s.Summary)
		for _, behaviour := range s.Behaviours {
			fmt.Fprintf(&got, "-- %s\n", behaviour.Description)
			for _, event := range behaviour.Events {
				if event.Kind != story.Step || s.Resolver == "steady-1" {
					fmt.Fprintln(&got, event.At.Format(time.DateTime), event.Text)
				}
			}
		}
		for _, remedy := range s.Remedies {
			fmt.Fprintln(&got, "->", remedy)
		}
	}
	const golden = "testdata/stories.txt"
	if *update {
		if err := os.WriteFile(golden, []byte(got.String()), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if diff := cmp.Diff(string(must.Have(os.ReadFile(golden))), got.String()); diff != "" {
		t.Errorf("the stories have changed; if they are right, run this test with -update\n%s", diff)
	}
}

func TestARestlessResolverKeepsItsFailureAndItsRecovery(t *testing.T) {
	const restless = `groups: [{name: restless, count: 1, state: lost, restarts: [{every: 1h}], installs: [{at: 99d, anchors: [K2]}]}]`
	events := textbook(t, must.Have(population.Parse("restless.yaml", []byte(restless))))[0].Behaviours[0].Events
	if len(events) > 100 {
		t.Errorf("4,800 restarts took %d events to tell", len(events))
	}
	for _, kind := range []story.Kind{story.Failure, story.Recovery} {
		if !slices.ContainsFunc(events, func(e story.Event) bool { return e.Kind == kind }) {
			t.Errorf("no %s is told", kind)
		}
	}
}

// Both resolvers trust K2 at the switch, and lose it ten days later.
func TestTheRemedyHoldsForAKeyThatIsLostAfterTheSwitch(t *testing.T) {
	for _, c := range []struct{ fields, remedy, remedied string }{
		{
			"state: lost, restarts: [{at: 70d}]",
			"Put K2 in its image before 2027-03-02.",
			"state: lost, restarts: [{at: 70d}], installs: [{at: 59d, anchors: [K1, K2]}]",
		},
		{
			"updates: package, anchors: [K1, K2], installs: [{at: 70d, anchors: [K1]}]",
			"Put K2 in the image that is installed on 2027-03-12.",
			"updates: package, anchors: [K1, K2], installs: [{at: 70d, anchors: [K1, K2]}]",
		},
	} {
		tell := func(fields string) *story.Story {
			group := "groups: [{name: one, count: 1, " + fields + "}]"
			return textbook(t, must.Have(population.Parse("one.yaml", []byte(group))))[0]
		}
		if got := tell(c.fields).Remedies; len(got) == 0 || got[0] != c.remedy {
			t.Errorf("with %s the remedies are %q, want %q first", c.fields, got, c.remedy)
		}
		if got := tell(c.remedied).Summary; got != "It validates in every phase." {
			t.Errorf("with %s: %s", c.remedied, got)
		}
	}
}

func TestStoriesAgreeWithTheRecords(t *testing.T) {
	for seed := range uint64(6) {
		p, pop := populationtest.New(seed).Load(t)
		stories, records := tellAll(t, p, pop)
		for index, s := range stories {
			for phase, told := range s.Phases {
				r := records[phase][index]
				if told.Verdict != r.Verdict.String() || told.Cause != r.Cause.String() ||
					told.SecondsFailing != r.SecondsFailing {
					t.Errorf("seed %d, %s: the story has %+v, and the record %+v", seed, s.Resolver, told, r)
				}
			}
			for _, told := range s.Phases {
				var seconds int64
				for _, cause := range told.Causes {
					seconds += cause.SecondsFailing
				}
				if seconds != told.SecondsFailing {
					t.Errorf("seed %d, %s: the causes do not add up in %+v", seed, s.Resolver, told)
				}
			}
			if len(s.Behaviours) == 1 {
				if err := checkTimeline(s); err != nil {
					t.Errorf("seed %d, %s: %v", seed, s.Resolver, err)
				}
			}
		}
	}
}

// checkTimeline demands events in order, one standing for each second, and the first failure at its recorded time.
func checkTimeline(s *story.Story) error {
	events := s.Behaviours[0].Events
	if !slices.IsSortedFunc(events, func(a, b story.Event) int { return a.At.Compare(b.At) }) {
		return fmt.Errorf("events out of order: %v", events)
	}
	turns := slices.DeleteFunc(slices.Clone(events), func(e story.Event) bool {
		return e.Kind != story.Failure && e.Kind != story.Recovery
	})
	for i := 1; i < len(turns); i++ {
		if turns[i].At.Equal(turns[i-1].At) {
			return fmt.Errorf("%v and %v share a second", turns[i-1], turns[i])
		}
	}
	first := slices.IndexFunc(s.Phases, func(p story.Phase) bool { return p.FirstFailure != nil })
	if (first >= 0) != (len(turns) > 0) || first >= 0 && !turns[0].At.Equal(*s.Phases[first].FirstFailure) {
		return fmt.Errorf("the timeline has %v, and the phases %+v", turns, s.Phases)
	}
	return nil
}

func TestAStoryTellsOfAForecastsVeto(t *testing.T) {
	rows := "id,software,known_before\nsound,bind,\"[{until: 20d, software: knot}]\"\n" +
		"vetoed,bind,\"[{until: 20d, validation: off}]\""
	for _, s := range textbook(t, must.Have(population.Parse("rows.csv", []byte(rows)))) {
		tells := strings.Contains(s.Summary, "does not clear that time")
		advises := slices.ContainsFunc(s.Remedies, func(remedy string) bool { return strings.Contains(remedy, "retract") })
		if want := s.Resolver == "vetoed"; tells != want || advises != want || len(s.Behaviours) != 1 {
			t.Errorf("%s has %d timelines, and: %s %q", s.Resolver, len(s.Behaviours), s.Summary, s.Remedies)
		}
	}
}
