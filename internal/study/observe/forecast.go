package observe

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/rfc5011"
)

// standing is the keys that are held throughout some time, and those held at any moment of it.
type standing struct{ always, ever keyset.Keys }

func (s *standing) add(always, ever keyset.Keys) { s.always, s.ever = s.always&always, s.ever|ever }

// life is one resolver's holdings, for each of its behaviours.
type life struct {
	*population.Resolver
	holdings [][]engine.Holding
	timeline *keyset.Timeline
	served   records.Served
	describe func() records.Resolver
}

// sendsSignals reports whether a signal from the resolver's address may be its own.
func (l life) sendsSignals() bool {
	return slices.ContainsFunc(l.Behaviours, func(b population.Behaviour) bool { return b.Profile.SendsSignals })
}

// publishedThroughout returns the keys that are in every set from one second up to another.
func (l life) publishedThroughout(from, to int64) keyset.Keys {
	keys := ^keyset.Keys(0)
	for _, set := range l.timeline.Sets[l.timeline.SetAt(from):] {
		if set.From >= to {
			break
		}
		keys &= set.Published
	}
	return keys
}

// during returns which of the known keys a resolver holds from one second up to another, over all its candidates.
// For the shares, only the time counts in which it would signal one of them.
func (l life) during(from, to int64, known keyset.Keys, signalling bool) standing {
	held := standing{always: known}
	if len(l.Behaviours) == 0 {
		held.add(0, known)
	}
	for k, holdings := range l.holdings {
		b := &l.Behaviours[k]
		isOff := b.At(from).Validation == population.Off && b.At(to-1).Validation == population.Off
		switch {
		case signalling && (!b.Profile.SendsSignals || isOff):
			continue
		case isOff:
			held.add(0, 0)
			continue
		}
		if b.Profile.SignalsOnlyPublished {
			held.always &= l.publishedThroughout(from, to)
		}
		after := sort.Search(len(holdings), func(i int) bool { return holdings[i].From > from })
		for _, h := range holdings[max(after-1, 0):] {
			if h.From >= to {
				break
			}
			sure, possible := h.Trusts&known, h.Trusts&known
			if h.Open {
				possible = known
			}
			if !signalling || h.Running && possible != 0 {
				held.add(sure, possible)
			}
		}
	}
	return held
}

// A tally is the forecast for some resolvers. It records by how much each
// count changes from one day to the next, so its cost follows changes and not days.
type tally struct {
	resolvers   []int64
	least, most [][]int64 // by key
	// lacking has the users, by day and key, that lack a needed key against their forecast.
	lacking map[[2]int]records.Headcount

	registered     int
	contradictions []Contradiction
	witnesses      []witness
	carried        []carriedLack
	lasting        []lasting
}

func (c *comparing) newTally() *tally {
	t := &tally{resolvers: make([]int64, c.days+1), lacking: map[[2]int]records.Headcount{}}
	for range c.keys {
		t.least, t.most = append(t.least, make([]int64, c.days+1)), append(t.most, make([]int64, c.days+1))
	}
	return t
}

// fill adds the tally's counts to the days.
func (t *tally) fill(days []Day) {
	for at, behind := range t.lacking {
		days[at[0]].Keys[at[1]].UsersLacking += behind.Users
	}
	for _, w := range t.witnesses {
		days[w.day].witnesses = append(days[w.day].witnesses, w)
	}
	var resolvers int64
	least, most := make([]int64, len(t.least)), make([]int64, len(t.most))
	for i := range days {
		resolvers += t.resolvers[i]
		days[i].Resolvers += resolvers
		for k := range least {
			least[k], most[k] = least[k]+t.least[k][i], most[k]+t.most[k][i]
			days[i].Keys[k].Least += least[k]
			days[i].Keys[k].Most += most[k]
		}
	}
}

// forecast returns one tally for each shard and one for the caches, in no particular order.
func (c *comparing) forecast(ctx context.Context, shares []engine.Shares) (_ []*tally, err error) {
	doubted := c.doubtsNames() || c.inherited
	c.needed = make([]keyset.Keys, c.days)
	for day := range c.needed {
		for _, set := range c.timeline.Sets[c.timeline.SetAt(max(c.second(day), 0)):] {
			c.needed[day] |= set.Signers &^ set.Revoked
			if doubted {
				c.needed[day] |= set.Published &^ set.Revoked
			}
		}
	}
	p := c.run.Job.Plan()
	c.slack = 2*rfc5011.QueryInterval(p.Zone.DNSKEYTTL, keyset.Never) + p.Propagation()
	c.relays, err = findRelays(ctx, c.run)
	if err != nil {
		return nil, err
	}

	c.sources = c.run.Job.Roster().Sources(ctx, c.log.Sources, c.log.Find)
	var mutex sync.Mutex
	tallies := []*tally{c.newTally()}
	newVisitor := func(shard *population.Shard) engine.HoldingsVisitor {
		mutex.Lock()
		defer mutex.Unlock()
		tallies = append(tallies, c.newTally())
		return c.visitor(tallies[len(tallies)-1], shard)
	}
	window := keyset.Span{From: c.second(0) - c.slack, To: c.second(c.days) + c.slack}
	if err := c.run.Job.Holdings(ctx, shares, window, newVisitor); err != nil {
		return nil, err
	}
	err = c.settleRelays(tallies[0])
	return tallies, cmp.Or(err, c.sources.Err())
}

// signalsOf returns those of each resolver of a shard. They lie anywhere in the log, and in loops as short as these the
// processor waits for many of them at once. It also returns the sources of those that have several.
func (c *comparing) signalsOf(shard *population.Shard) ([][]signals.Signal, map[int][]int) {
	several := map[int][]int{}
	var id []byte
	var own []int
	sources, each := make([]int, shard.Len()), make([][]signals.Signal, shard.Len())
	for i := range sources {
		id = shard.AppendID(id[:0], i)
		sources[i], own = -1, c.sources.Append(own[:0], id)
		if len(own) == 1 {
			sources[i] = own[0]
		} else if len(own) > 1 {
			each[i], several[i] = c.sentBy(own), slices.Clone(own)
		}
	}
	for i, source := range sources {
		if source >= 0 {
			each[i] = c.log.Of(source)
		}
	}
	near := make([]signals.Signal, 0, shard.Len())
	for i, own := range each {
		if len(own) == 1 {
			near = append(near, own[0])
			each[i] = near[len(near)-1:]
		}
	}
	return each, several
}

func (c *comparing) visitor(t *tally, shard *population.Shard) engine.HoldingsVisitor {
	var stretches, passedOn []stretch
	var passedTo []int
	sent, several := c.signalsOf(shard)
	return func(i int, drawn *population.Resolver, holdings [][]engine.Holding) {
		l := life{Resolver: drawn, holdings: holdings, timeline: c.timeline}
		l.describe = func() records.Resolver { return c.run.Describe(shard, i) }
		c.hearObservation(t, l)
		if r := c.relays[shard.First+i]; r != nil {
			r.resolver, r.life = l.describe(), l
			r.life.Resolver, r.life.holdings = new(population.Resolver), nil
			r.life.describe = func() records.Resolver { return r.resolver }
			shard.Draw(i, r.life.Resolver)
			for _, own := range holdings {
				r.life.holdings = append(r.life.holdings, slices.Clone(own))
			}
			return
		}
		stretches = c.stretches(stretches[:0], l)
		switch upstreams := records.Upstreams(drawn); {
		case len(upstreams) == 0:
			c.count(t, stretches)
		case !slices.Equal(upstreams, passedTo) || !slices.Equal(stretches, passedOn): // Like clients come together.
			c.passOn(drawn, stretches)
			passedTo, passedOn = append(passedTo[:0], upstreams...), append(passedOn[:0], stretches...)
		}
		if sent[i] != nil {
			c.check(t, sent[i], c.neighboursOf(several[i]), l, nil)
		}
	}
}

// turningDays appends, in order, every day that may differ from the one before, and the day after the last.
func (c *comparing) turningDays(days []int, l life) []int {
	days = append(days, 0, c.days)
	add := func(second int64) {
		if since := second - c.second(0); since >= 0 {
			day := int(since / input.Day)
			days = append(days, min(day, c.days), min(day+1, c.days))
		}
	}
	for k, holdings := range l.holdings {
		for _, h := range holdings {
			add(h.From)
		}
		if l.Behaviours[k].Profile.SignalsOnlyPublished {
			for _, phase := range c.timeline.Phases {
				add(phase.From)
			}
		}
	}
	slices.Sort(days)
	return slices.Compact(days)
}

// stretches appends those in which a resolver signals.
func (c *comparing) stretches(stretches []stretch, l life) []stretch {
	var few [16]int
	turns := c.turningDays(few[:0], l)
	for i, day := range turns[:len(turns)-1] {
		s := stretch{from: day, to: turns[i+1]}
		s.standing = l.during(c.second(day), c.second(day+1), c.known|c.unnamed, true)
		if s.ever == 0 {
			continue
		}
		if len(records.Upstreams(l.Resolver)) > 0 {
			s.loosely = l.during(c.second(s.from)-c.slack, c.second(s.to)+c.slack, c.known, false)
		}
		stretches = append(stretches, s)
	}
	return stretches
}

func (c *comparing) count(t *tally, stretches []stretch) {
	for _, s := range stretches {
		add := func(changes []int64, keys keyset.Keys) {
			if keys != 0 {
				changes[s.from]++
				changes[s.to]--
			}
		}
		add(t.resolvers, s.ever)
		for k, key := range c.keys {
			add(t.least[k], s.always&s.ever&key)
			add(t.most[k], s.ever&key)
		}
	}
}

// check sets a source's signals beside the forecast of the resolver that has its name, and of those behind that.
func (c *comparing) check(t *tally, sent []signals.Signal, several *neighbours, l life, heard []stretch) {
	if c.given.hasAny(sent) {
		t.registered++
	}
	var most int64
	if len(c.run.MostUsers) > 0 {
		most = c.run.MostUsers[l.describe().ID]
	}
	l.served = l.served.Of(l.Users, most)
	var found Contradiction
	var lacks, holds keyset.Keys
	contradict := func(day int, lacking, holding keyset.Keys) {
		found.Days++
		if found.Days == 1 {
			found.From = c.date(day)
		}
		found.To = c.date(day)
		lacks |= lacking
		holds |= holding
	}
	var last lack
	endLack := func(next int) {
		if several == nil && last.keys&c.needed[last.day] != 0 {
			c.carry(t, addressDay{last, c.sourcesOf(l.describe().ID)[0], next})
		}
		until := c.countLack(t, l, last, next)
		if until > last.day {
			t.lasting = append(t.lasting, lasting{report.Lack{ID: l.describe().ID, Users: l.served.Users}, last, until})
		}
		if first := int(c.given.first - c.first); until > first && last.day < first {
			contradict(last.day, last.keys&c.known, 0)
		}
	}
	blind := c.isPostedPrefix(l)
	hear := func(today lack) {
		if several != nil {
			several.add(today)
			unheard := c.unheard(several, l, today.day)
			if unheard&c.known != 0 && unheard&c.known == last.keys&c.known && today.keys&c.known == 0 {
				return
			}
			today.keys |= unheard
		}
		owed := c.owed(l, today.day)
		blind = blind && today.keys&owed == 0
		if !blind {
			c.hearSignal(t, l, lack{today.day, today.keys & (c.known&c.needed[today.day] | owed)})
		}
		endLack(today.day)
		last = today
	}
	c.eachDay(sent, func(day int, signalled standing) {
		allowed := l.during(c.second(day)-c.slack, c.second(day+1)+c.slack, c.known, false)
		allowOthers(&allowed, heard, day)
		// A sound signal may be a neighbour's or a client's, and so makes up for no other of its day.
		shown := signalled.always & signalled.ever
		lacking := allowed.always &^ shown
		holding := signalled.ever & c.known &^ allowed.ever
		if l.sendsSignals() {
			unnamed := c.unnamed &^ signalled.ever // A later command may name those keys.
			hear(lack{day, lacking | unnamed | c.owed(l, day)&^shown})
		}
		if lacking|holding != 0 && c.given.has(c.first+signals.Day(day)) {
			contradict(day, lacking, holding)
		}
	})
	endLack(c.days)
	if several != nil {
		for _, own := range several.lacks {
			c.carry(t, own)
		}
	}
	if found.Days > 0 {
		found.Resolver = l.describe()
		found.Lacks = append([]string{}, c.timeline.Names(lacks)...)
		found.Holds = append([]string{}, c.timeline.Names(holds)...)
		t.contradictions = append(t.contradictions, found)
	}
}
