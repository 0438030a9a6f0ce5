package story

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/verdict"
)

// A sharedCache is a resolver that a forwarder asks, and the times at which it let its clients down.
type sharedCache struct {
	id     string
	opaque bool
	// troubles holds the start of each, in order. The cause of an outage is Offline, and that of a recovery NoCause.
	troubles []trouble
}

type trouble struct {
	from  int64
	cause verdict.Cause
}

func (s Setting) replayCache(index int) (cache sharedCache, err error) {
	cache.id, err = s.Roster.ID(index)
	if err != nil {
		return cache, err
	}
	drawn, err := s.Roster.Cache(index)
	if err != nil {
		return cache, err
	}
	cache.opaque = drawn.Opaque
	if cache.opaque {
		return cache, nil
	}
	last := verdict.NoCause
	err = s.replay(drawn.Key, &drawn.Behaviours[0], nil, func(c *change) {
		cause := c.after.Failure
		if !c.after.On {
			cause = verdict.Offline
		} else if cause == verdict.ValidationOff || cause.IsDoubt() {
			cause = verdict.NoCause // It still answers.
		}
		if cause != last {
			cache.troubles = append(cache.troubles, trouble{c.now, cause})
		}
		last = cause
	})
	return cache, err
}

// blame says how its caches have let down a forwarder that fails at the given second, and notes what would have helped.
func (n *narrator) blame(now int64, cause verdict.Cause) string {
	var reasons, recoveries []string
	for _, cache := range n.caches {
		begun := sort.Search(len(cache.troubles), func(i int) bool { return cache.troubles[i].from > now })
		if begun == 0 {
			continue
		}
		switch last := cache.troubles[begun-1]; last.cause {
		case verdict.NoCause:
			recoveries = append(recoveries,
				fmt.Sprintf("Its shared cache %s came back on %s, but it does not get through to it.",
					cache.id, n.date(last.from)))
		case verdict.Offline:
			reasons = append(reasons,
				fmt.Sprintf("Its shared cache %s went offline on %s.", cache.id, n.date(last.from)))
		default:
			reasons = append(reasons,
				fmt.Sprintf("Its shared cache %s began failing on %s (%s).", cache.id, n.date(last.from), last.cause))
			lesson := advice{cause, fmt.Sprintf("For the owner of %s: %s", cache.id, last.cause.Remedy())}
			if !slices.Contains(n.lessons, lesson) {
				n.lessons = append(n.lessons, lesson)
			}
		}
	}
	return cmp.Or(strings.Join(reasons, " "), strings.Join(recoveries, " "),
		"No shared cache has a key set to give it.")
}

// doubt says why it is open whether the resolver validates.
func (n *narrator) doubt(s resolver.Snapshot) string {
	for _, cache := range n.caches {
		if cache.opaque {
			return fmt.Sprintf("It depends on the shared cache %s, which is opaque.", cache.id)
		}
	}
	if s.Doubt == resolver.Unobserved {
		return fmt.Sprintf("What is observed on %s does not show whether it holds the signing key now.",
			n.date(s.ObservedAt))
	}
	return doubts[s.Doubt]
}

var doubts = [...]string{
	resolver.SlowCache: "A root site or a cache is out. A cache that tries it first may answer later than this " +
		"program waits.",
	resolver.Stranded: "A cache may have kept it waiting. It would then ask only over TCP, which does not get " +
		"through.",
	resolver.MissingCookie: "Its cache relays some replies without a cookie. It then asks again over TCP, which " +
		"does not get through.",
	resolver.UnknownCache: "Too little is known of a shared cache that it depends on.",
	resolver.UnsureKey: "It may lack the signing key. It may have missed that through a cache or by its clock, " +
		"forgotten it before its publication or while validation was off, or had it only from a helper.",
	resolver.SilentSites: "So many root sites are out that this program may give up before it finds another.",
	resolver.ZoneKeysDiffer: "A root site has missed a roll of the zone-signing key. It may get the key set from " +
		"one site and the zone's data from another.",
	resolver.HoldDownRace: "The new key signs before its hold-down is sure to have ended. It fails if a probe " +
		"comes in between, and this program probes at random times.",
	resolver.StaysOnUDP: "It rejects one root site's key set, and loses the fragments of another's. If it asks them " +
		"in that order, this program may not try TCP.",
	resolver.CachedBadData: "The zone's data had bad signatures, " +
		"and a shared cache may keep those until their TTL ends.",
	resolver.LateRepair: "Errors from a shared cache may have hidden that it lacked the key, " +
		"so its owner may not have added that yet.",
	resolver.ScrubbedSet: "The key set has more signatures than this program keeps, " +
		"so it may drop the one that it needs.",
	resolver.KeptBadSet: "The key set had bad signatures by two keys that it trusts, " +
		"and this program may keep such a set until its TTL ends.",
	resolver.MixedZSKs: "The zone-signing key was rolled within a TTL, " +
		"so a shared cache may leave it with a key set that does not verify the zone's data.",
	resolver.SiteWithoutTCP: "A reply needs TCP, " +
		"and this program may keep waiting for a root site that has none.",
	resolver.BadOffer: "A shared cache may now give it no key set, or one with which it would fail. " +
		"That depends on when it asks, and on which server answers.",
}

func (n *narrator) cacheIDs() (ids []string) {
	for _, cache := range n.caches {
		ids = append(ids, cache.id)
	}
	return ids
}
