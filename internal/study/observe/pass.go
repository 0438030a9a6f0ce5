package observe

import (
	"encoding/binary"
	"strings"

	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/sim/holdings"
	"halvard.example/rollcall/keyset"
)

// A pass takes one of the forecast's sheets after another.
type pass struct {
	*comparing
	// telling finds the sources that matter whoever they are. Most do not, so it is far quicker than the whole log.
	telling signals.Index
	taken   map[holdings.Route]*route
	// kinds numbers the distinct lists of stretches that clients send, from one.
	kinds map[string]int32

	// These are of the sheet at hand.
	table  holdings.Table
	lives  []sheetLife
	routes []*route
}

// A sheetLife is one of a sheet's lives, with how many have it and ask the root themselves.
type sheetLife struct {
	life
	direct int64
	// passedOn is what it sends a cache, and kind that list's number, once they have been needed.
	passedOn []stretch
	kind     int32
}

// A route has the users that take it, and some of the kinds of signals that have gone along it.
type route struct {
	relays []*relay
	users  int64
	passed [8]int32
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
	t.rows = len(p.table.Rows)
	var sources []int
	for i := range p.table.Rows {
		row := &p.table.Rows[i]
		l := sender{Row: row, life: p.lives[row.Life].life, place: place{number, i}}
		p.hearObservation(t, l)
		l.served.Users = p.run.UsersOf(row.ID, row.Users)
		if r := p.relays[row.ID]; r != nil {
			r.sender, r.upstreams = l, p.routes[row.Route].relays
			r.Row = new(*row)
			r.ID = strings.Clone(row.ID)
			continue
		}
		p.send(row, l.served.Users)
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
func (p *pass) send(row *holdings.Row, users int64) {
	own, r := &p.lives[row.Life], p.routes[row.Route]
	r.users += users
	if len(r.relays) == 0 {
		own.direct++
		return
	}
	if own.kind == 0 {
		own.passedOn = p.stretches(nil, own.life, true)
		own.kind = p.kindOf(own.passedOn)
	}
	if passed := &r.passed[int(own.kind)%len(r.passed)]; *passed != own.kind {
		*passed = own.kind
		p.passOn(r.relays, own.passedOn)
	}
}

func (p *pass) kindOf(stretches []stretch) int32 {
	var key []byte
	for _, s := range stretches {
		key = binary.AppendUvarint(binary.AppendUvarint(key, uint64(s.from)), uint64(s.to))
		for _, keys := range [...]keyset.Keys{s.always, s.ever, s.loosely.always, s.loosely.ever} {
			key = binary.AppendUvarint(key, uint64(keys))
		}
	}
	if p.kinds[string(key)] == 0 {
		p.kinds[string(key)] = int32(len(p.kinds) + 1)
	}
	return p.kinds[string(key)]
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
