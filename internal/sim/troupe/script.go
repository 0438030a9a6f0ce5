package troupe

import (
	"math"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/sim/load"
)

// Most actors log weeks ahead, and going through all their logs for each day would be all waiting for memory. So what
// they send is kept by the time at which it begins, and read once, as the cue's Horizon comes to it.

// A line is an entry of an actor's log. It is void once the actor has another edition.
type line struct {
	load.Tries
	// owner holds the actor's place, above the last bits of that edition, above toldBit.
	owner uint32
}

const (
	editionBits = spotBits - 1
	// toldBit is set once a line is among those.
	toldBit = 1
)

func (l *line) place() int32 { return int32(l.owner >> spotBits) }

func (l *line) isTold() bool { return l.owner&toldBit != 0 }

// ownerOf returns that of the lines which an actor has now.
func (p *part) ownerOf(place int32) uint32 {
	return uint32(place)<<spotBits | uint32(p.editions[place])%(1<<editionBits)<<1
}

func (p *part) isCurrent(l *line) bool { return l.owner&^toldBit == p.ownerOf(l.place()) }

// ChapterSeconds is what a Horizon is a multiple of.
const (
	ChapterSeconds = 1 << chapterBits
	chapterBits    = 17
)

// VolumeSeconds returns by how much the Horizon moves at least. Each move costs a look at every line, so there
// should be several tries in it for each.
func VolumeSeconds(ttl int64) int64 {
	const fetches, most = 6, 4 * ChapterSeconds
	return min(max(int64(1)<<bits.Len64(uint64(fetches*ttl/2)), ChapterSeconds), most)
}

// script is all the lines of a part.
type script struct {
	// going holds each site's that begin before the horizon, unless they need nothing more. weeded holds how many it
	// had when it last was.
	going  []pile[line]
	weeded []int
	// chapters holds those that begin in each, from the one at the horizon on: so many.
	chapters  []pile[line]
	postponed int
	opened    int64
}

// replaceLog gives an actor the part's, which ends at a horizon.
func (p *part) replaceLog(place int32, horizon int64) {
	p.versions[place], p.voided = p.round, p.round
	p.replaced[place] = 1
	p.editions[place]++
	if p.told.latest[place] != 0 {
		p.withdrawLines([]cued{{place, true}})
	}
	p.extendLog(place, horizon)
}

// extendLog adds the part's to an actor's. If a runner will go on from the horizon, the tries stay that have been told
// ahead of that.
func (p *part) extendLog(place int32, horizon int64) {
	switch early := horizon & -VolumeSeconds(p.ttl); {
	case horizon >= p.Until:
		p.horizons[place] = math.MaxInt32
	case early > p.cue.Horizon: // Its next lines then come in time to be counted.
		p.horizons[place] = int32(early)
	default:
		p.horizons[place] = int32(horizon)
	}
	if p.runners != nil && p.runnersOf(place).head.Stands() {
		horizon = p.Until
	}
	owner := p.ownerOf(place)
	var l line
	for i := range p.log.Tries {
		l.Tries, l.owner = p.log.Tries[i], owner
		if int64(l.Last) >= horizon {
			l.Last = int32(horizon - 1)
		}
		if p.silent {
			l.Weight = 0
		}
		if l.First <= l.Last && (l.Weight > 0 || l.Answered != 0) {
			p.enter(&l)
		}
	}
	draws := p.log.Draws
	if horizon < p.Until {
		draws = slices.DeleteFunc(draws, func(d load.Draw) bool { return int64(d.At) >= horizon })
	}
	for i := 0; i < len(draws) && p.silent; i++ {
		draws[i].Weight = 0
	}
	p.issue(place, draws)
}

// enter takes a new line. It tells what is watched of that, and bounds what has been counted without it.
func (p *part) enter(l *line) {
	watched, covered := p.watches[l.Site].over(l, p.cue.Frontier)
	switch {
	case p.isShort(l, covered) && (covered || int64(l.First) < p.spellsUntil):
		p.spell(l)
	case int64(l.First) >= p.cue.Horizon && (!covered || l.Period != load.Flowing):
		p.postpone(l)
	case !overlaps(l, watched) || !p.tellLine(l, watched, covered):
		p.vouch(l, p.trusts[l.Site].doubted, false)
		if l.Weight > 0 && !covered {
			p.bounds[l.Site].add(&l.Tries, p.cue.Frontier)
		}
		p.keepGoing(l)
	}
}

func (p *part) keepGoing(l *line) {
	going := &p.going[l.Site]
	if weeded := p.weeded[l.Site]; len(going.room) == 0 && going.len() > weeded+p.leeway(weeded) {
		p.weedGoing(int(l.Site))
	}
	*going.push(&spareLines) = *l
}

func (p *part) weedGoing(site int) {
	p.going[site].sift(p.weed, &spareLines)
	p.weeded[site] = p.going[site].len()
}

// weed moves the lines that stand to the front, and returns their number.
func (p *part) weed(lines []line) (kept int) {
	for i := range lines {
		stands := oneIf(int64(lines[i].Last) >= p.cue.Frontier) & oneIf(p.isCurrent(&lines[i]))
		lines[kept] = lines[i]
		kept += stands
	}
	return kept
}

func (p *part) stands(l *line) bool { return int64(l.Last) >= p.cue.Frontier && p.isCurrent(l) }

func (p *part) postpone(l *line) {
	place := int((int64(l.First) - p.opened) >> chapterBits)
	if place >= len(p.chapters) {
		p.chapters = append(p.chapters, make([]pile[line], place+1-len(p.chapters))...)
	}
	*p.chapters[place].push(&spareLines) = *l
	p.postponed++
}

// open has the lines going that begin before the horizon.
func (p *part) open() {
	for ; len(p.chapters) > 0 && p.opened < p.cue.Horizon; p.opened += ChapterSeconds {
		chapter := p.chapters[0]
		p.postponed -= chapter.len()
		for chapter.len() > 0 { // Its pieces can take the lines that it has had.
			last := len(chapter.pieces) - 1
			lines := chapter.piece(last)
			for i := range p.weed(lines) {
				p.enter(&lines[i])
			}
			chapter.cut(last*inPiece, &spareLines)
		}
		p.chapters[0], p.chapters = pile[line]{}, p.chapters[1:]
	}
	p.opened = p.cue.Horizon
}

// weedAll leaves no line that is void or over.
func (p *part) weedAll() {
	for site := range p.going {
		p.weedGoing(site)
	}
	p.postponed = 0
	for i := range p.chapters {
		p.chapters[i].sift(p.weed, &spareLines)
		p.postponed += p.chapters[i].len()
	}
}
