package gate

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// The limits count users, so taking users from a resolver makes room for its failure, whoever else gains them. But
// estimates go up and down all the time. So each amendment saves whom it took users from, and the gate asks for a
// reason only if a go would not stand with the failing and unknown resolvers at the most users that each has had.

// addFalls saves the pieces of a population.Stakes on one seed.
func (g Gate) addFalls(ctx context.Context, stakes *journal.Stakes, pieces [][]byte, seed uint64) error {
	const shardsInBlob = 16
	var blobs [][]byte
	for some := range slices.Chunk(pieces, shardsInBlob) {
		blobs = append(blobs, slices.Concat(some...))
		stakes.Falls = append(stakes.Falls, journal.Fall{Seed: seed, List: journal.Hash(blobs[len(blobs)-1])})
	}
	if len(blobs) == 0 {
		return nil
	}
	return g.Keep(ctx, blobs)
}

// LostUsers finds a go that rests on the users which a real rollover has lost, from its current phase on.
// The reports are those of judged: the run itself, or its forecast for another date.
func (g Gate) LostUsers(ctx context.Context, stakes *journal.Stakes, judged journal.Run, current int) (
	*journal.LostUsers, error,
) {
	for index := range judged.AllSeeds() {
		if lost, err := g.lostOnSeed(ctx, stakes, judged, current, index); lost != nil || err != nil {
			return lost, err
		}
	}
	return nil, nil
}

func (g Gate) lostOnSeed(
	ctx context.Context, stakes *journal.Stakes, run journal.Run, current, index int,
) (*journal.LostUsers, error) {
	inputs := run.Inputs
	inputs.Seed = run.AllSeeds()[index]
	most, err := MostUsers(ctx, g, stakes.FallsOn(inputs.Seed))
	if err != nil || len(most) == 0 {
		return nil, err
	}
	var job *engine.Job
	var losses [][]loss
	// Until the rows have been read, total is what they would have lost if none had any users left.
	var total int64
	for _, had := range most {
		total += had
	}
	for phase := current; phase < len(run.Phases); phase++ {
		sealed := run.ReportsFor(phase)[index]
		shown, err := g.SealedReport(ctx, sealed.Report)
		if err != nil {
			return nil, err
		}
		if sealed.Decision != report.Go || total <= shown.Limit.LeastMargin() {
			continue
		}
		if job == nil {
			job, err = g.Job(ctx, inputs)
			if err == nil {
				losses, total, err = lossesOf(ctx, job.Roster(), most)
			}
		}
		if err != nil {
			return nil, err
		}
		if total <= shown.Limit.LeastMargin() {
			continue
		}
		blocks, err := g.Verdicts(ctx, run, phase, index)
		if err != nil {
			return nil, err
		}
		lost, err := lostByTheHarmed(ctx, job, blocks, losses, shown.Limit.Exposed != nil)
		if err != nil || lost.Users > shown.Limit.LeastMargin() {
			lost.Step = shown.Step
			return &lost, err
		}
	}
	return nil, nil
}

// MostUsers returns, by id, the most that each resolver has had before any of some falls.
func MostUsers(ctx context.Context, blobs jobs.Blobs, falls []string) (map[string]int64, error) {
	most := map[string]int64{}
	for _, hash := range falls {
		list, err := blobs.Blob(ctx, hash)
		if err == nil {
			err = population.ReadFalls(list, func(id string, had int64) { most[id] = max(most[id], had) })
		}
		if err != nil {
			return nil, err
		}
	}
	return most, nil
}

// A loss is how many users a resolver, which has some place in its shard, is short of its most.
type loss struct {
	place int
	users int64
}

// lossesOf returns the losses in each shard, and their sum.
func lossesOf(ctx context.Context, r *population.Roster, most map[string]int64) (_ [][]loss, total int64, _ error) {
	losses := make([][]loss, r.Shards())
	err := parallel.Each(ctx, len(losses), func(number int) error {
		shard, err := r.Listing(number)
		if err != nil {
			return err
		}
		var id []byte
		for i := range shard.Len() {
			id = shard.AppendID(id[:0], i)
			if had := most[string(id)]; had > 0 && had > shard.Users(i) {
				losses[number] = append(losses[number], loss{i, had - shard.Users(i)})
			}
		}
		return nil
	})
	for _, some := range losses {
		for _, one := range some {
			total += one.users
		}
	}
	return losses, total, err
}

// lostByTheHarmed adds up the losses of the resolvers that do not validate in a phase.
func lostByTheHarmed(
	ctx context.Context, job *engine.Job, blocks [][]byte, losses [][]loss, withExposed bool,
) (lost journal.LostUsers, err error) {
	stolen := job.Timeline().Phases[len(job.Plan().Steps)].Stolen
	harmed := make([][]loss, len(losses))
	err = parallel.Each(ctx, len(losses), func(shard int) error {
		if len(losses[shard]) == 0 {
			return nil
		}
		records, err := job.Records(shard, blocks[shard])
		if err == nil {
			validates := func(l loss) bool {
				r := &records[l.place]
				return r.Verdict == verdict.Validates && (!withExposed || r.Trusts&stolen == 0)
			}
			harmed[shard] = slices.DeleteFunc(slices.Clone(losses[shard]), validates)
		}
		return err
	})
	largest, in := loss{}, 0
	for shard, some := range harmed {
		for _, one := range some {
			lost.Users += one.users
			if one.users > largest.users {
				largest, in = one, shard
			}
		}
	}
	if err != nil || lost.Users == 0 {
		return lost, err
	}
	shard, err := job.Roster().Shard(in)
	if err == nil {
		lost.Largest = string(shard.AppendID(nil, largest.place))
	}
	return lost, err
}
