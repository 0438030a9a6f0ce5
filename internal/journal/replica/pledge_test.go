package replica_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// overfilled returns a cluster in which some replicas have missed more than they can save.
func overfilled(t *testing.T, all, small string) (s *script, drop string) {
	s = newScript(t, all)
	s.save("A", "first", all)
	for _, name := range small {
		s.actors[string(name)].disk.Limit(30 << 10)
	}
	s.run(all)
	_, drop = s.upload("A", randomBlobs(20, 4<<10), all)
	return s, drop
}

func TestARestartBesideAFullDiskStopsNoRead(t *testing.T) {
	for seed := range uint64(12) {
		all, small := []string{"ABC", "ABCDE"}[seed%2], []string{"C", "DE"}[seed%2]
		s, drop := overfilled(t, all, small)
		random, saved := rand.New(rand.NewPCG(seed, 0)), []string{"first"}
		for range 3 {
			restarted := slices.DeleteFunc(slices.Clone(s.members), func(string) bool { return random.IntN(2) == 0 })
			for _, name := range restarted {
				s.restart(name)
			}
			if len(restarted) > 0 && restarted[0] < small && random.IntN(3) == 0 {
				s.boot(restarted[0], disk.NewMemory())
			}
			s.run(all)
			s.run(all)
			if !s.read("A", all).ok || !s.read("B", all).ok {
				t.Fatalf("seed %d: after a restart of %s, no read is answered", seed, restarted)
			}
			saved = append(saved, strings.Repeat("x", len(saved)))
			s.save("B", saved[len(saved)-1], all)
		}
		s.save("A", drop, all)
		s.heal(saved...)
	}
}

// emptiedAndFull returns a cluster in which C has started empty, on a disk that takes neither log nor checkpoint.
func emptiedAndFull(t *testing.T) *script {
	s, _ := overfilled(t, "ABC", "C")
	for range 20 { // A checkpoint replaces the first entries.
		s.propose("A", "filler", "AB")
	}
	small := disk.NewMemory()
	small.Limit(2 << 10)
	s.boot("C", small)
	s.run("ABC")
	if applied := s.actors["C"].Status().Applied; applied != 0 {
		t.Fatalf("C has applied %d entries", applied)
	}
	return s
}

func TestARestartBesideAnEmptiedFullDiskStopsNoRead(t *testing.T) {
	s := emptiedAndFull(t)
	for _, restarted := range []string{"B", "A", "ABC"} {
		for _, name := range restarted {
			s.restart(string(name))
		}
		s.run("ABC")
		s.run("ABC")
		if !s.read("A", "ABC").ok || !s.read("B", "ABC").ok {
			t.Fatalf("after a restart of %s, no read is answered", restarted)
		}
		s.save("B", "after "+restarted, "ABC")
	}
}

func TestAnEmptiedFullDiskHidesNoLostMajority(t *testing.T) {
	s := emptiedAndFull(t)
	s.boot("B", disk.NewMemory())
	s.run("ABC")
	s.run("ABC")
	if s.actors["B"].Status().CaughtUp {
		t.Error("violation: B has caught up although most disks were empty")
	}
}

func TestNoJournalBeginsOnThePledgeOfAnEmptyDisk(t *testing.T) {
	for free := 0; free < 400; free += 10 {
		s := &script{t: t, members: []string{"A", "B", "C"}, random: newRandom(), actors: map[string]*actor{}}
		for _, name := range s.members {
			s.boot(name, disk.NewMemory())
		}
		s.actors["C"].disk.Limit(free)
		s.elect("A", "ABC")
		if s.actors["A"].Status().CaughtUp && s.actors["C"].Status().Applied == 0 {
			t.Fatalf("violation: with %d bytes, C knows of no commit, and A has caught up", free)
		}
	}
}

func TestARestartBesideAFullDiskGetsPastManyUncommittedEntries(t *testing.T) {
	s, _ := overfilled(t, "ABC", "C")
	s.upload("A", randomBlobs(60, 300), "A")
	s.restart("A")
	s.restart("B")
	s.run("ABC")
	s.run("ABC")
	s.save("B", "step", "ABC")
}

func TestARestartBesideAFullDiskWaitsForItsPledge(t *testing.T) {
	s, _ := overfilled(t, "ABC", "C")
	s.restart("B")
	s.run("AB")
	if s.actors["B"].Status().CaughtUp {
		t.Error("violation: B has caught up without a word from C")
	}
}

func TestReadsOutliveTheLeaderBesideAFullDisk(t *testing.T) {
	s, _ := overfilled(t, "ABC", "C")
	s.run("BC")
	s.run("BC")
	stopped := errors.New("the new leader's first entry needs the full disk")
	var wrong error
	if !s.read("B", "BC").ok {
		wrong = stopped
	}
	known.Issue(t, wrong, stopped)
	s.restart("A")
	s.run("ABC")
	s.run("ABC")
	s.save("B", "step", "ABC")
}

// B holds a last step that A may have confirmed, or that A may lack. Nothing that B or C has seen tells which.
func TestNoReadBesideAFullDiskGuessesWhatTheLostLeaderSaved(t *testing.T) {
	for _, confirmed := range []bool{true, false} {
		s, _ := overfilled(t, "ABC", "C")
		s.actors["A"].hung = !confirmed
		s.hold = func(m replica.Message) bool {
			return m.To == "B" && slices.Contains(s.actors["A"].machine.read(), "step")
		}
		if s.propose("A", "step", "AB").ok != confirmed {
			t.Fatalf("the step is confirmed: %t", !confirmed)
		}
		s.hold = nil
		for range 20 {
			s.pass(10, "BC", "BC")
			if s.read("B", "BC").ok && slices.Contains(s.actors["B"].machine.read(), "step") != confirmed {
				t.Fatalf("violation: a read gives %q", s.actors["B"].machine.read())
			}
		}
	}
}

func TestFiveReplicasReadWithOneDownOneFullAndOneRestarted(t *testing.T) {
	s, _ := overfilled(t, "ABCDE", "D")
	s.restart("B")
	s.run("ABCD")
	s.run("ABCD")
	stopped := errors.New("the restarted replica waits for the one that is down")
	var wrong error
	if !s.actors["B"].Status().CaughtUp || !s.read("B", "ABCD").ok {
		wrong = stopped
	}
	known.Issue(t, wrong, stopped)
	s.run("ABCDE")
	s.run("ABCDE")
	s.save("B", "step", "ABCDE")
}

// replacedBesideAFullDisk returns the earlier B, which has missed the step that A and its replacement have saved.
func replacedBesideAFullDisk(t *testing.T) (s *script, earlier *actor) {
	s, _ = overfilled(t, "ABC", "C")
	earlier = s.actors["B"]
	s.boot("B", disk.NewMemory())
	s.run("ABC")
	s.run("ABC")
	s.save("A", "step", "ABC")
	return s, earlier
}

func TestAPledgeElectsNoReplicaThatWasReplaced(t *testing.T) {
	s, earlier := replacedBesideAFullDisk(t)
	s.actors["B"] = earlier
	s.actors["C"].disk.Limit(1 << 20)
	s.run("BC")
	if s.elect("B", "BC") {
		t.Error("violation: the earlier B leads without the step")
	}
}

func TestAReplicaStandsOnlyWithWhatItHasPledged(t *testing.T) {
	s := newScript(t, "ABC")
	s.save("A", "first", "ABC")
	earlier := s.actors["B"]
	s.actors["C"].disk.Limit(2 << 10)
	s.propose("A", strings.Repeat("x", 4<<10), "AC") // The earlier B is as far behind as C.
	s.boot("B", disk.NewMemory())
	s.run("ABC")
	s.run("ABC")
	s.save("A", "step", "ABC")
	s.actors["B"] = earlier
	s.actors["C"].disk.Limit(1 << 20)
	s.run("BC")
	if s.elect("C", "BC") {
		t.Error("violation: C leads without the step")
	}
}

func TestAReplicaThatHasPledgedStillMakesUpAMajority(t *testing.T) {
	s, _ := replacedBesideAFullDisk(t)
	s.actors["C"].disk.Limit(1 << 20)
	s.run("BC")
	s.save("C", "another", "BC")
	s.heal("first", "step", "another")
}

// recovered returns a cluster that has yet to start after a recovery from A, whose journal is over 80 kB.
// It takes a checkpoint after every so many entries.
func recovered(t *testing.T, all string, every int) (s *script, drop string) {
	s = newScriptWith(t, all, func(cfg *replica.CoreConfig) { cfg.CheckpointEvery = every })
	s.save("A", "first", all)
	_, drop = s.upload("A", randomBlobs(20, 4<<10), all)
	s.era = 1
	survivor := s.actors["A"].disk
	id := replica.Identity{Cluster: "script", Name: "A", Members: s.members, Era: s.era}
	check(t, replica.RefoundOn(survivor, id, &list{}))
	s.wipe(all[1:])
	s.boot("A", survivor)
	s.flying = nil
	return s, drop
}

func TestARecoveryBesideAFullDiskStopsNoRead(t *testing.T) {
	for i := range 8 {
		all, small := []string{"ABC", "ABCDE"}[i%2], []string{"C", "DE"}[i%2]
		free := []int{2 << 10, 30 << 10}[i/2%2]
		s, drop := recovered(t, all, []int{8, 100}[i/4])
		for _, name := range small {
			s.actors[string(name)].disk.Limit(free)
		}
		s.run(all)
		s.run(all)
		if !s.read("A", all).ok || !s.read("B", all).ok {
			t.Fatalf("violation: with %d bytes on %s, no read is answered", free, small)
		}
		s.save("B", drop, all)
		s.heal("first")
	}
}

func TestAPartOfARecoveredJournalHidesNoLostMajority(t *testing.T) {
	for i := range 4 {
		s, _ := recovered(t, "ABC", []int{8, 100}[i/2])
		free := []int{2 << 10, 30 << 10}[i%2]
		s.actors["C"].disk.Limit(free)
		s.run("ABC")
		s.run("ABC")
		s.save("A", "step", "ABC")
		s.wipe("AB")
		s.actors["C"].disk.Limit(1 << 20)
		s.restart("C")
		s.run("ABC")
		if status := s.actors["C"].Status(); !status.MajorityLost {
			t.Errorf("violation: with %d bytes, the survivor says %+v", free, status)
		}
	}
}
