package node

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/cluster/turns"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/transport/pki"
)

// deadEnd returns an address at which every connection is reset.
func deadEnd(t *testing.T) string {
	listener := must.Have(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_ = conn.Close()
		}
	}()
	return listener.Addr().String()
}

// Only the worker can call the coordinator, and that shares no replica with the operator.
func TestAWaitGoesOnWhileNobodyCanAskTheCoordinator(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	home := must.Have(folder.OpenOrCreate(t.TempDir(), 3, 1))
	lease := must.Have(home.Lease())
	defer lease.Close()
	must.Have(lease.Listen(0))
	nowhere := deadEnd(t)
	admit := func(name string, role pki.Role, cutFrom ...string) *config.Member {
		member := must.Have(home.Admit(pki.Peer{Name: name, Role: role}))
		for _, endpoints := range [][]config.Endpoint{member.Replicas, member.Coordinators} {
			for i := range endpoints {
				if slices.Contains(cutFrom, endpoints[i].Name) {
					endpoints[i].Address = nowhere
				}
			}
		}
		return member
	}
	// Until the worker gets its turn, the run is like one with a long shard.
	path := filepath.Join(t.TempDir(), "turns")
	must.Have(0, turns.Create(path, 1))
	pool := must.Have(turns.Open(path))
	release := must.Have(pool.Take(t.Context()))
	defer release()

	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for _, member := range []*config.Member{
		admit("replica-1", pki.Replica, "coordinator-1"), admit("replica-2", pki.Replica, "coordinator-1"),
		admit("replica-3", pki.Replica, "coordinator-1"), admit("coordinator-1", pki.Coordinator, "replica-1"),
		admit("worker-1", pki.Worker),
	} {
		name := member.Identity.Name
		cfg := Config{Member: member, Name: name, Dir: home.Data(name), Log: slog.New(slog.DiscardHandler), Turns: pool}
		if member.Identity.Role != pki.Worker {
			cfg.Listener = lease.Listener(name)
		}
		running.Go(func() {
			if err := Run(ctx, cfg); err != nil {
				t.Error(err)
			}
		})
	}
	viewer := Connect(admit("viewer", pki.Viewer), nil)
	defer viewer.Close()
	must.Have(viewer.AwaitReady(ctx, []string{"replica-1", "replica-2", "replica-3", "coordinator-1", "worker-1"}))

	operator := Connect(admit("operator", pki.Operator, "replica-2", "replica-3", "coordinator-1"), nil)
	defer operator.Close()
	run := must.Have(operator.Rehearse(ctx, service.RehearseRequest{
		Run: "run", Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(servicetest.Population),
	}))
	defer time.AfterFunc(service.Patience/2*3, release).Stop()
	if run, err := service.Await(ctx, operator, run, service.Wait{Patience: service.Patience}); err != nil {
		t.Errorf("with %d reports: %v", run.Reported(), err)
	}
}
