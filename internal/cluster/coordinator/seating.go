package coordinator

import (
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/play"
)

// mostFailedCues is how often troupes may fail, as against being lost, before their play does.
const mostFailedCues = 3

// A seating says which worker keeps the troupe for each range of a play's shards.
type seating struct {
	shards int
	// seats holds those that are taken by their ID, and vacant the ranges that lack one.
	seats    map[uint64]link.Seat
	vacant   []dispatch.Range
	failures int
	// seatedThreads counts those of the workers that have any.
	seatedThreads int
	// latest is the time that the slowest troupe took for the last cue. forgone is how much of such times the other
	// workers could have saved, and recasting about what it would cost to bring them in.
	latest, forgone, recasting time.Duration
}

func newSeating(shards int) seating {
	return seating{shards: shards, seats: map[uint64]link.Seat{}, vacant: []dispatch.Range{{To: shards}}}
}

// offer returns the order that fills the vacant ranges, but for its Casting, and the number of their shards.
func (s *seating) offer() (order link.Play, vacant int) {
	if len(s.vacant) == 0 {
		return order, 0
	}
	order, vacant = link.Play{Vacant: dispatch.JoinRanges(s.vacant), Seated: map[string]int{}}, s.shards
	for _, seat := range s.seats {
		order.Seated[seat.Worker.Instance] += seat.Shards.Len()
		vacant -= seat.Shards.Len()
	}
	return order, vacant
}

// take notes the answer to an offer.
func (s *seating) take(seats []link.Seat) {
	for _, seat := range seats {
		s.seats[seat.ID] = seat
	}
	s.vacant, s.seatedThreads = nil, 0
	counted := map[string]bool{}
	for _, seat := range s.seats {
		if !counted[seat.Worker.Instance] {
			counted[seat.Worker.Instance] = true
			s.seatedThreads += seat.Worker.Threads
		}
	}
}

// callRoll returns nil if each seat has answered a cue, and nobody else has. A worker that was given up may answer
// late, and a relay cannot take that out of its sum. A seat without an answer is vacant from then on.
func (s *seating) callRoll(replies []link.Seat) error {
	var failure error
	answered, strangers := make(map[uint64]bool, len(replies)), 0
	for _, reply := range replies {
		switch _, counts := s.seats[reply.ID]; {
		case counts && reply.Failure != nil:
			failure = reply.Failure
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
	if failure != nil {
		s.failures++
	}
	if s.failures == mostFailedCues {
		return failure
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

// isOutgrown is asked before each cue, with the threads of all workers. It reports whether doing without those that
// came late has cost as much as casting everybody again would: the first cue, and a part of all that was played since.
func (s *seating) isOutgrown(threads int) bool {
	const playsPerCatchingUp = 8
	threads = min(threads, s.shards)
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
