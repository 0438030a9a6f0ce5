package node

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// needNoQuorum lists the routes of a replica that may answer before it has caught up, and why.
var needNoQuorum = map[string]string{
	"POST " + replica.Path:               "it is how a replica catches up",
	"GET " + api.LastStatementPath:       "a replica needs its peers' lists of revoked keys to catch up",
	"GET " + api.LastStatementsPath:      "so does one that reaches only some of them",
	"GET /v1/node":                       "it describes the process",
	"GET /v1/status":                     "it describes the processes",
	"GET /metrics":                       "it describes the process",
	"GET /internal/journal/blobs/{hash}": "a coordinator checks what it gets against the hash",
	"GET /internal/journal/blobs":        "so it does with several",
}

// startReplicas runs some of a folder's replicas until stop is called.
func startReplicas(t *testing.T, home *folder.Folder, names ...string) (frames []*frame, stop func()) {
	t.Helper()
	lease := must.Have(home.Lease())
	must.Have(lease.Listen(0))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for _, name := range names {
		f := must.Have(assemble(Config{
			Member: must.Have(home.Admit(pki.Peer{Name: name, Role: pki.Replica})), Name: name, Dir: home.Data(name),
			Listener: lease.Listener(name), Log: slog.New(slog.DiscardHandler),
		}))
		frames = append(frames, f)
		running.Go(func() {
			if err := f.run(ctx); err != nil {
				t.Error(err)
			}
		})
	}
	stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		lease.Close()
	})
	t.Cleanup(stop)
	return frames, stop
}

// A replica that starts alone cannot know that its disk is current, though this one holds all that is asked for.
func TestNoRouteAnswersFromADiskThatHasNotCaughtUp(t *testing.T) {
	testsize.Long(t)
	home := must.Have(folder.OpenOrCreate(t.TempDir(), 3, 1))
	frames, stop := startReplicas(t, home, "replica-1", "replica-2", "replica-3")
	operator := api.NewClient(clientOf(t, home, pki.Operator), []string{frames[0].address()})
	var run journal.Run
	for _, name := range []string{"run", "a later write, which brings the first one's commit to the disk"} {
		saved := must.Have(operator.Rehearse(t.Context(), service.RehearseRequest{
			Run: name, Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(servicetest.Population),
		}))
		if run.Name == "" {
			run = saved
		}
	}
	stop()

	frames, _ = startReplicas(t, home, "replica-1")
	// The check of certificates would hold every call back, and so hide a route that does not wait by itself.
	frames[0].revoked.readAt.Store(new(time.Now().Add(time.Hour)))
	paths := strings.NewReplacer("{run}", run.Name, "{other}", run.Name, "{hash}", run.Plan)
	queries := map[string]string{"GET /v1/blobs": "?hashes=" + run.Plan}
	var asking sync.WaitGroup
	for _, pattern := range frames[0].mux.Patterns() {
		if needNoQuorum[pattern] != "" {
			continue
		}
		method, path, _ := strings.Cut(pattern, " ")
		path = wildcard.ReplaceAllString(paths.Replace(path), "x") + queries[pattern]
		client := clientOf(t, home, rolesFor(pattern)[0])
		asking.Go(func() { expectNoAnswer(t, client, method, frames[0].address(), path) })
	}
	asking.Wait()
}

// It cannot know whose certificate was revoked either, so it holds back even what needs no quorum.
func TestAReplicaThatHasNotCaughtUpAdmitsNoCoordinator(t *testing.T) {
	home := must.Have(folder.OpenOrCreate(t.TempDir(), 3, 1))
	frames, _ := startReplicas(t, home, "replica-1")
	expectNoAnswer(t, clientOf(t, home, pki.Coordinator), "GET", frames[0].address(), "/no/such/route")
}

func expectNoAnswer(t *testing.T, client *wire.Client, method, address, path string) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*journal.LongPoll+time.Second)
	defer cancel()
	// A write may find fault with its empty request before it looks at the journal.
	allowed, body := []fault.Kind{fault.Unavailable}, []byte(nil)
	if method == "POST" {
		allowed = append(allowed, fault.BadInput, fault.Forbidden)
		if path != "/v1/blobs" {
			body = []byte("{}")
		}
	}
	if answer, err := client.Bytes(ctx, method, address, path, body); !slices.Contains(allowed, fault.KindOf(err)) {
		t.Errorf("%s %s answered %.60q, %v", method, path, answer, err)
	}
}
