package troupe

import "halvard.example/rollcall/internal/sim/load"

// A log reaches thousands of pages ahead, and putting each ticket in its slot at once would be all waiting for memory.
// So a ticket first goes to its chapter, which is a run of pages. Many are void before the window comes to that.

const chapterBits = load.PageBits + 4

// A chapter holds tickets in sheaves, of which only the last has room.
type chapter struct {
	sheaves [][]ticket
	// sifted is how many there were when the void tickets were last dropped.
	sifted int
}

// later is a part's tickets that are not yet in their slots.
type later struct {
	// chapters begins with the one numbered firstChapter.
	chapters     []chapter
	firstChapter int64
	spareSheaves [][]ticket
}

func (p *part) postpone(number int64, t ticket) {
	place := int(number - p.firstChapter)
	if place >= len(p.chapters) {
		p.chapters = append(p.chapters, make([]chapter, place+1-len(p.chapters))...)
	}
	c := &p.chapters[place]
	if len(c.sheaves) > 2*c.sifted+16 {
		all := c.sheaves
		c.sheaves = nil
		p.drain(all, func(t ticket) { p.bind(c, t) })
		c.sifted = len(c.sheaves)
	}
	p.bind(c, t)
}

func (l *later) bind(c *chapter, t ticket) {
	const inSheaf = 64
	switch last, spare := len(c.sheaves)-1, len(l.spareSheaves)-1; {
	case last >= 0 && len(c.sheaves[last]) < inSheaf:
		c.sheaves[last] = append(c.sheaves[last], t)
	case spare >= 0:
		c.sheaves, l.spareSheaves = append(c.sheaves, append(l.spareSheaves[spare], t)), l.spareSheaves[:spare]
	default:
		c.sheaves = append(c.sheaves, append(make([]ticket, 0, inSheaf), t))
	}
}

// drain hands on the tickets of some sheaves that are not void.
func (p *part) drain(sheaves [][]ticket, take func(ticket)) {
	for _, sheaf := range sheaves {
		for _, t := range sheaf {
			if t.version == p.versions[t.place] {
				take(t)
			}
		}
		p.spareSheaves = append(p.spareSheaves, sheaf[:0])
	}
}

// open puts in their slots the tickets of all chapters that the window has come to.
func (p *part) open() {
	until := p.cue.Window>>chapterBits + 1
	for ; len(p.chapters) > 0 && p.firstChapter < until; p.firstChapter++ {
		p.drain(p.chapters[0].sheaves, func(t ticket) { p.file(p.firstChapter, t) })
		p.chapters[0] = chapter{}
		p.chapters = p.chapters[1:]
	}
	p.firstChapter = max(p.firstChapter, until)
}
