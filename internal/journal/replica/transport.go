package replica

import (
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// Path is where a replica receives its peers' messages, by POST.
const Path = "/replica/v1/messages"

const (
	// queueBytes bounds the messages that wait for one peer. Further ones are lost, as they may be anyway.
	queueBytes = 8 << 20
	// MaxPost is the most that a full queue can amount to. A page holds whole records, and a disk none over 2 GiB.
	MaxPost = 2*queueBytes + 2<<30
	// A post is given up if a batch has no receipt after postTimeout, plus the time that it takes at slowestLink.
	postTimeout = 2 * time.Second
	slowestLink = 128 << 10 // bytes per second
)

// A batch is one piece of a post's body.
type batch struct {
	Address  string // where the sender listens
	Messages []Message
}

// route leads to one peer. Heartbeats, votes and replies have a lane of their own,
// so that on a slow link an upload is not mistaken for the leader's death.
type route struct {
	control, bulk *sender
	reminders     *sender // nil without a Config.Herald
	trip          *roundTrip
}

func (r route) lanes() []*sender {
	if r.reminders == nil {
		return []*sender{r.control, r.bulk}
	}
	return []*sender{r.control, r.bulk, r.reminders}
}

func (r route) enqueue(m Message) {
	switch {
	case m.bulk:
		r.bulk.enqueue(m)
	case !m.reminder:
		r.control.enqueue(m)
		// A lost packet holds up all behind it, and heartbeats are many packets. So an urgent message takes both lanes.
		// A hello also opens the other one, or else the first write after an election would wait for a connection.
		if m.urgent || m.Raft == nil && m.Fetch == nil && !r.bulk.posting.Load() {
			r.bulk.enqueue(m)
		}
	case r.reminders != nil:
		r.reminders.enqueue(m)
	}
}

func (r route) moveTo(address string) {
	for _, lane := range r.lanes() {
		lane.moveTo(address)
	}
}

// sender streams messages to one peer, in order. Whatever queues up while a batch is written goes into the next.
type sender struct {
	peer   string
	origin string
	client *http.Client
	log    *slog.Logger
	wake   chan struct{}
	// arrived is told how long each batch waited for its receipt.
	arrived func(took time.Duration)
	// brief is set if each post ends with its first batch.
	brief   bool
	posting atomic.Bool

	mu      sync.Mutex
	address string
	queue   []Message
	queued  int
	// cargoes holds those that are in the queue or being posted. Repeating one of them would only fill a slow link.
	cargoes map[cargo]bool
	pages   int // in the queue or being posted
}

// A cargo names what a message and its repeats have in common.
type cargo struct {
	term        uint64
	entry       *byte  // of a proposal, which is never copied
	after, boot uint64 // the place of a leader's entries, and whom they are for
}

func (m Message) cargo() cargo {
	if m.Forward != nil {
		return cargo{term: m.Forward.Term, entry: &m.Forward.Entry[0]}
	}
	return m.entries
}

func newRoute(cfg Config, peer string, log *slog.Logger, heldUp func()) route {
	quiet := slog.New(slog.DiscardHandler) // All lanes would say the same.
	way := new(roundTrip)
	r := route{
		trip:    way,
		control: newSender(cfg, peer, log, way.note),
		bulk: newSender(cfg, peer, quiet, func(took time.Duration) {
			way.note(took)
			if way.heldUp(took) {
				heldUp()
			}
		}),
	}
	if cfg.Herald != nil {
		cfg.Client = cfg.Herald
		r.reminders = newSender(cfg, peer, quiet, func(time.Duration) {})
		r.reminders.brief = true
	}
	return r
}

func newSender(cfg Config, peer string, log *slog.Logger, arrived func(time.Duration)) *sender {
	return &sender{
		peer: peer, origin: cfg.Addresses[cfg.Identity.Name],
		client: cfg.Client(peer), log: log, wake: make(chan struct{}, 1),
		arrived: arrived, cargoes: map[cargo]bool{},
	}
}

func (s *sender) enqueue(m Message) {
	m.From = "" // The receiver takes that from the certificate.
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queued < queueBytes && !s.cargoes[m.cargo()] {
		s.queue, s.queued = append(s.queue, m), s.queued+m.size()
		if m.cargo() != (cargo{}) {
			s.cargoes[m.cargo()] = true
		}
		if m.Page != nil {
			s.pages++
		}
	}
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// waiting returns where the queue is to go, and whether it holds anything.
func (s *sender) waiting() (address string, some bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.address, len(s.queue) > 0
}

func (s *sender) take() (messages []Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	messages = s.queue
	s.queue, s.queued = nil, 0
	return messages
}

// posted lets the messages be repeated, whether or not they have arrived.
func (s *sender) posted(messages []Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range messages {
		delete(s.cargoes, m.cargo())
		if m.Page != nil {
			s.pages--
		}
	}
}

func (s *sender) hasPage() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pages > 0
}

func (s *sender) moveTo(address string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if address != "" && address != s.address {
		s.log.Info("a replica has moved", "peer", s.peer, "address", address)
		s.address = address
	}
}
