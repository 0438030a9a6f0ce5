package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A phase is a round, a play, a gap between those, or a sweep.
type phase struct {
	name string
	span
	workers          int
	half, most, last time.Duration
	use
	// unassigned is the part of the idle ticks that passed before a worker had work.
	unassigned float64
	// tail says why the last were last.
	tail string
}

func (all machines) rehearsal(run string) (phases []phase) {
	for _, m := range all {
		for _, e := range m.log {
			switch {
			case e.Run == run && e.Msg == "finished a round":
				phases = append(phases, all.round(e.Task, e.span(), func(piece entry) bool {
					return piece.Msg == "computed a range" && piece.Task == e.Task
				}))
			case e.Run == run && e.Msg == "conducting a play":
				phases = append(phases, all.play(m, e))
			}
		}
	}
	slices.SortFunc(phases, func(a, b phase) int { return a.from.Compare(b.from) })
	return all.withGaps(run, phases)
}

// withGaps adds the times in which all workers wait, from a run's claim to its last write to the journal.
func (all machines) withGaps(run string, phases []phase) (whole []phase) {
	const shortest = 20 * time.Millisecond
	own := all.entries(func(e entry) bool { return e.Run == run })
	if len(phases) == 0 {
		return nil
	}
	reached := slices.MinFunc(own, byTime).Time
	fill := func(to time.Time) {
		if gap := (span{reached, to}); gap.length() >= shortest {
			whole = append(whole, all.gap(run, gap))
		}
	}
	for _, p := range phases {
		fill(p.from)
		whole, reached = append(whole, p), slices.MaxFunc([]time.Time{reached, p.to}, time.Time.Compare)
	}
	fill(slices.MaxFunc(own, byTime).Time)
	return whole
}

func byTime(a, b entry) int { return a.Time.Compare(b.Time) }

// gap shows the leader, and the coordinators that add up a census with it.
func (all machines) gap(run string, whole span) phase {
	p := phase{name: "the leader", span: whole}
	var parts []string
	for _, m := range all {
		helps := machines{m}.entries(func(e entry) bool {
			return e.Run == run && e.Msg == "added up a part of a census" && whole.holds(e.Time)
		})
		for _, e := range helps {
			p.name, parts = "adding up", append(parts, fmt.Sprintf("%s added up for %.2f", m.name, e.Took.Seconds()))
		}
		leads := func(e entry) bool { return e.Run == run && e.Msg == "claiming a run" }
		if len(helps) > 0 || slices.ContainsFunc(m.log, leads) {
			p.workers++
			p.add(m.useIn(whole), 1)
		}
	}
	p.tail = strings.Join(parts, "; ")
	return p
}

func (all machines) sweep(name string) []phase {
	found := all.entries(func(e entry) bool { return strings.HasPrefix(e.Run, name) })
	if len(found) == 0 {
		return nil
	}
	whole := span{slices.MinFunc(found, byTime).Time, slices.MaxFunc(found, byTime).Time}
	return []phase{all.round("sweep", whole, func(e entry) bool {
		return e.Msg == "computed a range" || e.Msg == "computed a whole run" || e.Msg == "cast a troupe"
	})}
}

// A stint is one worker's part in a round.
type stint struct {
	*machine
	span
	shards int
	busy   time.Duration
}

func (all machines) round(name string, whole span, isPiece func(entry) bool) phase {
	var stints []stint
	for _, m := range all {
		s := stint{machine: m, span: span{whole.to, whole.from}}
		for _, e := range (machines{m}).entries(func(e entry) bool { return isPiece(e) && whole.holds(e.Time) }) {
			s.from, s.to = slices.MinFunc([]time.Time{s.from, e.span().from}, time.Time.Compare), e.Time
			if e.Shards > 0 {
				s.shards, s.busy = s.shards+e.Shards, s.busy+e.Took
			}
		}
		if s.shards > 0 {
			stints = append(stints, s)
		}
	}
	p := phase{name: name, span: whole, workers: len(stints)}
	if len(stints) == 0 {
		return p
	}
	slices.SortFunc(stints, func(a, b stint) int { return a.from.Compare(b.from) })
	if usual := stints[len(stints)/2].from; usual.Before(whole.from) { // The leader's clock is ahead.
		whole.from = usual
	}
	slices.SortFunc(stints, func(a, b stint) int { return a.to.Compare(b.to) })
	most := (len(stints)*9+9)/10 - 1
	p.half, p.last = stints[(len(stints)-1)/2].to.Sub(whole.from), stints[len(stints)-1].to.Sub(whole.from)
	p.most = stints[most].to.Sub(whole.from)
	for _, s := range stints {
		p.add(s.useIn(span{whole.from, stints[most].to}), 1)
		p.unassigned += s.useIn(span{whole.from, stints[most].to}.cut(span{whole.from, s.from}))[idle]
	}
	if others, last := stints[:most+1], stints[most+1:]; len(last) > 0 {
		p.tail = fmt.Sprintf("%s; the others %s", describe(last, whole), describe(others, whole))
	}
	return p
}

// describe gives the mean stint.
func describe(stints []stint, whole span) string {
	var shards, busy, delay float64
	var u use
	for _, s := range stints {
		shards += float64(s.shards)
		busy += s.busy.Seconds()
		delay += s.from.Sub(whole.from).Seconds()
		u.add(s.useIn(s.span), 1)
	}
	n := float64(len(stints))
	return fmt.Sprintf("began at %.2f, had %.1f shards of %.1f ms, %.0f%% stolen", delay/n, shards/n, 1000*busy/shards,
		100*u[stolen]/max(u.total(), 1))
}

func (all machines) play(conductor *machine, begun entry) phase {
	p, lasts := phase{name: begun.Play, span: span{begun.Time, begun.Time}}, map[string]time.Duration{}
	isIts := func(e entry) bool { return fmt.Sprint("lottery ", e.Lottery) == p.name }
	exchanges := machines{conductor}.entries(func(e entry) bool {
		return e.Msg == "finished an exchange" && e.Run == begun.Run && isIts(e)
	})
	for _, e := range exchanges {
		p.to = e.Time
		p.half += e.Half
		p.most += e.Most
		p.last += e.Took
		lasts[e.Slowest] += e.Took - e.Half
	}
	isCast := func(e entry) bool { return e.Msg == "cast a troupe" && isIts(e) && p.holds(e.Time) }
	for _, m := range all {
		if slices.ContainsFunc(m.log, isCast) {
			p.workers++
			p.add(m.useIn(p.span), 1)
		}
	}
	p.tail = fmt.Sprintf("%d exchanges; %s conducted, %s", len(exchanges), conductor.name, conductor.idleIn(p.span))
	for _, m := range all {
		if slices.ContainsFunc(m.log, func(e entry) bool { return e.Msg == "added up answers" && p.holds(e.Time) }) {
			p.tail += fmt.Sprintf("; %s added up, %s", m.name, m.idleIn(p.span))
		}
	}
	names := slices.SortedFunc(maps.Keys(lasts), func(a, b string) int { return cmp.Compare(lasts[b], lasts[a]) })
	for _, name := range names[:min(len(names), 3)] {
		p.tail += fmt.Sprintf("; %s was %.2f late", name, lasts[name].Seconds())
	}
	return p
}
