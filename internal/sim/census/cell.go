package census

import (
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A cell is one column's load in one phase.
type cell struct {
	agenda load.Agenda
	// steps holds the changes of its floods that are yet to be read, and floods the sum of the others.
	steps  []step
	floods load.Traffic
	grain  int64
	gauge  *load.Gauge

	// Unless everybody is counted, long series are set aside, and going is room for spreadRhythm.
	sampled bool
	long    map[rhythm][]series
	going   []*series
	// steady holds each epoch's tries that are not on the agenda. No second has over hidden more of those.
	steady []load.Traffic
	hidden [keyset.Transports]load.Rate
}

type step struct {
	rate load.Rate
	at   int32
	way  load.Way
}

// addUp fills and gauges the cells of a column, given its part of each sheet.
func (t *tally) addUp(ctx context.Context, column int, parts [][]byte) error {
	s, site := t.Schedule, column%len(t.grains)
	cells := make([]cell, 1+len(s.Phases))
	t.cells[column] = cells
	for i := range cells {
		cells[i].agenda.Reset(s.SpanOf(i-1), false)
		cells[i].grain = t.grains[site]
		cells[i].sampled, cells[i].long = !Everybody(t.Resolvers), map[rhythm][]series{}
	}
	first := 0
	enter := func(tries *load.Tries, times int64) {
		if int64(tries.First) < cells[first].agenda.From {
			first = 0
		}
		for first+1 < len(cells) && cells[first].agenda.To <= int64(tries.First) {
			first++
		}
		for i := first; i < len(cells) && (tries.Way == 0 || cells[i].agenda.From <= int64(tries.Last)); i++ {
			cells[i].enter(tries, times)
		}
	}
	for _, data := range parts {
		if err := cmp.Or(readColumn(data, enter), ctx.Err()); err != nil {
			return err
		}
	}
	return parallel.Each(ctx, len(cells), func(i int) error {
		c, count := &cells[i], t.counts.Get().(*load.Count)
		defer t.counts.Put(count)
		c.gauge = load.NewGauge(t.gauged, site, int64(t.Resolvers), c.grain)
		c.gauge.Ample = !t.Played
		c.spread()
		for transport := range keyset.Transports {
			capacity := s.LeastCapacity(site, transport, c.agenda.Span)
			c.gauge.Alarm[transport] = surelyWithin(capacity-c.hidden[transport].Whole(), c.grain)
		}
		return c.read(ctx, count)
	})
}

func (c *cell) enter(t *load.Tries, times int64) {
	switch rate := load.Rate(t.Weight) * load.Rate(times); {
	case t.Way == 0:
		c.grain = max(c.grain, times)
	case t.Period != load.Flowing:
		if !c.setAside(t, times) {
			c.agenda.Add(t, load.Rate(times))
		}
	default:
		c.steps = append(c.steps, step{rate, t.First, t.Way}, step{-rate, t.Last + 1, t.Way})
	}
}

// shortFrom returns the first second of its span in which the site may lack capacity, or keyset.Never.
func (c *cell) shortFrom(span keyset.Span) int64 {
	if slices.Min(c.gauge.Alarm[:]) < 0 {
		return span.From
	}
	return c.gauge.AlarmAt
}

// read gives the gauge all the seconds.
func (c *cell) read(ctx context.Context, count *load.Count) error {
	slices.SortFunc(c.steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	for tile := range count.Tiles(&c.agenda) {
		if err := ctx.Err(); err != nil {
			return err
		}
		for tile.From < tile.To {
			page := keyset.Span{From: tile.From, To: min(tile.From|(load.PageSeconds-1)+1, tile.To)}
			c.readPage(count, page)
			tile.From = page.To
		}
	}
	c.agenda, c.steps = load.Agenda{}, nil
	return nil
}

// readPage looks at single seconds only where the page's busiest would leave a trace, or where a day ends.
func (c *cell) readPage(count *load.Count, page keyset.Span) {
	peak, unread := count.Page(page.From)
	steady := c.steady[c.epochOf(page.From)]
	peak.Add(steady)
	busiest, whole := peak.Lanes(load.All), page.To-page.From == load.PageSeconds
	for page.From < page.To {
		for ; len(c.steps) > 0 && int64(c.steps[0].at) <= page.From; c.steps = c.steps[1:] {
			c.floods[c.steps[0].way-1] += c.steps[0].rate
		}
		room, until := c.gauge.Calm(page.From, &c.floods)
		part := keyset.Span{From: page.From, To: min(until, page.To)}
		whole = whole && part == page
		if len(c.steps) > 0 {
			part.To = min(part.To, int64(c.steps[0].at))
		}
		if whole && busiest[keyset.UDP] <= room[keyset.UDP] && busiest[keyset.TCP] <= room[keyset.TCP] {
			c.gauge.Sum(&load.Offered{Floods: c.constant(page.From)}, part.To-part.From)
		} else {
			c.readSeconds(count, part, &unread)
		}
		page.From = part.To
	}
	if whole {
		c.gauge.Sum(&load.Offered{Tries: unread}, 0)
	}
}

// readSeconds takes their tries from those that are unread.
func (c *cell) readSeconds(count *load.Count, span keyset.Span, unread *load.Traffic) {
	ways, calm := count.Seconds(span.From), span.To-span.From
	room := c.room(span.From)
	var sumUDP, sumTCP, sumBoth load.Rate
	for now := span.From; now < span.To; now++ {
		at := now & (load.PageSeconds - 1)
		udp, tcp := ways[load.OverUDP-1][at], ways[load.OverTCP-1][at]
		both := ways[load.OverBoth-1][at]
		if udp+both <= room[keyset.UDP] && tcp+both <= room[keyset.TCP] {
			sumUDP, sumTCP = sumUDP+udp, sumTCP+tcp
			sumBoth += both
			continue
		}
		offered := load.Offered{Tries: load.Traffic{udp, tcp, both}, Floods: c.floods}
		offered.Tries.Add(c.steady[c.epochOf(now)])
		from := now
		for udp|tcp|both == 0 && now+1 < span.To && ways[0][at+1]|ways[1][at+1]|ways[2][at+1] == 0 {
			now, at = now+1, at+1
		}
		c.gauge.Pass(keyset.Span{From: from, To: now + 1}, &offered)
		unread.Add(load.Traffic{-udp, -tcp, -both})
		room = c.room(now)
		calm -= now + 1 - from
	}
	c.gauge.Sum(&load.Offered{Tries: load.Traffic{sumUDP, sumTCP, sumBoth}, Floods: c.constant(span.From)}, calm)
	unread.Add(load.Traffic{-sumUDP, -sumTCP, -sumBoth})
}

// constant returns the load that a second has besides the tries on the agenda.
func (c *cell) constant(now int64) load.Traffic {
	all := c.floods
	all.Add(c.steady[c.epochOf(now)])
	return all
}

// room returns how many of those tries it can have, and be calm.
func (c *cell) room(now int64) [keyset.Transports]load.Rate {
	room, _ := c.gauge.Calm(now, &c.floods)
	for transport, steady := range c.steady[c.epochOf(now)].Lanes(load.All) {
		room[transport] -= steady
	}
	return room
}
