package resolver

import (
	"slices"
	"sort"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

// An Automaton knows what events do to Runners. It numbers its nodes from one on.
type Automaton interface {
	Node(number int32) (*Class, *Shape)
	// Edge returns that of a cue in a second, for those who ask some site first.
	Edge(from int32, cue Cue, home uint8, now int64) Edge
	// Aged returns the node that is like another but for the timers that have run out, or zero.
	Aged(node int32, overdue keyset.Keys) int32
}

// An Edge holds in a span, for those who ask any of some sites first. Its Effect is nil, unless that Runs.
type Edge struct {
	keyset.Span
	Homes  uint64
	Effect *Effect
	To     int32
	// Steady is set if it ends a fetch, and does nothing but set that timer.
	Steady bool
}

// A move is all that a Runner usually reads of an Edge, in one line of the processor's cache.
// To find the edge itself takes four waits for memory, one after the other.
type move struct {
	// name tells its node and its cue.
	name, to    int32
	from, until moment
	homes       uint64
	effect      *Effect
	// after is as in a setting, or else the mean gap to the next probe, which is at most interval.
	after              [Fetches]moment
	lifetime, interval moment
	how                [Fetches]how
	rival              Event
	changes            parts

	competed, defeated, started, renewed, starves, shows, firstProbe, forgets bool
	// redates is set if it may change the times of the anchors, and timeless if no rule reads any of those after it.
	redates, timeless bool
	// steady is set if any number of them in a row can be made at once.
	steady bool
}

const moveBits = 9

// A Track is what Runners have around them, one after another.
type Track struct {
	// Events counts theirs, and a stride as one.
	Events int64

	automaton Automaton
	world     *root.World
	shares    *load.Shares
	// A Runner writes the second of each event to now, and has none from end on. The log may move that.
	now, end *int64
	// log may be nil, and so may owner, whose Account is told of failures.
	log   *load.Log
	owner *Resolver
	// wire leads to the log. Where it lightens tries, they must take that way, and direct is not set.
	wire   load.Wire
	direct bool

	// These are of the Runner at hand. The caller is not known until it has a profile.
	lots      [Fetches]load.Lots
	countedAt [Fetches]int64
	changes   parts
	redated   bool
	caller    caller
	floods    load.Floods
	// Its first tries go a way, as in straightWay, before wayUntil.
	way      load.Way
	wayUntil moment

	// The regime is the last that was looked up, and agreed a time without detours for those who are as punctual.
	// detour is the place of the next among those.
	regime   *load.Regime
	agreed   keyset.Span
	detour   int
	punctual bool

	// moves holds the latest two with each hash.
	moves *[1 << moveBits][2]move
}

// NewTrack returns one on which Runners write the second of each event to now, and stop at end.
func NewTrack(a Automaton, now, end *int64) *Track {
	return &Track{automaton: a, now: now, end: end, moves: new([1 << moveBits][2]move)}
}

// Lay readies the track for a Runner that has told its log of nothing yet. The log may be nil.
func (t *Track) Lay(w *root.World, shares *load.Shares, log *load.Log, u *Runner) {
	w = w.During(u.Next())
	if t.world != w || t.shares != shares || t.punctual != u.punctual {
		t.world, t.shares = w, shares
		t.punctual, t.agreed = u.punctual, keyset.Span{}
		t.regime = shares.RegimeAt(w.Origin)
	}
	t.log, t.owner = log, nil
	t.wire, t.direct = nil, false
	if log != nil {
		t.wire, t.direct = shares.Holding(log, int64(u.keeps)), !shares.Lightens(int64(u.keeps))
	}
	t.changes, t.redated = 0, false
	t.floods.Retries, t.floods.Busy = 0, 0
	t.caller.profile, t.wayUntil = nil, -never
	for kind := range Fetches {
		t.lots[kind], t.countedAt[kind] = shares.Lots(u.key, uint8(kind)), keyset.Always
	}
}

// Adopt has a track go on from a second for the resolver whose Runner it was laid for. That ends with the phase.
func (t *Track) Adopt(r *Resolver, u *Runner, now int64) {
	t.countedAt = r.countedAt
	if t.log != nil {
		t.floods = r.floods
	}
	if r.Account != nil {
		r.Account.reach(r, now)
		t.owner, u.Until = r, min(u.Until, momentOf(r.Account.phaseEnd))
	}
}

// move returns a Runner's for a cue. It is valid until the next call.
func (t *Track) move(u *Runner, cue Cue, now moment) *move {
	name := u.Node*int32(Cues) + int32(cue)
	pair := &t.moves[uint32(name)*0x9e3779b1>>(32-moveBits)]
	for i := range pair {
		if m := &pair[i]; m.name == name && m.from <= now && now < m.until && m.homes>>(u.route.Home&63)&1 == 1 {
			return m
		}
	}
	pair[1] = pair[0]
	t.learn(&pair[0], u, cue, now)
	pair[0].name = name
	return &pair[0]
}

func (t *Track) learn(m *move, u *Runner, cue Cue, now moment) {
	edge := t.automaton.Edge(u.Node, cue, u.route.Home, int64(now))
	e := edge.Effect
	*m = move{to: edge.To, from: momentOf(edge.From), until: momentOf(edge.Span.To), homes: edge.Homes, effect: e}
	if e == nil {
		return
	}
	m.lifetime, m.changes = moment(e.Lifetime), e.changes
	m.competed, m.rival = e.Competed, e.Rival
	m.defeated, m.starves = e.defeated, e.starves
	m.started, m.renewed = e.started, e.Renewed
	m.shows, m.forgets = e.Shows, e.Forgets
	m.steady = edge.Steady && e.Competed && !e.Shows
	m.redates = e.changes&inStore != 0 || e.Forgets || e.Dating.Cleared || e.Dating.Stamped != 0
	class, next := t.automaton.Node(edge.To)
	m.timeless = m.redates && class.IgnoresOldTimes() && !next.Timed()
	for kind, s := range e.timers {
		m.how[kind], m.after[kind] = s.how, moment(s.after)
	}
	if m.how[Probe] == byProbeRule {
		m.after[Probe] = moment(meanInterval(class.profile, e.probe.now))
		m.interval, m.firstProbe = moment(e.probe.now), e.firstProbe
	}
}

func (t *Track) callerOf(u *Runner) *caller {
	if t.caller.profile == nil {
		class, _ := t.automaton.Node(u.Node)
		t.caller = caller{
			shares: t.shares, wire: t.wire, profile: class.profile,
			route: &u.route, key: u.key, lossPPB: int64(u.lossPPB),
		}
	}
	return &t.caller
}

// sendOne tells of a single try.
func (t *Track) sendOne(try *load.Tries) {
	if t.direct {
		t.log.SendOne(try)
	} else {
		t.wire.Send(*try)
	}
}

func (t *Track) flooding() bool { return t.floods.Retries|t.floods.Busy != 0 }

func (t *Track) regimeAt(now moment) *load.Regime {
	if !t.regime.Contains(int64(now)) {
		t.regime = t.shares.RegimeAt(int64(now))
	}
	return t.regime
}

// isStraight brings way up to a second, and reports whether there is one.
func (t *Track) isStraight(u *Runner, now moment) bool { return now < t.wayUntil || t.findWay(u, now) }

func (t *Track) findWay(u *Runner, now moment) bool {
	until := int64(now) + 1
	if t.agreed.Contains(int64(now)) || t.findAccord(int64(now)) {
		until = t.agreed.To
	} else if !t.acceptsAnySite(u, now) {
		return false
	}
	g := t.regimeAt(now)
	home := &g.Sites[u.route.Home]
	t.way = u.route.Way(0, home)
	if t.way&(home.Out|home.Refuses) != 0 {
		return false
	}
	t.wayUntil = momentOf(min(g.To, until))
	return true
}

// findAccord moves agreed to the time before the first of the detours that is not over, and reports whether that holds
// a second.
func (t *Track) findAccord(now int64) bool {
	detours := t.world.Detours(t.punctual)
	t.detour = sort.Search(len(detours), func(i int) bool { return detours[i].To > now })
	t.agreed = keyset.Span{From: keyset.Always, To: keyset.Never}
	if t.detour > 0 {
		t.agreed.From = detours[t.detour-1].To
	}
	if t.detour < len(detours) {
		t.agreed.To = detours[t.detour].From
	}
	return now < t.agreed.To
}

// acceptsAnySite reports whether no try goes on to another site, of a fetch that begins within that detour.
// A start may change the anchors first.
func (t *Track) acceptsAnySite(u *Runner, now moment) bool {
	w := t.world
	if !u.punctual || now == u.restart || now == u.single || int64(now)+u.LongestFetch() >= w.Quarrels[t.detour].To {
		return false
	}
	_, shape := t.automaton.Node(u.Node)
	isUntrusted := func(signers keyset.Keys) bool { return signers&shape.state.store.Trusted == 0 }
	return !slices.ContainsFunc(w.Vouchers[t.detour], isUntrusted)
}
