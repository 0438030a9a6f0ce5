package simulation

import (
	"context"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/lead"
	"halvard.example/rollcall/internal/journal"
)

// coordinator carries out what a lead.Machine and a dispatch.Pool decide.
type coordinator struct {
	client
	lead     *lead.Machine
	pool     *dispatch.Pool[result]
	sessions map[dispatch.MemberID]*session
	rounds   map[dispatch.RoundID]*round
	// remembers is set once it has seen the journal, and outlasts a crash.
	remembers bool
}

// round is open in the pool, either for a run that this coordinator leads or on behalf of another.
type round struct {
	task     task
	priority dispatch.Priority
	run      string
	relayed  sessionTicket
	done     func(result, error)
	// parts holds those that came ahead of the round's end. A leader adds up these, and a relay those at the end.
	parts []result
}

func newCoordinator(cl *cluster, name string) *coordinator {
	c := &coordinator{client: client{cluster: cl}}
	c.process = cl.newProcess(name, c.open)
	return c
}

func (c *coordinator) open() {
	c.lead, c.pool = lead.New(c.name, modelVersion, len(c.cluster.coordinators)-1), dispatch.NewPool[result]()
	c.sessions, c.rounds = map[dispatch.MemberID]*session{}, map[dispatch.RoundID]*round{}
	c.place = c.random.IntN(len(c.cluster.replicas))
	c.every(dispatch.TickEvery, func() {
		c.pool.Tick()
		c.lead.Tick(c.pool.Threads(false))
		c.act()
	})
	for _, peer := range c.cluster.coordinators {
		if peer != c {
			c.dial(peer)
		}
	}
	c.watch()
}

func (c *coordinator) dial(peer *coordinator) {
	lost := func(s *session) {
		c.abandon(func(r *round) bool { return r.relayed.session == s })
		c.dial(peer)
	}
	if !join(c.process, c, peer, lost) {
		c.after(redialAfter, func() { c.dial(peer) })
	}
}

func (c *coordinator) watch() {
	c.changes(c.lead.Version(), func(changes journal.Changes, err error) {
		if err == nil {
			c.remembers = true
			c.lead.See(changes)
			c.act()
		}
		c.watch()
	})
}

// act carries out decisions until no more follow.
func (c *coordinator) act() {
	for busy := true; busy; {
		led := c.actOnLead(c.lead.Actions())
		busy = c.actOnPool(c.pool.Actions()) || led
	}
}

// actOnLead reports whether any action may have led to further decisions, and so does actOnPool.
func (c *coordinator) actOnLead(actions lead.Actions) bool {
	for _, name := range slices.Concat(actions.Abandon, actions.Displace) {
		c.abandon(func(r *round) bool { return r.run == name })
		c.lead.Computed(name, nil, context.Canceled)
	}
	for _, run := range actions.Compute {
		c.rehearse(run, task{run.Inputs, make(result, len(run.Phases))}, rounds)
	}
	for _, claim := range actions.Claim {
		c.record(journal.Command{Run: claim.Run, Claim: &claim})
	}
	for _, sealing := range actions.Seal {
		offer, err := sealing.Pack()
		if err != nil {
			c.violate("%s cannot pack its seals: %v", c.name, err)
		}
		c.record(journal.Command{Run: sealing.Run, Sealing: offer})
	}
	for _, halt := range actions.Halt {
		c.record(journal.Command{Run: halt.Run, Halt: &halt})
	}
	for _, alarm := range actions.Alarm {
		c.violate("promise 2: %s raised an alarm for %s: %s", c.name, alarm.Run, alarm.Reason)
	}
	return len(actions.Abandon)+len(actions.Displace) > 0
}

func (c *coordinator) record(command journal.Command) {
	command.Actor = c.name
	c.write(command, func(run journal.Run, err error) {
		c.lead.Written(command.Run, run, err)
		c.act()
	})
}

func (c *coordinator) rehearse(run lead.Computation, t task, roundsLeft int) {
	if roundsLeft == 0 {
		var seals []journal.Seal
		for i, phase := range outline(run.Inputs).Phases {
			seals = append(seals, journal.Seal{Phase: i, Key: phase.Key, Report: t.before[i].report(phase.Step)})
		}
		c.lead.Computed(run.Name, seals, nil)
		return
	}
	shards := dispatch.Range{To: shardCount(run.Inputs)}
	id := c.pool.Start(dispatch.Round{Task: t.key(), Shards: shards, Priority: run.Priority})
	c.rounds[id] = &round{task: t, priority: run.Priority, run: run.Name, done: func(sum result, err error) {
		if err != nil {
			c.lead.Computed(run.Name, nil, err)
		} else {
			c.rehearse(run, task{run.Inputs, sum}, roundsLeft-1)
		}
	}}
}

func (c *coordinator) actOnPool(actions dispatch.Actions[result]) bool {
	for _, a := range actions.Assign {
		if s, r := c.sessions[a.Member], c.rounds[a.Round]; s != nil && r != nil {
			s.send(c.process, func() { s.helper.assign(s, a.Ticket, r.task, r.priority, a.Shards) })
		}
	}
	for _, a := range actions.AskBack {
		if s := c.sessions[a.Member]; s != nil {
			s.send(c.process, func() { s.helper.(*worker).giveBack(s, a.Ticket) })
		}
	}
	for _, a := range actions.Cancel {
		if s := c.sessions[a.Member]; s != nil {
			c.counts["cancelled"]++
			s.send(c.process, func() { s.helper.cancel(s, a.Ticket) })
		}
	}
	for _, part := range actions.Part {
		if r := c.rounds[part.Round]; r != nil {
			r.parts = append(r.parts, part.Result)
		}
	}
	for _, done := range actions.Done {
		if r := c.rounds[done.Round]; r != nil {
			delete(c.rounds, done.Round)
			c.endRound(r, done)
		}
	}
	return len(actions.Done) > 0
}

func (c *coordinator) endRound(r *round, done dispatch.Done[result]) {
	none := make(result, len(r.task.before))
	sum, err := none.Join(done.Parts...), done.Err()
	if err == nil && sum.Conflicts(none.Join(r.parts...)) {
		c.violate("promise 3: the parts of a round do not add up to its result")
	}
	r.done(sum, err)
}

func (c *coordinator) abandon(unwanted func(*round) bool) {
	for _, id := range slices.Sorted(maps.Keys(c.rounds)) {
		if unwanted(c.rounds[id]) {
			c.pool.Abandon(id)
			delete(c.rounds, id)
		}
	}
}

// What a coordinator does for its helpers.

func (c *coordinator) hear(s *session, news heartbeat) {
	if s.member == 0 {
		s.member = c.pool.Join(news.threads, news.standing != nil, news.held)
		c.sessions[s.member] = s
	}
	c.pool.Hear(s.member)
	c.pool.Update(s.member, news.threads, news.held)
	for ticket, shards := range news.begun {
		c.pool.Advance(s.member, ticket, shards)
	}
	if news.standing != nil {
		c.lead.Hear(s.host.name, *news.standing)
	}
	c.act()
}

func (c *coordinator) givenBack(s *session, ticket dispatch.Ticket, shards int) {
	before := c.pool.Stats().GivenBack
	c.pool.GivenBack(s.member, ticket, shards)
	if c.pool.Stats().GivenBack > before {
		c.counts["range given back"]++
	} else if shards > 0 {
		c.counts["given back too late"]++
	}
	c.act()
}

func (c *coordinator) finish(s *session, ticket dispatch.Ticket, r result, err error) {
	before := c.pool.Stats().Ignored
	if err != nil {
		c.pool.Fail(s.member, ticket, err)
	} else {
		c.pool.Finish(s.member, ticket, r)
	}
	c.counts["result ignored"] += c.pool.Stats().Ignored - before
	c.act()
}

func (c *coordinator) leave(s *session) {
	delete(c.sessions, s.member)
	c.pool.Leave(s.member)
	c.lead.Lose(s.host.name)
	c.act()
}

// What a coordinator does as a helper.

func (c *coordinator) beat(*session) heartbeat {
	news := heartbeat{held: c.pool.Held(), standing: new(c.lead.Standing())}
	if c.lead.InTouch() {
		news.threads = c.pool.Threads(true)
	}
	return news
}

func (c *coordinator) assign(
	s *session, ticket dispatch.Ticket, t task, priority dispatch.Priority, shards dispatch.Range,
) {
	id := c.pool.Start(dispatch.Round{Task: t.key(), Shards: shards, Priority: priority, Local: true})
	c.rounds[id] = &round{
		task: t, priority: priority, relayed: sessionTicket{s, ticket}, done: func(sum result, err error) {
			s.answer(ticket, sum, err)
		},
	}
	c.act()
}

func (c *coordinator) cancel(s *session, ticket dispatch.Ticket) {
	c.abandon(func(r *round) bool { return r.relayed == sessionTicket{s, ticket} })
	c.act()
}
