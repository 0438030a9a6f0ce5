package troupe

import (
	"slices"
	"unsafe"
)

// Two rules bound what a troupe holds. Its ration limits the entries that stand, and a part that holds more than those
// should take gives back the room of all others: the void ones, those that are over, and its lists' spare room.

// MostRation is the ration of a troupe with ample room. A round at the usual pace takes a quarter of it or less.
const MostRation = 16

// entryBytes is about what an entry takes: as a line, as one that has been told, and as a ticket.
const entryBytes = 64

// entriesEach returns its ration: how many entries an actor may have before a cue's Ahead, and as many after that.
func (t *Troupe) entriesEach() int {
	const least = 2
	return int(min(least+t.roomEach()/(2*entryBytes), MostRation))
}

// roomEach returns the bytes that an actor may spend on being quicker, besides its runners.
func (t *Troupe) roomEach() int64 { return t.Room/int64(t.count+1) - t.runnerBytes() }

// isTight reports whether its lists had better grow slowly.
func (p *part) isTight() bool { return p.each < MostRation/2 }

// isFull reports whether it held too much even after tidying, as when several rounds have each used up their ration.
func (p *part) isFull() bool { return p.tidied > p.mayHold() }

// mayHold returns the bytes that it has for lines and tickets.
func (p *part) mayHold() int64 {
	const basic, slack = 3 * entryBytes, 1 << 16
	return (basic+p.roomEach())*int64(len(p.actors)) + slack
}

// growth returns how many more a full list gets room for.
func (p *part) growth(length int) int {
	if p.isTight() {
		return length / 4
	}
	return length
}

// endOfRation returns the second from which the log has more draws than its actor's ration, before Ahead and after.
func (p *part) endOfRation() int64 {
	left := 2 * p.each
	for _, d := range p.log.Draws {
		if int64(d.At) <= p.cue.Frontier {
			continue
		}
		if left == 0 {
			return int64(d.At)
		}
		left--
	}
	return p.Until
}

// held returns the bytes of the part's lines and tickets.
func (p *part) held() int64 {
	lines := p.quires*inQuire + cap(p.told.lines)
	for _, going := range p.going {
		lines += cap(going)
	}
	const lineBytes, ticketBytes = unsafe.Sizeof(line{}), unsafe.Sizeof(ticket{}) + unsafe.Sizeof(stub(0))
	return int64(lines)*int64(lineBytes) + int64(p.ticketRoom)*int64(ticketBytes)
}

// keepToRoom tidies the part if it holds too much, and has grown by enough to pay for that.
func (p *part) keepToRoom() {
	held := p.held()
	p.tidied = min(p.tidied, held)
	if held <= max(p.mayHold(), p.tidied+p.tidied/5) {
		return
	}
	p.tidyRack()
	p.tidyScript()
	p.told.weed(p.cue.Frontier)
	p.told.lines = fitted(p.told.lines)
	p.tidied = p.held()
}

func (p *part) tidyRack() {
	p.spareRolls, p.ticketRoom = [len(p.spareRolls)][]roll{}, 0
	for s, zero := range p.all {
		p.sift(s, zero)
		if room := roomFor(int(s.count)); room < len(s.stubs) {
			s.moveTo(newRoll(room))
		}
		p.ticketRoom += len(s.stubs)
	}
}

func (p *part) tidyScript() {
	for site := range p.going {
		p.weed(&p.going[site])
		p.going[site] = fitted(p.going[site])
	}
	chapters := p.chapters
	p.chapters, p.spareQuires = nil, nil
	p.quires = 0
	for i := range chapters {
		p.eachStanding(&chapters[i], p.postpone)
		chapters[i] = chapter{}
	}
}

// fitted returns a list without much spare room.
func fitted[T any](list []T) []T {
	if cap(list) <= len(list)+len(list)/4 {
		return list
	}
	return withRoom(slices.Clip(list), len(list)/8+1)
}

// withRoom is slices.Grow, which may double a list however little is asked for.
func withRoom[T any](list []T, more int) []T {
	if len(list)+more <= cap(list) {
		return list
	}
	return append(make([]T, 0, len(list)+more+more/4), list...)
}
