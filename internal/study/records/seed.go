package records

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
)

// WorstSeed is the word that asks for the seed behind a run's decision.
const WorstSeed = "worst"

// DecidingSeed returns the seed that a run's report gives for its decision.
func DecidingSeed(ctx context.Context, svc service.Service, run journal.Run) (uint64, error) {
	if len(run.Seeds) == 0 {
		return run.Seed, nil
	}
	whole, err := svc.Report(ctx, run.Name)
	if err != nil {
		return 0, err
	}
	return whole.Ruling().Seed, nil
}

// DecidingFirst returns all of a run's seeds, with the deciding one first.
func DecidingFirst(ctx context.Context, svc service.Service, run journal.Run) ([]uint64, error) {
	deciding, err := DecidingSeed(ctx, svc, run)
	others := slices.DeleteFunc(run.AllSeeds(), func(seed uint64) bool { return seed == deciding })
	return slices.Insert(others, 0, deciding), err
}

// OnSeed returns the run that holds another's records on one of its seeds: that run itself, or one of its twins.
// The seed is a number or WorstSeed, for which "" stands too.
func OnSeed(ctx context.Context, svc service.Service, run journal.Run, seed string) (journal.Run, error) {
	number, err := strconv.ParseUint(seed, 10, 64)
	switch {
	case seed == "" || strings.EqualFold(seed, WorstSeed):
		number, err = DecidingSeed(ctx, svc, run)
	case err != nil || !run.HasSeed(number):
		err = fault.BadInputf("run %s has no seed %s", run.Name, input.Quote(seed)).
			WithFix("use %s, or one of %s", WorstSeed, ListSeeds(run.AllSeeds()))
	}
	twin := slices.Index(run.OtherSeeds(), number)
	if err != nil || twin < 0 {
		return run, err
	}
	return svc.Run(ctx, run.Seeds[twin].Run)
}

// OpenOnSeed is Open for the run that OnSeed returns.
func OpenOnSeed(ctx context.Context, svc service.Service, run journal.Run, seed string) (*Run, error) {
	return newChunkReader(svc).openOnSeed(ctx, run, seed)
}

func (c *chunkReader) openOnSeed(ctx context.Context, run journal.Run, seed string) (*Run, error) {
	shown, err := OnSeed(ctx, c.service, run, seed)
	if err != nil {
		return nil, err
	}
	opened, err := c.open(ctx, shown)
	if err == nil && shown.Name != run.Name {
		opened.Whole = run
	}
	return opened, err
}

// OpenPair opens two runs on one seed, so that their resolvers have the same draws. Unless a number is given, that is
// the seed which decides the worse run, or else another that they share. Runs that share none are each on their worst.
func OpenPair(ctx context.Context, svc service.Service, a, b journal.Run, seed string) (first, second *Run, err error) {
	if seed == "" || strings.EqualFold(seed, WorstSeed) {
		seed, err = sharedSeed(ctx, svc, a, b)
	}
	chunks := newChunkReader(svc)
	if err == nil {
		first, err = chunks.openOnSeed(ctx, a, seed)
	}
	if err == nil {
		second, err = chunks.openOnSeed(ctx, b, seed)
	}
	return first, second, err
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

// ListSeeds writes seeds as --seeds takes them.
func ListSeeds(seeds []uint64) string {
	last := len(seeds) - 1
	if last > 1 && slices.IsSorted(seeds) && seeds[last]-seeds[0] == uint64(last) {
		return fmt.Sprintf("%d..%d", seeds[0], seeds[last])
	}
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(seeds), "[]"), " ", ",")
}
