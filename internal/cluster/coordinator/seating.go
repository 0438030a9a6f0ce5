package coordinator

import (
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/play"
)

// mostFailedCues is how often one worker's troupes may fail, as against being lost, before their play does.
const mostFailedCues = 3

// Each further troupe loosens the bounds, and adds to what the leader must take in. So a play begins on only
// firstThreads, or on as many as give each mostPerThread shards. See journal/thousand-machines.md.
const firstThreads, mostPerThread = 128, 16

// A seating says which worker keeps the troupe for each range of a play's shards.
type seating struct {
	// perThread is how many of the shards it takes to make a thread worth seating.
	shards, perThread int
	// seats holds those that are taken by their ID, and vacant the ranges that lack one.
	seats  map[uint64]link.Seat
	vacant []dispatch.Range
	// failures is by worker.
	failures map[string]int
	// byWorker counts the shards of each worker that has any, and seatedThreads counts their threads.
	byWorker      map[string]int
	seatedThreads int
	// latest is the time that the slowest troupe took for the last cue. forgone is how much of such times the other
	// workers could have saved, and recasting about what it would cost to bring them in.
	latest, forgone, recasting time.Duration
	// busy is how long the mean troupe has worked in the time that has lately passed.
	busy, passed time.Duration
}

func newSeating(shards int) seating {
	s := seating{shards: shards, perThread: min((shards-1)/firstThreads+1, mostPerThread)}
	return s.emptied()
}

func (s *seating) emptied() seating {
	all := []dispatch.Range{{To: s.shards}}
	return seating{
		shards: s.shards, perThread: s.perThread, seats: map[uint64]link.Seat{}, vacant: all,
		failures: map[string]int{},
	}
}

// offer returns the order that fills the vacant ranges, but for its Casting, and the number of their shards.
func (s *seating) offer() (order link.Play, vacant int) {
	for _, shards := range s.vacant {
		vacant += shards.Len()
	}
	return link.Play{Vacant: dispatch.JoinRanges(s.vacant), PerThread: s.perThread, Seated: s.byWorker}, vacant
}

// take notes the answer to an offer.
func (s *seating) take(seats []link.Seat) {
	for _, seat := range seats {
		s.seats[seat.ID] = seat
	}
	s.vacant = nil
	s.count()
}

func (s *seating) count() {
	s.byWorker, s.seatedThreads = map[string]int{}, 0
	for _, seat := range s.seats {
		if s.byWorker[seat.Worker.Instance] == 0 {
			s.seatedThreads += seat.Worker.Threads
		}
		s.byWorker[seat.Worker.Instance] += seat.Shards.Len()
	}
}

// callRoll returns nil if each seat has answered a cue, and nobody else has. A worker that was given up may answer
// late, and a relay cannot take that out of its sum. A seat without an answer is vacant from then on.
func (s *seating) callRoll(replies []link.Seat) error {
	failed := map[string]error{}
	answered, strangers := make(map[uint64]bool, len(replies)), 0
	for _, reply := range replies {
		switch seat, counts := s.seats[reply.ID]; {
		case counts && reply.Failure != nil:
			failed[seat.Worker.Name] = reply.Failure
		case reply.Failure != nil:
		case counts && !answered[reply.ID]:
			answered[reply.ID] = true
		default:
			strangers++
		}
	}
	s.latest = slowestOf(replies).Took
	if len(answered) == len(s.seats) && strangers == 0 {
		return nil
	}
	for id, seat := range s.seats {
		if !answered[id] {
			s.vacant = append(s.vacant, seat.Shards)
			delete(s.seats, id)
		}
	}
	s.count()
	for worker, failure := range failed {
		s.failures[worker]++
		if s.failures[worker] == mostFailedCues {
			return failure
		}
	}
	return play.ErrRecast
}

func slowestOf(replies []link.Seat) (slowest link.Seat) {
	for _, reply := range replies {
		if reply.Took > slowest.Took {
			slowest = reply
		}
	}
	return slowest
}

func meanOf(replies []link.Seat) (took time.Duration) {
	for _, reply := range replies {
		took += reply.Took
	}
	return took / time.Duration(max(len(replies), 1))
}

// weigh takes the mean troupe's time for a cue, and all the time since the last. Twice as many threads
// are worth seating once the troupes' own work is so much of the wait that halving it outweighs their cost.
func (s *seating) weigh(busy, passed time.Duration) {
	const every, waitPerWork = 2 * time.Second, 2
	s.busy, s.passed = s.busy+busy, s.passed+passed
	if s.passed < every {
		return
	}
	if waitPerWork*s.busy > s.passed {
		s.perThread = min(s.perThread, (s.shards-1)/(2*s.seatedThreads)+1)
	}
	s.busy, s.passed = 0, 0
}

// isOutgrown is asked before each cue, with the threads of all workers. It reports whether doing without those that
// are worth seating has cost as much as casting anew would: the first cue, and a part of all that was played since.
func (s *seating) isOutgrown(threads int) bool {
	const playsPerCatchingUp = 8
	if len(s.failures) > 0 { // The threads that it lacks may be those of a worker that is too small.
		return false
	}
	threads = min(threads, s.shards/s.perThread)
	switch {
	case s.recasting == 0:
		s.recasting = s.latest
	case threads > s.seatedThreads:
		s.forgone += s.latest * time.Duration(threads-s.seatedThreads) / time.Duration(threads)
	default:
		s.forgone = 0
	}
	s.recasting += s.latest / playsPerCatchingUp
	return s.forgone*time.Duration(threads) > s.recasting*time.Duration(s.seatedThreads)
}
