package lab

import (
	"fmt"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// Scenario is a generated plan and population, as the text of their files.
type Scenario struct {
	// Name is SOFTWARE-NUMBER.
	Name       string
	Plan       string
	Population string
	// SilentCaches is as in a trial.
	SilentCaches bool
}

// SubjectID is the resolver that a generated scenario is about. Any others are its caches.
const SubjectID = "subject-1"

// Generate makes one scenario about a release's build of a program. The same arguments always give the same.
func Generate(seed uint64, release rig.Release, software string, number int) Scenario {
	name := fmt.Sprintf("%s-%d", software, number)
	d := dice{rand.New(rand.NewPCG(seed, xxh3.HashString(name)))}
	g := &generator{release: release, ttl: pick[int64](d, 12*hour, day, 2*day, 2*day, 2*day), pinned: d.percent(40)}
	if d.percent(25) {
		g.newTTL = pick[int64](d, 2*hour, 6*hour, 12*hour, day, 2*day, 4*day)
	}
	if d.percent(35) {
		g.caches = pick(d, networks...)
	}
	if d.percent(4) {
		g.lag = pick[int64](d, hour, 6*hour, day)
	}
	// News takes up to a TTL to reach a resolver. Each cache on the way can hold it back for half as long again.
	ttl := max(g.ttl, g.newTTL)
	g.longestLook = 12 * hour
	if software == "bind" { // The others cap the TTL at a day.
		g.longestLook = rfc5011.QueryInterval(ttl, keyset.Never)
	}
	g.calendar = calendar{dice: d, margin: g.lag + ttl + int64(len(g.caches))*ttl/2 + 6*hour, moments: []int64{0}}
	g.rare = dice{rand.New(rand.NewPCG(seed, xxh3.HashString("rare "+name)))}
	g.wire = dice{rand.New(rand.NewPCG(seed, xxh3.HashString("wire "+name)))}
	g.pauses = dice{rand.New(rand.NewPCG(seed, xxh3.HashString("pauses "+name)))}
	if g.rare.percent(20) {
		g.past = 60 * day
	}
	return Scenario{
		Name: name, Plan: g.plan(name), Population: g.population(software), SilentCaches: g.rare.percent(50),
	}
}

// networks lists the ways to put caches above the subject: their names, in tiers from the root down.
// Each resolver forwards to all of the tier above it.
var networks = [][][]string{
	{{"cache"}}, {{"cache"}}, {{"cache"}}, {{"cache"}},
	{{"cache"}, {"inner-cache"}}, {{"cache"}, {"inner-cache"}},
	{{"cache", "other-cache"}}, {{"cache", "other-cache"}}, {{"cache", "other-cache"}},
	{{"cache", "other-cache"}, {"inner-cache"}},
}

// generator holds what a scenario's plan and population must agree on.
type generator struct {
	calendar
	// rare decides on the rarer situations, each of which leaves the rest of a scenario alone as far as it can.
	rare dice
	// wire decides on the sizes of replies, and on what the sites and the paths do with them.
	wire dice
	// pauses decides who has validation off for a time.
	pauses  dice
	release rig.Release
	// The key set's TTL changes to newTTL, unless that is zero.
	ttl, newTTL int64
	caches      [][]string
	// longestLook is the most time between two of the subject's probes while a key is pending.
	longestLook int64
	// lag is how far one of two root sites is behind the other, if it is.
	lag int64
	// pinned is set if a resolver can reach only one of the sites.
	pinned bool

	// The plan sets these.
	end, validity, resignEvery int64
	keys, sites                []string
	stepTimes                  []int64
	// K2 is first published at published, which may lie before the start, and signs from switched on.
	published, switched int64
	// look is the date of a checkpoint on which anchors may be observed, or zero.
	look int64
	// nearMiss is when a stopped signer resumes, if it does so just before its signatures run out.
	nearMiss int64
	// spareKeys are never published, and only lengthen a list of anchors.
	spareKeys []string
	// hasBriefPhase is set if one is shorter than the margin.
	hasBriefPhase bool
	// fitsBarely is set if a cookie makes the key set too large, or a denial is larger than the key set.
	fitsBarely bool
	// sendsLarge is set if a site sends replies that may be fragmented.
	sendsLarge bool
	// expires is set if signatures may run out, at a moment that a wrong clock would move.
	expires bool

	// mends is the population's list of them.
	mends []string
	// hasResolved is set once it has a systemd-resolved. The root could not tell the queries of two apart.
	hasResolved bool
}

func duration(seconds int64) string { return input.FormatDuration(seconds) }
