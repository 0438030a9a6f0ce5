package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
)

func layoutOf(changes uint64, names string) config.Layout {
	l := config.Layout{Changes: changes, Coordinators: []config.Endpoint{{Name: "coordinator-1", Address: "c:1"}}}
	for _, n := range names {
		l.Replicas = append(l.Replicas, config.Endpoint{Name: "replica-" + string(n), Address: fmt.Sprint("r:", n)})
	}
	return l
}

// believes reports whether a member with one layout is content with what some replicas announce, and what it then has.
func believes(id *pki.Identity, own config.Layout, announcers, announced string) (config.Layout, bool) {
	j := majorityJury(&config.Member{Identity: id, Layout: own})
	defer j.dismiss()
	var heard []testimony
	for _, name := range config.Names(layoutOf(0, announcers).Replicas) {
		heard = append(heard, j.weigh(testimony{Witness: wire.Witness{Name: name, Members: announced}}))
	}
	_, settled, _ := j.settle(heard)
	return j.directory.Layout(), settled
}

func TestOnlyTheAuthoritysWordChangesWhoseMajorityCounts(t *testing.T) {
	cluster := wiretest.New(t)
	alice, admin := cluster.Identity("alice", pki.Operator), cluster.Identity("root", pki.Admin)
	stolen := cluster.Identity("root", pki.Admin)
	alice.Revoked.Add(stolen.KeyID())
	by := func(id *pki.Identity) string {
		return must.Have(layoutOf(4, "4567").Warrant(id, replica.Change{Remove: "replica-4"}))
	}
	old, now := layoutOf(0, "12345"), layoutOf(5, "567")
	for name, c := range map[string]struct {
		own                   config.Layout
		announcers, announced string
		want                  bool
	}{
		"a new majority":      {old, "56", now.Announcement(by(admin)), true},
		"a new minority":      {old, "15", now.Announcement(by(admin)), false},
		"no warrant":          {old, "56", now.Announcement(""), false},
		"a replica's warrant": {old, "56", now.Announcement(by(cluster.Identity("replica-5", pki.Replica))), false},
		"a revoked warrant":   {old, "56", now.Announcement(by(stolen)), false},
		"another roster's":    {old, "12", layoutOf(9, "125").Announcement(by(admin)), false},
		"an earlier warrant":  {layoutOf(7, "56789"), "56", layoutOf(9, "567").Announcement(by(admin)), false},
		"a second history":    {layoutOf(4, "12345"), "123", "", false},
	} {
		if got, ok := believes(alice, c.own, c.announcers, c.announced); ok != c.want || got.Equal(now) != c.want {
			t.Errorf("%s: believed %t, and the layout is %v", name, ok, got)
		}
	}
}

func TestAMemberLearnsOfMovesButKeepsItsTunnels(t *testing.T) {
	own, told := layoutOf(0, "123"), layoutOf(0, "123")
	own.Replicas[0].Address = "tunnel:1"
	told.Replicas[1].Address, told.Replicas[1].Moves = "moved:1", 1
	own.Replicas[2].Address, own.Replicas[2].Moves = "moved:2", 1
	got, _ := believes(wiretest.New(t).Identity("alice", pki.Operator), own, "12", told.Announcement(""))
	if addresses := fmt.Sprint(config.Addresses(got.Replicas)); addresses != "[tunnel:1 moved:1 moved:2]" {
		t.Errorf("the replicas are at %s", addresses)
	}
}

func TestAReplicaKeepsTheAddressesOfRemovedOnesInItsClusterFile(t *testing.T) {
	if urls := replicaURLs(layoutOf(1, "1234"), layoutOf(9, "456")); len(urls) != 6 {
		t.Errorf("it can call only %v", urls)
	}
}

func TestAWorkerFindsAMovedMajorityThroughTheReplicaThatStayed(t *testing.T) {
	testsize.Long(t)
	s := newEmptySite(t)
	for _, name := range founders {
		cfg := Config{Member: s.member(name, pki.Replica), Name: name, Dir: s.home.Data(name), Log: quiet, Local: true}
		cfg.Listener = s.port(name)
		cfg.Replicas[0].Moves, cfg.Replicas[1].Moves = 1, 1
		s.run(name, func(ctx context.Context) error { return Run(ctx, cfg) })
	}
	worker := s.member("worker", pki.Worker)
	for _, left := range []*config.Endpoint{&worker.Replicas[0], &worker.Replicas[1], &worker.Coordinators[0]} {
		stranger := httptest.NewServer(http.NotFoundHandler())
		defer stranger.Close()
		left.Address = stranger.Listener.Addr().String()
	}
	j := majorityJury(worker)
	defer j.dismiss()
	s.eventually("the worker knows the new addresses", func() bool {
		_, err := j.hear(t.Context())
		return err == nil && slices.Contains(j.directory.Voters(), s.address("replica-1"))
	})
}

// Replica-1 has missed the removal of replica-2. It passes no message to Raft until its peers have said who is revoked.
func TestAReplicaThatMissedARemovalNeedsOnlyOneOfTwoPeers(t *testing.T) {
	cluster := wiretest.New(t)
	old, now := layoutOf(1, "1234"), layoutOf(2, "134")
	warrant := must.Have(old.Warrant(cluster.Identity("root", pki.Admin), replica.Change{Remove: "replica-2"}))
	settles := func(own config.Layout, peers string) bool {
		member := &config.Member{Identity: cluster.Identity("replica-1", pki.Replica), Layout: own}
		j := newPeerCheck(member, func() bool { return true }).jury
		defer j.dismiss()
		var heard []testimony
		for _, name := range config.Names(layoutOf(0, peers).Replicas) {
			heard = append(heard, j.weigh(testimony{Witness: wire.Witness{Name: name, Members: now.Announcement(warrant)}}))
		}
		_, settled, _ := j.settle(heard)
		return settled
	}
	if !settles(now, "4") || !settles(old, "34") {
		t.Fatal("it waits although it knows of the removal, or hears both peers")
	}
	waits := errors.New("two of three voters are up, and one waits for the third")
	var wrong error
	if !settles(old, "4") {
		wrong = waits
	}
	known.Issue(t, wrong, waits)
}
