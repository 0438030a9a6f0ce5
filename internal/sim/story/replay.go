package story

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/resolver"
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

// replay shows the plan's first second, and then each one in which the resolver does something.
func (s Setting) replay(key draw.Key, b *population.Behaviour, account *resolver.Account, see func(*change)) error {
	var c change
	var opened bool
	open := func() {
		if !opened {
			see(&change{before: c.after, after: c.after, booted: c.after})
		}
	}
	player := fastforward.Player{Scene: s.Scene, Account: account, EveryRestart: true, Interrupted: s.Interrupted}
	player.Allocate = s.Allocate
	player.Watch = func(now int64, r *resolver.Resolver) {
		if now < 0 {
			c.after = r.Snapshot(0)
			return
		}
		if now > 0 {
			open()
		}
		opened = true
		c = change{now: now, before: c.after, after: r.Snapshot(now)}
		c.booted = c.before
		if c.after.Starts != c.before.Starts {
			c.booted, c.booted.Anchors = c.after, c.after.Reloaded
		}
		see(&c)
	}
	err := player.Play(key, b)
	open()
	return err
}

func (s Setting) end() int64 { return s.Until }
