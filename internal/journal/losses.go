package journal

import (
	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
)

// losses is what a run's amendments have dropped without a reason.
type losses struct {
	// Largest is the most that earlier populations have held, since an amendment last gave a reason.
	Largest Size `json:"largest,omitzero"`
	// Left counts the resolvers whose ids have been dropped in that time.
	Left Size `json:"left,omitzero"`
	// Shed is how far the users of those who stay have fallen in that time, for amendments up to format 4.
	Shed int64 `json:"shed,omitempty"`
	// LastLoss is the part of Left that the last change of population added.
	LastLoss loss `json:"last_loss,omitzero"`
}

// inheritLosses starts a branch with those of its parent, which going back to an earlier population cannot undo.
func (b *runRecord) inheritLosses(parent losses) {
	b.losses = parent
	b.LastLoss = loss{}
}

// countLosses adds what an amendment drops to the losses that have no reason yet.
// A reason answers for the earlier ones only if it was needed for their sum. Otherwise it may be about anything.
func (b *runRecord) countLosses(c Command) {
	request, had := *c.Amend, b.largest()
	switch {
	case request.owesReason(c.Format) || request.Corrects != nil:
		b.Largest, b.Left = had, b.leftAfter(request)
		b.Shed = b.shedAfter(c)
		if request.Population != b.Population {
			b.LastLoss = loss{}
		}
		if request.Left != (Size{}) {
			b.LastLoss = loss{b.Population, request.Left}
		}
	case c.Format < formatOwnReasons || b.lostAfter(c).exceedsTenthOf(had):
		b.Largest, b.Left = Size{}, Size{}
		b.Shed, b.LastLoss = 0, loss{}
	case request.Population != b.Population:
		b.Largest = had.plus(Size{min(request.Resolvers-b.Resolvers, 0), min(request.Users-b.Users, 0)})
		b.LastLoss = loss{}
	}
}

// largest is what a loss is measured against, so that many small ones add up.
func (b *runRecord) largest() Size {
	return Size{max(b.Largest.Resolvers, b.Resolvers), max(b.Largest.Users, b.Users)}
}

// A loss is those who left when a population was replaced.
type loss struct {
	From string `json:"from"`
	Left Size   `json:"left"`
}

// leftAfter adds up those who have left. Going back to the population before brings back all who left it.
func (b *runRecord) leftAfter(request Amend) Size {
	left := b.Left.plus(request.Left)
	if back := b.LastLoss; back.From == request.Population {
		left = left.plus(Size{-back.Left.Resolvers, -back.Left.Users})
	}
	return left
}

// shedAfter returns the users that those who stay count as having lost.
func (b *runRecord) shedAfter(c Command) int64 {
	if c.Format >= formatStakes {
		return max(c.Amend.Shed, 0)
	}
	return max(b.Shed+c.Amend.Shed, 0)
}

func (s Size) plus(other Size) Size {
	return Size{s.Resolvers + other.Resolvers, s.Users + other.Users}
}

func (s Size) exceedsTenthOf(whole Size) bool {
	return s.Resolvers > whole.Resolvers/10 || s.Users > whole.Users/10
}

// lostAfter sums up the losses. Those who leave count by their ids, so that newcomers do not hide them.
// The totals count too, since those who stay may lose users.
func (b *runRecord) lostAfter(c Command) Size {
	request, had := *c.Amend, b.largest()
	lost := b.leftAfter(request)
	lost.Resolvers = max(lost.Resolvers, had.Resolvers-request.Resolvers)
	lost.Users = max(lost.Users+b.shedAfter(c), request.Fallen, had.Users-request.Users)
	return lost
}

// checkLoss demands a reason for dropping more than a tenth of the evidence.
func (b *runRecord) checkLoss(c Command) error {
	lost, had := b.lostAfter(c), b.largest()
	if !c.Amend.owesReason(c.Format) || !lost.exceedsTenthOf(had) {
		return nil
	}
	return fault.Refusedf("the amendment would leave %s of %s, and %s of %s",
		display.Count(max(had.Resolvers-lost.Resolvers, 0)), display.Plural(had.Resolvers, "resolver"),
		display.Count(max(had.Users-lost.Users, 0)), display.Plural(had.Users, "user")).
		WithFix("to add to the population, use --add-population; to drop more than a tenth, write down why (--reason)")
}

// Size is a number of resolvers, and their users.
type Size struct {
	Resolvers int64 `json:"resolvers"`
	Users     int64 `json:"users"`
}
