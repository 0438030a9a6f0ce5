package troupe

import (
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// Most tries that are answered would be with any share that their site is likely to have. Those need no ticket.

// A floor is a site's share, below which no lot has got a ticket since the last catchUp.
type floor struct {
	// present holds for new tries, and highest is the most that has.
	present, highest load.Share
	// overdue is what that was, if the cue has a lower share.
	overdue load.Share
}

// review lowers a site's floor if the cue's shares may be below it. A new horizon may raise it.
func (t *Troupe) review(site int) {
	f, cue := &t.floors[site], &t.cue
	f.overdue = 0
	least := load.All
	for i := range t.doubts {
		if in := &t.doubts[i]; in.froms[site] < in.to {
			zero := in.page << load.PageBits
			span := keyset.Span{From: max(zero, cue.Frontier), To: zero + int64(in.to)}
			least = min(least, t.shares.Least(site, span))
		}
	}
	if least >= f.highest && t.counted == cue.Horizon {
		return
	}
	f.present = min(least, t.shares.Least(site, keyset.Span{From: cue.Frontier, To: cue.Horizon}))
	if f.present != load.All {
		f.present = f.present / 8 * 5
	}
	if least < f.highest {
		f.overdue, f.highest = f.highest, 0
	}
	f.highest = max(f.highest, f.present)
}

func (t *Troupe) isOverdue() bool {
	return slices.ContainsFunc(t.floors, func(f floor) bool { return f.overdue > 0 })
}

// catchUp issues the tickets that are overdue.
func (p *part) catchUp() {
	if !p.isOverdue() {
		return
	}
	for place := range p.actors {
		for i := range p.actors[place].told {
			if t := &p.actors[place].told[i]; p.floors[t.Site].overdue > 0 && t.Answered != 0 {
				p.tell(int32(place), t, p.watched[t.Site], 0)
			}
		}
	}
}

// vouch issues the ticket of a try that was taken to be answered, unless that is too sure.
func (p *part) vouch(place int32, t *load.Tries, at int64, lot load.Share, late bool) {
	if f := &p.floors[t.Site]; lot >= f.present && (!late || lot < f.overdue) {
		p.issue(place, load.Draw{At: int32(at), Least: lot + 1, Most: load.All, Site: t.Site, Way: t.Way})
	}
}
