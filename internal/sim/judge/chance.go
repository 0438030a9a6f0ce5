package judge

import (
	"math/big"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A Chance tallies the times in which resolvers fail with some draws and not with others. Another seed would bring
// more or fewer of those failures.
type Chance struct {
	// Alone is what their own draws decide: with their timers as in the records, and as they drift.
	Alone [2]Moved
	// Together is what the draws of their caches decide, for the clients of each cache. One other draw is tallied by
	// the nearest cache and by the farthest. So are ManyDraws, by those of a few large caches.
	Together [4]map[int]*Clients
	// Spared tallies the times in which resolvers fail with any of those draws, but not in the records. The spread is
	// at most so many. It is nil unless everybody had several.
	Spared *Tally
}

// Moved tallies those whose failures any of OtherDraws changes. The squares of their users estimate the variance.
type Moved struct{ Users, Squares *Tally }

const (
	// OtherDraws is how many those are.
	OtherDraws = 4
	// ManyDraws is for a few who may all be lucky in so many.
	ManyDraws = 16
)

func newMoved() Moved { return Moved{new(Tally), new(Tally)} }

// NewChance returns an empty one, without Spared.
func NewChance() Chance {
	return Chance{Alone: [2]Moved{newMoved(), newMoved()}, Together: [4]map[int]*Clients{{}, {}, {}, {}}}
}

// Square returns what a resolver adds to Squares if it stands for so many users, of a total. It is rounded down.
func Square(users, standsFor, total int64) int64 {
	unit := userUnit(total)
	return draw.MulDiv(users, standsFor, unit*unit)
}

// userUnit lets the squares of any population be added up, though caches count their clients again.
func userUnit(total int64) int64 { return total>>22 + 1 }

// Below returns a cache's clients in one of Together.
func (c Chance) Below(way, cache int) *Clients {
	if c.Together[way][cache] == nil {
		c.Together[way][cache] = new(Clients)
	}
	return c.Together[way][cache]
}

// Merge adds another of the same phase.
func (c Chance) Merge(f *Frame, other Chance) {
	for way, own := range c.Alone {
		own.Users.Merge(other.Alone[way].Users)
		own.Squares.Merge(other.Alone[way].Squares)
	}
	for way, below := range other.Together {
		for cache, clients := range below {
			c.Below(way, cache).merge(f, clients)
		}
	}
	if c.Spared != nil {
		c.Spared.Merge(other.Spared)
	}
}

// WithChance returns the limit of a Complete tally with the widest spread of those failures on top, and whatever the
// drift of timers adds to it. It is nil if there is neither.
func (f *Frame) WithChance(t, drift *Tally, c Chance) *report.Limit {
	widest := f.amountOf(new(Tally))
	for _, alone := range c.Alone {
		widest = widest.with(f.spreadOf(alone, OtherDraws, t.Users), greater)
	}
	for way, times := range []int64{2, 2, ManyDraws / 2, ManyDraws / 2} {
		widest = widest.with(f.spreadOf(f.joined(c.Together[way], t.Users), times, t.Users), greater)
	}
	drifted := f.amountOf(drift)
	sum := widest.with(drifted, func(spread, drifted int64) int64 { return spread + max(drifted, 0) })
	var more Tally
	f.add(&more, sum.with(f.spared(t, c), lesser).with(drifted, greater))
	if more.IsCalm() {
		return nil
	}
	return f.limitWith(t, &more)
}

// An amount is so many users in each minute of a phase, and so many for its exposure.
type amount struct {
	levels  []level
	exposed int64
}

func greater(a, b int64) int64 { return max(a, b) }
func lesser(a, b int64) int64  { return min(a, b) }

func (f *Frame) amountOf(t *Tally) amount {
	t.changes.settle()
	return amount{f.levelsOf(t), t.exposure.UsersUnknown}
}

// with combines it with another, minute by minute.
func (a amount) with(b amount, combine func(a, b int64) int64) amount {
	both := amount{exposed: combine(a.exposed, b.exposed)}
	for x, y := a.levels, b.levels; len(x) > 0 && len(y) > 0; {
		to := min(x[0].to, y[0].to)
		both.levels = append(both.levels, level{to, combine(x[0].users, y[0].users)})
		x, y = after(x, to), after(y, to)
	}
	return both
}

// add tallies it as doubt.
func (f *Frame) add(t *Tally, a amount) {
	from := f.phase.From
	for _, l := range a.levels {
		if l.users > 0 {
			t.AddDoubts(f, []keyset.Span{{From: from, To: l.to}}, l.users)
		}
		from = l.to
	}
	t.exposure.UsersUnknown += a.exposed
}

// joined counts the clients of each cache as one resolver.
func (f *Frame) joined(below map[int]*Clients, total int64) Moved {
	all := newMoved()
	for _, clients := range below {
		users := clients.amount(f)
		f.add(all.Users, users)
		f.add(all.Squares, users.with(users, func(a, b int64) int64 { return Square(a, b, total) }))
	}
	return all
}

// spared returns the most users that other draws could add to those who fail, and to those who are exposed.
func (f *Frame) spared(t *Tally, c Chance) amount {
	if c.Spared != nil {
		return f.amountOf(c.Spared)
	}
	failing := amount{f.levelsOf(t), t.exposure.Users + t.exposure.UsersUnknown}
	return failing.with(failing, func(users, _ int64) int64 { return t.Users - users })
}

// spreadOf takes how many times the variance its squares come to.
func (f *Frame) spreadOf(m Moved, times, total int64) amount {
	return f.amountOf(m.Users).with(f.amountOf(m.Squares), func(users, squares int64) int64 {
		return spread(users, squares, times, total)
	})
}

// spread returns how many more users may fail where so many do by chance: four standard deviations, since the estimate
// is itself a matter of chance. That is too much for a few resolvers, so it is at most twice the users of all but one
// of them. The luck of one alone is for its replays.
func spread(users, squares, times, total int64) int64 {
	const deviations = 4
	if users <= 1 {
		return 0
	}
	unit := userUnit(total)
	least := new(big.Int).Mul(big.NewInt(squares), big.NewInt(unit*unit))
	one := -roundedDown(new(big.Rat).SetFrac(least, big.NewInt(-users))) // the users of a typical one, rounded up
	variance := new(big.Int).Mul(big.NewInt(users), big.NewInt(unit-1))  // the most that rounding has taken
	variance.Add(variance, least).Mul(variance, big.NewInt(deviations*deviations/times))
	return max(min(variance.Sqrt(variance).Int64()+1, 2*(users-one)), 0)
}
