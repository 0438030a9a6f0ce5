package node

import (
	"bytes"
	"context"
	"encoding/gob"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
)

var quiet = slog.New(slog.DiscardHandler)

// A site is three replicas whose members start and stop one by one. Each name keeps its port until the test ends.
type site struct {
	t     *testing.T
	home  *folder.Folder
	lease *folder.Lease
	// ids and stops are those of the latest start under each name.
	ids   map[string]*pki.Identity
	stops map[string]func()
}

// newEmptySite has started no node yet.
func newEmptySite(t *testing.T) *site { return newSiteOf(t, 3) }

func newSiteOf(t *testing.T, replicas int) *site {
	t.Parallel()
	home := must.Have(folder.OpenOrCreate(t.TempDir(), replicas, 1))
	s := &site{t, home, must.Have(home.Lease()), map[string]*pki.Identity{}, map[string]func(){}}
	must.Have(s.lease.Listen(0))
	t.Cleanup(func() { s.lease.Close() })
	return s
}

func newSite(t *testing.T) *site {
	s := newEmptySite(t)
	for _, name := range []string{"replica-1", "replica-2", "replica-3"} {
		s.start(name, pki.Replica)
	}
	return s
}

func (s *site) member(name string, role pki.Role) *config.Member {
	return must.Have(s.home.Admit(pki.Peer{Name: name, Role: role}))
}

func (s *site) address(name string) string { return s.lease.Listener(name).Addr().String() }

// port returns a copy of a node's listener, which it may close.
func (s *site) port(name string) net.Listener {
	if s.lease.Listener(name) == nil {
		return nil
	}
	file := must.Have(s.lease.Listener(name).File())
	defer file.Close()
	return must.Have(net.FileListener(file))
}

// run does a member's work until it is stopped, which it must not be by anything else.
func (s *site) run(name string, work func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := work(ctx); err != nil {
			s.t.Errorf("%s: %v", name, err)
		}
	})
	s.stops[name] = func() {
		cancel()
		running.Wait()
	}
	s.t.Cleanup(s.stops[name])
}

// start runs a node with a new key.
func (s *site) start(name string, role pki.Role) { s.startWith(name, role, Config{}) }

func (s *site) startWith(name string, role pki.Role, cfg Config) {
	cfg.Member, cfg.Name = s.member(name, role), name
	cfg.Dir, cfg.Listener = s.home.Data(name), s.port(name)
	cfg.Log = quiet
	s.ids[name] = cfg.Identity
	s.run(name, func(ctx context.Context) error { return Run(ctx, cfg) })
}

// revoke shuts a key out as the command does.
func (s *site) revoke(id *pki.Identity) {
	admin := Connect(s.member("admin", pki.Admin), nil)
	defer admin.Close()
	shutOut := journal.ShutOut{Member: id.Name, Keys: []string{id.KeyID()}}
	must.Have(admin.Revoke(s.t.Context(), api.RevokeRequest{ShutOut: shutOut}))
	time.Sleep(RevokedWithin)
}

// loseReplica stops replica-3, and revokes its key.
func (s *site) loseReplica() *pki.Identity {
	for name := range s.ids {
		s.await(name)
	}
	s.stops["replica-3"]()
	s.revoke(s.ids["replica-3"])
	return s.ids["replica-3"]
}

func (s *site) call(id *pki.Identity, method, name, path string) error {
	client := wire.NewClient(id, pki.Roles()...)
	defer client.Close()
	_, err := client.Bytes(s.t.Context(), method, s.address(name), path, nil)
	return err
}

func (s *site) eventually(what string, holds func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("it never happened that %s", what)
		}
	}
}

func (s *site) await(name string) {
	viewer := s.member("viewer", pki.Viewer).Identity
	s.eventually(name+" is healthy", func() bool { return s.call(viewer, http.MethodGet, name, "/healthz") == nil })
}

// lie answers at a replica's address with its revoked key. It says that the accused are revoked and nobody
// else, and so is whoever asks. It counts the calls that are no question about that.
func (s *site) lie(id *pki.Identity, accused ...string) (believed *atomic.Int64) {
	believed, port := new(atomic.Int64), s.port(id.Name)
	liar := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Rollcall-Revoked", "true")
		switch path := r.URL.Path; {
		case path == selfPath:
			_ = wire.WriteJSON(w, selfReport{Node: service.Node{Name: id.Name, Up: true}, Revoked: accused})
		case path == "/v1/revocations":
			var list []journal.Revocation
			for _, key := range accused {
				list = append(list, journal.Revocation{Key: key})
			}
			_ = wire.WriteJSON(w, map[string]any{"revocations": list})
		case strings.Contains(path, "revoked-keys"):
			_ = wire.WriteJSON(w, accused)
		default:
			believed.Add(1)
			wire.WriteError(w, wire.ErrRevoked("the caller"))
		}
	})
	s.run(id.Name, func(ctx context.Context) error { return wire.Serve(ctx, port, id, liar, quiet) })
	return believed
}

func TestAReplicaWithAnEmptyDiskTakesNoMessageFromARevokedKey(t *testing.T) {
	testsize.Long(t)
	s := newSite(t)
	stolen := s.loseReplica()
	s.stops["replica-2"]()
	if err := os.RemoveAll(s.home.Data("replica-2")); err != nil {
		t.Fatal(err)
	}
	s.lie(stolen, s.ids["replica-1"].KeyID())
	s.start("replica-2", pki.Replica)
	// Raft's own handler would find fault with the empty body.
	if err := s.call(stolen, http.MethodPost, "replica-2", replica.Path); fault.KindOf(err) != fault.Unavailable {
		t.Errorf("while only one peer lists the key, its message gives %v", err)
	}

	s.stops["replica-3"]()
	s.start("replica-3", pki.Replica)
	s.await("replica-2")
	if err := s.call(stolen, http.MethodPost, "replica-2", replica.Path); fault.KindOf(err) != fault.Forbidden {
		t.Errorf("afterwards, its message gives %v", err)
	}
}

func TestAReplicaRemembersTheLastRevocationOverARestart(t *testing.T) {
	testsize.Long(t)
	s := newSite(t)
	stolen := s.loseReplica()
	s.eventually("the list is kept", func() bool { return len(must.Have(config.LoadRevoked(s.home.Data("replica-2")))) > 0 })
	s.stops["replica-2"]()
	s.start("replica-2", pki.Replica)
	if err := s.call(stolen, http.MethodPost, "replica-2", replica.Path); fault.KindOf(err) != fault.Forbidden {
		t.Errorf("its message gives %v", err)
	}
}

func TestACommandTakesNoAnswerFromARevokedReplica(t *testing.T) {
	testsize.Long(t)
	s := newSite(t)
	believed := s.lie(s.loseReplica(), s.ids["replica-1"].KeyID())
	for range 30 { // Each asks a replica at random.
		client := Connect(s.member("ann", pki.Operator), nil)
		if _, err := client.Version(t.Context()); err != nil {
			t.Error(err)
		}
		client.Close()
	}
	if believed.Load() > 0 {
		t.Errorf("the revoked key got %d calls", believed.Load())
	}
}

func TestStatusDoesNotTakeARevokedReplicaForUp(t *testing.T) {
	testsize.Long(t)
	s := newSite(t)
	s.lie(s.loseReplica(), s.ids["replica-1"].KeyID(), s.ids["replica-1"].KeyID())
	s.eventually("status names the revoked key alone", func() bool {
		client := Connect(s.member("ann", pki.Operator), nil)
		defer client.Close()
		nodes := must.Have(client.Status(t.Context())).Nodes
		return nodes[0].Up && nodes[1].Up && !nodes[2].Up && nodes[2].Detail == revokedKey
	})
}

func TestAMemberNeedsToReachOnlyOneNode(t *testing.T) {
	testsize.Long(t)
	s := newSite(t)
	stolen := s.loseReplica()
	s.start("coordinator-1", pki.Coordinator)
	for role, reached := range map[pki.Role]int{pki.Operator: 1, pki.Coordinator: 1, pki.Worker: 0} {
		member := s.member("far-away", role)
		for i := reached; i < len(member.Replicas); i++ {
			member.Replicas[i].Address = s.address("replica-3") // Nobody answers there.
		}
		j := majorityJury(member)
		s.eventually("the "+string(role)+" has the list", func() bool {
			keys, _ := j.hear(t.Context())
			return slices.Contains(keys, stolen.KeyID())
		})
		j.dismiss()
	}
}

func TestARevokedMemberThatReachesOneReplicaIsRefused(t *testing.T) {
	testsize.Long(t)
	s := newSite(t)
	member := s.member("far-away", pki.Operator)
	member.Replicas[1].Address = s.address("coordinator-1") // Nobody answers there.
	member.Replicas[2].Address = s.address("coordinator-1")
	s.revoke(member.Identity)
	j := majorityJury(member)
	defer j.dismiss()
	s.eventually("it is refused", func() bool {
		_, err := j.hear(t.Context())
		return fault.KindOf(err) == fault.Forbidden
	})
}

func TestAReplicaThatStartsNeedsToReachOnlyOnePeer(t *testing.T) {
	testsize.Long(t)
	s := newSite(t)
	for name := range s.ids {
		s.await(name)
	}
	member := s.member("replica-1", pki.Replica)
	member.Replicas[2].Address = s.address("coordinator-1") // Nobody answers there.
	p := newPeerCheck(member, func() bool { return false })
	defer p.jury.dismiss()
	s.eventually("it has a list", func() bool { return p.check(t.Context()) == nil })
}

func TestOnlyAReplicasStatementForThisQuestionCounts(t *testing.T) {
	cluster := wiretest.New(t)
	asker := cluster.Identity("ann", pki.Operator)
	for name, c := range map[string]struct {
		signer *pki.Identity
		nonce  string
	}{
		"":                  {cluster.Identity("replica-1", pki.Replica), "now"},
		"an old one":        {cluster.Identity("replica-1", pki.Replica), "then"},
		"a coordinator's":   {cluster.Identity("coordinator-1", pki.Coordinator), "now"},
		"another cluster's": {wiretest.New(t).Identity("replica-1", pki.Replica), "now"},
	} {
		signed := must.Have(c.signer.Sign([]byte(`{"revoked_keys_for": "` + c.nonce + `"}`)))
		if _, _, err := api.ReadStatement(asker, signed, "now"); (err == nil) != (name == "") {
			t.Errorf("%q gives %v", name, err)
		}
	}
}

func TestACoordinatorTakesNoListFromARevokedReplica(t *testing.T) {
	testsize.Long(t)
	s := newSite(t)
	worker := s.member("worker", pki.Worker).Identity
	s.revoke(worker)
	believed := s.lie(s.loseReplica())
	for range 10 {
		s.start("coordinator-1", pki.Coordinator)
		var err error
		s.eventually("the coordinator answers", func() bool {
			err = s.call(worker, http.MethodGet, "coordinator-1", workerPath)
			return fault.KindOf(err) != fault.Unavailable
		})
		if fault.KindOf(err) != fault.Forbidden {
			t.Errorf("a revoked worker gets %v", err)
		}
		s.stops["coordinator-1"]()
	}
	if believed.Load() > 0 {
		t.Errorf("the revoked key got %d calls", believed.Load())
	}
}

func TestAWorkerSaysNothingToARevokedCoordinator(t *testing.T) {
	testsize.Long(t)
	s := newSite(t)
	stolen, port := s.member("coordinator-1", pki.Coordinator).Identity, s.port("coordinator-1")
	s.revoke(stolen)
	mux := wire.NewMux()
	mux.Handle("GET "+workerPath, wire.Allow(pki.Worker), wire.Accept(func(_ context.Context, link io.ReadWriteCloser) {
		if n, _ := link.Read(make([]byte, 1)); n > 0 {
			t.Error("the worker used the link")
		}
	}))
	s.run("coordinator-1", func(ctx context.Context) error { return wire.Serve(ctx, port, stolen, mux, quiet) })
	s.start("worker", pki.Worker)
	s.eventually("the worker knows", func() bool { return t.Failed() || s.ids["worker"].Revoked.Bars(stolen.Holder()) })
}

func TestAWorkerLeavesACoordinatorThatIsRevokedDuringTheirLink(t *testing.T) {
	testsize.Long(t)
	s := newSite(t)
	stolen, port := s.member("coordinator-1", pki.Coordinator).Identity, s.port("coordinator-1")
	mux := wire.NewMux() // Without a link to dial anew, only news can make the worker ask.
	s.run("coordinator-1", func(ctx context.Context) error { return wire.Serve(ctx, port, stolen, mux, quiet) })
	other := s.member("viewer", pki.Viewer).Identity
	s.revoke(other)
	s.start("worker", pki.Worker)
	s.eventually("the worker has a list", func() bool { return s.ids["worker"].Revoked.Bars(other.Holder()) })
	s.revoke(stolen)
	returned := time.Now()
	s.eventually("the worker knows", func() bool { return s.ids["worker"].Revoked.Bars(stolen.Holder()) })
	if late := time.Since(returned); late > workerRereadAfter/3 {
		t.Errorf("the worker heard of it %v late", late)
	}
}

// The asker is replica-1 of five. A key with a prime is revoked.
func TestWhichAnswersSettleAReplicasList(t *testing.T) {
	says := func(key string, revoked ...string) testimony {
		return testimony{Witness: wire.Witness{Name: key[:1], Holder: pki.Holder{Key: key}}, revoked: revoked}
	}
	empty := func(key string) testimony {
		return testimony{Witness: wire.Witness{Name: key, Holder: pki.Holder{Key: key}}, recovering: true}
	}
	refuses := func(key string) testimony {
		return testimony{Witness: wire.Witness{Name: key[:1], Holder: pki.Holder{Key: key}, ShutsOut: true}, err: wire.ErrRevoked("1")}
	}
	home := must.Have(folder.OpenOrCreate(t.TempDir(), 5, 1))
	for name, c := range map[string]struct {
		caughtUp bool
		heard    []testimony
		want     string
	}{
		"three sound peers":        {false, []testimony{says("2", "3'"), says("4"), says("5")}, "3'"},
		"a denial":                 {false, []testimony{says("2", "3'"), says("3'"), says("4")}, "open"},
		"an accusation":            {false, []testimony{says("3'", "2"), says("2"), says("4"), says("5", "3'")}, "3'"},
		"two keys of one name":     {false, []testimony{says("3'"), says("3''"), says("4'")}, "open"},
		"a peer with no disk":      {false, []testimony{says("3'"), empty("4"), says("5")}, "open"},
		"a cold start":             {false, []testimony{empty("2"), empty("3"), empty("4"), empty("5")}, ""},
		"a pause, and one peer":    {true, []testimony{says("3'")}, "open"},
		"a pause, and two peers":   {true, []testimony{says("3'"), says("2", "3'"), says("4", "3'")}, "3'"},
		"refusals by revoked keys": {true, []testimony{refuses("3'"), refuses("4'")}, "open"},
		"refusals by a majority":   {true, []testimony{refuses("2"), refuses("3"), refuses("4")}, "revoked"},
	} {
		member := must.Have(home.Admit(pki.Peer{Name: "replica-1", Role: pki.Replica}))
		keys, settled, _ := newPeerCheck(member, func() bool { return c.caughtUp }).jury.settle(c.heard)
		got := strings.Join(slices.Compact(keys), " ")
		if member.Identity.Revoked.Bars(member.Identity.Holder()) {
			got = "revoked"
		} else if !settled {
			got = "open"
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestNoRecoveryBeginsBesideReplicasOfAnotherRelease(t *testing.T) {
	s := newEmptySite(t)
	mux := wire.NewMux()
	mux.Handle("GET "+selfPath, wire.Allow(pki.Admin), func(w http.ResponseWriter, _ *http.Request) error {
		return wire.WriteJSON(w, selfReport{Release: "older", Node: service.Node{Name: "replica-2", Up: true}})
	})
	id, port := s.member("replica-2", pki.Replica).Identity, s.port("replica-2")
	s.run("replica-2", func(ctx context.Context) error { return wire.Serve(ctx, port, id, mux, quiet) })
	admin := Connect(s.member("admin", pki.Admin), nil)
	defer admin.Close()
	s.eventually("a recovery is refused", func() bool { return fault.KindOf(admin.CheckLost(t.Context())) == fault.Refused })
}

func TestAReplicaReadsAPostOfAnySizeThatAPeerSends(t *testing.T) {
	testsize.Long(t)
	s := newSite(t)
	s.await("replica-1")
	var body bytes.Buffer
	large := replica.Message{Group: "another", Raft: make([]byte, 70<<20)}
	must.Have(0, gob.NewEncoder(&body).Encode(struct{ Messages []replica.Message }{[]replica.Message{large}}))
	client := wire.NewClient(s.ids["replica-2"], pki.Replica)
	defer client.Close()
	_, err := client.Bytes(t.Context(), http.MethodPost, s.address("replica-1"), replica.Path, body.Bytes())
	if err == nil || !strings.Contains(err.Error(), "409") { // Only the whole message shows whose it is.
		t.Errorf("the post gave %v", err)
	}
}

func TestACoordinatorOfAnotherReleaseReplacesNone(t *testing.T) {
	for other, refused := range map[string]bool{release: false, "older": true} {
		cluster, mux := wiretest.New(t), wire.NewMux()
		mux.Handle("GET "+selfPath, wire.Allow(pki.Admin), func(w http.ResponseWriter, _ *http.Request) error {
			return wire.WriteJSON(w, selfReport{Release: other, Node: service.Node{Name: "coordinator-2", Up: true}})
		})
		admin := Connect(&config.Member{Identity: cluster.Identity("admin", pki.Admin), Layout: config.Layout{
			Replicas: []config.Endpoint{{Name: "replica-1", Address: "127.0.0.1:0"}},
			Coordinators: []config.Endpoint{
				{Name: "coordinator-1", Address: "127.0.0.1:0"},
				{Name: "coordinator-2", Address: cluster.Serve("coordinator-2", pki.Coordinator, mux)},
			},
		}}, nil)
		err := admin.CheckOtherCoordinator(t.Context(), "coordinator-1")
		for tries := 0; err != nil && !refused && tries < 30; tries++ { // A crowded machine may answer late.
			err = admin.CheckOtherCoordinator(t.Context(), "coordinator-1")
		}
		if (err != nil) != refused {
			t.Errorf("beside one of the release %q: %v", other, err)
		}
		admin.Close()
	}
}
