package replica

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// A post is a stream. Its body is one batch after another for as long as both ends live, and its answer is a byte for
// each, the receipt. So no message waits for the answer to an earlier one. It needs HTTP/2.
//
// A post whose length is told holds one batch, and is answered with 204. A replica of an earlier release answers every
// post so, which is why the second batch waits for the status.

// mostParcels bounds the batches that await their receipts.
const mostParcels = 1024

var errNoReceipt = errors.New("it does not answer")

// A parcel is a batch that awaits its receipt.
type parcel struct {
	messages []Message
	bytes    int
	began    time.Time
	overdue  *time.Timer
}

// A post is the sender's end of one stream.
type post struct {
	*sender
	to      string
	end     context.CancelCauseFunc
	parcels chan parcel
	flying  atomic.Int64  // their bytes
	open    chan struct{} // closed once the peer is known to take more than one batch
}

func (s *sender) run(ctx context.Context) {
	defer s.client.CloseIdleConnections()
	for reachable := true; s.await(ctx); {
		answered, err := s.post(ctx)
		if err != nil && (reachable || answered) && ctx.Err() == nil {
			s.log.Warn("cannot reach a replica", "peer", s.peer, "error", err)
		}
		reachable = err == nil
	}
}

// await reports whether there is something to send before ctx ends.
func (s *sender) await(ctx context.Context) bool {
	for ctx.Err() == nil {
		if _, some := s.waiting(); some {
			return true
		}
		select {
		case <-ctx.Done():
		case <-s.wake:
		}
	}
	return false
}

// post keeps one stream going for as long as it can, and reports whether the peer took it.
func (s *sender) post(ctx context.Context) (answered bool, err error) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	s.posting.Store(true)
	defer s.posting.Store(false)
	p := &post{sender: s, end: end, parcels: make(chan parcel, mostParcels), open: make(chan struct{})}
	p.to, _ = s.waiting()
	first := p.launch()
	p.parcels <- first
	body, pipe := io.Pipe()
	context.AfterFunc(ctx, func() { _ = body.Close() }) // It cannot fail.
	go p.write(ctx, pipe, first)
	calling := ctx
	if s.brief { // Each needs new handshakes, which take most of the wait from afar, but show that the machine is up.
		calling = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			ConnectDone: func(string, string, error) { first.overdue.Reset(postTimeout) },
		})
	}
	answered, err = p.read(calling, body)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	end(nil)
	for sent := range p.parcels {
		p.land(sent)
	}
	if errors.Is(err, context.Canceled) { // The peer has moved.
		err = nil
	}
	return answered, err
}

func (p *post) launch() parcel {
	sent := parcel{messages: p.take(), began: time.Now()}
	for _, m := range sent.messages {
		sent.bytes += m.size()
	}
	carried := time.Duration(p.flying.Add(int64(sent.bytes))) * time.Second / slowestLink
	sent.overdue = time.AfterFunc(postTimeout+carried, func() { p.end(errNoReceipt) })
	return sent
}

func (p *post) land(sent parcel) {
	sent.overdue.Stop()
	p.flying.Add(-int64(sent.bytes))
	p.posted(sent.messages)
}

// write ends the post's body only for a brief sender. Why it has failed is for read to find.
func (p *post) write(ctx context.Context, pipe *io.PipeWriter, first parcel) {
	defer close(p.parcels)
	encoder := gob.NewEncoder(pipe)
	err := encoder.Encode(batch{p.origin, first.messages})
	if p.brief {
		pipe.CloseWithError(err)
		return
	}
	select {
	case <-p.open:
	case <-ctx.Done():
	}
	for err == nil && p.await(ctx) {
		if address, _ := p.waiting(); address != p.to {
			p.end(nil)
			return
		}
		sent := p.launch()
		p.parcels <- sent
		err = encoder.Encode(batch{p.origin, sent.messages})
	}
}

func (p *post) read(ctx context.Context, body io.Reader) (answered bool, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.to+Path, body)
	if err != nil {
		return false, err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return false, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusNoContent {
		return true, p.receipt()
	} else if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
		return false, fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(reason))
	}
	close(p.open)
	for receipt := make([]byte, 1); err == nil; {
		_, err = io.ReadFull(response.Body, receipt)
		if err == nil {
			err = p.receipt()
		}
	}
	if errors.Is(err, io.EOF) { // The next post will be told why.
		err = nil
	}
	return true, err
}

func (p *post) receipt() error {
	select {
	case sent, ok := <-p.parcels:
		if ok {
			p.land(sent)
			p.arrived(time.Since(sent.began))
			return nil
		}
	default:
	}
	return errors.New("it has confirmed more than it was sent")
}

// Handler receives the peers' messages. peerName returns the name in the request's verified replica
// certificate, if it has one. That name is taken as the sender, whatever a message says.
//
// A post outlasts what was known of its sender's key when it began, so each later batch must pass admit.
func (n *Node) Handler(
	peerName func(*http.Request) string, admit func(r *http.Request, address string) error,
) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from := peerName(r)
		if from == "" || from == n.identity.Name {
			http.Error(w, "only the cluster's other replicas may send messages", http.StatusForbidden)
			return
		}
		decoder := gob.NewDecoder(http.MaxBytesReader(w, r.Body, MaxPost))
		if status, err := n.receive(r.Context(), decoder, from, func(string) error { return nil }); err != nil {
			http.Error(w, err.Error(), status)
			return
		}
		if r.ContentLength >= 0 || r.ProtoMajor < 2 {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		defer context.AfterFunc(n.running, func() { _ = r.Body.Close() })() // That ends the wait for a batch.
		w.Header().Set("Content-Type", "application/octet-stream")
		for err := sendReceipt(w); err == nil; {
			_, err = n.receive(r.Context(), decoder, from, func(address string) error { return admit(r, address) })
			if err == nil {
				err = sendReceipt(w)
			}
		}
	})
}

func sendReceipt(w http.ResponseWriter) error {
	if _, err := w.Write([]byte{0}); err != nil {
		return err
	}
	return http.NewResponseController(w).Flush()
}

// receive hands the next batch to the Core, or else returns why not, with an HTTP status.
func (n *Node) receive(
	ctx context.Context, decoder *gob.Decoder, from string, admit func(address string) error,
) (status int, err error) {
	var b batch
	if err := decoder.Decode(&b); err != nil || len(b.Messages) == 0 {
		return http.StatusBadRequest, errors.New("the body is not a batch of messages")
	}
	if err := admit(b.Address); err != nil {
		return http.StatusServiceUnavailable, err
	}
	for i := range b.Messages {
		b.Messages[i].From = from
		if err := n.core.checkSender(b.Messages[i]); err != nil {
			return http.StatusConflict, err
		}
	}
	select {
	case n.inbox <- func(c *Core) { n.deliver(c, b) }:
		return http.StatusOK, nil
	case <-n.done:
	case <-ctx.Done():
	}
	return http.StatusServiceUnavailable, n.stopped()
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
