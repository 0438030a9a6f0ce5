package replica

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/journal/replica/disk"
)

// Replicas that have applied the same entries should hold the same blobs. But a file, or a peer's checkpoint,
// may have come from a release that lost some and kept others too long. So those blobs are in doubt
// until the log brings them again, or they are needed and every peer has said that it holds them too.
// One that is not needed stays in doubt, because a peer may yet drop it.
//
//   - No write relies on a blob in doubt: Node.Vouch first puts it into the log.
//   - One that a peer lacks is put into the log if the machine needs it, and is dropped otherwise.
//   - Peers are asked to put into the log what the machine needs and this replica lacks.

const (
	// surveyTicks is the gap between two looks at what the machine needs, unless something is amiss.
	surveyTicks = 600 * greetingTicks
	// askAgainTicks is the gap between two queries about a blob that stays in doubt.
	askAgainTicks = 10 * greetingTicks
	// hashesPerQuery bounds each list in a stockQuery.
	hashesPerQuery = 16 << 10
	// resentBytes bounds the blobs that are on their way into the log to mend some replica.
	resentBytes = 4 << 20
)

// Needs lists the blobs that a machine's state names. It may be called from any goroutine.
// It reads those that name others through blob, and lists one that gives ErrNoBlob all the same.
type Needs func(blob func(hash [32]byte) ([]byte, error)) ([][32]byte, error)

// A stockQuery asks a peer about blobs, once it has applied as much as the sender.
type stockQuery struct {
	Applied uint64
	Doubted [][32]byte // Does it hold these?
	Wanted  [][32]byte // It is to put these into the log.
}

// A stockAnswer answers a stockQuery.
type stockAnswer struct {
	Asked, Applied uint64 // what the query's sender and the peer had applied
	Held, Lacked   [][32]byte
}

// A stockTalk holds one of the two.
type stockTalk struct {
	Query  *stockQuery
	Answer *stockAnswer
}

// mending is how far a replica has got with checking its blobs.
type mending struct {
	since     uint64 // the entry at which the doubts arose
	surveyDue int
	surveying bool
	needed    map[[32]byte]bool // as of the last survey, and nil before the first
	wanted    [][32]byte
	// lacked has the doubted blobs that a peer lacks, and the entry that it had applied when it said so.
	lacked map[[32]byte]uint64
	// resending has the size of each blob that is on its way into the log.
	resending map[[32]byte]int
}

func (c *Core) mends() bool { return c.cfg.Needs != nil && !c.alone() }

// doubtBlobs follows a start, and the installation of a checkpoint.
func (c *Core) doubtBlobs() {
	if c.mends() {
		c.stopOn(c.store.blobs.doubtAll())
		c.mending = mending{since: c.applied, lacked: map[[32]byte]uint64{}, resending: map[[32]byte]int{}}
	}
}

func (c *Core) tickMending() {
	if !c.mends() || !c.caughtUp {
		return
	}
	if c.ticks%askAgainTicks == 0 {
		c.store.blobs.unconfirm(c.mending.needed)
	}
	if m := &c.mending; !m.surveying && c.ticks >= m.surveyDue {
		c.survey()
	} else if m.needed != nil && c.ticks%greetingTicks == 0 {
		c.queryStock()
	}
}

// survey compares the blobs that the machine needs with those that are here.
func (c *Core) survey() {
	c.mending.surveying = true
	began, since := c.applied, c.mending.since
	c.aside(func() func() {
		needed, missing, err := c.store.blobs.survey(c.cfg.Needs)
		return func() {
			m := &c.mending
			if m.since != since {
				return
			}
			m.surveying, m.surveyDue = false, c.ticks+surveyTicks
			if err != nil {
				c.cfg.Log.Error("cannot tell which blobs the journal needs", "error", err)
				c.stopOnDamage(err)
				return
			}
			if len(missing) > 0 && len(m.wanted) == 0 {
				c.cfg.Log.Warn("the replica lacks blobs, and asks the others for them", "blobs", len(missing))
			}
			m.needed, m.wanted = needed, missing
			c.settleLacked(began)
			if len(m.wanted)+len(m.lacked) > 0 {
				m.surveyDue = c.ticks + greetingTicks
			}
			c.queryStock()
		}
	})
}

// settleLacked deals with the doubted blobs that a peer lacks, by what was needed at some entry or later.
func (c *Core) settleLacked(at uint64) {
	m := &c.mending
	for _, hash := range sortedHashes(m.lacked) {
		switch {
		case !c.store.blobs.inDoubt(hash):
			delete(m.lacked, hash)
		case m.lacked[hash] > at: // An entry that is yet to be applied here may explain it.
		case m.needed[hash]:
			c.resend(hash)
		case len(m.wanted) == 0: // Or else one of those may name it.
			c.store.blobs.drop(hash)
			c.store.freed = true
			delete(m.lacked, hash)
		}
	}
}

// unneeded picks the deletions of the blobs that a checkpoint came without, but not of what may be the last copy of a
// needed one. Those that it leaves, as after a crash, are in doubt. It may run aside.
func (c *Core) unneeded(deletions []disk.Record) ([]disk.Record, error) {
	if len(deletions) == 0 || !c.mends() {
		return nil, nil
	}
	needed, missing, err := c.store.blobs.survey(c.cfg.Needs)
	if errors.Is(err, disk.ErrDamaged) {
		return nil, err
	}
	keep := func(r disk.Record) bool { return err != nil || len(missing) > 0 || needed[hashIn(r.Key)] }
	return slices.DeleteFunc(slices.Clone(deletions), keep), nil
}

func sortedHashes[V any](set map[[32]byte]V) [][32]byte {
	return slices.SortedFunc(maps.Keys(set), func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) })
}

// resend puts a blob into the log if it is here, unless enough are on their way.
func (c *Core) resend(hash [32]byte) {
	resending, total := c.mending.resending, 0
	for _, size := range resending {
		total += size
	}
	if _, already := resending[hash]; already || total >= resentBytes || len(resending) >= inboxSize {
		return
	}
	blob, err := c.Blob(hash)
	if err != nil {
		c.stopOnDamage(err)
		return
	}
	resending[hash] = len(blob)
	// After a failure, the next survey tries again.
	c.propose(blobEntry, blob, func(any, error) { delete(resending, hash) })
}

func (c *Core) stopOnDamage(err error) {
	if errors.Is(err, disk.ErrDamaged) {
		c.stopOn(err)
	}
}

func (c *Core) queryStock() {
	wanted := c.mending.wanted[:min(len(c.mending.wanted), hashesPerQuery)]
	for place, p := range c.peers {
		if c.ticks-p.heard > 2*greetingTicks {
			continue
		}
		doubted := slices.DeleteFunc(c.store.blobs.unconfirmed(place), func(hash [32]byte) bool {
			_, known := c.mending.lacked[hash]
			return known
		})
		if len(doubted)+len(wanted) > 0 {
			q := &stockQuery{Applied: c.applied, Doubted: doubted[:min(len(doubted), hashesPerQuery)], Wanted: wanted}
			c.sendStockTalk(p, stockTalk{Query: q})
		}
	}
}

func (c *Core) sendStockTalk(p *peer, talk stockTalk) {
	var data bytes.Buffer
	c.stopOn(gob.NewEncoder(&data).Encode(talk))
	c.send(p, Message{Stock: data.Bytes(), bulk: true})
}

func (c *Core) receiveStockTalk(p *peer, data []byte) error {
	var talk stockTalk
	err := gob.NewDecoder(bytes.NewReader(data)).Decode(&talk)
	switch {
	case err != nil:
		return fmt.Errorf("message from %s: %w", p.name, err)
	case talk.Query != nil:
		p.query = talk.Query // It waits for a tick at which this replica has applied enough.
	case talk.Answer != nil:
		c.receiveStock(p, talk.Answer)
	}
	return nil
}

func (c *Core) answerStockQueries() {
	for _, p := range c.peers {
		q := p.query
		if q == nil || !c.mends() || !c.caughtUp || c.applied < q.Applied {
			continue
		}
		p.query = nil
		c.aside(func() func() {
			held, err := c.store.blobs.list()
			return func() {
				c.stopOn(err)
				if err == nil {
					c.answerStockQuery(p, q, held)
				}
			}
		})
	}
}

func (c *Core) answerStockQuery(p *peer, q *stockQuery, held map[[32]byte]bool) {
	stock := &stockAnswer{Asked: q.Applied, Applied: c.applied}
	for _, hash := range q.Doubted {
		if held[hash] {
			stock.Held = append(stock.Held, hash)
		} else {
			stock.Lacked = append(stock.Lacked, hash)
		}
	}
	c.sendStockTalk(p, stockTalk{Answer: stock})
	for _, hash := range q.Wanted {
		if held[hash] {
			c.resend(hash)
		}
	}
}

func (c *Core) receiveStock(p *peer, stock *stockAnswer) {
	m, place := &c.mending, slices.Index(c.peers, p)
	if !c.mends() || stock.Asked < m.since || place < 0 {
		return
	}
	c.store.blobs.confirm(stock.Held, place, len(c.peers), m.needed)
	for _, hash := range stock.Lacked {
		m.lacked[hash], m.surveyDue = stock.Applied, c.ticks
	}
}
