package troupe

import (
	"unsafe"
)

// Two rules bound what a troupe holds. Its ration limits the entries that stand, and a part that holds more than those
// should take gives back the room of all others: the void ones, and those that are over.

// MostRation is the ration of a troupe with ample room. A round at the usual pace takes a quarter of it or less.
const MostRation = 16

// entryBytes is about what an entry takes: as a line, as one that has been told, and as a ticket.
const entryBytes = 64

// BytesPerSite is about what a part takes for each, however few its actors are: its sheet, and two volumes of bounds.
const BytesPerSite = 400 << 10

// mostParts returns how many a tier has room for.
func (t *Troupe) mostParts() int {
	const always = 16 << 20
	return max(int(max(t.Room/2, always)/BytesPerSite)/max(len(t.Root.Sites), 1), 1)
}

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
	const basic, slack = 2 * entryBytes, 1 << 16
	return (basic+p.roomEach())*int64(len(p.actors)) + slack
}

// leeway returns by how much a list may grow before it is weeded again.
func (p *part) leeway(length int) int {
	if p.isTight() {
		return length / 4
	}
	return length
}

// growth returns how many more tickets a full slot gets room for.
func (p *part) growth(length int) int {
	if p.isTight() {
		return 1
	}
	return 3*length + 2*leastInRoll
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
	lines := p.postponed + p.told.lines.len()
	for site := range p.going {
		lines += p.going[site].len()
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
	p.siftAll()
	p.weedAll()
	p.weedTold()
	p.tidied = p.held()
}
