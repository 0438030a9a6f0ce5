package play

import "halvard.example/rollcall/internal/sim/troupe"

// pace says how far a round looks beyond the frontier. The narrower its window, the less is played against shares that
// turn out wrong. So a window is only as wide as it takes to make the round worth its fixed cost.
type pace struct {
	resolvers int
	width     int64
	// stride is about how far the frontier has lately moved in a round.
	stride int64
	// quiet is how far it has moved since a round had many flips.
	quiet int64
	// perFlip is about the work that one has lately cost.
	perFlip int
	// recent adds up the findings since effort was last reviewed.
	recent troupe.Findings
	// effort is the work that a round may spend on flips, in halves of its fixed cost. It falls where each answer
	// changes the next second's load, so that even a little ahead actors are played in vain.
	effort int
	// fixed is the cost of a round, in work.
	fixed int
	// blocks is how many make a round worth that. More would only push each other out of the processor's cache.
	blocks int
	// idle is the work that the troupes could do while a round travels, if they are many and far away. loose is set
	// while they play less than that again. What is in vain then costs nothing, and a narrow window would cost rounds.
	idle  int
	loose bool
}

const widest, mostEffort = 1 << 19, 16

// workOfPoint is what one costs on its way from far troupes into the blocks.
const workOfPoint = 8

func newPace(resolvers int) pace {
	const firstWidth = 1 << 12
	return pace{resolvers: resolvers + 1024, width: firstWidth, stride: firstWidth, perFlip: 32, effort: mostEffort}
}

// beware narrows the window where the load may be about to change.
func (p *pace) beware() { p.width = min(p.width, wariest) }

const wariest = troupe.ChapterSeconds / 2

// lead returns how far the logs must reach, so that the next window can be whole.
func (p *pace) lead() int64 {
	if p.loose {
		return p.width + max(min(p.width, widest/2), p.width/2)
	}
	return p.width + min(p.width, 3*p.stride)
}

// allowance returns that of the next cue, given a Stage's slack.
func (p *pace) allowance(slack int) int {
	const distant, fewestBlocks, resolversPerBlock = 1 << 14, 16, 1 << 10
	p.fixed, p.blocks = slack*troupe.WorkOfPlay, fewestBlocks+2*slack+p.resolvers/resolversPerBlock
	p.idle = max(slack-distant, 0) * troupe.WorkOfPlay
	return p.effort*(slack+2)*troupe.WorkOfPlay/p.perFlip + 1
}

func (p *pace) adapt(cue *troupe.Cue, found *troupe.Findings, points int) {
	p.adaptWidth(cue, found, points)
	if found.Flips > 0 {
		p.perFlip = max((3*p.perFlip+found.Again/found.Flips)/4, 1)
	}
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

func (p *pace) adaptWidth(cue *troupe.Cue, found *troupe.Findings, points int) {
	// What a round logs should stay in the processors' caches, and its flips should settle in a few rounds.
	const usualEach, roundsToSettle, narrower, inCalm, few = 2, 8, 8, 4, 256
	entries := (found.Logged + found.Watched + found.Counted/2) / usualEach
	work := max(found.Flips, entries*cue.Allowance/max(p.resolvers, cue.Allowance))
	far, most := p.idle > 0, int64(widest)
	if found.Flips > p.resolvers/few {
		p.quiet = 0
	} else {
		p.quiet += found.First + 1 - cue.Frontier
	}
	switch { // A wider window is dear only where many flips have it all told again.
	case far && found.Flips+points == 0:
		most, work = inCalm*widest, work/(inCalm*inCalm)
	case far && p.quiet > widest/2:
		most, work = 2*widest, work/2
	}
	if found.First+1 < cue.Window || cue.Window-cue.Frontier > p.stride {
		p.stride = (3*p.stride + found.First + 1 - cue.Frontier + 3) / 4
	}
	switch {
	case found.Complete < cue.Ahead:
		p.width = max(min(p.width, cue.Ahead-cue.Frontier)/narrower, 1)
	case found.Checked < cue.Window:
		p.width = max(found.Checked-found.First-1, 1)
	case cue.Afresh:
	case far && (found.Again+workOfPoint*points)/(found.Flips+1)*found.InVain > p.fixed:
		p.width = max(p.width/4, 1)
	case work > 2*cue.Allowance:
		p.width = max(p.width/2, 1)
	case 4*(cue.Window-cue.Frontier) < p.width:
	case 8*work < cue.Allowance:
		p.width *= 4
	case 2*work < cue.Allowance:
		p.width *= 2
	}
	p.width, p.loose = min(p.width, most), found.Again < p.idle
	const scansInWork, strides = 12, 4
	if found.Scanned > scansInWork*(found.Work+p.fixed) && found.First+1 < cue.Window {
		p.width = min(p.width, max(strides*p.stride, p.width*3/4))
	}
	if 8*found.InVain > found.Flips && !p.loose {
		p.width = min(p.width, roundsToSettle*p.stride)
	}
}
