package play

import (
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/troupe"
	"halvard.example/rollcall/plan"
)

// manyPoints are worth sharing among threads.
const manyPoints = 1 << 13

// collect takes a round's answers, of which the rest have yet to be added up.
func (p *Play) collect(cue *troupe.Cue, answers, rest []*troupe.Answer) (troupe.Findings, int) {
	found, points := cue.NoFindings(), 0
	p.unknown, p.ration = 0, troupe.MostRation
	for _, a := range answers {
		p.ration = min(p.ration, a.Ration)
		found.Add(&a.Findings)
		p.unknown, points = p.unknown+a.Unknown, points+a.Points()
	}
	p.addUp(rest)
	p.team.ForIf(points > manyPoints, len(p.sites), func(site int) { p.sites[site].takeQuickBeats(cue.Ahead) })
	return found, points
}

// addUp does so with the points of some answers, and releases those.
func (p *Play) addUp(answers []*troupe.Answer) {
	points := 0
	for _, a := range answers {
		points += a.Points()
		for _, list := range a.Bounds {
			for _, point := range list {
				p.sites[point.Site()].pageAt(int64(point.At)).boundSteps[point.Way()/load.OverTCP] += point.Amount
			}
		}
	}
	p.team.ForIf(points > manyPoints, troupe.Stripes, func(stripe int) { p.takeBeats(answers, stripe) })
	p.team.ForIf(points > manyPoints, troupe.Stripes, func(stripe int) { p.takeLoads(answers, stripe) })
	for _, a := range answers {
		a.Release()
	}
}

// A tray holds the tries that the beats of one stripe add to the blocks of each.
type tray [troupe.Stripes][]troupe.Point

// takeBeats does so with a stripe's.
func (p *Play) takeBeats(answers []*troupe.Answer, stripe int) {
	const mostSingly = 16
	tray := &p.trays[stripe]
	for _, a := range answers {
		for _, list := range a.Beats[stripe] {
			for _, beat := range list {
				s := p.sites[beat.Site()]
				switch end, late := s.built<<load.PageBits, &s.late[stripe]; {
				case int64(beat.At) >= end:
					s.pageOf(beat).wait(beat)
				case int64(beat.At)+mostSingly*beat.Period() < end || late.tries > s.mostLateTries():
					s.noteLate()
					late.quick = append(late.quick, beat)
				default:
					s.noteLate()
					late.slow = append(late.slow, beat)
					for try := range changesOf(beat, end) {
						tries := &tray[try.At>>load.PageBits&(troupe.Stripes-1)]
						*tries = troupe.Push(*tries, try)
						late.tries++
					}
				}
			}
		}
	}
}

// takeLoads does so with a stripe's. It takes the lists of each page together, while its blocks are near.
func (p *Play) takeLoads(answers []*troupe.Answer, stripe int) {
	const placeBits = 32
	var lists [][]troupe.Point
	for _, a := range answers {
		lists = append(lists, a.Loads[stripe]...)
	}
	order := make([]int64, len(lists))
	for place, list := range lists {
		order[place] = (int64(list[0].At>>load.PageBits)*plan.MaxSites+int64(list[0].Site()))<<placeBits | int64(place)
	}
	slices.Sort(order)
	for _, key := range order {
		for list := lists[uint32(key)]; len(list) > 0; {
			if page := p.sites[list[0].Site()].pageOf(list[0]); page.block != nil {
				list = page.block.add(list)
			} else {
				page.wait(list[0])
				list = list[1:]
			}
		}
	}
	for i := range p.trays {
		tries := &p.trays[i][stripe]
		for _, try := range *tries {
			p.sites[try.Site()].addIfWatched(try)
		}
		*tries = (*tries)[:0]
	}
}
