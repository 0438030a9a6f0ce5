package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/tape"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/rfc5011"
)

// Save appends the resolver's state and then its account's, in about a tenth of their size in memory.
// The bytes are for this process only.
func (r *Resolver) Save(data []byte) []byte {
	t := tape.Recorder(data)
	r.exchange(&t)
	return t.Bytes()
}

// Restore is like Start, but puts the resolver where Save left it. Its surroundings may lack the account, but have no History.
func (r *Resolver) Restore(env *Surroundings, key draw.Key, b *population.Behaviour, saved []byte) {
	r.identify(env, key, b)
	r.seed()
	t := tape.Player(saved)
	r.exchange(&t)
}

// exchange names every field that changes as a resolver runs.
func (r *Resolver) exchange(t *tape.Tape) {
	for kind := range r.askers {
		r.askers[kind].exchange(t)
	}
	r.life.exchange(t, &r.store)
	r.cache.exchange(t)
	r.store.Exchange(t)
	tape.Numbers(t, &r.home, &r.detour)
	tape.Numbers(t, &r.failure, &r.blame.untrusted)
	tape.Numbers(t, &r.blame.forgotten, &r.blame.missed)
	if r.env.Account != nil {
		r.env.Account.exchange(t)
	}
}

func (a *asker) exchange(t *tape.Tape) {
	tape.Numbers(t, &a.due)
	tape.Numbers(t, &a.began, &a.calm, &a.untilLoss)
	tape.Numbers(t, &a.losses)
	tape.Numbers(t, &a.kind)
	if t.Flags(&a.active, &a.overTCP, &a.background, &a.learned); a.active {
		tape.Numbers(t, &a.reached)
		tape.Numbers(t, &a.try, &a.timeouts)
		tape.Numbers(t, &a.trouble)
	}
}

func (l *life) exchange(t *tape.Tape, seeded *rfc5011.Store) {
	tape.Numbers(t, &l.due)
	tape.Numbers(t, &l.zoneChange, &l.planned, &l.upheaval, &l.crashAt)
	tape.Numbers(t, &l.restart, &l.outage, &l.install)
	tape.Numbers(t, &l.image)
	tape.Numbers(t, &l.starts)
	frozen := l.frozen != nil
	if t.Flags(&l.on, &l.crashed, &l.stranded, &l.unreadable, &frozen); frozen {
		if l.frozen == nil {
			l.frozen = new(*seeded)
		}
		l.frozen.Exchange(t)
	}
}

func (c *cache) exchange(t *tape.Tape) {
	tape.Numbers(t, &c.set, &c.seen)
	tape.Numbers(t, &c.trouble)
	tape.Numbers(t, &c.since, &c.expires, &c.oldDataUntil, &c.newDataFrom, &c.probeRetry, &c.inheritedExpiry, &c.inheritedAt)
	t.Flags(&c.filled)
}

func (c *Account) exchange(t *tape.Tape) {
	tape.Length(t, &c.Records)
	for i := range c.Records {
		c.Records[i].exchange(t)
	}
	tape.Length(t, &c.Failures)
	for i := range c.Failures {
		tape.Numbers(t, &c.Failures[i].From, &c.Failures[i].To)
		tape.Numbers(t, &c.Failures[i].Cause)
	}
	c.current.exchange(t)
	tape.Numbers(t, &c.phaseEnd, &c.since)
	tape.Numbers(t, &c.failure)
	t.Flags(&c.on)
}

func (e *Ending) exchange(t *tape.Tape) {
	tape.Numbers(t, &e.Verdict)
	tape.Numbers(t, &e.Cause, &e.Risk)
	tape.Numbers(t, &e.Trusts)
	tape.Numbers(t, &e.FirstFailure, &e.SecondsFailing)
	t.Flags(&e.FailingAtEnd, &e.NewlyFailing, &e.UsedTCP, &e.serving)
}
