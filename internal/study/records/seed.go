package records

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

// WorstSeed is the word that asks for the seed behind a run's decision.
const WorstSeed = "worst"

// DecidingSeed returns the seed behind a run's decision. What a trial has behind it decides nothing.
func DecidingSeed(ctx context.Context, svc service.Service, run journal.Run) (uint64, error) {
	return decidingIn(ctx, svc, run, "")
}

// decidingIn is DecidingSeed for a reader of one step's phase. If that is no go, it is the seed that makes it so.
// Otherwise the run's seed shows who is heading for its trouble.
func decidingIn(ctx context.Context, svc service.Service, run journal.Run, step string) (uint64, error) {
	if len(run.Seeds) == 0 {
		return run.Seed, nil
	}
	whole, err := svc.Report(ctx, run.Name)
	if err != nil {
		return 0, err
	}
	if own := whole.RulingFor(step, run.Behind()); own.Decision != report.Go && own.Margin != nil {
		return own.Seed, nil
	}
	return whole.RulingFrom(run.Behind()).Seed, nil
}

// DecidingFirst returns all of a run's seeds, with the deciding one first.
func DecidingFirst(ctx context.Context, svc service.Service, run journal.Run) ([]uint64, error) {
	deciding, err := DecidingSeed(ctx, svc, run)
	others := slices.DeleteFunc(run.AllSeeds(), func(seed uint64) bool { return seed == deciding })
	return slices.Insert(others, 0, deciding), err
}

// onSeed returns the run that holds another's records on one of its seeds: that run itself, or one of its twins.
func onSeed(ctx context.Context, svc service.Service, run journal.Run, seed, step string) (journal.Run, error) {
	number, err := strconv.ParseUint(seed, 10, 64)
	switch {
	case seed == "" || strings.EqualFold(seed, WorstSeed):
		number, err = decidingIn(ctx, svc, run, step)
	case err != nil || !run.HasSeed(number):
		err = fault.BadInputf("run %s has no seed %s", run.Name, input.Quote(seed)).
			WithFix("use %s, or one of %s", WorstSeed, display.Seeds(run.AllSeeds()))
	}
	twin := slices.Index(run.OtherSeeds(), number)
	if err != nil || twin < 0 {
		return run, err
	}
	return svc.Run(ctx, run.Seeds[twin].Run)
}

// A Choice is a run as its readers should see it on one seed.
type Choice struct {
	// Run holds the records. It may be a twin of Whole, which is the run that was asked for.
	journal.Run `json:"run"`
	Whole       journal.Run `json:"whole"`
	// Summary is set for a coordinator that needs Run.LastSummary, since it has no journal.
	Summary journal.SavedLog `json:"summary,omitzero"`
}

// Choose picks the records that every interface shows. The seed is a number or WorstSeed, for which "" stands too.
// The step is empty, unless only its phase will be read.
func Choose(ctx context.Context, svc service.Service, run journal.Run, seed, step string) (Choice, error) {
	whole, err := service.Shown(ctx, svc, run)
	if err != nil {
		return Choice{}, err
	}
	twin, err := onSeed(ctx, svc, whole, seed, step)
	chosen := Choice{Run: whole, Whole: whole}
	if err == nil && twin.Name != whole.Name {
		chosen.Run = twin.Following(whole)
	}
	chosen.Forecasts = chosen.Forecasts && chosen.Actual // A seed's run forecasts a rehearsal too.
	return chosen, err
}

// ChooseFigures picks the figures that every interface shows of a run's report. It takes a seed as Choose does, but
// the worst for a step is the one that comes nearest to that phase's limits, even in a go.
func ChooseFigures(
	ctx context.Context, svc service.Service, run journal.Run, whole report.Report, seed, step string,
) (Choice, report.Report, error) {
	if seed == "" || strings.EqualFold(seed, WorstSeed) {
		seed = strconv.FormatUint(whole.RulingFor(step, run.Behind()).Seed, 10)
	}
	chosen, err := Choose(ctx, svc, run, seed, step)
	if err != nil || chosen.Name == run.Name {
		return chosen, whole, err
	}
	other, err := svc.Report(ctx, chosen.Name)
	if err != nil || len(other.Phases) != len(whole.Phases) || len(other.Forecast) < len(whole.Forecast) {
		return Choice{Run: run, Whole: run}, whole, err // The run has just moved on.
	}
	other.Forecast = other.Forecast[:len(whole.Forecast)] // A seed's run forecasts a rehearsal too.
	whole.Outlook = cmp.Or(whole.Outlook, other.Outlook)
	return chosen, whole.WithFiguresOf(other), nil
}

// SummaryIn returns the last summary of the lacks in the run's saved logs, or the zero SavedLog.
func (c *Choice) SummaryIn(ctx context.Context, svc service.Service) (journal.SavedLog, error) {
	if svc == nil || c.Whole.Signals == nil {
		return c.Summary, nil
	}
	history, err := svc.Journal(ctx, cmp.Or(c.Whole.SeedOf, c.Whole.Name))
	return history.LastSummary(), err
}

// ChoosePair puts two runs on one seed, so that their resolvers have the same draws. Unless a number is given, that is
// the seed which decides the worse run, or else another that they share. Runs that share none are each on their worst.
func ChoosePair(ctx context.Context, svc service.Service, a, b journal.Run, seed string) (pair [2]Choice, err error) {
	if seed == "" || strings.EqualFold(seed, WorstSeed) {
		seed, err = sharedSeed(ctx, svc, a, b)
	}
	for i, run := range []journal.Run{a, b} {
		if err == nil {
			pair[i], err = Choose(ctx, svc, run, seed, "")
		}
	}
	return pair, err
}

func sharedSeed(ctx context.Context, svc service.Service, a, b journal.Run) (string, error) {
	if later := b.Ruling().Decision; later.Worse(a.Ruling().Decision) == later {
		a, b = b, a
	}
	var choices []uint64
	for _, run := range []journal.Run{a, b} {
		deciding, err := DecidingSeed(ctx, svc, run)
		if err != nil {
			return "", err
		}
		choices = append(choices, deciding)
	}
	for _, seed := range append(choices, a.AllSeeds()...) {
		if a.HasSeed(seed) && b.HasSeed(seed) {
			return strconv.FormatUint(seed, 10), nil
		}
	}
	return WorstSeed, nil
}
