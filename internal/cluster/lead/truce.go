package lead

// Coordinators that cannot hear each other each take the other for dead, and would take a run from each other for
// ever. The journal is then all that they have in common, so the sign of life goes through the journal:
//
//  1. A coordinator that has been deposed knows that it has a rival. It keeps a truce, in which it leaves the run
//     alone until the journal has had no news of the run for a whole term.
//  2. When such a coordinator leads the run again, it renews its claim several times a term, for as long as it can
//     compute. So the rival's truce lasts, however long the run takes.
//  3. Each further defeat doubles a truce, in case the journal is too slow to bring the renewals in time.
//  4. A defeat is excused once the loser has heard the winner, since it was then most likely frozen or cut off for a
//     while. Only one in several of those counts, so that a link which comes and goes leads to a truce all the same.
//
// A run that nobody contests costs no renewal.

// The bounds of a term, in ticks. The longest is well within the patience of a command that waits for the run.
const (
	shortestTerm = 40
	longestTerm  = 320
)

const (
	renewalsPerTerm  = 3
	excusedPerDefeat = 4
)

// defeats is a coordinator's record of losing one run.
type defeats struct {
	all, excused int
	// latest is the journal's version at the last one, until that is excused.
	latest uint64
}

func (d defeats) counted() int { return d.all - d.excused + d.excused/excusedPerDefeat }

// hearWinner takes the standing of the run's present leader.
func (d *defeats) hearWinner(s Standing) {
	if d.latest != 0 && s.Version >= d.latest {
		d.excused, d.latest = d.excused+1, 0
	}
}

// term grows with the leader's tenure, since a takeover then has more work to lose.
func (r *run) term() int { return min(max((r.seen-r.ledSince)/2, shortestTerm), longestTerm) }

// keepsTruce reports whether a deposed leader still leaves a run alone.
func (m *Machine) keepsTruce(r *run) bool {
	defeats := r.defeats.counted()
	return defeats > 0 && m.now-r.seen < max(r.term(), shortestTerm<<min(defeats-1, 6))
}

// renewalDue reports whether the leader of a contested run should show its rivals that it is still at work.
func (m *Machine) renewalDue(r *run) bool {
	return r.defeats.counted() > 0 && m.now-r.seen >= r.term()/renewalsPerTerm
}
