package records

import (
	"slices"
	"sync"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/verdict"
)

var (
	clientRoom = sync.Pool{New: func() any { return new(population.Resolver) }}
	recordRoom = sync.Pool{New: func() any { return new([population.ShardSize]verdict.Record) }}
)

// Culprit returns the index of the resolver that answers for a cause of a shard's i-th in the phase. A Routing will do.
// That is itself, unless its shared cache fails it: then it is the cache above it that fails it longest.
func (p *Phase) Culprit(shard *population.Shard, i int, cause verdict.Cause) (int, error) {
	index := shard.First + i
	room := clientRoom.Get().(*population.Resolver)
	defer clientRoom.Put(room)
	for cause == verdict.UpstreamFailing {
		cache, failure, err := p.failingCache(shard.Route(i, room))
		if err != nil || failure == verdict.NoCause {
			return index, err
		}
		index, cause = cache, failure
		if cause == verdict.UpstreamFailing {
			shard, i, err = p.run.Job.Roster().ShardWith(cache)
		}
		if err != nil {
			return index, err
		}
	}
	return index, nil
}

// failingCache returns the one of a resolver's caches that fails it longest in the phase, and why. NoCause means none.
// One whose record shows no trouble that reaches the client is blamed if no other is, since validation-off hides some.
func (p *Phase) failingCache(upstreams []int, setsCD bool) (cache int, cause verdict.Cause, err error) {
	var longest int32
	for _, index := range upstreams {
		found, err := p.failure(index)
		if err != nil {
			return 0, verdict.NoCause, err
		}
		felt := found.silence
		if !setsCD || found.strict {
			felt = found.servfail
		}
		if felt.seconds > longest {
			cache, cause = index, felt.cause
			longest = felt.seconds
		} else if cause == verdict.NoCause {
			cache, cause = index, found.main
		}
	}
	return cache, cause, nil
}

func isStrict(b population.Behaviour) bool { return b.Strict }

// A failure has a cache's main cause, the time in which a client can get errors from it, and the part of that in which
// it has no key set at all.
type failure struct {
	main              verdict.Cause
	servfail, silence downtime
	// strict is set if it gives those errors even to a client that sets the CD bit.
	strict bool
}

// A downtime is some seconds of a phase, with the cause that has the most of them.
type downtime struct {
	cause            verdict.Cause
	seconds, ofCause int32
}

func (d *downtime) add(cause verdict.Cause, seconds int32) {
	d.seconds += seconds
	if seconds > d.ofCause {
		d.cause, d.ofCause = cause, seconds
	}
}

func failureOf(cache *population.Resolver, record verdict.Record) (f failure) {
	f.main, f.strict = record.MainCause(), slices.ContainsFunc(cache.Behaviours, isStrict)
	for cause, seconds := range record.Causes() {
		if cause != verdict.ValidationOff {
			f.servfail.add(cause, int32(seconds))
		}
		if cause.IsSilence() {
			f.silence.add(cause, int32(seconds))
		}
	}
	return f
}

// shardFailures has the failure of each of a shard's failing caches, by its index.
type shardFailures struct {
	read sync.Once
	each map[int]failure
	err  error
}

func (p *Phase) failure(cache int) (failure, error) {
	number := p.run.Job.Roster().ShardOf(cache)
	f := &p.failures[number]
	f.read.Do(func() { f.each, f.err = p.readFailures(number) })
	return f.each[cache], f.err
}

func (p *Phase) readFailures(number int) (map[int]failure, error) {
	room := recordRoom.Get().(*[population.ShardSize]verdict.Record)
	defer recordRoom.Put(room)
	all, err := p.RecordsOf(room[:], number)
	if err != nil {
		return nil, err
	}
	first, _ := p.run.Span(number)
	each, roster := map[int]failure{}, p.run.Job.Roster()
	for i := range all {
		if all[i].Verdict != verdict.Fails || !roster.MayBeCache(first+i) {
			continue
		}
		cache, err := roster.Cache(first + i)
		if err != nil {
			return nil, err
		}
		each[first+i] = failureOf(cache, all[i])
	}
	return each, nil
}
