package judge

import "halvard.example/rollcall/keyset"

// Clients holds the doubts of one cache's clients. A Tally has a page for each part of the phase, which is too much for
// each of many small caches. So the doubts are listed, until they take as much room.
type Clients struct {
	Listed []Doubt
	// Tallied is nil until then.
	Tallied *Tally
	Exposed int64
}

// A Doubt is a time in which so many users may fail.
type Doubt struct {
	keyset.Span
	Users int64
}

// AddDoubts is that of a Tally.
func (c *Clients) AddDoubts(f *Frame, spans []keyset.Span, users int64) {
	const mostListed = 512
	for _, span := range spans {
		if f.Meets(span) {
			c.Listed = append(c.Listed, Doubt{span, users})
		}
	}
	if len(c.Listed) > mostListed {
		c.addListed(f, c.tally())
		c.Listed = c.Listed[:0]
	}
}

func (c *Clients) tally() *Tally {
	if c.Tallied == nil {
		c.Tallied = new(Tally)
	}
	return c.Tallied
}

func (c *Clients) addListed(f *Frame, t *Tally) {
	for _, d := range c.Listed {
		t.AddDoubts(f, []keyset.Span{d.Span}, d.Users)
	}
}

func (c *Clients) merge(f *Frame, other *Clients) {
	for _, d := range other.Listed {
		c.AddDoubts(f, []keyset.Span{d.Span}, d.Users)
	}
	if other.Tallied != nil {
		c.tally().Merge(other.Tallied)
	}
	c.Exposed += other.Exposed
}

func (c *Clients) amount(f *Frame) amount {
	var all Tally
	if c.Tallied != nil {
		all.Merge(c.Tallied)
	}
	c.addListed(f, &all)
	return amount{f.levelsOf(&all), c.Exposed}
}

// Meets reports whether any of a span lies in the phase.
func (f *Frame) Meets(span keyset.Span) bool {
	return max(span.From, f.phase.From) < min(span.To, f.phase.To)
}
