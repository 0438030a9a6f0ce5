package overload

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// windowInput is one block of each turn of a cycle of restarts, at one site.
type windowInput struct {
	site                  int
	every, offset, length int64
	// crowdedFrom is when enough for a surge first restart in it.
	crowdedFrom int64
	// changes holds those of the number who restart in it, in order of time.
	changes []series
}

// findWindows leaves out those in which too few ever restart for a surge.
func findWindows(sources []source, cycles []series) (windows []windowInput) {
	type place struct{ site, every, offset int32 }
	byPlace := map[place][]series{}
	for _, change := range cycles {
		p := place{
			int32(sources[change.source].Home), change.every, change.first % change.every / blockSeconds * blockSeconds,
		}
		byPlace[p] = append(byPlace[p], change)
	}
	for p, changes := range byPlace {
		var count int64
		crowded := slices.IndexFunc(changes, func(change series) bool {
			count += change.count
			return count >= fewestInSurge
		})
		if crowded >= 0 {
			every, offset := int64(p.every), int64(p.offset)
			windows = append(windows, windowInput{
				site: int(p.site), every: every, offset: offset, length: min(blockSeconds, every-offset),
				crowdedFrom: int64(changes[crowded].first), changes: changes,
			})
		}
	}
	slices.SortFunc(windows, func(a, b windowInput) int {
		return cmp.Or(cmp.Compare(a.site, b.site), cmp.Compare(a.every, b.every), cmp.Compare(a.offset, b.offset))
	})
	return windows
}

// firstBlock returns the start of the window in the turn of its next change.
func (w *windowInput) firstBlock() int64 { return int64(w.changes[0].first)/w.every*w.every + w.offset }

// openWindows has a solver follow the cycles that are at least so long, from their next turn on.
func (s *solver) openWindows(shortest int64) {
	for _, w := range s.input.windows {
		if w.every < shortest {
			continue
		}
		start := population.Cycle{First: w.offset, Every: w.every}.From(s.now)
		s.surges.windows.add(max(start, w.firstBlock()), &window{windowInput: w})
	}
}

// A window follows who restarts in a windowInput. It works out their surges once, and begins them in every turn.
type window struct {
	windowInput
	// members holds how many of each class restart in each second, in order of source.
	members []windowClass
	total   int64
	// surges holds the cohorts of a turn, as if the window began at second 0. They were worked out at a
	// steady load, and churn is how many have joined or left since.
	surges []turnSurge
	steady float64
	churn  int64
}

type windowClass struct {
	source  int32
	seconds *[blockSeconds]int32
	// count is their sum, and restarts the rate at which all of them restart otherwise.
	count    int64
	restarts Rate
}

// turnSurge is a cohort of each turn, and the rate at which each of it restarts otherwise.
type turnSurge struct {
	cohort
	restarts float64
}

// turn begins the window's surges from a second on, as far as the present phase goes, and sets its next turn.
func (s *solver) turn(w *window, from int64) {
	start := from - (from-w.offset)%w.every
	block := keyset.Span{From: from, To: min(start+w.length, s.phase.To)}
	for ; len(w.changes) > 0 && int64(w.changes[0].first) < block.To; w.changes = w.changes[1:] {
		w.apply(w.changes[0])
	}
	if !s.limited && w.total >= fewestInSurge {
		s.fallInStep(float64(w.total))
	}
	steady := s.sites[w.site].steady
	if w.churn > w.total/32 || steady > times(w.steady, 1.25) || steady < times(w.steady, 0.8) {
		s.rework(w)
	}
	for _, g := range w.surges {
		g.From, g.To = g.From+start, g.To+start
		if g.From < block.From {
			g.cut(block.From)
		}
		if g.From < min(g.To, block.To) {
			part := g.cut(block.To)
			part.ends = g.endsOfTurn(part.Span, w.every)
			s.surge(part)
			s.surges.cycling = s.surges.cycling || w.every <= longestShortCycle
		}
	}
	switch {
	case block.To < start+w.length:
		s.surges.windows.add(block.To, w)
	case s.crowds(w.site, float64(8*w.total), 1, 0): // It may stand out once the steady load has fallen.
		s.surges.windows.add(start+w.every, w)
	case len(w.changes) > 0:
		s.surges.windows.add(w.firstBlock(), w)
	}
}

func (w *window) apply(change series) {
	i, known := slices.BinarySearchFunc(w.members, change.source, func(c windowClass, source int32) int {
		return cmp.Compare(c.source, source)
	})
	if !known {
		w.members = slices.Insert(w.members, i, windowClass{source: change.source, seconds: new([blockSeconds]int32)})
	}
	w.members[i].count += change.count
	w.members[i].restarts += Rate(change.restarts)
	w.members[i].seconds[int64(change.first)%w.every-w.offset] += int32(change.count)
	w.total, w.churn = w.total+change.count, w.churn+max(change.count, -change.count)
}

func (s *solver) rework(w *window) {
	s.countSurging(w, -1)
	home, seconds := &s.sites[w.site], s.surges.seconds[:w.length]
	clear(seconds)
	for _, c := range w.members {
		for at := range seconds {
			seconds[at] += int64(c.seconds[at])
		}
	}
	w.surges, w.churn = w.surges[:0], 0
	w.steady = home.steady
	for _, span := range s.findSurges(nil, w.site, seconds, 0, home.restarts) {
		for _, c := range w.members {
			var amount int32
			for _, count := range c.seconds[span.From:span.To] {
				amount += count
			}
			if amount > 0 {
				g := cohort{
					Span: span, class: s.classes[c.source], errand: errand{stage: starting}, amount: float64(amount),
				}
				w.surges = append(w.surges, turnSurge{g, c.restarts.perSecond() / float64(c.count)})
			}
		}
	}
	s.countSurging(w, 1)
}

// countSurging takes the window's starts from the pools', or with a sign of -1 gives them back.
func (s *solver) countSurging(w *window, sign float64) {
	for _, g := range w.surges {
		g.class.surging += times(sign, g.amount) / float64(w.every)
		g.class.route.resting.known = false
	}
}

// endsOfTurn returns the ends of those who start in a span, and again after every.
func (g *turnSurge) endsOfTurn(span keyset.Span, every int64) ends {
	e := endsAtRandom(span.To, g.restarts)
	last := min(halfwayAfterLast(span.From, int64(g.class.Period), span.From+every), span.From+every, endless)
	for part := range e.at {
		e.at[part] = min(e.at[part], int32(max(last, span.To)))
	}
	return e
}
