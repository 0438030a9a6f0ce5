package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// Connect tells a wire all that the resolver sends from a second on, which none of its events may precede.
// In a lottery with the most load, that includes what it may be sending besides, also by way of some relays.
func (r *Resolver) Connect(wire load.Wire, relays Relays, from int64) {
	r.Wire, r.relays = r.Shares.Holding(wire, r.profile.KeepsConnectionFor), relays
	r.floods = load.Floods{}
	r.tellFloods(from)
}

// Behaviour returns the one that it has at present.
func (r *Resolver) Behaviour() *population.Behaviour { return r.behaviour }

// Validates reports whether it has any use for the key set at present.
func (r *Resolver) Validates() bool { return r.behaviour.Validation != population.Off }

// echoes reports whether the lottery counts its queries already, as another candidate's.
func (r *Resolver) echoes() bool { return r.echo.Contains(r.World.Lasts.From) && r.Shares.Lottery.Most }

// counts reports whether its queries do at present. One that does not validate may ask the root for a client's sake.
func (r *Resolver) counts() bool {
	asksRoot := len(r.Upstreams) == 0 || r.behaviour.ForwardFirst
	return (r.Validates() || asksRoot && r.storesUnchecked()) && !r.echoes()
}

// InDoubt reports whether the lottery with the most load counts more for it at present.
func (r *Resolver) InDoubt() bool { return r.inDoubt() }

// tell gives the wire a fetch's present try, at a site.
func (r *Resolver) tell(f *outcome, kind Event, g *load.Regime, site int, way load.Way, how telling) {
	if how.wire == nil {
		return
	}
	at := f.timeOf(f.try)
	r.strand = strand{kind, f.try}
	tries := load.Tries{
		First: int32(at), Last: int32(at + how.more*how.period), Period: int32(how.period),
		Site: uint8(site), Way: g.Sites[site].Reached(way),
	}
	switch {
	case !r.counts():
	case f.try > 0:
		tries.Weight = f.weight()
	case f.began != r.countedAt[kind]:
		tries.Weight = uint32(r.firstWeight)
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

// sendsPlainly reports whether a fetch that begins in a second, and is answered at once, sends nothing but one try.
func (r *Resolver) sendsPlainly(kind Event, began int64) bool {
	return len(r.Upstreams) == 0 && began != r.countedAt[kind] && r.counts()
}

// sendAnswered is a short way to tell of such fetches at its home, a period apart in a span.
func (r *Resolver) sendAnswered(kind Event, way load.Way, span keyset.Span, period int64) {
	t := r.firstTry(way)
	t.First, t.Last = int32(span.From), int32(span.To-1)
	t.Period, t.Answered = int32(period), uint8(kind)+1
	r.strand = strand{kind: kind}
	r.Wire.Send(t)
}

// firstTry returns one at its home, without a time.
func (r *Resolver) firstTry(way load.Way) load.Tries {
	return load.Tries{Weight: uint32(r.firstWeight), Site: r.route.Home, Way: way}
}

// weighFirstTry returns the queries that a fetch's first try stands for: itself, and those that are repeated because
// a reply is lost, in a fetch that does not lose them all.
func (r *Resolver) weighFirstTry() load.Rate {
	loss, tries := load.Rate(r.behaviour.LossPPB), load.Rate(r.route.Tries)*load.PerSecond
	if loss == 0 || loss == draw.Billion {
		return load.PerSecond
	}
	allLost := load.Rate(r.allLostPPB)
	weight := load.PerSecond*draw.Billion/(draw.Billion-loss) - tries*allLost/(draw.Billion-allLost)
	return min(max(weight, load.PerSecond), tries)
}

// LongestFetchOf returns that of a resolver with a behaviour.
func LongestFetchOf(b *population.Behaviour) int64 { return longestFetchOf(b.Profile) }

func longestFetchOf(p *profile.Profile) int64 { return int64(p.Tries)*p.TryGap + 1 }

// LongestFetch returns more seconds than any try is told ahead.
func (r *Resolver) LongestFetch() int64 { return r.route.Budget() + 1 }
