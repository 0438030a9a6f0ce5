package replica_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal/replica"
)

var failoversFlag = flag.Int("failovers", 50, "lose so many distant leaders")

// lossyWays has a lost packet hold up its connection for TCP's timer, which doubles. Each message is a packet.
func (s *timedScript) lossyWays(random *rand.Rand, loss float64) {
	free := map[string]int{}
	s.ways = func(m replica.Message) (ticks []int) {
		for _, lane := range replica.Lanes(m) {
			due, connection := s.now+s.way, m.From+m.To+lane
			for timer := 2*s.way + 4; random.Float64() < loss; timer *= 2 {
				due += timer
			}
			free[connection] = max(free[connection], due)
			ticks = append(ticks, free[connection]-s.now)
		}
		return ticks
	}
}

// failover returns the ticks from the loss of a busy leader until any other replica has had a new write saved.
func failover(t *testing.T, seed uint64) int {
	s, random := newTimedScript(t, "ABCDE"), rand.New(rand.NewPCG(seed, 0))
	s.run("ABCDE") // The followers meet.
	*s.random = *rand.New(rand.NewPCG(seed, 1))
	s.way, s.takes[s.members[1+random.IntN(4)]] = 2, 40
	s.lossyWays(random, 0.01)
	for range 100 + random.IntN(40) {
		s.tick()
		if random.IntN(4) == 0 {
			s.actors["A"].Propose(fmt.Append(nil, s.now), func(any, error) {})
		}
	}
	s.down["A"] = true
	began, saved := s.now, false
	for ; !saved; s.tick() {
		for _, name := range s.members[1:] {
			if (s.now-began)%60 == 0 {
				s.actors[name].Propose([]byte("next"), func(_ any, err error) { saved = saved || err == nil })
			}
		}
	}
	return s.now - began - 1
}

func TestDistantFailoversUnderLoss(t *testing.T) {
	testsize.Long(t)
	var all []int
	for seed := range uint64(*failoversFlag) {
		ticks := failover(t, seed)
		if time.Duration(ticks)*replica.TickInterval > 3*time.Second {
			t.Errorf("with seed %d, the first write took %d ticks", seed, ticks)
		}
		all = append(all, ticks)
	}
	slices.Sort(all)
	t.Log("ticks:", all[len(all)/2], all[len(all)*9/10], all[len(all)*99/100], all[len(all)-1])
}

// The quick replicas that are left are a bare majority, and one of them has a longer log than the others. Neither of
// those may stand on the slow disk's pre-vote, whose vote would come seconds later.
func TestASlowDisksPreVoteCostsNoElection(t *testing.T) {
	for seed := range uint64(30) {
		s := newTimedScript(t, "ABCDE")
		s.run("ABCDE")
		*s.random = *rand.New(rand.NewPCG(seed, 0))
		s.way, s.takes["B"] = 2, 40
		s.write("C")
		for range 50 {
			s.tick()
		}
		s.ways = func(m replica.Message) []int {
			if m.From == "A" && m.To != "E" {
				return nil
			}
			return []int{s.way}
		}
		term := s.actors["A"].Status().Term
		s.actors["A"].Propose([]byte("last"), func(any, error) {})
		for range seed % 8 {
			s.tick()
		}
		s.tick()
		s.down["A"] = true
		s.write("C")
		if s.actors["C"].Status().Term != term+1 {
			t.Errorf("with seed %d, term %d has become %+v", seed, term, s.actors["C"].Status())
		}
	}
}

// Each quick follower in turn misses A's heartbeats and asks for pre-votes, but A goes on leading. When it is really
// lost, they must again let one of them stand first.
func TestAFalseAlarmCostsNoLaterElection(t *testing.T) {
	for seed := range uint64(10) {
		s := newTimedScript(t, "ABCDE")
		s.run("ABCDE")
		*s.random = *rand.New(rand.NewPCG(seed, 0))
		s.way, s.takes["B"] = 2, 40
		s.write("C")
		term := s.actors["A"].Status().Term
		for _, deaf := range []string{"C", "D", "E", ""} {
			s.ways = func(m replica.Message) []int {
				if m.From == "A" && m.To == deaf {
					return nil
				}
				return []int{s.way}
			}
			for range 30 {
				s.tick()
			}
		}
		s.down["A"] = true
		s.write("C")
		if s.actors["C"].Status().Term != term+1 {
			t.Errorf("with seed %d, term %d has become %+v", seed, term, s.actors["C"].Status())
		}
	}
}

// A's last heartbeats reach one of the bare majority late, which stays loyal while the other two ask for pre-votes.
// The one that has given way must not stand again just as that one begins to answer.
func TestALateHeartbeatCostsNoElection(t *testing.T) {
	testsize.Long(t)
	for seed := range uint64(54) {
		s := newTimedScript(t, "ABCDE")
		s.run("ABCDE")
		*s.random = *rand.New(rand.NewPCG(seed, 0))
		s.way, s.takes["B"] = 2, 40
		s.write("C")
		for range 50 {
			s.tick()
		}
		term, late := s.actors["A"].Status().Term, 8+int(seed/3)
		s.ways = func(m replica.Message) []int {
			if m.From == "A" && m.To == s.members[2+seed%3] {
				return []int{late}
			}
			return []int{s.way}
		}
		s.tick()
		s.down["A"] = true
		for s.actors["B"].Status().Term == term || s.actors["B"].Status().Leader == "" {
			s.tick()
		}
		if s.actors["B"].Status().Term != term+1 {
			t.Errorf("with seed %d, term %d has become %+v", seed, term, s.actors["B"].Status())
		}
	}
}
