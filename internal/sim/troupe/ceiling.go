package troupe

import (
	"math/bits"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// Where a lane is starved, most draws send nothing, and would be lost with far more than its share. Those need no
// ticket while no share is above the lane's ceiling. If one is, everybody is played again who has relied on any.

// A ceiling is that of one lane.
type ceiling struct {
	// share is zero if it has none.
	share load.Share
	// broken counts how often one has been. Each time doubles the leeway.
	broken uint8
}

// checkCeilings takes away those that a share in the window is above, and lowers the others as far as it may.
// It returns the first second of which that may be so.
func (t *Troupe) checkCeilings() (brokenAt int64) {
	const mostBroken = 8
	brokenAt, t.ceiled = keyset.Never, false
	for site := range t.trusts {
		for way := load.OverUDP; way <= load.OverBoth; way++ {
			c, most := &t.ceilings[figureOf(uint8(site), way)], load.Share(0)
			if c.share == 0 && !t.trusts[site].lasts {
				continue
			}
			for at := t.cue.Frontier; at < t.cue.Window && most != load.All; at = at | (load.PageSeconds - 1) + 1 {
				most = max(most, t.shares.BandAt(site, way, at).Most)
				if c.share != 0 && most > c.share {
					brokenAt = min(brokenAt, at)
					*c = ceiling{broken: min(c.broken+1, mostBroken)}
				}
			}
			if leeway := 1 + c.broken; most != 0 && most < load.All>>leeway>>1 && (c.share == 0 || most<<leeway < c.share) {
				c.share = most << leeway
			}
			t.ceiled = t.ceiled || c.share != 0
		}
	}
	return brokenAt
}

// rely returns those of an actor's draws that need a ticket in spite of the ceilings.
func (p *part) rely(place int32, draws []load.Draw) []load.Draw {
	kept := 0
	for _, d := range draws {
		draws[kept] = d
		ceiling := p.ceilings[uint8(figureOf(d.Site, d.Way))].share
		kept += oneIf(d.Weight|uint32(d.Least) != 0) | oneIf(ceiling-1 >= d.Most)
	}
	if kept < len(draws) {
		p.reliant.add(place)
	}
	return draws[:kept]
}

// summonReliant does so if a ceiling is broken.
func (p *part) summonReliant() {
	for word := 0; word < len(p.reliant) && p.brokenAt != keyset.Never; word++ {
		if reliant := p.reliant[word]; reliant != 0 {
			p.found.First = min(p.found.First, p.brokenAt)
			p.found.Flips += bits.OnesCount64(reliant &^ p.summoned[word])
			p.summoned[word], p.reliant[word] = p.summoned[word]|reliant, 0
		}
	}
}
