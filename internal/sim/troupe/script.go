package troupe

import (
	"math"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/sim/load"
)

// Most actors log weeks ahead, and going through all their logs for each day would be all waiting for memory. So what
// they send is kept by the time at which it begins, and read once, as the cue's Horizon comes to it.

// A line is an entry of an actor's log. It is void once the actor has another version.
type line struct {
	load.Tries
	place   int32
	version uint32
	// told is set once it is among those.
	told bool
}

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

const inQuire = 64

type quire [inQuire]line

// A chapter holds the lines that begin in it.
type chapter struct {
	last   *quire
	quires []*quire
	count  int
}

// script is all the lines of a part.
type script struct {
	// going holds each site's that begin before the horizon, unless they need nothing more.
	going [][]line
	// chapters begins with the one at the horizon.
	chapters    []chapter
	opened      int64
	spareQuires []*quire
	// quires counts them, spare or not.
	quires int
}

// replaceLog gives an actor the part's, which ends at a horizon.
func (p *part) replaceLog(place int32, horizon int64) {
	p.versions[place], p.voided = p.round, p.round
	p.replaced[place] = 1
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
	l := line{place: place, version: p.versions[place]}
	for i := range p.log.Tries {
		l.Tries, l.told = p.log.Tries[i], false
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
	w := &p.watches[l.Site]
	covered := w.covers(l, p.cue.Frontier)
	switch {
	case p.isShort(l, covered) && (covered || int64(l.First) < p.spellsUntil):
		p.spell(l)
	case int64(l.First) >= p.cue.Horizon && (!covered || l.Period != load.Flowing):
		p.postpone(l)
	case !p.tellLine(l, w.all):
		p.vouch(l, p.trusts[l.Site].doubted, false)
		if l.Weight > 0 && !covered {
			p.bounds[l.Site].add(&l.Tries, p.cue.Frontier)
		}
		p.keepGoing(l)
	}
}

func (p *part) keepGoing(l *line) {
	going := &p.going[l.Site]
	if len(*going) == cap(*going) {
		p.weed(going)
		*going = withRoom(*going, max(p.growth(len(*going)), 16))
	}
	*going = append(*going, *l)
}

// weed drops the lines that are void or over.
func (p *part) weed(lines *[]line) {
	all, kept := *lines, 0
	for i := range all {
		stands := oneIf(int64(all[i].Last) >= p.cue.Frontier) & oneIf(all[i].version == p.versions[all[i].place])
		all[kept] = all[i]
		kept += stands
	}
	*lines = all[:kept]
}

func (p *part) stands(l *line) bool {
	return int64(l.Last) >= p.cue.Frontier && l.version == p.versions[l.place]
}

func (p *part) postpone(l *line) {
	place := int((int64(l.First) - p.opened) >> chapterBits)
	if place >= len(p.chapters) {
		p.chapters = append(p.chapters, make([]chapter, place+1-len(p.chapters))...)
	}
	c := &p.chapters[place]
	if c.count%inQuire == 0 {
		spares := len(p.spareQuires)
		c.last = takeSpare(&p.spareQuires, len(p.actors)/inQuire)
		p.quires += len(p.spareQuires) + 1 - spares
		c.quires = append(c.quires, c.last)
	}
	c.last[uint(c.count)%inQuire] = *l
	c.count++
}

// takeSpare removes one from a list. If that is empty, it first gets about so many new ones.
func takeSpare[T any](spares *[]*T, many int) (taken *T) {
	if len(*spares) == 0 {
		fresh := memory.Fresh[T](min(many+1, 128))
		for i := range slices.Backward(fresh) {
			*spares = append(*spares, &fresh[i])
		}
	}
	last := len(*spares) - 1
	taken, *spares = (*spares)[last], (*spares)[:last]
	return taken
}

func (p *part) eachStanding(c *chapter, take func(*line)) {
	for i, q := range c.quires {
		for k := range min(c.count-i*inQuire, inQuire) {
			if p.stands(&q[k]) {
				take(&q[k])
			}
		}
	}
}

// open has the lines going that begin before the horizon.
func (p *part) open() {
	for ; len(p.chapters) > 0 && p.opened < p.cue.Horizon; p.opened += ChapterSeconds {
		c := &p.chapters[0]
		p.eachStanding(c, p.enter)
		p.spareQuires, p.chapters = append(p.spareQuires, c.quires...), p.chapters[1:]
	}
	p.opened = p.cue.Horizon
}
