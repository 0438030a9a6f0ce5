package judge

import (
	"math/big"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A Chance tallies the failures that resolvers have by their own draws, and not with others. Another seed would
// bring more or fewer of those. The sum of the squares of their users estimates the variance of that.
type Chance struct {
	Users, Squares *Tally
	// Spared tallies, for each resolver whose draws matter at all, the times in which it does not fail. Nobody else
	// could join in. It is nil if that is not known.
	Spared *Tally
}

// Square returns what a resolver adds to Squares if it stands for so many users, of a total. It is rounded down.
func Square(users, standsFor, total int64) int64 {
	unit := userUnit(total)
	return draw.MulDiv(users, standsFor, unit*unit)
}

// userUnit lets the squares of any population be added up, though caches count their clients again.
func userUnit(total int64) int64 { return total>>22 + 1 }

// Merge adds another of the same phase.
func (c Chance) Merge(other Chance) {
	c.Users.Merge(other.Users)
	c.Squares.Merge(other.Squares)
	if c.Spared != nil {
		c.Spared.Merge(other.Spared)
	}
}

// WithChance returns the limit of a Complete tally with the spread of those failures on top, and whatever the drift of
// timers adds to it. It is nil if there is neither.
func (f *Frame) WithChance(t, drift *Tally, c Chance) *report.Limit {
	if c.Users.IsCalm() && drift.IsCalm() {
		return nil
	}
	c.Users.changes.settle()
	c.Squares.changes.settle()
	drift.changes.settle()
	together := func(drifted, users, squares, spared int64) int64 {
		return max(drifted, min(max(drifted, 0)+spread(users, squares, t.Users), spared))
	}
	var more Tally
	drifted := f.levelsOf(drift)
	users, squares := f.levelsOf(c.Users), f.levelsOf(c.Squares)
	spared, unexposed := f.spared(t, c)
	for from := f.phase.From; from < f.phase.To; {
		to := min(drifted[0].to, spared[0].to, users[0].to, squares[0].to)
		if n := together(drifted[0].users, users[0].users, squares[0].users, spared[0].users); n > 0 {
			more.AddDoubts(f, []keyset.Span{{From: from, To: to}}, n)
		}
		users, squares = after(users, to), after(squares, to)
		drifted, spared = after(drifted, to), after(spared, to)
		from = to
	}
	more.exposure.UsersUnknown = together(
		drift.exposure.UsersUnknown, c.Users.exposure.UsersUnknown, c.Squares.exposure.UsersUnknown, unexposed)
	if more.IsCalm() {
		return nil
	}
	return f.limitWith(t, &more)
}

// spared returns the most users that other draws could add to those who fail, and to those who are exposed.
func (f *Frame) spared(t *Tally, c Chance) (levels []level, unexposed int64) {
	if c.Spared != nil {
		c.Spared.changes.settle()
		return f.levelsOf(c.Spared), c.Spared.exposure.UsersUnknown
	}
	levels = f.levelsOf(t)
	for i := range levels {
		levels[i].users = t.Users - levels[i].users
	}
	return levels, t.Users - t.exposure.Users - t.exposure.UsersUnknown
}

// spread returns how many more users may fail where so many do by chance: four standard deviations, since the estimate
// is itself a matter of chance. That is too much for a few resolvers, so it is at most twice the users of all but one
// of them. The luck of one alone is for its replays.
func spread(users, squares, total int64) int64 {
	const deviations = 4
	if users <= 1 {
		return 0
	}
	unit := userUnit(total)
	least := new(big.Int).Mul(big.NewInt(squares), big.NewInt(unit*unit))
	one := -roundedDown(new(big.Rat).SetFrac(least, big.NewInt(-users))) // the users of a typical one, rounded up
	variance := new(big.Int).Mul(big.NewInt(users), big.NewInt(unit-1))  // the most that rounding has taken
	variance.Add(variance, least)
	return max(min(deviations*(variance.Sqrt(variance).Int64()+1), 2*(users-one)), 0)
}
