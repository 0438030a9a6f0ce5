package troupe

import (
	"halvard.example/rollcall/internal/sim/load"
)

// told holds the lines that the leader has been told of. Each is known by one more than its place in the list.
type told struct {
	lines pile[toldLine]
	// latest holds that of each actor's, or zero.
	latest []int32
	// It is next weeded when it has so many.
	most int
}

type toldLine struct {
	load.Tries
	// place is negative once it has been withdrawn. earlier is the same actor's line before it.
	place, earlier int32
}

func (p *part) addTold(l *line) {
	all, place := &p.told, l.place()
	if all.lines.len() >= all.most {
		p.weedTold()
	}
	own := all.lines.push(&spareToldLines)
	own.Tries, own.place = l.Tries, place
	own.earlier = all.latest[place]
	all.latest[place] = int32(all.lines.len())
}

// weedTold drops those that have been withdrawn, or have ended before the frontier.
func (p *part) weedTold() {
	all, length := &p.told, 0
	clear(all.latest)
	all.lines.sift(func(lines []toldLine) (kept int) {
		for i := range lines {
			stands := oneIf(lines[i].place >= 0) & oneIf(int64(lines[i].Last) >= p.cue.Frontier)
			lines[kept] = lines[i]
			kept += stands
		}
		for i := range lines[:kept] {
			length++
			lines[i].earlier = all.latest[lines[i].place]
			all.latest[lines[i].place] = int32(length)
		}
		return kept
	}, &spareToldLines)
	all.most = length + p.leeway(length) + len(all.latest)/16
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
			p.fetched += all.lines.at(int(number - 1)).earlier
		}
		numbers := next
		next = next[:0]
		for _, number := range numbers {
			l := all.lines.at(int(number - 1))
			p.tellTries(&l.Tries, p.watches[l.Site].all, -1)
			l.place = -1
			if l.earlier != 0 {
				next = append(next, l.earlier)
			}
		}
	}
}
