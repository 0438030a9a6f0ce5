package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// headStart is how long a new jury asks only at the addresses in the cluster file, since
// whoever holds revoked keys of several replicas can announce an address for each.
const headStart = time.Second

// A jury finds out from the replicas which keys are revoked, though the key of any of them may be.
//
// No single answer is believed, since a revoked key can hide its own revocation and invent those of others. The jury
// waits for a quorum of replicas, with different names, none of which lists the key of another. Sound replicas list a
// revoked key, so it is in no such quorum. Nor can it keep one from forming, since that takes only the sound ones.
type jury struct {
	id     *pki.Identity
	client *wire.Client
	// directory learns the newest layout that a quorum tells of, and listed gives the addresses in it.
	directory *config.Directory
	listed    func() []string
	// question fills in what the replica at an address says.
	question func(ctx context.Context, address string, t *testimony) (wire.Witness, error)
	quorum   func([]testimony) bool
	// fewest is how many must be able to answer, or else only the relays can help.
	fewest func() int
	// relays can fetch the replicas' signed lists, for a member that does not reach enough of them itself.
	relays      func() []string
	relayClient *wire.Client
	// answered is the coordinator that last took a link.
	answered atomic.Pointer[string]

	open  context.Context
	close context.CancelFunc
	since time.Time

	mu sync.Mutex
	// told holds the address that each key has last announced to a replica, since replicas move.
	told map[pki.Holder]string
}

// A testimony is the latest answer from one address.
type testimony struct {
	wire.Witness
	address    string
	revoked    []string
	recovering bool
	err        error
	// behind is set if it lacks a change that the member knows of. It may be of a second history.
	behind bool
	// successors are the voters of a later layout, if it tells of one that is credible.
	successors []config.Endpoint
}

func newJury(member *config.Member) *jury {
	j := &jury{
		id: member.Identity, client: wire.NewClient(member.Identity, pki.Replica), directory: member.Directory(),
		listed: member.Directory().Voters, fewest: func() int { return 0 },
		since: time.Now(), told: map[pki.Holder]string{},
	}
	j.relayClient = j.client
	j.open, j.close = context.WithCancel(context.Background())
	return j
}

// majorityJury is that of any member but a replica. It hears a majority, each of which has just read the journal.
func majorityJury(member *config.Member) *jury {
	j := newJury(member)
	j.fewest, j.relays = j.majority, j.listed
	if j.id.Role == pki.Worker {
		j.relays, j.relayClient = j.directory.Coordinators, wire.NewClient(j.id, pki.Coordinator)
	}
	j.quorum = func(heard []testimony) bool {
		return len(heard) >= j.majority() || slices.ContainsFunc(heard, func(t testimony) bool {
			return 2*t.successorsAmong(heard) > len(t.successors)
		})
	}
	j.question = func(ctx context.Context, address string, t *testimony) (witness wire.Witness, err error) {
		t.revoked, witness, err = api.AskRevokedKeys(ctx, j.client, j.id.Role, address)
		return witness, err
	}
	return j
}

// distance is the time of a hearing: a round trip to the replicas, and one from there to their quorum.
func (j *jury) distance() time.Duration { return 2 * wire.Onward(j.listed()) }

func (j *jury) voters() int   { return len(j.directory.Voters()) }
func (j *jury) majority() int { return j.voters()/2 + 1 }

// tell notes where the holder of a key says that it listens.
func (j *jury) tell(holder pki.Holder, address string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.told[holder] = address
}

// addresses lists each place to ask once.
func (j *jury) addresses() []string {
	j.mu.Lock()
	defer j.mu.Unlock()
	all := j.listed()
	for holder, address := range j.told {
		if time.Since(j.since) > headStart && !j.id.Revoked.Bars(holder) {
			all = append(all, address)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// dismiss ends the jury's work for good.
func (j *jury) dismiss() {
	j.close()
	j.hangUp()
}

func (j *jury) hangUp() {
	j.client.Close()
	j.relayClient.Close()
}

func (t testimony) successorsAmong(heard []testimony) (count int) {
	for _, other := range heard {
		if slices.Contains(config.Names(t.successors), other.Name) {
			count++
		}
	}
	return count
}

// weigh compares the layout that a testimony tells of with the member's own.
func (j *jury) weigh(t testimony) testimony {
	own := j.directory.Layout()
	if told, credible := own.Credible(j.id, t.Members); credible && !j.id.Revoked.Bars(t.Holder) {
		t.successors = j.directory.Supposing(told).Voters()
	}
	if t.err == nil && j.id.Role != pki.Replica && own.Newer(config.Announced(t.Members)) {
		t.behind = true
	}
	return t
}

func (t testimony) refuses() bool { return t.err != nil && fault.KindOf(t.err) == fault.Forbidden }
func (t testimony) failed() bool  { return t.err != nil && !t.refuses() }

// settle reports whether the answers so far are enough, and what they come to.
func (j *jury) settle(heard []testimony) (keys []string, settled bool, refusal error) {
	var lists, refusals []testimony
	for _, t := range heard {
		switch {
		case j.id.Revoked.Bars(t.Holder):
		case t.refuses():
			refusals = append(refusals, t)
		case t.err != nil || t.behind:
		case t.lists(j.id.Holder()):
			t.ShutsOut, t.err = true, wire.ErrRevoked(j.id.Name)
			refusals = append(refusals, t)
		default:
			lists = append(lists, t)
		}
	}
	if quorum := agreeing(nil, lists, j.quorum); quorum != nil {
		for _, t := range quorum {
			keys = append(keys, t.revoked...)
			j.directory.LearnMoves(config.Announced(t.Members))
		}
		if j.id.Role != pki.Replica { // That goes by its own log.
			j.directory.Learn(newestLayout(quorum))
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

func newestLayout(heard []testimony) (newest config.Layout) {
	for _, t := range heard {
		if layout := config.Announced(t.Members); layout.Newer(newest) {
			newest = layout
		}
	}
	return newest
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
	return t.Name == other.Name || t.lists(other.Holder) || other.lists(t.Holder)
}

func (t testimony) lists(holder pki.Holder) bool { return holder.FallsWith(t.revoked) }
