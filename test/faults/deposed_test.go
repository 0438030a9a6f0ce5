//go:build linux

package faults

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/rig"
)

// TestADeposedLeadersSeal delivers the seal of a played run once another coordinator has claimed that run:
// while that plays, and once it has sent its own seal.
func TestADeposedLeadersSeal(t *testing.T) {
	t.Parallel()
	t.Run("sealing", func(t *testing.T) {
		depose(t, "testdata/played", func(_ *striker, n rig.Node) (<-chan struct{}, func()) { return n.HoldItsSeal() })
	})
	t.Run("playing", func(t *testing.T) { depose(t, "testdata/shards", (*striker).holdThePlay) })
}

func depose(t *testing.T, folder string, hold func(*striker, rig.Node) (held <-chan struct{}, release func())) {
	t.Parallel()
	b, dir := newBench(t, folder, 1), evidenceDir(t)
	s := b.newStriker(t, dir, rig.Size{Replicas: 3, Coordinators: 2, Workers: 3})
	await := func(held <-chan struct{}) {
		select {
		case <-held:
		case <-time.After(3 * *patienceFlag):
			t.Fatal("the leader did not get so far")
		}
	}
	first, second := s.cluster.Node("coordinator-1"), s.cluster.Node("coordinator-2")
	restart := second.Stop()
	sent, deliver := first.HoldItsSeal()
	finish := beginRehearsal(t, s.operator)
	await(sent)
	resume := first.Pause() // It cannot take its request back.
	held, release := hold(s, second)
	restart()
	await(held)

	deliver()
	time.Sleep(2 * time.Second)
	if bytes.Contains(fetch(t, s.member, s.member.Replicas[0], "/v1/runs/run/journal"), []byte(`"kind":"report"`)) {
		t.Error("a deposed leader has sealed a report")
	}
	resume()
	release()
	finish()
	b.judge(t, s.operator.Session, dir)
}

// holdThePlay holds back the workers' results once a coordinator plays, and tells when that has come.
func (s *striker) holdThePlay(leader rig.Node) (held <-chan struct{}, release func()) {
	holding, release := context.WithCancel(s.t.Context())
	playing := make(chan struct{})
	tell := sync.OnceFunc(func() { close(playing) })
	s.cluster.BeforeResults(func() {
		if s.roundUnderWay(holding, rig.NodeStatus{Address: leader.Address}) == thePlay {
			tell()
			<-holding.Done()
		}
	})
	return playing, release
}
