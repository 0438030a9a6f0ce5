//go:build linux

package faults

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// A replica's key is revoked, and an empty journal goes on answering with it at that replica's address. Nobody has been
// handed the list of revoked keys. Whoever restarts, and with whatever disk, must neither believe that key nor hear it.
func TestNobodyGoesBackToARevokedReplica(t *testing.T) {
	s := newStageOf(t, 5, 2)
	s.do(rehearsal("run", 0))
	replicas := s.Replicas(s.ctx)
	lost, sound := replicas[4], replicas[:4]
	key := must.Have(clients.LoadMember(filepath.Join(s.Site(), "members", lost.Name, "cluster.json")))
	await(t, "a replica to hear the key before it is revoked", func() bool { return s.hears(sound[0], key) })
	sound[1].CopyDisk()
	lost.Stop()
	s.administer("revoke", lost.Name)
	for _, list := range must.Have(filepath.Glob(filepath.Join(s.Site(), "members", "*", "revoked-keys.json"))) {
		check(t, os.Remove(list))
	}
	stop := lost.Secede()
	defer stop()

	shutOut := func(when string, replicas ...rig.Replica) {
		for _, replica := range replicas {
			if s.hears(replica, key) {
				t.Errorf("%s, %s hears the revoked key", when, replica.Name)
			}
		}
	}
	for i, restart := range []func(rig.Replica){func(r rig.Replica) { r.Stop()() }, rig.Replica.RollBack, rig.Replica.Wipe} {
		heal := sound[i].CutOff(lost.Name)
		restart(sound[i])
		shutOut("before it has caught up", sound[i])
		heal()
		fetch(t, s.Operators[0], sound[i].Address, "/v1/ready")
		s.StopComputing()()
		s.do(record.Call{Kind: record.Step, Run: "run", Phase: i + 1})
		for range 8 { // Each command picks a replica anew.
			s.do(record.Call{Kind: record.ReadJournal, Run: "run"})
		}
		shutOut("after a restart", sound...)
	}
	isUp := func(n rig.NodeStatus) bool { return n.Name == lost.Name && n.Up }
	if slices.ContainsFunc(rig.Status(s.ctx, s.binary, s.Operators[0].File), isUp) {
		t.Error("status takes the revoked replica for up")
	}

	stop()
	s.administer("issue", lost.Name)
	lost.TakeNewKey()
	awaitReady(t, s.Cluster)
	s.CutPower()
	shutOut("after a power cut", replicas...)
	s.conclude("run")
}

// hears waits until a replica listens, and reports whether it then reads a message that comes with a replica's key.
// The message is empty, so reading it ends in status 400.
func (s *stage) hears(replica rig.Replica, key *clients.Member) bool {
	fetch(s.t, s.Operators[0], replica.Address, "/metrics")
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	status, _, _ := key.Post(ctx, replica.Address, "/replica/v1/messages", nil) // Without an answer it is 0.
	return status == http.StatusBadRequest
}
