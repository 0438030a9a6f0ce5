package node

import (
	"context"
	"crypto/rand"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

const (
	// askAgainAfter is the pause before the replicas are asked again, while their answers settle nothing.
	askAgainAfter = 50 * time.Millisecond
	// relayAfter is the pause before each relay is asked as well.
	relayAfter = 400 * time.Millisecond
	// A worker gives its coordinator workerRelayFor, before it asks the replicas itself.
	workerRelayFor = time.Second
	// By shortcutAfter, a near replica has shaken hands.
	shortcutAfter = 25 * time.Millisecond
	// settleWithin is longer than a replica takes to say that it has no quorum.
	settleWithin = 5 * time.Second
)

// A hearing is one attempt of a jury to settle the list.
type hearing struct {
	*jury
	heard map[string]testimony // by address
	busy  map[string]bool
	news  chan testimony

	// untried holds the relays that have yet to be asked, and relaying counts those that have yet to answer.
	untried  []string
	relaying int
	relayed  chan []testimony
}

// hear returns the keys that a quorum lists. If a majority refuses the asker, that is the error.
func (j *jury) hear(ctx context.Context) ([]string, error) {
	ctx, cancel := wire.Within(ctx, settleWithin, func() time.Duration {
		return wire.Afar(slices.Concat(j.listed(), j.relays())...)
	})
	defer cancel()
	defer context.AfterFunc(j.open, cancel)()
	defer context.AfterFunc(j.id.Term(), cancel)() // A refusal of the old key says nothing of the new.
	relays := j.relays()
	h := hearing{
		jury: j, heard: map[string]testimony{}, busy: map[string]bool{}, news: make(chan testimony),
		relayed: make(chan []testimony, len(relays)),
	}
	for _, i := range mathrand.Perm(len(relays)) {
		h.untried = append(h.untried, relays[i])
	}
	if j.id.Role == pki.Worker {
		if keys, settled, err := h.throughCoordinator(ctx); settled {
			return keys, err
		}
	}
	again, relay := time.NewTicker(askAgainAfter), time.NewTicker(relayAfter)
	shortcut, began := time.NewTicker(shortcutAfter), time.Now()
	defer shortcut.Stop()
	defer again.Stop()
	defer relay.Stop()
	for h.askAll(ctx); ; {
		select {
		case <-ctx.Done():
			return nil, h.failure()
		case <-again.C:
			h.askAll(ctx)
			if j.id.Role == pki.Worker { // There may be a thousand.
				again.Reset(time.Since(began))
			}
			continue
		case <-shortcut.C:
			if h.takeShortcut(ctx) {
				shortcut.Stop()
			}
			continue
		case <-relay.C:
			if wait := relayAfter + wire.Slack(j.listed()); time.Since(began) >= wait {
				h.askRelay(ctx)
			}
			continue
		case t := <-h.news:
			h.heard[t.address], h.busy[t.address] = j.weigh(t), false
		case statements := <-h.relayed:
			h.take(statements)
		}
		if keys, settled, err := j.settle(slices.Collect(maps.Values(h.heard))); settled {
			return keys, err
		}
		if h.relaying == 0 && h.tooFewAnswer() && !h.askRelay(ctx) {
			return nil, h.failure()
		}
	}
}

// throughCoordinator is a worker's first try, which costs it one handshake and the replicas next to nothing.
func (h *hearing) throughCoordinator(ctx context.Context) (keys []string, settled bool, refusal error) {
	if own := h.answered.Load(); own != nil {
		h.untried = slices.Insert(slices.DeleteFunc(h.untried, func(r string) bool { return r == *own }), 0, *own)
	}
	if !h.askRelay(ctx) {
		return nil, false, nil
	}
	select {
	case statements := <-h.relayed:
		h.take(statements)
	case <-time.After(workerRelayFor + wire.Slack(h.listed())):
	case <-ctx.Done():
	}
	return h.settle(slices.Collect(maps.Values(h.heard)))
}

// take counts what a relay has brought.
func (h *hearing) take(statements []testimony) {
	h.relaying--
	for _, t := range statements {
		h.heard[t.address] = h.weigh(t)
	}
}

// addresses adds those of the later voters that have been told of, and for a worker those of moved ones.
func (h *hearing) addresses() []string {
	all := h.jury.addresses()
	for _, t := range h.heard {
		all = append(all, config.Addresses(t.successors)...)
		all = append(all, h.movedTo(t)...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// movedTo returns where a replica says that the voters are whose listed addresses have failed. Other members have a
// replica relay for them, which a worker may not. A replica that answers where it is listed is never passed over.
func (h *hearing) movedTo(t testimony) (addresses []string) {
	if h.id.Role != pki.Worker || h.id.Revoked.Bars(t.Holder) {
		return nil
	}
	told := config.Announced(t.Members)
	for _, voter := range h.directory.Layout().Voters() {
		there, listed := told.Find(voter.Name)
		if listed && there.Moves > voter.Moves && h.heard[voter.Address].failed() {
			addresses = append(addresses, there.Address)
		}
	}
	return addresses
}

func (h *hearing) askAll(ctx context.Context) {
	for _, address := range h.addresses() {
		if h.busy[address] {
			continue
		}
		h.busy[address] = true
		go func() {
			t := testimony{address: address}
			t.Witness, t.err = h.question(ctx, address, &t)
			select {
			case h.news <- t:
			case <-ctx.Done():
			}
		}()
	}
}

// takeShortcut asks a relay that has shaken hands while most replicas have not. Its connections to those are open
// already, which saves a new process two round trips. It reports whether that question is settled.
func (h *hearing) takeShortcut(ctx context.Context) bool {
	met := slices.DeleteFunc(h.listed(), func(address string) bool { return wire.DistanceTo(address).Heard.IsZero() })
	if h.id.Role.IsNode() || len(met) >= h.majority() {
		return true
	}
	for i, relay := range h.untried {
		if slices.Contains(met, relay) {
			h.untried[0], h.untried[i] = relay, h.untried[0]
			return h.askRelay(ctx)
		}
	}
	return false
}

// askRelay has the next relay fetch the replicas' signed lists, and reports whether one was left.
func (h *hearing) askRelay(ctx context.Context) bool {
	if len(h.untried) == 0 {
		return false
	}
	relay, nonce := h.untried[0], rand.Text()
	h.untried = h.untried[1:]
	h.relaying++
	go func() {
		// A relay that fails brings nothing. The replicas' own failures say more.
		signed, due, _ := api.AskStatements(ctx, h.relayClient, h.id.Role, relay, nonce)
		var statements []testimony
		const most = config.MaxReplicas * (config.MaxReplicas + 1) // A coordinator passes on what each has gathered.
		for _, statement := range signed[:min(len(signed), most)] {
			s, witness, err := api.ReadStatement(h.id, statement, due)
			if err == nil && (h.id.Role != pki.Replica || witness.Name != h.id.Name) {
				statements = append(statements,
					testimony{Witness: witness, address: witness.Key, revoked: s.Keys, recovering: s.Recovering})
			}
		}
		h.relayed <- statements
	}()
	return true
}

func (h *hearing) tooFewAnswer() bool {
	hopes := slices.DeleteFunc(h.addresses(), func(address string) bool { return h.heard[address].failed() })
	unheard := func(address string) bool { return h.heard[address].address == "" }
	if h.id.Role == pki.Worker && slices.ContainsFunc(hopes, unheard) { // That one may tell where the others have gone.
		return false
	}
	fewest := h.fewest()
	for _, t := range h.heard {
		if t.successors != nil {
			fewest = min(fewest, len(t.successors)/2+1)
		}
	}
	return len(hopes) < fewest
}

func (h *hearing) failure() error {
	const problem = "no majority of the journal's %d replicas agrees on who is revoked"
	for _, address := range h.addresses() {
		if err := h.heard[address].err; err != nil {
			return fault.Unavailablef(problem+": %w", h.voters(), err)
		}
	}
	return fault.Unavailablef(problem, h.voters())
}
