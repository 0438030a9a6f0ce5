package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/transport/wire"
)

const (
	// A call that has had no answer for probeAfter is joined by a probe of the same node.
	// If that takes longer than probeTimeout and its probeSlack, the call is also sent to the next node.
	probeAfter   = 300 * time.Millisecond
	probeTimeout = 400 * time.Millisecond
	// A node that failed is left alone for this long.
	retryAfter = 50 * time.Millisecond
	// A call without a deadline is given up when no node has been working on it for this long.
	giveUpAfter = 30 * time.Second
	// A node that has dropped a call this often while it passed its probes no longer counts as working on it.
	// That leaves room for its restarts, which look the same behind a supervisor that holds its port.
	mostDrops = 10
)

// peers calls whichever of several equal nodes answers. Every call must be safe to repeat.
//
// A node that is frozen or cut off looks like one that is busy with a large request.
// Sending every slow call twice would double the work on just the largest ones,
// so a probe tells the two apart: only a node that fails it is passed over.
// On a slow link the probe waits behind large bodies, so it also passes if one of those has moved meanwhile.
type peers struct {
	client *wire.Client
	// addresses lists the nodes as they are now.
	addresses func() []string
	// what names the nodes in messages.
	what string
	// probePath is answered at once by a node that can serve.
	probePath string
	// relayed is set if a replica makes the calls for its client, so that a refusal need not be the client's: see sort.
	relayed bool
	// patience is how long a call without a deadline waits for the first sign that a node is working on it.
	patience time.Duration
	// inOrder has every call begin with the first node, near or far, so that all callers meet the same one.
	inOrder bool
	// preferred indexes the node that is asked first.
	preferred atomic.Int64
	// begun is set by the first call, and failed is when a node was last passed over.
	begun  atomic.Bool
	failed atomic.Pointer[time.Time]
}

func newPeers(client *wire.Client, addresses []string, what, probePath string) *peers {
	p := &peers{client: client, what: what, probePath: probePath, patience: giveUpAfter}
	p.addresses = func() []string { return addresses }
	p.preferred.Store(rand.Int64N(int64(max(len(addresses), 1)))) // Readers spread over the nodes.
	return p
}

// favourite returns the address of the node that is asked first, and what turns to the next.
func (p *peers) favourite() (address string, passOver func()) {
	addresses, node := p.addresses(), p.preferred.Load()
	return addresses[int(node)%len(addresses)], func() {
		p.preferred.Store((node + 1) % int64(len(addresses)))
		p.failed.Store(new(time.Now()))
	}
}

// News is a node's answer to a call, or the outcome of a probe while the call is still with it.
type news struct {
	node  int
	probe bool
	body  []byte
	err   error
}

// An exchange is one call on its way to one or more nodes.
type exchange struct {
	*peers
	method, path string
	body         []byte
	news         chan news
	nodes        []nodeView
	// newest is the node that was sent the call last.
	newest int
}

// A nodeView is what an exchange knows of one node.
type nodeView struct {
	address string
	// busy is set while the node has the call, and failed once it has had it in vain.
	busy, failed, refused bool
	// tried is set once the node has failed the call or a probe.
	tried bool
	// working is when the node last passed a probe, unless it then said that it cannot answer.
	working time.Time
	// attending is set once the node has passed a probe with the call in hand, and drops counts how often it then
	// gave no whole answer.
	attending bool
	drops     int
}

// call returns the first answer that is not "unavailable".
func (p *peers) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	e := exchange{peers: p, method: method, path: path, body: body, news: make(chan news)}
	addresses := p.addresses()
	e.meetNodes()
	if len(addresses) == 0 {
		return nil, fault.Unavailablef("the cluster has no %s", p.what)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e.sendFrom(ctx, p.first(ctx, addresses))
	return e.await(ctx)
}

// meetNodes adds the nodes that the exchange does not know, since some may join while it lasts.
func (e *exchange) meetNodes() {
	for _, address := range e.addresses() {
		if !slices.ContainsFunc(e.nodes, func(node nodeView) bool { return node.address == address }) {
			e.nodes = append(e.nodes, nodeView{address: address})
		}
	}
}

func (e *exchange) await(ctx context.Context) ([]byte, error) {
	const fix = "see which nodes are up with `rollcall status`"
	_, bounded := ctx.Deadline()
	began := time.Now()
	failure := fault.Unavailablef("the cluster did not finish in time").WithFix(fix)
	for {
		var n news
		select {
		case n = <-e.news:
		case <-ctx.Done():
			if errors.Is(errors.Join(ctx.Err(), context.Cause(ctx)), context.DeadlineExceeded) {
				e.preferred.Store(int64((e.newest + 1) % len(e.nodes)))
				e.failed.Store(new(time.Now()))
			}
			return nil, failure
		}
		bearing, err := e.sort(n.err)
		switch {
		case n.probe && n.err == nil:
			e.nodes[n.node].working, e.nodes[n.node].attending = time.Now(), true
		case !n.probe && e.final(n.node, bearing):
			e.preferred.Store(int64(max(slices.Index(e.addresses(), e.nodes[n.node].address), 0)))
			return n.body, err
		default:
			failure = fault.Unavailablef("no %s could answer: %w", e.what, n.err).WithFix(fix)
			e.meetNodes()
			e.passOver(ctx, n)
			if !bounded && time.Since(began) > e.patience && e.hopeless() {
				return nil, failure
			}
		}
	}
}

// A bearing is what a node's answer means for a call.
type bearing int

const (
	// settles is an answer that any node would give.
	settles bearing = iota
	// mayBeItsOwn is a refusal that may only mean that the node is of another release. It settles once all agree.
	mayBeItsOwn
	// saysNothing is that of a node which cannot answer.
	saysNothing
)

// sort returns the bearing of a node's answer, and the error that the caller is to get for it.
func (p *peers) sort(err error) (bearing, error) {
	switch kind := fault.KindOf(err); {
	case kind == fault.Unavailable && !journal.CannotTell(err):
		return saysNothing, err
	case !p.relayed:
	case kind == fault.Forbidden: // This replica's own certificate is refused, so the client must ask another.
		return settles, fault.Unavailablef("a %s refused this replica: %s", p.what, err.Error())
	case kind == fault.Refused, kind == fault.BadInput, kind == fault.NotFound:
		return mayBeItsOwn, err
	}
	return settles, err
}

// final reports whether a node's answer is the call's.
func (e *exchange) final(node int, b bearing) bool {
	e.nodes[node].refused = e.nodes[node].refused || b == mayBeItsOwn
	open := func(other nodeView) bool { return !other.refused }
	return b == settles || b == mayBeItsOwn && !slices.ContainsFunc(e.nodes, open)
}

// passOver notes a node's failure, and turns to the next if that node was the latest hope.
func (e *exchange) passOver(ctx context.Context, n news) {
	node := &e.nodes[n.node]
	node.tried = true
	e.failed.Store(new(time.Now()))
	if !n.probe {
		node.busy, node.failed = false, true
		if !errors.Is(n.err, wire.ErrUnreachable) {
			node.working = time.Time{}
		} else if node.attending {
			node.drops++
		}
		node.attending = false
	}
	if n.node == e.newest {
		e.sendFrom(ctx, n.node+1)
	}
}

// hopeless reports whether every node has had its chance, and none has been at work lately.
func (e *exchange) hopeless() bool {
	return !slices.ContainsFunc(e.nodes, func(node nodeView) bool {
		return !node.tried || node.drops < mostDrops && time.Since(node.working) < giveUpAfter
	})
}

// sendFrom sends the call to the first node, from this one on, that does not have it.
func (e *exchange) sendFrom(ctx context.Context, first int) {
	for i := range e.nodes {
		if node := (first + i) % len(e.nodes); !e.nodes[node].busy {
			e.nodes[node].busy, e.newest = true, node
			go e.attempt(ctx, node, e.nodes[node].address, e.nodes[node].failed)
			return
		}
	}
	// Every node has it. The next one's failure moves the search on.
	e.newest = first % len(e.nodes)
}

func (e *exchange) attempt(ctx context.Context, node int, address string, again bool) {
	if again && !parallel.Sleep(ctx, retryAfter) {
		return
	}
	probing, stop := context.WithCancel(ctx)
	go e.probe(probing, address, func(err error) { e.tell(probing, news{node: node, probe: true, err: err}) })
	body, err := e.client.Bytes(ctx, e.method, address, e.path, e.body)
	stop()
	e.tell(ctx, news{node: node, body: body, err: err})
}

// probe tells the outcome of each until ctx ends.
func (p *peers) probe(ctx context.Context, address string, tell func(error)) {
	for rested := time.Now(); parallel.Sleep(ctx, probeAfter); rested = time.Now() {
		began := time.Now()
		bounded, cancel := wire.Within(wire.WithoutSession(ctx), probeTimeout,
			func() time.Duration { return probeSlack(address) })
		_, err := p.client.Bytes(bounded, http.MethodGet, address, p.probePath, nil)
		cancel()
		if p.client.FlowedSince(address, rested) {
			parallel.Advance(ctx)
		}
		if p.client.FlowedSince(address, began) {
			err = nil
		} else if err != nil {
			err = fmt.Errorf("%s is frozen, cut off or without a quorum", address)
		}
		if ctx.Err() == nil {
			tell(err)
		}
	}
}

func (e *exchange) tell(ctx context.Context, n news) {
	select {
	case e.news <- n:
	case <-ctx.Done():
	}
}

func getBlobs(ctx context.Context, p *peers, path string) ([][]byte, error) {
	joined, err := p.call(ctx, http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	return splitBlobs(joined)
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
