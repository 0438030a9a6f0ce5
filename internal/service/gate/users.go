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
// estimates go up and down all the time. So each amendment saves whom it took users from, and the margin counts the
// failing and unknown resolvers at the most users that each has had.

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

// losses finds the users that the resolvers of one seed are short of their most. It reads nothing until it must.
type losses struct {
	record Record
	run    journal.Run
	index  int
	falls  []string

	job     *engine.Job
	byShard [][]loss
	total   int64
}

// A harm is the users that some resolvers have lost, and the id of the one that has lost the most.
type harm struct {
	users   int64
	largest string
}

// of returns what those have lost who do not validate in a phase.
func (l *losses) of(ctx context.Context, phase int, shown report.Phase) (none harm, _ error) {
	if shown.Fails+shown.Unknown == 0 {
		return none, nil
	}
	if err := l.read(ctx); err != nil || l.total == 0 {
		return none, err
	}
	blocks, err := l.record.Verdicts(ctx, l.run, phase, l.index)
	if err != nil {
		return none, err
	}
	return l.byTheHarmed(ctx, blocks)
}

func (l *losses) read(ctx context.Context) error {
	if l.job != nil || len(l.falls) == 0 {
		return nil
	}
	inputs := l.run.Inputs
	inputs.Seed = l.run.AllSeeds()[l.index]
	most, err := MostUsers(ctx, l.record, l.falls)
	if err == nil {
		l.job, err = l.record.Job(ctx, inputs)
	}
	if err == nil {
		l.byShard, l.total, err = lossesOf(ctx, l.job.Roster(), most)
	}
	return err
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

func (l *losses) byTheHarmed(ctx context.Context, blocks [][]byte) (lost harm, err error) {
	harmed := make([][]loss, len(l.byShard))
	err = parallel.Each(ctx, len(harmed), func(shard int) error {
		if len(l.byShard[shard]) == 0 {
			return nil
		}
		records, err := l.job.Records(shard, blocks[shard])
		if err == nil {
			isSound := func(one loss) bool { return records[one.place].Verdict == verdict.Validates }
			harmed[shard] = slices.DeleteFunc(slices.Clone(l.byShard[shard]), isSound)
		}
		return err
	})
	largest, in := loss{}, 0
	for shard, some := range harmed {
		for _, one := range some {
			lost.users += one.users
			if one.users > largest.users {
				largest, in = one, shard
			}
		}
	}
	if err != nil || lost.users == 0 {
		return lost, err
	}
	shard, err := l.job.Roster().Shard(in)
	if err == nil {
		lost.largest = string(shard.AppendID(nil, largest.place))
	}
	return lost, err
}
