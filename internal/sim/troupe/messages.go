package troupe

import (
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A Cue is what every troupe of a play is told in one round.
type Cue struct {
	// Afresh has it forget all shares, all that is watched and all that it has told.
	Afresh bool
	// All before Frontier is final. The shares before Window have been corrected, and later ones are guesses.
	// Every log must reach Ahead.
	Frontier, Window, Ahead int64
	// Horizon is a whole chapter, neither before Ahead nor before any earlier Horizon. No load is told from then on.
	Horizon int64
	// Allowance is about how many actors all the troupes should play again. They leave later draws to another round.
	Allowance int
	Revisions []load.Revision
	Sites     []Orders
}

// Orders is a Cue's for one site.
type Orders struct {
	Guess load.Guess
	// Tight asks for bounds without any slack, since the site is nearly full.
	Tight bool
	// Watch holds further spans in which to tell its load to the second. They are in order, and not before the window's
	// end.
	Watch []keyset.Span
}

// Findings is what checking the draws of a window has shown.
type Findings struct {
	// First is the first second with a draw that fell the other way, or else the window's last.
	// All draws before Checked were looked at.
	First, Checked int64
	// Flips counts the actors that have such a draw, and InVain those of them whose last one has hardly become final.
	Flips, InVain int
	// Work is that of all turns, and Again that of the actors which were summoned.
	Work, Again int
	// Logged counts the entries before Ahead, Watched the tries in the spans that newly are, and Counted the entries
	// that went into new bounds.
	Logged, Watched, Counted int
}

// WorkOfPlay is that of a whole resolver's turn, besides one for each entry. A runner's is workOfRun.
const WorkOfPlay, workOfRun = 64, 8

// Add takes in other actors' findings.
func (f *Findings) Add(other *Findings) {
	f.First, f.Checked = min(f.First, other.First), min(f.Checked, other.Checked)
	f.Flips, f.InVain = f.Flips+other.Flips, f.InVain+other.InVain
	f.Counted += other.Counted
	f.Work, f.Again = f.Work+other.Work, f.Again+other.Again
	f.Logged, f.Watched = f.Logged+other.Logged, f.Watched+other.Watched
}

// Stripes is how many sets the pages fall into, by their number. The points of each can be added up apart.
const Stripes = 16

// An Answer is a troupe's to a Cue. It holds until the troupe's next.
type Answer struct {
	Findings
	// Unknown is the most that its resolvers without any behaviour could send, if that counts.
	Unknown load.Rate
	// Loads holds lists of changes to the watched load, by stripe. Bounds holds lists of changes to the bounds.
	Loads  [Stripes][][]Point
	Bounds [][]Point
}

// Points counts those of its Loads.
func (a *Answer) Points() (count int) {
	for _, lists := range &a.Loads {
		for _, list := range lists {
			count += len(list)
		}
	}
	return count
}

// A Point adds to one of a site's figures.
type Point struct {
	Amount load.Rate
	// At is a second, or for a bound the number of the page from which it is higher.
	At   int32
	Site uint8
	// Of is the load.Way of some tries less one, or that plus Floods. For a bound it is the transport.
	Of uint8
}

// Floods marks a Point that holds from its second on. One that ends some is marked Ebb instead, and holds from the
// next.
// So the points of a watched span all lie within it.
const (
	Floods = uint8(load.OverBoth)
	Ebb    = 2 * Floods
)
