package story

import (
	"iter"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/population"
)

// A change is one second of a resolver's life. A verdict counts only the state at the
// end of a second, so whatever comes and goes within one is not told.
type change struct {
	now           int64
	before, after resolver.Snapshot
	// booted is the state once the second's restart, outage or install is done, before any fetch.
	booted resolver.Snapshot
}

func (c *change) cycledPower() bool {
	return c.after.Starts != c.before.Starts || c.after.On != c.before.On
}

// replay yields the plan's first second, and then each one in which the resolver does something.
func (s Setting) replay(key draw.Key, b *population.Behaviour, account *resolver.Account) iter.Seq[*change] {
	return func(yield func(*change) bool) {
		env, end := s.Surround(b), s.end()
		env.Account = account
		var r resolver.Resolver
		r.Start(&env, key, b)
		c := change{after: r.Snapshot(0)}
		for ; c.now < end; c.now = r.Next().Second() {
			c.before, c.booted = c.after, c.after
			for r.Next().Second() == c.now {
				r.Leap(end)
				last := c.after
				if c.after = r.Snapshot(c.now); c.after.Starts != last.Starts {
					c.booted = c.after
				}
			}
			if !yield(&c) {
				return
			}
		}
		r.Finish(end)
	}
}

func (s Setting) end() int64 { return s.World.Phases[s.Phases-1].To }
