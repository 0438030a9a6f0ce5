package records

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/verdict"
)

// Culprit returns the index of the resolver that answers for a cause of a shard's i-th in the phase.
// That is itself, unless its shared cache fails it: then it is the first cache above it that fails on its own account.
func (p *Phase) Culprit(shard *population.Shard, i int, cause verdict.Cause) (int, error) {
	index := shard.First + i
	if cause != verdict.UpstreamFailing {
		return index, nil
	}
	client := new(population.Resolver)
	shard.Draw(i, client)
	for cause == verdict.UpstreamFailing {
		cache, failure, err := p.failingCache(client)
		if err != nil || failure == verdict.NoCause {
			return index, err
		}
		index, cause = cache, failure
		client, err = p.run.Job.Roster().Cache(cache)
		if err != nil {
			return index, err
		}
	}
	return index, nil
}

// failingCache returns the first of a resolver's caches that fails in the phase, and why. NoCause means none.
func (p *Phase) failingCache(client *population.Resolver) (cache int, cause verdict.Cause, err error) {
	if len(client.Behaviours) == 0 {
		return 0, verdict.NoCause, nil
	}
	for _, cache = range client.Behaviours[0].Upstreams {
		cause, err = p.failure(cache)
		if err != nil || cause != verdict.NoCause {
			break
		}
	}
	return cache, cause, err
}

// shardFailures has the main cause of each resolver that fails, from the index first on.
type shardFailures struct {
	first  int
	causes []verdict.Cause
}

func (p *Phase) failure(index int) (verdict.Cause, error) {
	roster := p.run.Job.Roster()
	number := roster.ShardOf(index)
	known, ok := p.failures.Load(number)
	if !ok {
		shard, err := roster.Shard(number)
		if err != nil {
			return verdict.NoCause, err
		}
		all, err := p.Records(shard)
		if err != nil {
			return verdict.NoCause, err
		}
		found := shardFailures{shard.First, make([]verdict.Cause, len(all))}
		for i, record := range all {
			if record.Verdict == verdict.Fails {
				found.causes[i] = record.MainCause()
			}
		}
		known, _ = p.failures.LoadOrStore(number, found)
	}
	failures := known.(shardFailures)
	return failures.causes[index-failures.first], nil
}
