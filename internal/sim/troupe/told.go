package troupe

import (
	"halvard.example/rollcall/internal/sim/load"
)

// told holds the lines that the leader has been told of. Each is known by one more than its place in the list.
type told struct {
	lines []toldLine
	// latest holds that of each actor's, or zero.
	latest []int32
}

type toldLine struct {
	load.Tries
	// place is negative once it has been withdrawn. earlier is the same actor's line before it.
	place, earlier int32
}

// add makes room by dropping those that have ended before the frontier, and then for some more.
func (all *told) add(l *line, frontier int64, more func(length int) int) {
	if len(all.lines) == cap(all.lines) {
		all.weed(frontier)
		all.lines = withRoom(all.lines, more(len(all.lines))+len(all.latest)/16+1)
	}
	all.append(&l.Tries, l.place)
}

// append needs room.
func (all *told) append(t *load.Tries, place int32) {
	all.lines = all.lines[:len(all.lines)+1]
	l := &all.lines[len(all.lines)-1]
	l.Tries, l.place = *t, place
	l.earlier = all.latest[place]
	all.latest[place] = int32(len(all.lines))
}

func (all *told) weed(frontier int64) {
	lines := all.lines
	all.lines = all.lines[:0]
	clear(all.latest)
	for i := range lines {
		if l := &lines[i]; l.place >= 0 && int64(l.Last) >= frontier {
			all.append(&l.Tries, l.place)
		}
	}
}

// withdrawLines does so with those of the actors whose logs begin again. It takes one of each in turn, so that the
// waits for their memory overlap.
func (p *part) withdrawLines(actors []cued) {
	all, next := &p.told, make([]int32, 0, fetchedAtOnce+64)
	for _, c := range actors {
		if latest := &all.latest[c.place]; c.again && *latest != 0 {
			next, *latest = append(next, *latest), 0
		}
	}
	for len(next) > 0 {
		for _, number := range next {
			p.fetched += all.lines[number-1].earlier
		}
		numbers := next
		next = next[:0]
		for _, number := range numbers {
			l := &all.lines[number-1]
			p.tellTries(&l.Tries, p.watches[l.Site].all, -1)
			l.place = -1
			if l.earlier != 0 {
				next = append(next, l.earlier)
			}
		}
	}
}
