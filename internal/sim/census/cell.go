package census

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A cell is one column's load in one phase, as far as that is in view.
type cell struct {
	agenda load.Agenda
	view   View
	// entered holds the changes of its floods, and steps those that are yet to be read. floods is the others' sum.
	entered pile[step]
	steps   []step
	floods  load.Traffic
	grain   int64
	gauge   *load.Gauge
	// slots holds a load for each that none of its seconds is above.
	slots [][keyset.Transports]load.Rate
	// overFrom is the first second in which a lane has more load than over.
	over     [keyset.Transports]load.Rate
	overFrom int64

	// If it spreads, long series are set aside. That costs a margin, which the closest look cannot afford.
	spreads bool
	long    map[rhythm]*pile[series]
	// steady holds each epoch's tries that are not on the agenda. No second has over hidden more of those.
	steady []load.Traffic
	hidden [keyset.Transports]load.Rate
}

// A slot is about 18 hours.
const slotBits = 16

func (c *cell) slotOf(second int64) int { return int(second>>slotBits - c.view.From>>slotBits) }

func (c *cell) slotSpan(slot int) keyset.Span {
	from := (c.view.From>>slotBits + int64(slot)) << slotBits
	return keyset.Span{From: max(from, c.view.From), To: min(from+1<<slotBits, c.view.To)}
}

// A workspace is what it takes to read a cell.
type workspace struct {
	phases []load.Rate
	going  []series
	steps  []step
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

type step struct {
	rate load.Rate
	at   int32
	way  load.Way
}

// viewOf returns one of the views, or none if it leaves a site out.
func (t *tally) viewOf(site, place int) View {
	if t.views[place].sites()>>site&1 == 0 {
		return View{}
	}
	return t.views[place]
}

// fill returns a site's cells for some parts of a column.
func (t *tally) fill(ctx context.Context, site int, parts [][]byte) ([]cell, error) {
	cells := make([]cell, 1+len(t.Schedule.Phases))
	var ends []int64
	for i := range cells {
		c := &cells[i]
		c.grain, ends = t.grains[site], append(ends, t.Schedule.SpanOf(i-1).To)
		c.spreads = !Everybody(t.Resolvers) && t.Closer < closest
		c.view = t.viewOf(site, i)
		if c.view != (View{}) {
			c.long = map[rhythm]*pile[series]{}
			c.agenda.Reset(c.view.Span)
		}
	}
	first := 0
	enter := func(tries *load.Tries, times int64) {
		if first > 0 && int64(tries.First) < ends[first-1] {
			first = 0
		}
		for first+1 < len(cells) && ends[first] <= int64(tries.First) {
			first++
		}
		for i := first; i < len(cells) && (tries.Way == 0 || i == first || ends[i-1] <= int64(tries.Last)); i++ {
			cells[i].enter(tries, times)
		}
	}
	for _, data := range parts {
		if err := readColumn(ctx, data, enter); err != nil {
			return nil, err
		}
	}
	return cells, nil
}

// join takes in what another has been filled with.
func (c *cell) join(other *cell) {
	c.grain = max(c.grain, other.grain)
	c.agenda.Join(&other.agenda)
	c.entered.join(&other.entered)
	for of, list := range other.long {
		if own := c.long[of]; own != nil {
			list.join(own)
		}
		c.long[of] = list
	}
}

// addUp returns the cells of a column, filled and gauged, given its part of each sheet.
func (t *tally) addUp(ctx context.Context, column int, parts [][]byte) ([]cell, error) {
	const bytesForAThread, mostThreads = 1 << 18, 4
	site := column % len(t.grains)
	filled := make([][]cell, min(1+bytesIn(parts)/bytesForAThread, mostThreads, runtime.GOMAXPROCS(0)))
	err := parallel.Each(ctx, len(filled), func(i int) (err error) {
		filled[i], err = t.fill(ctx, site, parts[len(parts)*i/len(filled):len(parts)*(i+1)/len(filled)])
		return err
	})
	if err != nil {
		return nil, err
	}
	cells := filled[0]
	return cells, parallel.Each(ctx, len(cells), func(i int) error {
		c := &cells[i]
		for _, others := range filled[1:] {
			c.join(&others[i])
		}
		c.gauge = load.NewGauge(t.gauged, site, int64(t.Resolvers), c.grain)
		c.gauge.Ample, c.overFrom = t.isAmple(), keyset.Never
		if t.AmpleUntil != nil {
			c.gauge.AmpleUntil = *t.AmpleUntil
		}
		if c.view.From >= c.view.To {
			return nil
		}
		w, _ := workspaces.Get().(*workspace)
		defer workspaces.Put(w)
		c.spread(w)
		t.setAlarms(c, site)
		return c.read(ctx, w)
	})
}

// setAlarms takes a first sample to be over a capacity only by the whole margin, since a closer look costs little.
func (t *tally) setAlarms(c *cell, site int) {
	for transport := range keyset.Transports {
		c.gauge.Alarm[transport], c.over[transport] = load.Boundless, load.Boundless
		capacity := t.Schedule.LeastCapacity(site, transport, c.view.Span)
		if !c.view.has(site, transport) {
			continue
		}
		c.gauge.Alarm[transport] = surelyWithin(capacity-c.hidden[transport].Whole(), c.grain)
		c.over[transport] = load.RoomFor(capacity)
		if t.Closer == 0 && capacity < anyLoad {
			c.over[transport] = load.RoomFor(most(c.over[transport], c.grain))
		}
	}
}

func (c *cell) enter(t *load.Tries, times int64) {
	switch rate := load.Rate(t.Weight) * load.Rate(times); {
	case t.Way == 0:
		c.grain = max(c.grain, times)
	case int64(t.First) >= c.view.To || int64(t.Last) < c.view.From || c.long == nil:
	case t.Period != load.Flowing:
		if !c.setAside(t, times) {
			c.agenda.Add(t, load.Rate(times))
		}
	default:
		c.entered.add(step{rate, t.First, t.Way})
		if int64(t.Last)+1 < c.view.To {
			c.entered.add(step{-rate, t.Last + 1, t.Way})
		}
	}
}

// read gives the gauge all the seconds.
func (c *cell) read(ctx context.Context, w *workspace) error {
	w.steps = slices.Grow(w.steps[:0], c.entered.count)
	for _, layer := range c.entered.layers {
		w.steps = append(w.steps, layer...)
	}
	c.steps, c.entered = w.steps, pile[step]{}
	slices.SortFunc(c.steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	c.slots = make([][keyset.Transports]load.Rate, c.slotOf(c.view.To-1)+1)
	// The gauge needs the tiles in order, but most of the work is counting them. So a few threads take turns.
	const worthAThread, mostThreads = 1 << 19, 4
	turns := make([]chan struct{}, min(1+int(c.agenda.Work()/worthAThread), mostThreads, runtime.GOMAXPROCS(0)))
	for i := range turns {
		turns[i] = make(chan struct{}, 1)
	}
	turns[0] <- struct{}{}
	defer c.agenda.Empty()
	return parallel.Limited(ctx, len(turns), len(turns), func(ctx context.Context, i int) error {
		count, _ := counts.Get().(*load.Count)
		defer counts.Put(count)
		for tile := range count.Tiles(&c.agenda, i, len(turns)) {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-turns[i]:
			}
			for tile.From < tile.To {
				page := keyset.Span{From: tile.From, To: min(tile.From|(load.PageSeconds-1)+1, tile.To)}
				c.readPage(count, page)
				tile.From = page.To
			}
			turns[(i+1)%len(turns)] <- struct{}{}
		}
		return nil
	})
}

var counts = sync.Pool{New: func() any { return new(load.Count) }}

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
		slot := &c.slots[c.slotOf(page.From)]
		for transport, flood := range c.floods.Lanes(load.All) {
			slot[transport] = max(slot[transport], flood+busiest[transport])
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
		c.noteOver(from, offered)
		unread.Add(load.Traffic{-udp, -tcp, -both})
		room = c.room(now)
		calm -= now + 1 - from
	}
	c.gauge.Sum(&load.Offered{Tries: load.Traffic{sumUDP, sumTCP, sumBoth}, Floods: c.constant(span.From)}, calm)
	unread.Add(load.Traffic{-sumUDP, -sumTCP, -sumBoth})
}

func (c *cell) noteOver(now int64, o load.Offered) {
	o.Tries.Add(o.Floods)
	lanes := o.Tries.Lanes(load.All)
	if lanes[keyset.UDP] > c.over[keyset.UDP] || lanes[keyset.TCP] > c.over[keyset.TCP] {
		c.overFrom = min(c.overFrom, now)
	}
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
