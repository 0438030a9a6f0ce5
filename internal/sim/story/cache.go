package story

import (
	"fmt"
	"sort"

	"halvard.example/rollcall/verdict"
)

// A sharedCache is the resolver that a forwarder asks, and the times at which it let its clients down.
type sharedCache struct {
	id string
	// troubles holds the start of each, in order. The cause of an outage is Offline.
	troubles []trouble
}

type trouble struct {
	from  int64
	cause verdict.Cause
}

func (s Setting) replayCache(index int) (cache sharedCache, err error) {
	if cache.id, err = s.Roster.ID(index); err != nil {
		return cache, err
	}
	drawn, err := s.Roster.Cache(index)
	if err != nil || drawn.Opaque {
		return cache, err
	}
	last := verdict.NoCause
	err = s.replay(drawn.Key, &drawn.Behaviours[0], nil, func(c *change) {
		cause := c.after.Failure
		if !c.after.On {
			cause = verdict.Offline
		}
		if cause != last && cause != verdict.NoCause {
			cache.troubles = append(cache.troubles, trouble{c.now, cause})
		}
		last = cause
	})
	return cache, err
}

// blame says how the cache let down a forwarder that gave up at the given second, and what would have helped.
func (n *narrator) blame(now int64) (why, remedy string) {
	id, troubles := n.cache.id, n.cache.troubles
	begun := sort.Search(len(troubles), func(i int) bool { return troubles[i].from > now })
	if begun == 0 {
		return fmt.Sprintf("Its shared cache %s has no key set to give it.", id), ""
	}
	last := troubles[begun-1]
	if last.cause == verdict.Offline {
		return fmt.Sprintf("Its shared cache %s went offline on %s.", id, n.date(last.from)), ""
	}
	return fmt.Sprintf("Its shared cache %s began failing on %s (%s).", id, n.date(last.from), last.cause),
		fmt.Sprintf("For the owner of %s: %s", id, last.cause.Remedy())
}
