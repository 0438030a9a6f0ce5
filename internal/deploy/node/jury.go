package node

import (
	"context"
	"maps"
	"slices"
	"sync"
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
	// settleWithin is longer than a replica takes to say that it has no quorum.
	settleWithin = 5 * time.Second
	// headStart is how long a new jury asks only at the addresses in the cluster file, since
	// whoever holds revoked keys of several replicas can tell of an address for each.
	headStart = time.Second
)

// A jury finds out from the replicas which keys are revoked, though the key of any of them may be.
//
// No single answer is believed, since a revoked key can hide its own revocation and invent those of others. The jury
// waits for a quorum of replicas, with different names, none of which lists the key of another. Sound replicas list a
// revoked key, so it is in no such quorum. Nor can it keep one from forming, since that takes only the sound ones.
type jury struct {
	id     *pki.Identity
	client *wire.Client
	// listed holds the addresses in the cluster file.
	listed []string
	// question fills in what the replica at an address says.
	question func(ctx context.Context, address string, t *testimony) (wire.Witness, error)
	quorum   func([]testimony) bool
	// replicas counts them all. Once fewer than fewest can answer, the jury gives up at once.
	replicas, fewest int

	open  context.Context
	close context.CancelFunc
	since time.Time

	mu sync.Mutex
	// told holds the addresses that each key has last told of, since replicas move.
	told map[string][]string
}

// A testimony is the latest answer from one address.
type testimony struct {
	wire.Witness
	address    string
	revoked    []string
	recovering bool
	err        error
}

func newJury(member *config.Member) *jury {
	j := &jury{
		id: member.Identity, client: wire.NewClient(member.Identity, pki.Replica), replicas: len(member.Replicas),
		listed: config.Addresses(member.Replicas), since: time.Now(), told: map[string][]string{},
	}
	j.open, j.close = context.WithCancel(context.Background())
	return j
}

// majorityJury is that of any member but a replica. It hears a majority, each of which has just read the journal.
func majorityJury(member *config.Member) *jury {
	j := newJury(member)
	j.fewest = j.majority()
	j.quorum = func(heard []testimony) bool { return len(heard) >= j.majority() }
	j.question = func(ctx context.Context, address string, t *testimony) (witness wire.Witness, err error) {
		t.revoked, witness, err = api.AskRevokedKeys(ctx, j.client, j.id.Role, address)
		j.tell(witness.Key, witness.Peers)
		return witness, err
	}
	return j
}

func (j *jury) majority() int { return j.replicas/2 + 1 }

// tell notes where the holder of a key says that replicas listen.
func (j *jury) tell(key string, addresses []string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.told[key] = addresses[:min(len(addresses), j.replicas)]
}

// addresses lists each place to ask once.
func (j *jury) addresses() []string {
	j.mu.Lock()
	defer j.mu.Unlock()
	all := slices.Clone(j.listed)
	for key, addresses := range j.told {
		if time.Since(j.since) > headStart && !j.id.Revoked.Has(key) {
			all = append(all, addresses...)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// dismiss ends the jury's work for good.
func (j *jury) dismiss() {
	j.close()
	j.client.Close()
}

// hear returns the keys that a quorum lists. If a majority refuses the asker, that is the error.
func (j *jury) hear(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, settleWithin)
	defer cancel()
	defer context.AfterFunc(j.open, cancel)()
	news, heard := make(chan testimony), map[string]testimony{}
	busy := map[string]bool{}
	askAll := func() {
		for _, address := range j.addresses() {
			if !busy[address] {
				busy[address] = true
				go j.ask(ctx, address, news)
			}
		}
	}
	again := time.NewTicker(askAgainAfter)
	defer again.Stop()
	askAll()
	failure := fault.Unavailablef("no majority of the journal's replicas agrees on who is revoked")
	for {
		select {
		case <-ctx.Done():
			return nil, failure
		case <-again.C:
			askAll()
		case t := <-news:
			heard[t.address], busy[t.address] = t, false
			if keys, settled, err := j.settle(slices.Collect(maps.Values(heard))); settled {
				return keys, err
			}
			if t.failed() {
				failure = fault.Unavailablef("no majority of the journal's replicas says who is revoked: %w", t.err)
			}
			if j.hopeless(heard) {
				return nil, failure
			}
		}
	}
}

func (j *jury) ask(ctx context.Context, address string, news chan<- testimony) {
	t := testimony{address: address}
	t.Witness, t.err = j.question(ctx, address, &t)
	select {
	case news <- t:
	case <-ctx.Done():
	}
}

func (t testimony) refuses() bool { return t.err != nil && fault.KindOf(t.err) == fault.Forbidden }
func (t testimony) failed() bool  { return t.err != nil && !t.refuses() }

func (j *jury) hopeless(heard map[string]testimony) bool {
	hopes := slices.DeleteFunc(j.addresses(), func(address string) bool { return heard[address].failed() })
	return len(hopes) < j.fewest
}

// settle reports whether the answers so far are enough, and what they come to.
func (j *jury) settle(heard []testimony) (keys []string, settled bool, refusal error) {
	var lists, refusals []testimony
	for _, t := range heard {
		switch {
		case j.id.Revoked.Has(t.Key):
		case t.refuses():
			refusals = append(refusals, t)
		case t.err == nil && !slices.Contains(t.revoked, j.id.KeyID()):
			lists = append(lists, t)
		}
	}
	if quorum := agreeing(nil, lists, j.quorum); quorum != nil {
		for _, t := range quorum {
			keys = append(keys, t.revoked...)
		}
		return keys, true, nil
	}
	majority := agreeing(nil, refusals, func(some []testimony) bool { return len(some) >= j.majority() })
	if majority == nil {
		return nil, false, nil
	}
	if !slices.ContainsFunc(majority, func(t testimony) bool { return !t.ShutsOut }) {
		j.id.Revoked.Add(j.id.KeyID())
	}
	return nil, true, majority[0].err
}

// agreeing adds some of the rest to the chosen, so that they are enough and all agree. It returns nil if it cannot.
func agreeing(chosen, rest []testimony, enough func([]testimony) bool) []testimony {
	if len(chosen) > 0 && enough(chosen) {
		return chosen
	}
	for i, next := range rest {
		if slices.ContainsFunc(chosen, next.contradicts) {
			continue
		}
		if found := agreeing(append(slices.Clip(chosen), next), rest[i+1:], enough); found != nil {
			return found
		}
	}
	return nil
}

func (t testimony) contradicts(other testimony) bool {
	return t.Name == other.Name || slices.Contains(t.revoked, other.Key) || slices.Contains(other.revoked, t.Key)
}
