package engine

import (
	"context"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A resolver is exposed in a phase if an hour could matter to it there. The thinner the margin, the more of those could
// use it up. Either all of them are replayed, or else the phase is no go. None is ever left out to bound the work.

// mostReplayedAtOnce is how many a phase may have played at each other hour. The witnesses count for those of them that
// are, and each cache above any for one.
const mostReplayedAtOnce = 2048

// ampleRoom returns a margin that never needs so many, given the largest stakes. It leaves 256 at stake, and has the
// witnesses for 1,024 grains.
func (b claim) ampleRoom(stakes []stake) int64 {
	const grains = 1024
	return max(stakes[mostStakes-1].Users, b.Tally.Users/grains)
}

// A summons is the errand that finds who is to be replayed for some claims. Caches holds the stakes of those at stake.
type summons struct {
	Claims []claim
	Caches map[int]int64
}

func (*summons) String() string { return "witnesses" }

// A roll is who is to be replayed for one claim. All are by index.
type roll struct {
	Replayed  map[int]stake
	Witnesses map[int][]int
	// Heard is how many of those are played in witnessesPerGrain hours.
	Heard int64
}

func newRolls(count int) []roll {
	rolls := make([]roll, count)
	for k := range rolls {
		rolls[k] = roll{Replayed: map[int]stake{}, Witnesses: map[int][]int{}}
	}
	return rolls
}

func (r *roll) isTooLong() bool {
	return int64(len(r.Replayed))+r.Heard/witnessesPerGrain > mostReplayedAtOnce
}

func (r *roll) add(other *roll) {
	maps.Copy(r.Replayed, other.Replayed)
	for cache, some := range other.Witnesses {
		r.Witnesses[cache] = append(r.Witnesses[cache], some...)
	}
	r.Heard += other.Heard
}

// summon returns the roll of each of a luckCheck's claims.
func (r *Rehearsal) summon(ctx context.Context, against *Task, lc luckCheck, stakes []stake) ([]roll, error) {
	const positions = 32
	rolls, s := newRolls(len(lc.Claims)), summons{lc.Claims, maps.Clone(r.cacheStakes)}
	isSafe := func(users int64) bool { return len(lc.atStake(users)) == 0 }
	maps.DeleteFunc(s.Caches, func(_ int, users int64) bool { return isSafe(users) })
	if len(s.Caches) == 0 && isSafe(stakes[mostStakes-1].Users) { // That spares a pass over everybody.
		for k, b := range lc.Claims {
			for _, one := range stakes[:slices.IndexFunc(stakes, func(s stake) bool { return s.Users <= b.Room })] {
				rolls[k].Replayed[one.Index] = one
			}
		}
		return rolls, nil
	}
	parts, err := ask[[]roll](ctx, r, against.with(&s, min(r.Job.Shards(), positions)))
	for _, part := range parts {
		for k := range part {
			rolls[k].add(&part[k])
		}
	}
	return rolls, err
}

func (s *summons) do(_ context.Context, t *thread, position int) (any, error) {
	rolls := newRolls(len(s.Claims))
	return rolls, t.eachShard(position, func(shard *population.Shard) (err error) {
		for i := 0; i < shard.Len() && err == nil; i++ {
			err = s.call(&t.shardRecords, shard, i, rolls)
		}
		return err
	})
}

// call enters one of a shard's resolvers in the rolls that it belongs in.
func (s *summons) call(records *shardRecords, shard *population.Shard, i int, rolls []roll) error {
	r, index := &records.drawn, shard.Index(i)
	shard.Outline(i, r)
	own, played := stake{Index: index, Users: max(s.Caches[index], r.Users), Shared: s.Caches[index] > 0}, false
	for k, b := range s.Claims {
		var caches []int
		if len(s.Caches) > 0 && !rolls[k].isTooLong() && isWitness(r, b.grain()) {
			caches = s.cachesOf(records.job, r, index, b)
		}
		if rolls[k].isTooLong() || own.Users <= b.Room && len(caches) == 0 {
			continue
		}
		if b.Steady && !played {
			shard.Complete(i, r)
			if err := records.play(); err != nil {
				return err
			}
			played = true
		}
		if b.Steady && !records.isEventful(b.Phase) {
			continue
		}
		if own.Users > b.Room {
			rolls[k].Replayed[index] = own
		}
		for _, cache := range caches {
			rolls[k].Replayed[cache] = stake{Index: cache, Users: s.Caches[cache], Shared: true}
			rolls[k].Witnesses[cache] = append(rolls[k].Witnesses[cache], index)
		}
		if len(caches) > 0 {
			rolls[k].Heard += min(max(r.Users*witnessesPerGrain/b.grain(), 1), witnessesPerGrain)
		}
	}
	return nil
}

// cachesOf returns those at stake in a claim that a resolver is or depends on.
func (s *summons) cachesOf(j *Job, r *population.Resolver, index int, b claim) []int {
	caches := []int{index}
	j.anyOnTheWay(r, func(own *population.Behaviour) bool {
		caches = append(caches, own.Upstreams...)
		return false
	})
	slices.Sort(caches)
	return slices.DeleteFunc(slices.Compact(caches), func(cache int) bool { return s.Caches[cache] <= b.Room })
}

// isEventful reports whether, by the end of a phase, an hour could matter to the resolver just played even under a
// steady root. None can if it has not failed, no hold-down has ended near a takeover, and it and its caches are quiet.
func (s *shardRecords) isEventful(phase int) bool {
	own, end := s.accounts[:len(s.drawn.Behaviours)], s.job.root.Phases[phase].To
	for k := range own {
		if slices.ContainsFunc(own[k].Failures, func(f verdict.Failure) bool { return f.From < end }) {
			return true
		}
		for before := range phase {
			if own[k].Keeps(before).Tight {
				return true
			}
		}
	}
	return s.job.anyOnTheWay(&s.drawn, func(b *population.Behaviour) bool { return !s.job.isQuiet(b, end) })
}

// isQuiet reports whether, up to a moment, a behaviour has always run on a sound path and with a clock that accepts
// each set. Nothing but a fetch has changed its keys, or an install while all copies had the same. A restart then finds
// them as they were.
func (j *Job) isQuiet(b *population.Behaviour, end int64) bool {
	runs := b.Born == keyset.Always && (len(b.Outages) == 0 || b.Outages[0].From >= end)
	drift := draw.MulDiv(max(b.ClockDriftPPB, -b.ClockDriftPPB), max(end, -j.root.Origin), draw.Billion)
	off := max(b.ClockOffset, -b.ClockOffset) + drift
	// A cache may hand on an expired copy, but no other reaches a resolver whose clock is right.
	onTime := b.ClockOffset == 0 && b.ClockDriftPPB == 0 && len(b.Upstreams) == 0 ||
		(b.ClockSetAfter == 0 || b.ClockOffset == 0) && j.root.ToleratesClocks(off, end)
	inChange := func(i population.Install) bool { return i.At < end && j.root.IsChanging(i.At) }
	untouched := (len(b.Mends) == 0 || b.Mends[0].At >= end) && b.AnchorRefresh == population.AnchorRefresh{} &&
		!slices.ContainsFunc(b.Installs, inChange)
	unrepaired := b.RepairAfter == 0 || j.root.Origin == 0 // No record shows a failure before the start.
	return runs && onTime && untouched && unrepaired && b.LossPPB == 0 && b.State == population.Kept &&
		!j.wasSeenWithoutSigner(b, end)
}

// wasSeenWithoutSigner reports whether it may so have lived on its copy alone, before a moment.
func (j *Job) wasSeenWithoutSigner(b *population.Behaviour, end int64) bool {
	for i := 0; i <= len(b.SeenBefore) && b.Validation != population.Off; i++ {
		seen := b.Observation(i)
		keys := seen.Anchors
		if seen.HasLearned && probes(b) {
			keys = 0
			for _, learned := range seen.Learned {
				if learned.PendingSince == keyset.Always {
					keys |= learned.Key
				}
			}
		}
		if (seen.Observed || seen.HasLearned) && seen.At < end && keys&j.root.SignedAt(seen.At).Signers == 0 {
			return true
		}
	}
	return false
}
