package engine

import (
	"fmt"
	"reflect"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/population"
)

// The seeds of a run, its amendments and the trials of a search mostly replay the same large resolvers against the same
// root. So a process remembers how their replays went. That changes no result.

// known is how those of one retiming went, for a resolver and the caches above it.
type known struct {
	of       []population.Resolver
	fortunes []fortune
}

var knownReplays = memo.NewShared[xxh3.Uint128](4096, func(k known) int {
	const resolverBytes, fortuneBytes, spanBytes = 2048, 32, 16
	bytes := resolverBytes*len(k.of) + fortuneBytes*len(k.fortunes)
	for _, f := range k.fortunes {
		bytes += spanBytes * cap(f.failing)
	}
	return bytes
})

// knownFortunes returns those of a resolver in the replays of a retiming, or none. play gives one. It may go by
// the resolver and the caches above it, the scene, and whatever else is named.
func (rp *replayer) knownFortunes(
	r population.Resolver, play func(n int64) (fortune, error), named ...any,
) ([]fortune, error) {
	if rp.replays < otherHours {
		return nil, nil
	}
	j, hash := rp.job, xxh3.New()
	of := []population.Resolver{r}
	for _, index := range j.cachesAbove(&r) {
		cache, err := j.roster.Cache(index)
		if err != nil {
			return nil, err
		}
		of = append(of, *cache)
	}
	fmt.Fprintln(hash, rp.setting, rp.scene.Until, named)
	unpoint := retiming{change: func(b *population.Behaviour, _ draw.Key) {
		fmt.Fprint(hash, *b.Profile)
		b.Profile = nil
	}}
	for _, r := range of {
		fmt.Fprint(hash, unpoint.of(r))
	}
	k, err := knownReplays.Get(hash.Sum128(), func() (_ known, err error) {
		k := known{of, make([]fortune, otherHours)}
		for n := 0; n < otherHours && err == nil; n++ {
			k.fortunes[n], err = play(int64(n) + 1)
		}
		return k, err
	})
	if err != nil || !reflect.DeepEqual(k.of, of) { // What is printed may leave something out.
		return nil, err
	}
	return k.fortunes, nil
}

// settingOf returns the hash of all that a task's replays meet at the root.
func (j *Job) settingOf(task *Task) xxh3.Uint128 {
	hash := xxh3.New()
	fmt.Fprint(hash, j.plan.Hash(), j.root.FirstDate, task.lottery)
	for _, phase := range task.shares {
		_, _ = hash.Write(phase) // It cannot fail.
	}
	return hash.Sum128()
}
