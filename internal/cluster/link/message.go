package link

import (
	"fmt"
	"log/slog"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/lead"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/sim/engine"
)

// Protocol is the version of these messages. It must rise with any change that an earlier
// release would misread, since gob drops unknown fields silently.
const Protocol = 5

// Message has one field set, except for heartbeats: Status and Begun going up, Rest, Crowded and Stranded
// going down.
type Message struct {
	// To a coordinator, from a worker or from a peer that relays for it.
	Status    *Status
	Reply     *Reply
	Ahead     *Ahead
	GivenBack *GivenBack
	Want      string                  // the hash of a plan, manifest or chunk
	Begun     map[dispatch.Ticket]int // shards of each assignment under way

	// Either way.
	Call   *Call
	Return *Return
	HangUp dispatch.Ticket

	// From a coordinator.
	Hello *Node // its first message
	Rest  bool  // until the next message without it, ticks are RestFactor times as long
	// Crowded asks for more patience from now on. A crowd that leaves a busy
	// coordinator all at once overloads the next one with handshakes.
	Crowded bool
	// Stranded says that it has lost the journal, so that its workers are of no use to anybody.
	Stranded bool
	Assign   *Assign
	AskBack  dispatch.Ticket // to give back some shards
	Cancel   dispatch.Ticket
	Blob     *Blob
	Release  *journal.Inputs // their rehearsal is over, so its memory can go
	Final    string          // the Key of a Presumed order whose shares have held
	Learn    []byte          // to a peer: a journal.Seal, as JSON, that it may reuse
	// Checkpoint goes to a peer, which may have to take the rehearsal over, or comes from the worker of a Whole.
	Checkpoint *Checkpoint
}

// Checkpoint is an item of an engine.Shelf.
type Checkpoint struct {
	Key engine.Key
	// Owner is the key of the phase with which it is discarded.
	Owner engine.Key
	Data  []byte
}

// Status opens every link. A peer repeats it as its heartbeat, and a worker when it changes.
type Status struct {
	Node
	Held dispatch.Holdings
	// The rest is a peer's.
	Standing lead.Standing
	Workers  []Node
	Podium   *Node                   // nil while it cannot conduct
	Headway  map[string]jobs.Headway // by run
	Crews    map[string]Crew         // by job
}

// A Crew counts those who are at work on a job.
type Crew struct{ Workers, Threads int }

// Node describes a worker, or a peer and the threads of its workers.
type Node struct {
	Name     string `json:"name"`
	PID      int    `json:"pid"`
	Data     string `json:"data"`
	Model    string `json:"model"`
	Protocol int    `json:"protocol"`
	Threads  int    `json:"threads"`
	// Memory is a worker's budget in bytes. It is Crowded if it takes turns with others on its machine.
	Memory  int64 `json:"memory,omitempty"`
	Crowded bool  `json:"crowded,omitempty"`
	// Instance is drawn at each start of a worker. Clones of one image are alike in all the fields above.
	Instance string `json:"instance,omitempty"`
	// Coordinator and Up are filled in by the coordinator that looks after a worker.
	Coordinator string `json:"coordinator"`
	Up          bool   `json:"up"`
	// Conducts holds the keys of the plays that a worker conducts, and Plays counts those in which it has a troupe.
	Conducts []string `json:"-"`
	Plays    int      `json:"-"`
	// Stolen is the share of its processor time that the host of its machine has lately given to others.
	Stolen float64 `json:"-"`
	// Podium is set for the part of a coordinator that conducts. Its Threads are the coordinator's, and take no troupe.
	Podium bool `json:"-"`
}

// ManyThreads is how many a worker needs to leave one free for its troupes' exchanges during a round.
const ManyThreads = 4

// Mismatch says why a node cannot work with this release's, or returns "".
func (n Node) Mismatch() string {
	switch {
	case n.Model != jobs.Model:
		return fmt.Sprintf("it has model %s, not %s", n.Model, jobs.Model)
	case n.Protocol != Protocol:
		return fmt.Sprintf("it speaks protocol %d, not %d", n.Protocol, Protocol)
	}
	return ""
}

// Order says what to do for some shards. One of Task, Collect, Discard and Rebuild is set, or else it is for a play.
type Order struct {
	Inputs   journal.Inputs
	Priority dispatch.Priority
	// Operator is whom the work is for.
	Operator string
	// PerThread is that of a dispatch.Round.
	PerThread int
	// Aside is too.
	Aside bool
	// Claim, unless it names no run, is the one under which the order is given.
	Claim journal.Claim
	// Keep asks for the verdict blocks to be stored. Presumed has that wait for a Final.
	Keep, Presumed bool
	// Blobs, which may be left out, are the plan and the manifest. They spare a worker two round trips.
	Blobs [][]byte
	// Task is a round of a rehearsal, and Key the hash of that and the inputs.
	// An Assign that has the Key of the one before it on its link may leave out the Task.
	Task *Task
	Key  string
	// Collect asks for whichever verdict blocks of a phase are on disk.
	Collect *engine.Key
	// Discard asks for whatever is kept of some phases to be removed.
	Discard []engine.Key
	Rebuild *Rebuild
	Whole   *Whole
	// These come only in calls. Renew and Dismiss are the ID of a Seat.
	Brief          *Brief
	Cue            *Cue
	Renew, Dismiss uint64
	// Fetch asks a coordinator for the items of shelves, or the outcomes, that it has stored.
	Fetch []engine.Key
	// AddUp asks a coordinator to add up a portion of a census. The answer is its one result.
	AddUp []byte
}

// For returns the order for one of its rehearsal's tasks.
func (o Order) For(task *engine.Task) (Order, error) {
	packed, err := NewTask(task)
	o.Task, o.Key = packed, journal.Hash(fmt.Append(nil, o.Inputs, journal.Hash(packed.Packed)))[:32]
	return o, err
}

// LogLevel shows by default only the work that somebody is waiting for.
func (o Order) LogLevel() slog.Level {
	if o.Priority == dispatch.Foreground {
		return slog.LevelInfo
	}
	return slog.LevelDebug
}

// Polls reports whether the order goes to everybody, and makes do with whoever answers.
func (o Order) Polls() bool { return o.Collect != nil || o.Discard != nil }

// Rebuild asks for verdict blocks to be computed again. The assigned range indexes Shards.
type Rebuild struct {
	Phase  int
	Shares []engine.Shares
	Shards []int
}

// Assign hands over part of an order.
type Assign struct {
	Order
	Ticket dispatch.Ticket
	Shards dispatch.Range
}

// GivenBack answers an AskBack. The Reply will leave out so many shards at the end of the assigned range.
type GivenBack struct {
	Ticket dispatch.Ticket
	Shards int
}

// Reply answers an Assign.
type Reply struct {
	Ticket  dispatch.Ticket
	Answer  Answer
	Failure *fault.Error
	// Conflict is set if the error is a relay's dispatch.ErrConflict.
	Conflict bool
}

// Failure returns an error in the form that travels, or nil.
func Failure(err error) *fault.Error {
	if err == nil {
		return nil
	}
	failure := &fault.Error{Kind: fault.KindOf(err), Message: err.Error()}
	if dispatch.LacksMemory(err) {
		failure.Code = dispatch.NoMemory
	}
	return failure
}

// Blob answers a Want.
type Blob struct {
	Hash string
	Data []byte
	// Packed is set if Data is what Pack makes of its Bytes.
	Packed  bool
	Failure *fault.Error
}
