package observe

import (
	"slices"
	"strings"

	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/sim/holdings"
)

// A pass takes one of the forecast's sheets after another.
type pass struct {
	*comparing
	// telling finds the sources that matter whoever they are. Most do not, so it is far quicker than the whole log.
	telling signals.Index
	taken   map[holdings.Route]*route

	// These are of the sheet at hand.
	table  holdings.Table
	lives  []sheetLife
	routes []*route
}

// A sheetLife is one of a sheet's lives, with how many have it and ask the root themselves.
type sheetLife struct {
	life
	direct int64
	// passedOn is what it sends a cache, once that has been needed.
	passedOn []stretch
}

// A route has the users that take it, and the first few lives whose signals have gone along it.
type route struct {
	relays []*relay
	users  int64
	passed []holdings.Life
}

func (p *pass) open(sheet holdings.Sheet) error {
	err := p.table.Open(sheet)
	p.lives, p.routes = p.lives[:0], p.routes[:0]
	for _, encoded := range p.table.Lives {
		p.lives = append(p.lives, sheetLife{life: life{encoded.Courses(), p.timeline}})
	}
	for _, encoded := range p.table.Routes {
		r := p.taken[encoded]
		if r == nil {
			r = &route{relays: p.relaysOn(encoded)}
			p.taken[encoded] = r
		}
		p.routes = append(p.routes, r)
	}
	return err
}

func (p *pass) take(t *tally, number int, sheet holdings.Sheet) error {
	if err := p.open(sheet); err != nil {
		return err
	}
	var sources []int
	for i := range p.table.Rows {
		row := &p.table.Rows[i]
		l := sender{Row: row, life: p.lives[row.Life].life, place: place{number, i}}
		p.hearObservation(t, l)
		if r := p.relays[row.ID]; r != nil {
			r.sender, r.upstreams = l, p.routes[row.Route].relays
			r.Row = new(*row)
			r.ID = strings.Clone(row.ID)
			continue
		}
		p.send(row)
		l.served = l.served.Of(l.Users, p.run.MostUsers[l.ID])
		sources = p.appendSources(sources[:0], l)
		if len(sources) > 0 {
			p.check(t, sources, l, nil)
		}
	}
	var stretches []stretch
	for _, own := range p.lives {
		if own.direct > 0 {
			stretches = p.stretches(stretches[:0], own.life, false)
			p.count(t, stretches, own.direct)
		}
	}
	return nil
}

// send has a resolver's signals go to the root, or to its caches.
func (p *pass) send(row *holdings.Row) {
	const few = 8
	own, encoded := &p.lives[row.Life], p.table.Lives[row.Life]
	r := p.routes[row.Route]
	r.users += row.Users
	switch {
	case len(r.relays) == 0:
		own.direct++
	case !slices.Contains(r.passed, encoded):
		if own.passedOn == nil {
			own.passedOn = p.stretches([]stretch{}, own.life, true)
		}
		passOn(r.relays, own.passedOn)
		if len(r.passed) < few {
			r.passed = append(r.passed, encoded)
		}
	}
}

// appendSources appends those that a resolver stands for. It may leave out one that cannot matter.
func (p *pass) appendSources(sources []int, l sender) []int {
	if !l.Plain || strings.IndexByte(l.ID, '/') >= 0 || p.mayBeWitness(l) {
		return p.sources.Append(sources, []byte(l.ID))
	}
	if source, found := p.telling.Find(l.ID); found {
		return append(sources, source)
	}
	return sources
}
