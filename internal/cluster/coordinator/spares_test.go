package coordinator_test

import (
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/cluster/link"
)

// A seating holds the seats that cues have asked for. The workers' counts may be lower: a copy that the other outruns
// can be dismissed before it is cast.
type seating struct {
	mu   sync.Mutex
	byID map[uint64]link.Seat
}

func (s *seating) note(call *link.Call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cue := call.Cue; cue != nil && cue.Shards.Len() > 0 && s.byID[cue.ID].Spare == "" {
		s.byID[cue.ID] = cue.Seat
	}
}

// check takes the shards that each worker has cast. It wants one seat with a spare for each position, and no copy of
// that cast twice.
func (s *seating) check(t *testing.T, cast map[string]int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seated, given := map[int]bool{}, map[string]int{}
	for _, seat := range s.byID {
		given[seat.Worker] += seat.Shards.Len()
		given[seat.Spare] += seat.Shards.Len()
		for position := seat.Shards.From; position < seat.Shards.To; position++ {
			if seated[position] || seat.Spare == "" {
				t.Errorf("position %d was seated again, or without a spare: %+v", position, seat)
			}
			seated[position] = true
		}
	}
	copies := 0
	for worker, shards := range cast {
		copies += shards
		if shards > given[worker] {
			t.Errorf("%s has cast %d shards for seats of %d", worker, shards, given[worker])
		}
	}
	if copies < len(seated) {
		t.Errorf("%d copies of %d shards were cast", copies, len(seated))
	}
}

// The watched worker has the most memory, and so a troupe.
func TestATroupeWithASpareIsNotCastAgain(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	want := digestsAlone(t, echoingStorm)
	for name, fault := range map[string]func(*cluster){
		"it dies":    func(c *cluster) { c.node("watched").stop() },
		"it freezes": func(*cluster) {},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
				c.strengthen(c.names...)
				wire := &tripwire{freezes: true, conducts: true, trip: func() { fault(c) }}
				wire.meddle = func(call *link.Call) {
					if call.Cue != nil && call.Cue.Worker != "watched" {
						t.Errorf("it has a spare of %q", call.Cue.Worker)
					}
				}
				seats := seating{byID: map[uint64]link.Seat{}}
				c.overhear = func(call *link.Call) {
					seats.note(call)
					if call.Cue != nil && call.Cue.Worker == "watched" {
						time.Sleep(time.Millisecond) // Both copies then get each cue, and a death is seen before any answer.
					}
				}
				workers := c.startCrew(30, wire)
				c.submit("storm", p, pop, 1)
				if diff := cmp.Diff(want, digests(c.finish("storm"))); diff != "" || !wire.tripped() {
					t.Errorf("after %d cues (-alone +cluster):\n%s", wire.cues.Load(), diff)
				}
				cast, spares := map[string]int{}, 0
				for _, name := range workers {
					asSpare := c.metric(name, "worker_shards_total", "spare")
					cast[name], spares = asSpare+c.metric(name, "worker_shards_total", "play"), spares+asSpare
				}
				seats.check(t, cast)
				if spares == 0 {
					t.Error("no spare was cast")
				}
			})
		})
	}
}
