package play

import "halvard.example/rollcall/internal/sim/load"

// Saved is all that is final in a Play, but for its shares. It can be written as JSON.
type Saved struct {
	Progress
	Gauges []load.Readings
}

// Save returns a copy of that.
func (p *Play) Save() *Saved {
	saved := &Saved{Progress: p.Progress}
	for _, s := range p.sites {
		saved.Gauges = append(saved.Gauges, s.gauge.Meters.Clone())
	}
	return saved
}

// Resume takes up a play that was saved, with its shares until then.
func Resume(stage Stage, saved *Saved, shares *load.Shares) *Play {
	p := New(stage, shares.Lottery, saved.Reached)
	p.Progress = saved.Progress
	shares.Close(saved.Reached)
	for _, r := range shares.Revisions() {
		p.Shares.Revise(r)
	}
	for _, s := range p.sites {
		s.gauge.Restore(saved.Gauges[s.number])
		s.dropped = s.gauge.Dropped()
		// The frontier's page may have shares to correct, and its earlier drops bear on its events.
		s.pageAt(s.first).watched = true
		s.build(saved.Reached + 1)
		b := s.pages[0].block
		for now := b.zero; now < saved.Reached; now++ {
			if shares.Of(s.number, load.OverBoth, now) != load.All {
				b.dropping.Add(now - b.zero)
			}
		}
	}
	return p
}

// Skip returns the play at a later second, before which nothing more is dropped. Its cast begins afresh.
func (p *Play) Skip(until int64) *Play {
	saved := p.Save()
	saved.Reached = until
	later := Resume(p.Stage, saved, p.Shares)
	later.staff, later.team = p.staff, p.team
	return later
}
