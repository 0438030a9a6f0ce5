package troupe

import (
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// A Cue is what every troupe of a play is told in one round.
type Cue struct {
	// Afresh has it forget all shares, all that is watched and all that it has told. Its actors keep their past, so
	// unless it is new, it must have answered every cue that has moved the Frontier.
	Afresh bool
	// All before Frontier is final. The shares before Window have been corrected, and later ones are guesses.
	// Every log should reach Ahead.
	Frontier, Window, Ahead int64
	// Horizon is a whole chapter, neither before Ahead nor before any earlier Horizon. Bounds are counted up to it.
	Horizon int64
	// Allowance is about how many actors all the troupes should play again. They leave later draws to another round.
	Allowance int
	// Ration is about how many entries they may log before Ahead, for each actor. After that, logs stay shorter.
	Ration int
	// Wary is not before Window. From then on the guesses call for no tickets yet.
	Wary      int64
	Revisions []load.Revision
	Sites     []Orders
	// Team may be nil. It has the threads of a troupe in the leader's process, and does not travel.
	Team *parallel.Team
	// Early may be nil, and does not travel. It takes an answer that will be among the round's, unless that fails.
	Early func(*Answer)
}

// Foresight returns how far its guesses may call for tickets, given the TTL.
func (c *Cue) Foresight(ttl int64) int64 { return c.Ahead + ttl/2 }

// Orders is a Cue's for one site.
type Orders struct {
	Guess load.Guess
	// Watch holds further spans in which to tell its load to the second. They are in order, and not before the window's
	// end.
	Watch []keyset.Span
}

// Findings is what checking the draws of a window has shown.
type Findings struct {
	// First is the first second with a draw that fell the other way, or else the window's last.
	// All draws before Checked were looked at.
	First, Checked int64
	// Complete is how far all logs reach: to Ahead, unless the ration has run out.
	Complete int64
	// Flips counts the actors that have such a draw, and InVain those of them whose last one has hardly become final.
	Flips, InVain int
	// Work is that of all turns, and Again that of the actors which were summoned.
	Work, Again int
	// Logged counts the entries before Ahead, Watched those that were told or vouched for, and Counted the entries
	// that went into new bounds.
	Logged, Watched, Counted int
	// Scanned counts the tickets that were gone through, to check or withdraw some of them.
	Scanned int
}

// NoFindings returns those of nobody.
func (c *Cue) NoFindings() Findings {
	return Findings{First: c.Window - 1, Checked: c.Window, Complete: c.Ahead}
}

// WorkOfPlay is that of a whole resolver's turn, besides one for each entry. A runner's is workOfRun.
const WorkOfPlay, workOfRun = 64, 8

// Add takes in other actors' findings.
func (f *Findings) Add(other *Findings) {
	f.First, f.Checked = min(f.First, other.First), min(f.Checked, other.Checked)
	f.Flips, f.InVain = f.Flips+other.Flips, f.InVain+other.InVain
	f.Complete, f.Counted = min(f.Complete, other.Complete), f.Counted+other.Counted
	f.Work, f.Again = f.Work+other.Work, f.Again+other.Again
	f.Logged, f.Watched = f.Logged+other.Logged, f.Watched+other.Watched
	f.Scanned += other.Scanned
}

// Stripes is how many sets the pages fall into, by their number. The points of each can be added up apart.
const Stripes = 16

// An Answer is a troupe's to a Cue. It holds until the troupe's next.
type Answer struct {
	Findings
	// Unknown is the most that its resolvers without any behaviour could send, if that counts.
	Unknown load.Rate
	// Ration is the most that it has room for in a Cue.
	Ration int
	// Loads holds lists of changes to the watched load, by stripe. Beats holds those that have a period, and Bounds
	// the changes to the bounds.
	Loads  [Stripes][][]Point
	Beats  [Stripes][][]Point
	Bounds [][]Point
	// pieces holds the memory of those, if they were decoded.
	pieces []*piece
}

// Release lets later answers have its memory.
func (a *Answer) Release() {
	for _, own := range a.pieces {
		pieces.Put(own)
	}
	a.pieces = nil
}

// Points counts those of its Loads and Beats.
func (a *Answer) Points() (count int) {
	for stripe := range Stripes {
		for _, lists := range [...][][]Point{a.Loads[stripe], a.Beats[stripe]} {
			for _, list := range lists {
				count += len(list)
			}
		}
	}
	return count
}

// A Point adds to one of a site's figures.
type Point struct {
	Amount load.Rate
	// At is a second, or for a bound the number of the page from which it is higher.
	At int32
	Figure
}

// IsBeside reports whether it has the figure and the page of another.
func (p Point) IsBeside(other Point) bool {
	return uint32(p.Figure^other.Figure)|uint32(p.At^other.At)>>load.PageBits == 0
}

// A Figure is the tries of one way at a site, or its floods, or its series of one period. A point of the last two
// holds from its second on, or from the next if it is an ebb. So the points of a watched span all lie within it.
// The way of a bound is its transport.
type Figure uint32

const (
	siteShift          = 2
	flowing     Figure = 1 << 8
	ebb         Figure = 1 << 9
	periodShift        = 10

	mostLanes     = plan.MaxSites << siteShift
	longestPeriod = 1<<(32-periodShift) - 1
)

func figureOf(site uint8, way load.Way) Figure { return Figure(site)<<siteShift | Figure(way) }

// every returns that of the same tries as a series, or as a flood.
func (f Figure) every(period int32) Figure {
	if period == load.Flowing {
		return f | flowing
	}
	return f | Figure(period)<<periodShift
}

// Site returns its place in the plan.
func (f Figure) Site() uint8 { return uint8(f) >> siteShift }

// Way returns the transports.
func (f Figure) Way() load.Way { return load.Way(f) & load.OverBoth }

// Period is zero, but for series.
func (f Figure) Period() int64 { return int64(f >> periodShift) }

// IsFlood reports whether it is one.
func (f Figure) IsFlood() bool { return f&flowing != 0 }

// IsEbb reports whether it ends a flood or a series.
func (f Figure) IsEbb() bool { return f&ebb != 0 }
