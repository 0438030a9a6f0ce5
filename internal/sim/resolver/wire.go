package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
)

// Connect tells a wire all that the resolver sends from a second on, which none of its events may precede.
// In a lottery with the most load, that includes what it may be sending besides, also by way of some relays.
func (r *Resolver) Connect(wire load.Wire, relays Relays, from int64) {
	r.Wire, r.relays = wire, relays
	r.floods = load.Floods{}
	r.tellFloods(from)
}

// Validates reports whether it has any use for the key set at present.
func (r *Resolver) Validates() bool { return r.behaviour.Validation != population.Off }

// tell gives the wire a fetch's present try, at a site.
func (r *Resolver) tell(f *outcome, kind Event, g *load.Regime, site int, way load.Way, how telling) {
	if how.wire == nil {
		return
	}
	at := f.timeOf(f.try)
	tries := load.Tries{
		First: int32(at), Last: int32(at + how.more*how.period), Period: int32(how.period),
		Site: uint8(site), Way: g.Sites[site].Reached(way),
	}
	if r.Validates() && (f.try > 0 || f.began != r.countedAt[kind]) {
		tries.Weight = uint32(r.weightOf(f))
	}
	if f.pending && how.period > 0 {
		tries.Answered = uint8(kind) + 1
	}
	if tries.Way != 0 {
		how.wire.Send(tries)
	}
	if !r.Shares.Lottery.Most || f.try > 0 {
		return
	}
	tries.Doubtful, tries.Answered = true, 0
	for other := range r.routesBeside(&f.route) {
		home := &g.Sites[other.Home]
		tries.Site, tries.Way = other.Home, home.Reached(other.Way(0, home))
		if tries.Way != 0 {
			how.wire.Send(tries)
		}
	}
}

// weightOf returns the queries that a fetch's present try stands for. The first also stands for those that are
// repeated because a reply is lost, in a fetch that does not lose them all.
func (r *Resolver) weightOf(f *outcome) load.Rate {
	loss, tries := load.Rate(r.behaviour.LossPPB), load.Rate(r.route.Tries)*load.PerSecond
	if f.try > 0 || loss == 0 || loss == draw.Billion {
		return load.Rate(max(f.queries, 1)) * load.PerSecond
	}
	allLost := load.Rate(r.allLostPPB)
	weight := load.PerSecond*draw.Billion/(draw.Billion-loss) - tries*allLost/(draw.Billion-allLost)
	return min(max(weight, load.PerSecond), tries)
}

// LongestFetch returns more seconds than any try is told ahead.
func (r *Resolver) LongestFetch() int64 { return r.route.Budget() + 1 }
