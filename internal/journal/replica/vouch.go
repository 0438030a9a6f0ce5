package replica

import (
	"time"

	"go.etcd.io/raft/v3"
)

// A restart that needs no listening.
//
// A replica listens because it may have forgotten a roster. If a moment ago it had done with listening, and knew of no
// later roster than it does now, it has forgotten none. Only a running peer can tell, since a disk or a folder may be
// from an image. Hence:
//
//  23. A replica stops listening if a peer has heard just that from its name, within vouchFor.
//
// The peer dates that by its own clock, as the replica echoed it. So no late message and no pause makes old news new.
// The echo also shows that the replica, having listened, was still taking calls.

const vouchFor = 10 * time.Second

// A witnessWord is what a hello says for point 23.
type witnessWord struct {
	clock uint64 // the sender's, in ticks from 1
	echo  uint64 // the addressee's last clock that came while the sender was not listening
	knows uint64 // the latest roster that the sender has heard of
	vouch uint64 // one more than the latest that the addressee ever knew of, or 0 without a recent echo
}

// witnessed is what a replica keeps of a peer's words. Only clock ends with the peer's boot.
type witnessed struct{ clock, echo, knew uint64 }

func (c *Core) witnessWordFor(p *peer) witnessWord {
	if c.started.IsZero() || c.cfg.Listen == 0 {
		return witnessWord{}
	}
	w, clock := p.witnessed, uint64(c.cfg.Now().Sub(c.started)/TickInterval)+1
	word := witnessWord{clock: clock, echo: w.clock, knows: c.knownRoster}
	if w.echo != 0 && clock-w.echo < uint64(vouchFor/TickInterval) {
		word.vouch = w.knew + 1 // After news of a later era, that is 0 too.
	}
	return word
}

// hearWitness takes each message that is for this boot.
func (c *Core) hearWitness(p *peer, word witnessWord) {
	w := &p.witnessed
	w.echo, w.knew = max(w.echo, word.echo), max(w.knew, word.knows, p.log.rosters.newest)
	if c.listening() && word.vouch != 0 && word.vouch-1 <= c.store.newestRoster().Version {
		c.listened = c.cfg.Listen
		c.endListening()
	}
	if !c.listening() && word.clock > w.clock {
		first := w.clock == 0
		w.clock = word.clock
		if first {
			c.send(p, Message{})
		}
	}
}

func (c *Core) endListening() {
	if state := c.raft.BasicStatus(); state.Lead == raft.None && state.RaftState == raft.StateFollower {
		c.timer.hurry(c.cfg.Random)
	}
}
