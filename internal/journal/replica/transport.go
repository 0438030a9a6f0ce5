package replica

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"
)

// Path is where a replica receives its peers' messages, by POST.
const Path = "/replica/v1/messages"

const (
	// queueBytes bounds the messages that wait for one peer. Further ones are lost, as they may be anyway.
	queueBytes = 8 << 20
	// MaxPost is the most that a full queue can amount to. A page holds whole records, and a disk none over 2 GiB.
	MaxPost = 2*queueBytes + 2<<30
	// A post is given up after postTimeout, plus the time that its body takes at slowestLink.
	postTimeout = 2 * time.Second
	slowestLink = 128 << 10 // bytes per second
)

// batch is the body of a post.
type batch struct {
	Address  string // where the sender listens
	Messages []Message
}

// route leads to one peer. Heartbeats, votes and replies have a lane of their own,
// so that on a slow link an upload is not mistaken for the leader's death.
type route struct {
	control, bulk *sender
	reminders     *sender // nil without a Config.Herald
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
	case r.reminders != nil:
		r.reminders.enqueue(m)
	}
}

func (r route) moveTo(address string) {
	for _, lane := range r.lanes() {
		lane.moveTo(address)
	}
}

// sender posts messages to one peer, in order. Whatever queues up during a post goes into the next.
type sender struct {
	peer   string
	origin string
	client *http.Client
	log    *slog.Logger
	wake   chan struct{}
	// arrived is told how long each post took that has arrived.
	arrived func(took time.Duration)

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

func (s *sender) take() (address string, messages []Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	messages = s.queue
	s.queue = nil
	s.queued = 0
	return s.address, messages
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

func (s *sender) run(ctx context.Context) {
	defer s.client.CloseIdleConnections()
	reachable := true
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		address, messages := s.take()
		if len(messages) == 0 {
			continue
		}
		began := time.Now()
		err := s.post(ctx, address, messages)
		s.posted(messages)
		if err == nil {
			s.arrived(time.Since(began))
		}
		if err != nil && reachable && ctx.Err() == nil {
			s.log.Warn("cannot reach a replica", "peer", s.peer, "error", err)
		}
		reachable = err == nil
	}
}

// encode leaves out who sent each message, since the receiver takes that from the certificate.
func (b batch) encode(to io.Writer) error {
	for i := range b.Messages {
		b.Messages[i].From = ""
	}
	return gob.NewEncoder(to).Encode(b)
}

func (s *sender) post(ctx context.Context, address string, messages []Message) error {
	var body bytes.Buffer
	if err := (batch{s.origin, messages}).encode(&body); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, postTimeout+time.Duration(body.Len())*time.Second/slowestLink)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address+Path, &body)
	if err != nil {
		return err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusNoContent {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
		return fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(reason))
	}
	return nil
}

// Handler receives the peers' messages. peerName returns the name in the request's verified replica
// certificate, if it has one. That name is taken as the sender, whatever a message says.
func (n *Node) Handler(peerName func(*http.Request) string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from := peerName(r)
		if from == "" || from == n.identity.Name {
			http.Error(w, "only the cluster's other replicas may send messages", http.StatusForbidden)
			return
		}
		var b batch
		if err := gob.NewDecoder(http.MaxBytesReader(w, r.Body, MaxPost)).
			Decode(&b); err != nil || len(b.Messages) == 0 {
			http.Error(w, "the body is not a batch of messages", http.StatusBadRequest)
			return
		}
		for i := range b.Messages {
			b.Messages[i].From = from
			if err := n.core.checkSender(b.Messages[i]); err != nil {
				http.Error(w, err.Error(), http.StatusConflict)
				return
			}
		}
		select {
		case n.inbox <- func(c *Core) { n.deliver(c, b) }:
			w.WriteHeader(http.StatusNoContent)
		case <-n.done:
			http.Error(w, n.stopped().Error(), http.StatusServiceUnavailable)
		case <-r.Context().Done():
		}
	})
}

func (n *Node) deliver(c *Core, b batch) {
	if first := b.Messages[0]; first.Group == c.group && !c.outdone(first) {
		n.routes.to(first.From).moveTo(b.Address)
	}
	for _, m := range b.Messages {
		if err := c.Receive(m); err != nil {
			n.log.Warn("dropped a message", "error", err)
		}
	}
}
