package reference_test

import (
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

var (
	seeds = flag.Uint64("seeds", 3, "seeds over which each comparison with the yardstick is averaged")
	scale = flag.Int("scale", 1, "factor on every count of resolvers and every capacity")
)

func TestRuleAgreesWithPlayingEveryQuery(t *testing.T) {
	for i, c := range trials {
		if *all || i%5 == 0 {
			t.Run(c.name, c.compare)
		}
	}
}

func (c trial) bind(t *testing.T, seed uint64) (*keyset.Timeline, *population.Roster) {
	t.Helper()
	p := must.Have(plan.Parse("plan.yaml", []byte(scaled(c.plan()))))
	pop := must.Have(population.Parse("population.yaml", []byte(scaled(c.population()))))
	timeline := must.Have(keyset.Build(p))
	return timeline, must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, seed))
}

var amount = regexp.MustCompile(`(count|per_second): \d+`)

func scaled(text string) string {
	return amount.ReplaceAllStringFunc(text, func(field string) string {
		name, number, _ := strings.Cut(field, ": ")
		return fmt.Sprint(name, ": ", *scale*must.Have(strconv.Atoi(number)))
	})
}

// harm holds a figure for each seed. Every resolver has one user.
type harm struct{ failing, seconds []float64 }

// add counts those who fail for want of an answer.
func (h *harm) add(records [][]verdict.Record) {
	var failing, seconds float64
	for _, phases := range records {
		for _, record := range phases {
			if record.Cause == verdict.Overload || record.Cause == verdict.RootOutage {
				failing, seconds = failing+1, seconds+float64(record.SecondsFailing)
			}
		}
	}
	h.failing, h.seconds = append(h.failing, failing), append(h.seconds, seconds)
}

func (c trial) compare(t *testing.T) {
	t.Parallel()
	var rule, played harm
	ruleLoad, playedLoad := meanLoad{}, meanLoad{}
	for seed := range *seeds {
		timeline, roster := c.bind(t, seed)
		outcome := must.Have(reference.Rehearse(t.Context(), timeline, roster))
		yardstick := must.Have(reference.PlayEveryQuery(t.Context(), timeline, roster, reference.Play{Seed: seed}))
		rule.add(outcome.Records)
		played.add(yardstick.Records)
		ruleLoad.addReported(outcome.Loads)
		playedLoad.addPlayed(yardstick.Queries)
	}
	c.agree(t, "resolvers failing", rule.failing, played.failing)
	c.agree(t, "user-seconds lost", rule.seconds, played.seconds)
	c.loadsAgree(t, ruleLoad, playedLoad)
}

// agree demands means within 5%, or within the spread between seeds.
func (c trial) agree(t *testing.T, what string, rule, played []float64) {
	t.Helper()
	got := mean(rule)
	want := mean(played)
	report := t.Logf
	spread := max(slices.Max(played)-slices.Min(played), slices.Max(rule)-slices.Min(rule))
	if got < want-max(want*0.05, spread) || got > want+max(want*max(c.over, 0.05), spread) {
		report = t.Errorf
	}
	report("%s: %.0f by the rule, %.0f played (%+.1f%%, spread %.0f)",
		what, got, want, 100*(got-want)/max(want, 1), spread)
}

func mean(figures []float64) (mean float64) {
	for _, figure := range figures {
		mean += figure / float64(len(figures))
	}
	return mean
}
