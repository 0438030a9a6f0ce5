package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A phase is a round, a play or a sweep.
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
	for _, e := range all.entries(func(e entry) bool { return e.Run == run }) {
		switch e.Msg {
		case "finished a round":
			phases = append(phases, all.round(e.Task, e.span(), func(piece entry) bool {
				return piece.Msg == "computed a range" && piece.Task == e.Task
			}))
		case "finished a play":
			phases = append(phases, all.play(e))
		}
	}
	slices.SortFunc(phases, func(a, b phase) int { return a.from.Compare(b.from) })
	return phases
}

func (all machines) sweep(name string) []phase {
	found := all.entries(func(e entry) bool { return strings.HasPrefix(e.Run, name) })
	if len(found) == 0 {
		return nil
	}
	byTime := func(a, b entry) int { return a.Time.Compare(b.Time) }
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

func (all machines) play(finished entry) phase {
	p, lasts := phase{name: finished.Play, span: finished.span()}, map[string]time.Duration{}
	its := func(msg string) func(entry) bool {
		return func(e entry) bool {
			return e.Msg == msg && fmt.Sprint("lottery ", e.Lottery) == p.name && p.holds(e.Time)
		}
	}
	exchanges := all.entries(its("finished an exchange"))
	for _, e := range exchanges {
		p.half += e.Half
		p.most += e.Most
		p.last += e.Took
		lasts[e.Slowest] += e.Took - e.Half
	}
	for _, m := range all {
		if len(machines{m}.entries(its("cast a troupe"))) > 0 {
			p.workers++
			p.add(m.useIn(p.span), 1)
		}
	}
	p.tail = fmt.Sprint(len(exchanges), " exchanges")
	names := slices.SortedFunc(maps.Keys(lasts), func(a, b string) int { return cmp.Compare(lasts[b], lasts[a]) })
	for _, name := range names[:min(len(names), 3)] {
		p.tail += fmt.Sprintf("; %s was %.2f late", name, lasts[name].Seconds())
	}
	return p
}
