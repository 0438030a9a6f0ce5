package play

import "halvard.example/rollcall/internal/sim/troupe"

// pace says how far a round looks beyond the frontier. The narrower its window, the less is played against shares that
// turn out wrong. So a window is only as wide as it takes to make the round worth its fixed cost.
type pace struct {
	resolvers int
	width     int64
	// effort is the work that a round aims at, in halves of the cast's slack. It falls where each answer changes the
	// next second's load, so that even a little ahead actors are played in vain.
	effort int
	// recent adds up the findings since that was last reviewed.
	recent troupe.Findings
}

const widest, mostEffort, flipsPerPlay = 1 << 19, 16, 4

func newPace(resolvers int) pace {
	return pace{resolvers: resolvers + 1024, width: 1 << 12, effort: mostEffort}
}

// beware narrows the window where the load may be about to change.
func (p *pace) beware() { p.width = min(p.width, troupe.ChapterSeconds/2) }

// allowance returns that of the next cue.
func (p *pace) allowance(slack int) int { return p.effort * flipsPerPlay * (slack + 2) }

func (p *pace) adapt(cue *troupe.Cue, found *troupe.Findings) {
	p.adaptWidth(cue, found)
	p.recent.Add(found)
	if p.recent.Flips < 2*cue.Allowance+16 {
		return
	}
	switch {
	case 3*p.recent.InVain > p.recent.Flips:
		p.effort = max(p.effort/2, 1)
	case 8*p.recent.InVain < p.recent.Flips:
		p.effort = min(2*p.effort, mostEffort)
	}
	p.recent = troupe.Findings{}
}

func (p *pace) adaptWidth(cue *troupe.Cue, found *troupe.Findings) {
	const entriesEach = 2
	entries := found.Logged + found.Watched + found.Counted/2
	switch work := max(found.Flips, entries/entriesEach*cue.Allowance/max(p.resolvers, cue.Allowance)); {
	case found.Checked < cue.Window:
		p.width = max(found.Checked-found.First-1, 1)
	case cue.Afresh:
	case work > 2*cue.Allowance:
		p.width = max(p.width/2, 1)
	case 4*(cue.Window-cue.Frontier) < p.width:
	case 8*work < cue.Allowance:
		p.width = min(4*p.width, widest)
	case 2*work < cue.Allowance:
		p.width = min(2*p.width, widest)
	}
}
