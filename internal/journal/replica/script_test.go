package replica_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// script drives Cores named A, B, C and so on by hand. Time passes only for the replicas that
// a test names, and messages between any others are lost.
type script struct {
	t       *testing.T
	members []string
	random  *rand.Rand
	actors  map[string]*actor
	needs   replica.Needs             // of those that start from now on
	known   uint64                    // likewise, their KnownRoster
	founded bool                      // likewise
	listen  int                       // likewise
	era     int                       // likewise
	listed  []string                  // likewise
	adjust  func(*replica.CoreConfig) // likewise; it may be nil
	flying  []replica.Message
	// hold takes the messages that it returns true for out of the network, into held.
	hold func(replica.Message) bool
	held []replica.Message
	// slow makes the senders of held pages see them as still on their way.
	slow bool
}

type actor struct {
	*replica.Core
	disk    *disk.Memory
	machine *list
	// While its disk is hung, a write waits in stuck.
	hung  bool
	stuck func() (then func())
}

func (a *actor) aside(work func() (then func())) {
	if a.hung {
		a.stuck = work
	} else {
		work()()
	}
}

func (a *actor) resume(t *testing.T) {
	a.hung = false
	a.stuck()()
	check(t, a.Flush())
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 1)) }

// newScript starts a cluster with the first member as its leader, and all caught up.
func newScript(t *testing.T, names string) *script { return newScriptWith(t, names, nil) }

func newScriptWith(t *testing.T, names string, adjust func(*replica.CoreConfig)) *script {
	s := &script{t: t, members: strings.Split(names, ""), random: newRandom(), actors: map[string]*actor{}}
	s.adjust = adjust
	for _, name := range s.members {
		s.boot(name, disk.NewMemory())
	}
	if len(names) > 1 { // A lone one stands at its first write.
		s.mustElect(s.members[0], names)
	}
	return s
}

func (s *script) boot(name string, d *disk.Memory) {
	a := &actor{disk: d, machine: &list{}}
	cfg := replica.CoreConfig{
		Identity: replica.Identity{Cluster: "script", Name: name, Members: s.members, Era: s.era},
		Disk:     d, Machine: a.machine, Needs: s.needs, Random: s.random, CheckpointEvery: 8, PageBytes: 1 << 10,
		KnownRoster: s.known, Founded: s.founded, Listen: s.listen, Listed: s.listed, Aside: a.aside,
		Send: func(m replica.Message) { s.flying = append(s.flying, m) },
		SendingPage: func(to string) bool {
			return s.slow && slices.ContainsFunc(s.held, func(m replica.Message) bool {
				return m.Page != nil && m.From == name && m.To == to
			})
		},
	}
	if s.adjust != nil {
		s.adjust(&cfg)
	}
	a.Core = must.Have(replica.NewCore(cfg))
	s.actors[name] = a
}

func (s *script) restart(name string) { s.boot(name, s.actors[name].disk) }

// deliver passes messages among the named replicas until none is left.
func (s *script) deliver(among string) {
	for len(s.flying) > 0 {
		m := s.flying[0]
		s.flying = s.flying[1:]
		if s.hold != nil && s.hold(m) {
			s.held = append(s.held, m)
		} else if strings.Contains(among, m.From) && strings.Contains(among, m.To) && s.actors[m.To] != nil {
			check(s.t, s.actors[m.To].Receive(m))
			check(s.t, s.actors[m.To].Flush())
		}
	}
}

// pass lets ticks go by for some replicas, while those named in among can talk.
func (s *script) pass(ticks int, who, among string) {
	for range ticks {
		for name := range strings.SplitSeq(who, "") {
			s.actors[name].Tick()
			check(s.t, s.actors[name].Flush())
			s.deliver(among)
		}
	}
}

// run lets ten seconds go by for replicas that can talk to each other.
func (s *script) run(among string) { s.pass(200, among, among) }

// elect gives a replica every chance to lead the others, and reports whether it does.
func (s *script) elect(name, among string) bool {
	s.pass(40, strings.ReplaceAll(among, name, ""), "") // They give up on any old leader.
	s.pass(100, name, among)
	return s.actors[name].Status().Leader == name
}

func (s *script) mustElect(name, among string) {
	s.t.Helper()
	if !s.elect(name, among) {
		s.t.Fatalf("%s was not elected by %s", name, among)
	}
}

// answer is where the outcome of a request will appear.
type answer struct {
	ok  bool
	err error
}

func (s *script) propose(name, command, among string) *answer {
	a := &answer{}
	s.actors[name].Propose([]byte(command), func(_ any, err error) { *a = answer{err == nil, err} })
	check(s.t, s.actors[name].Flush())
	s.deliver(among)
	return a
}

func (s *script) save(name, command, among string) {
	s.t.Helper()
	if a := s.propose(name, command, among); !a.ok {
		s.t.Fatalf("%s did not save %q among %s: %v", name, command, among, a.err)
	}
}

func (s *script) read(name, among string) *answer {
	a := &answer{}
	s.actors[name].Barrier(func(err error) { *a = answer{err == nil, err} })
	check(s.t, s.actors[name].Flush())
	s.deliver(among)
	return a
}

// heal reconnects everybody, and expects each replica to catch up and hold exactly these commands.
func (s *script) heal(want ...string) {
	s.t.Helper()
	s.hold = nil
	for _, a := range s.actors {
		a.disk.Limit(math.MaxInt)
	}
	s.run(strings.Join(s.members, ""))
	for _, name := range s.members {
		if a := s.actors[name]; !a.Status().CaughtUp || !slices.Equal(a.machine.read(), want) {
			s.t.Errorf("violation: %s holds %q, want %q (%+v)", name, a.machine.read(), want, a.Status())
		}
	}
}
