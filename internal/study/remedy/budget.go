package remedy

import (
	"maps"
	"sync"

	"halvard.example/rollcall/report"
)

// A search is limited in simulated work and not in time, so that every machine finds the same options.
// Work is counted in the events of a play. A pass over the population is worth so many for each resolver.
const eventsPerResolver = 40

// Each lever has a purse: the most of some work, some passes, and some rehearsals like the run's own.
const leastPurse, passesInPurse, runsInPurse = 100_000_000, 80, 3

// One pull of a lever may rehearse this many resolvers in all, within these numbers of trials.
const (
	resolversPerPull = 12_000_000
	fewestRehearsals = 14
	mostRehearsals   = 150
)

// effortOf is about the events that a rehearsal played, in all its lotteries.
func effortOf(r report.Report) (events int64) {
	for _, p := range r.Phases {
		if p.Played != nil {
			events = max(events, p.Played.Events*int64(p.Played.Lotteries))
		}
	}
	return events
}

// workOf is about all that a rehearsal computed. Only the luck of large resolvers calls for more than a few lotteries,
// and those are then replayed in each, however small the population.
func workOf(r report.Report) (work int64) {
	const fewLotteries, replaysEach, mostForReplays = 8, 150, 3_000_000
	pass := eventsPerResolver * r.Resolvers
	for _, p := range r.Phases {
		if p.Played == nil {
			continue
		}
		each := pass + p.Played.Events
		if p.Played.Lotteries > fewLotteries {
			each += min(replaysEach*r.Resolvers, mostForReplays)
		}
		work = max(work, each*int64(p.Played.Lotteries))
	}
	return pass + work
}

// isDearToPlay reports whether a go's other seeds may go unplayed. In a large population, its lotteries are dear
// however few events they have.
func (s *search) isDearToPlay(r report.Report) bool {
	const forLotteries = 5
	return effortOf(r) > s.dearPlay || workOf(r)-eventsPerResolver*r.Resolvers > forLotteries*s.dearPlay
}

// setBudget goes by the run as it is.
func (s *search) setBudget() {
	pass := eventsPerResolver * s.run.Resolvers
	s.purse = max(leastPurse, passesInPurse*pass, runsInPurse*workOf(s.base.own))
	s.allowance = int(min(max(resolversPerPull/s.run.Resolvers, fewestRehearsals), mostRehearsals, s.purse/2/pass))
}

// dear reports whether the population is so large that a search can afford only the fewest rehearsals.
func (s *search) dear() bool { return s.allowance == fewestRehearsals }

// begin gives a search a new purse, and a share of the progress bar.
func (s *search) begin(doing string, share float64) {
	s.emptyAt = s.bill.total() + s.purse
	s.left, s.stopAt = s.allowance, s.emptyAt
	s.cutShort = false
	s.progress = progress{whole: s.progress.whole, options: s.progress.options, doing: doing, share: share}
}

// allow lets the next trials be so many, and spend half of what is in the purse. So there is always some left to
// test their answer, and to ask more of it.
func (s *search) allow(trials int) { s.left, s.stopAt = trials, (s.bill.total()+s.emptyAt)/2 }

func (s *search) halfSpent() bool { return s.bill.total() >= s.emptyAt-s.purse/2 }

func (s *search) broke() bool { return s.bill.total() >= s.emptyAt }

// A bill has the work of each rehearsal that a search has asked for, whoever had it computed first.
// It is safe for concurrent use.
type bill struct {
	mu   sync.Mutex
	work map[rehearsal]int64
}

func newBill() *bill { return &bill{work: map[rehearsal]int64{}} }

func (b *bill) add(key rehearsal, r report.Report) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.work[key] = workOf(r)
}

// addAll takes in a bill that nobody is adding to.
func (b *bill) addAll(other *bill) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.Copy(b.work, other.work)
}

func (b *bill) total() (sum int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, work := range b.work {
		sum += work
	}
	return sum
}

func (b *bill) rehearsals() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.work)
}
