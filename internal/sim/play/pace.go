package play

// findings is what checking the tickets of a window has shown.
type findings struct {
	// first is the first second with a draw that fell the other way. All tickets before checked were looked at.
	first, checked int64
	// flips counts such draws, and again those of them in seconds that an earlier round had checked.
	flips, again int
}

func (f *findings) add(other *findings) {
	f.first, f.checked = min(f.first, other.first), min(f.checked, other.checked)
	f.flips, f.again = f.flips+other.flips, f.again+other.again
}

// pace says how far a round looks beyond the frontier. Where floods set the shares, or storms lie apart, one round can
// settle days. Where each answer changes the next second's load, whatever is played far ahead is played in vain.
type pace struct {
	width int64
	// allowance is how many flips a round goes on for.
	allowance, most int
	// checked is the furthest that any round has, and flips how many the last one found.
	checked int64
	flips   int
	// recent adds up the findings since the allowance was last reviewed.
	recent findings
	// unpaid is the events that are not yet in Play.Events.
	unpaid int64
}

const widest = 1 << 20

func newPace(actors int) pace {
	return pace{width: widest, allowance: actors/256 + 1, most: actors/16 + 1, checked: -1 << 31}
}

func (p *pace) adapt(frontier, window int64, found *findings) {
	if found.checked < window {
		p.width = max(2*(found.checked-found.first-1), 1)
	} else if found.flips < p.allowance && window-frontier == p.width {
		p.width = min(2*p.width, widest)
	}
	p.checked, p.flips = max(p.checked, found.checked), found.flips
	p.recent.add(found)
	if p.recent.flips < 4*p.allowance+16 {
		return
	}
	switch fresh := p.recent.flips - p.recent.again; {
	case p.recent.again > 2*fresh:
		p.allowance = max(p.allowance/2, 1)
	case p.recent.again < fresh/2:
		p.allowance = min(2*p.allowance, p.most)
	}
	p.recent = findings{}
}
