package api

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/cluster/wire"
	"halvard.example/rollcall/internal/fault"
)

const (
	// A call that has had no answer for probeAfter is joined by a probe of the same node.
	// If that takes longer than probeTimeout, the call is also sent to the next node.
	probeAfter   = 300 * time.Millisecond
	probeTimeout = 400 * time.Millisecond
	// A node that failed is left alone for this long.
	retryAfter = 50 * time.Millisecond
	// A call without a deadline is given up when nodes have been failing for this long.
	giveUpAfter = 30 * time.Second
)

// peers calls whichever of several equal nodes answers. Every call must be safe to repeat.
//
// A node that is frozen or cut off looks like one that is busy with a large request.
// Sending every slow call twice would double the work on just the largest ones,
// so a probe tells the two apart: only a node that fails it is passed over.
type peers struct {
	client    *wire.Client
	addresses []string
	// what names the nodes in messages.
	what string
	// probePath is answered at once by a node that can serve.
	probePath string
	// preferred indexes the node that is asked first.
	preferred atomic.Int64
}

func newPeers(client *wire.Client, addresses []string, what, probePath string) *peers {
	p := &peers{client: client, addresses: addresses, what: what, probePath: probePath}
	p.preferred.Store(rand.Int64N(int64(max(len(addresses), 1)))) // Readers spread over the nodes.
	return p
}

// A reply is a node's answer, or with suspect set the news that it failed a probe.
type reply struct {
	node    int
	body    []byte
	err     error
	suspect bool
}

// An exchange is one call on its way to one or more nodes.
type exchange struct {
	*peers
	method, path string
	body         []byte
	replies      chan reply
	// busy marks the nodes that have the call now, and failed those that had it before.
	busy, failed []bool
	// newest is the node that was sent the call last.
	newest int
}

// call returns the first answer that is not "unavailable".
func (p *peers) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	if len(p.addresses) == 0 {
		return nil, fault.Unavailablef("the cluster has no %s", p.what)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e := exchange{
		peers: p, method: method, path: path, body: body, replies: make(chan reply),
		busy: make([]bool, len(p.addresses)), failed: make([]bool, len(p.addresses)),
	}
	e.sendFrom(ctx, int(p.preferred.Load()))
	return e.await(ctx)
}

func (e *exchange) await(ctx context.Context) ([]byte, error) {
	_, bounded := ctx.Deadline()
	var failingSince time.Time
	failure := errors.New("no answer came in time")
	for {
		select {
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				e.preferred.Store(int64((e.newest + 1) % len(e.addresses)))
			}
			return nil, e.unavailable(failure)
		case r := <-e.replies:
			if fault.KindOf(r.err) != fault.Unavailable {
				e.preferred.Store(int64(r.node))
				return r.body, r.err
			}
			if failure = r.err; failingSince.IsZero() {
				failingSince = time.Now()
			} else if !bounded && time.Since(failingSince) > giveUpAfter {
				return nil, e.unavailable(failure)
			}
			e.busy[r.node], e.failed[r.node] = r.suspect, true
			if r.node == e.newest {
				e.sendFrom(ctx, r.node+1)
			}
		}
	}
}

func (p *peers) unavailable(cause error) error {
	return fault.Unavailablef("no %s could answer: %w", p.what, cause).WithFix("see which nodes are up with `rollcall status`")
}

// sendFrom sends the call to the first node, from this one on, that does not have it.
func (e *exchange) sendFrom(ctx context.Context, first int) {
	for i := range e.addresses {
		if node := (first + i) % len(e.addresses); !e.busy[node] {
			e.busy[node], e.newest = true, node
			go e.attempt(ctx, node, e.failed[node])
			return
		}
	}
	// Every node has it. Whichever fails or is suspected next moves the search on.
	e.newest = first % len(e.addresses)
}

func (e *exchange) attempt(ctx context.Context, node int, again bool) {
	if again && !sleep(ctx, retryAfter) {
		return
	}
	answered := make(chan reply, 1)
	go func() {
		body, err := e.client.Bytes(ctx, e.method, e.addresses[node], e.path, e.body)
		answered <- reply{node: node, body: body, err: err}
	}()
	probing, stop := context.WithCancel(ctx)
	defer stop()
	suspected := make(chan reply)
	go e.probe(probing, node, suspected)
	for {
		var r reply
		select {
		case r = <-answered:
		case r = <-suspected:
		}
		if !send(ctx, e.replies, r) || !r.suspect {
			return
		}
	}
}

// probe reports each time that a node fails to show that it can serve.
func (p *peers) probe(ctx context.Context, node int, suspected chan<- reply) {
	for sleep(ctx, probeAfter) {
		bounded, cancel := context.WithTimeout(ctx, probeTimeout)
		_, err := p.client.Bytes(bounded, http.MethodGet, p.addresses[node], p.probePath, nil)
		cancel()
		if err != nil {
			send(ctx, suspected, reply{node: node, suspect: true, err: fault.Unavailablef("%s is frozen, cut off or without a quorum", p.addresses[node])})
		}
	}
}

func sleep(ctx context.Context, d time.Duration) (awake bool) {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

func send(ctx context.Context, to chan<- reply, r reply) (sent bool) {
	select {
	case to <- r:
		return true
	case <-ctx.Done():
		return false
	}
}

// get reads a JSON answer.
func get[T any](ctx context.Context, p *peers, path string) (T, error) {
	return decode[T](p.call(ctx, http.MethodGet, path, nil))
}

// post sends JSON and reads a JSON answer.
func post[T any](ctx context.Context, p *peers, path string, request any) (result T, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return result, fault.BadInputf("the request cannot be sent: %w", err)
	}
	return decode[T](p.call(ctx, http.MethodPost, path, body))
}

func decode[T any](body []byte, failure error) (result T, err error) {
	if failure != nil {
		return result, failure
	}
	err = json.Unmarshal(body, &result)
	return result, err
}
