package census

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// FirstStrain returns a second before which no site lacks capacity or a free connection, given the sheets of a Whole
// look. Only a count of everybody can tell, so for a sample it is the origin.
func FirstStrain(ctx context.Context, sheets Sheets) (int64, error) {
	s := sheets.Schedule
	if !Everybody(sheets.Resolvers) || s.RefusesBefore(s.FirstLottery()) {
		return s.Origin, nil
	}
	firsts, err := eachLedger(ctx, sheets, true, func(l *ledger) int64 { return l.firstStrain(ctx) })
	for _, layout := range s.Layouts { // The ledgers know only the first limits on connections.
		if !slices.EqualFunc(layout.Sites, s.Sites, func(a, b keyset.Site) bool {
			return a.Connections == b.Connections && a.Idle == b.Idle
		}) {
			firsts = append(firsts, layout.From)
		}
	}
	return slices.Min(firsts), err
}

// LeftOpen returns each site's shortfalls from the FirstStrain on, or nil if none has any.
func LeftOpen(ctx context.Context, sheets Sheets, most bool, strain int64) ([][]load.Shortfall, error) {
	all, err := eachLedger(ctx, sheets, most, func(l *ledger) []load.Shortfall {
		if l.site.Connections == 0 {
			return nil
		}
		opened, from := make([]load.Rate, l.site.Idle), strain-l.site.Idle
		for now, lanes := range l.seconds(ctx) {
			if now >= strain {
				break
			} else if now >= from {
				opened[now-from] = lanes[keyset.TCP]
			}
		}
		return load.Shortfalls(l.site, strain, opened)
	})
	if len(slices.Concat(all...)) == 0 {
		return nil, err
	}
	return all, err
}

// eachLedger leaves out the load that is not known, unless most is set.
func eachLedger[T any](ctx context.Context, sheets Sheets, most bool, find func(*ledger) T) ([]T, error) {
	var all heading
	s := sheets.Schedule
	columns, found := make([][][]byte, 2*len(s.Sites)), make([]T, len(s.Sites))
	for _, data := range sheets.Shards {
		if err := all.read(data, columns); err != nil {
			return found, err
		}
	}
	err := parallel.Each(ctx, len(found), func(i int) error {
		l := ledger{site: &s.Sites[i], counted: s.End}
		own := columns[i]
		if most {
			l.steps = []step{{all.unknown, int32(s.Origin), load.OverBoth}}
			own = slices.Concat(own, columns[len(found)+i])
		}
		l.agenda.Reset(keyset.Span{From: s.Origin, To: s.End})
		for _, data := range own {
			if err := readColumn(ctx, data, l.enter); err != nil {
				return err
			}
		}
		found[i] = find(&l)
		return ctx.Err()
	})
	return found, err
}

// A ledger is all that one site may be sent. Nobody is left out before the second counted.
type ledger struct {
	site    *keyset.Site
	agenda  load.Agenda
	steps   []step
	counted int64
}

func (l *ledger) enter(t *load.Tries, _ int64) {
	switch rate := load.Rate(t.Weight); {
	case t.Way == 0:
		l.counted = min(l.counted, int64(t.First))
	case t.Period == load.Flowing:
		l.steps = append(l.steps, step{rate, t.First, t.Way}, step{-rate, t.Last + 1, t.Way})
	case int64(t.First) < l.agenda.To && int64(t.Last) >= l.agenda.From:
		l.agenda.Add(t, 1)
	}
}

// seconds yields the load of each that was counted.
func (l *ledger) seconds(ctx context.Context) iter.Seq2[int64, [keyset.Transports]load.Rate] {
	slices.SortFunc(l.steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	return func(yield func(int64, [keyset.Transports]load.Rate) bool) {
		var count load.Count
		var floods load.Traffic
		for tile := range count.Tiles(&l.agenda, 0, 1) {
			for now := tile.From; now < min(tile.To, l.counted); now++ {
				for ; len(l.steps) > 0 && int64(l.steps[0].at) <= now; l.steps = l.steps[1:] {
					floods[l.steps[0].way-1] += l.steps[0].rate
				}
				sent := floods
				for way, tries := range count.Seconds(now) {
					sent[way] += tries[now&(load.PageSeconds-1)]
				}
				if !yield(now, sent.Lanes(load.All)) {
					return
				}
			}
			if tile.To >= l.counted || ctx.Err() != nil {
				return
			}
		}
	}
}

// firstStrain takes each connection to stay open for as long as the site lets it.
func (l *ledger) firstStrain(ctx context.Context) int64 {
	var open load.Rate
	opened, most := make([]load.Rate, max(l.site.Idle, 1)), cmp.Or(l.site.Connections, keyset.Unlimited)
	for now, lanes := range l.seconds(ctx) {
		oldest := &opened[(now-l.agenda.From)%int64(len(opened))]
		open, *oldest = open+lanes[keyset.TCP]-*oldest, lanes[keyset.TCP]
		if open.Whole() > most || l.exceeds(lanes, now) {
			return now
		}
	}
	if l.counted < l.agenda.To {
		return l.counted
	}
	return keyset.Never
}

func (l *ledger) exceeds(lanes [keyset.Transports]load.Rate, now int64) bool {
	for transport := range keyset.Transports {
		if capacity, _ := l.site.CapacityAt(transport, now); lanes[transport].Whole() > capacity {
			return true
		}
	}
	return false
}
