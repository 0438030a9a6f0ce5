package link

import (
	"bytes"
	"fmt"
	"maps"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/lead"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
)

// Message has one field set, except for heartbeats: Status and Begun going up, Rest and Crowded going down.
type Message struct {
	// To a coordinator, from a worker or from a peer that relays for it.
	Status *Status
	Reply  *Reply
	Ceded  *Ceded
	Want   string                  // the hash of a plan, manifest or chunk
	Begun  map[dispatch.Ticket]int // shards of each assignment under way

	// From a coordinator.
	Rest bool // until the next message without it, ticks are RestFactor times as long
	// Crowded asks for the utmost patience from now on. A crowd that leaves a busy
	// coordinator all at once overloads the next one with handshakes.
	Crowded  bool
	Assign   *Assign
	Ask      dispatch.Ticket // to cede some shards
	Cancel   dispatch.Ticket
	Blob     *Blob
	Release  *journal.Inputs // their rehearsal is over, so its memory can go
	Learn    []byte          // to a peer: a journal.Seal, as JSON, that it may reuse
	Handover *Handover
}

// Status opens every link. A peer repeats it as its heartbeat.
type Status struct {
	Node
	Held dispatch.Holdings
	// The rest is a peer's.
	Standing lead.Standing
	Workers  []Node
	Progress map[string]float64 // by run
}

// Node describes a worker, or a peer and the threads of its workers.
type Node struct {
	Name    string `json:"name"`
	PID     int    `json:"pid"`
	Data    string `json:"data"`
	Model   string `json:"model"`
	Threads int    `json:"threads"`
	// Coordinator and Up are filled in by the coordinator that looks after a worker.
	Coordinator string `json:"coordinator"`
	Up          bool   `json:"up"`
}

// Order says what to do for some shards. One of Task, Collect, Discard and Rebuild is set.
type Order struct {
	Inputs     journal.Inputs
	Background bool
	// Keep asks for the verdict blocks even of background work.
	Keep bool
	// Task is a round of a rehearsal.
	Task *engine.Task
	// Collect asks for whichever verdict blocks of a phase are on disk.
	Collect *engine.Key
	// Discard asks for whatever is kept of some phases to be removed.
	Discard []engine.Key
	Rebuild *Rebuild
}

// Job groups the rounds of one rehearsal. It is empty for other orders.
func (o Order) Job() string {
	if o.Task == nil {
		return ""
	}
	return fmt.Sprint(o.Inputs, o.Background)
}

// Rebuild asks for verdict blocks to be computed again. The assigned range indexes Shards.
type Rebuild struct {
	Phase   int
	Cutoffs []engine.Cutoffs
	Shards  []int
}

// Assign hands over part of an order.
type Assign struct {
	Order
	Ticket dispatch.Ticket
	Shards dispatch.Range
}

// Ceded answers an Ask. The Reply will leave out so many shards at the end of the assigned range.
type Ceded struct {
	Ticket dispatch.Ticket
	Shards int
}

// Reply answers an Assign.
type Reply struct {
	Ticket dispatch.Ticket
	Answer Answer
	Error  string
	// Conflict is set if the error is a relay's dispatch.ErrConflict.
	Conflict bool
	// Packed is the Answer's Result while it crosses a byte stream.
	Packed []byte
}

// pack encodes a result before it is queued, and unpack decodes it after it has been
// read. That can take long, and heartbeats must keep flowing meanwhile.
func (r *Reply) pack() (err error) {
	if r != nil && r.Answer.Result != nil {
		r.Packed, err = r.Answer.Result.MarshalBinary()
		r.Answer.Result = nil
	}
	return err
}

func (r *Reply) unpack() error {
	if r == nil || r.Packed == nil {
		return nil
	}
	packed := r.Packed
	r.Packed, r.Answer.Result = nil, new(engine.Result)
	return r.Answer.Result.UnmarshalBinary(packed)
}

// Handover gives a round's merged result to the peer that would take the run over.
type Handover struct {
	Inputs     journal.Inputs
	FirstPhase int
	// Rehearsal is drawn at random, to tell one leader's series of rounds from another's.
	Rehearsal uint64
	Round     int
	Result    []byte
}

// Blob answers a Want.
type Blob struct {
	Hash  string
	Data  []byte
	Error string
}

// Answer holds a Task's result, or verdict blocks by shard.
type Answer struct {
	Result *engine.Result
	Blocks map[int][]byte
}

// Merge adds the answer for other shards.
func (a *Answer) Merge(other *Answer) error {
	if a.Blocks == nil {
		a.Blocks = other.Blocks
	} else {
		maps.Copy(a.Blocks, other.Blocks)
	}
	if a.Result == nil || other.Result == nil {
		return nil // The engine refuses a result that lacks shards.
	}
	return a.Result.Merge(other.Result)
}

// Conflicts reports whether an answer for the same shards differs.
func (a *Answer) Conflicts(other *Answer) bool {
	if a.Result == nil || other.Result == nil {
		return a.Result != other.Result || !maps.EqualFunc(a.Blocks, other.Blocks, bytes.Equal)
	}
	return a.Result.Conflicts(other.Result)
}
