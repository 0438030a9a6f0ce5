package node

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/watch"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

type replicaPart struct {
	log              *replica.Node
	alone, embedded  bool
	compute, surveys *wire.Client
	revoked          *revocationList
	kept             *keptKeys
	peers            *peerCheck
	computing        hearsay
	directory        *config.Directory
	eraWarrant       string
	noteFounded      func()
	keepAsking       func(context.Context)
	marked           atomic.Bool
}

func newReplica(f *frame) (part, error) {
	known := f.Directory().Layout()
	urls := replicaURLs(f.Layout, known)
	ledger, listen := journal.NewLedger(), replica.ListenTicks
	herald := func(peer string) *http.Client {
		return wire.HeraldClient(f.Identity, pki.Peer{Name: peer, Role: pki.Replica})
	}
	if f.Embedded || f.Local {
		herald, listen = nil, 0
	}
	begun, doubt := f.hasBegun()
	log, err := startReplica(replica.Config{
		Identity: replicaIdentity(f.Member), Dir: f.Dir, Machine: ledger, Format: journal.CommandFormat,
		Needs: jobs.Needs(ledger), Addresses: urls, KnownRoster: known.Changes, Log: f.Log, Brief: f.Embedded,
		Founded: begun, RememberedBy: f.Identity.Memory.Tellers, Listen: listen, Herald: herald,
		Client: func(peer string) *http.Client {
			return wire.PeerClient(f.Identity, pki.Peer{Name: peer, Role: pki.Replica})
		},
	})
	if errors.Is(err, replica.ErrLost) {
		return nil, cmp.Or[error](doubt, replica.Lost(f.Identity.Memory.Tellers()...))
	} else if err != nil {
		return nil, err
	}
	if doubt != nil && log.Status().Applied == 0 {
		f.Log.Warn("the replica waits for a peer that has the journal", "error", doubt, "fix", fault.From(doubt).Fix)
	}
	r := &replicaPart{
		log:         log,
		directory:   f.Directory(),
		eraWarrant:  f.EraWarrant(),
		embedded:    f.Embedded,
		noteFounded: foundedNoter(f),
		keepAsking:  f.keepAsking,
		revoked:     &f.revoked,
		alone:       len(f.Replicas) == 1,
		compute:     wire.NewClient(f.Identity, pki.Coordinator),
		surveys:     wire.NewClient(f.Identity, pki.Replica, pki.Coordinator),
	}
	r.keepMark()
	store := journal.NewStore(ledger, newTimedLog(log, f.metrics))
	r.kept = keepKeys(f, ledger)
	r.peers = newPeerCheck(f.Member, func() bool { return log.Status().CaughtUp })
	read := func(ctx context.Context) ([]string, error) {
		err := log.Barrier(ctx)
		return r.kept.keys(), err
	}
	f.revoked.read, f.lastWord = read, api.RelayToRevoked(f.mux, api.AnswerRevoked(store))
	f.revoked.distance = log.RoundTrip
	api.MountRevocations(f.mux, store)
	api.MountRevokedKeys(f.mux, pki.Coordinator, read)
	api.MountRevokedKeys(f.mux, pki.Worker, read)
	api.MountRevocationNews(f.mux, read, f.revoked.count)
	f.around = r.around
	api.MountMembers(f.mux, log)
	api.MountStatements(f.mux, f.Identity, read, r.announcement, r.peers.jury.client, log.Peers)
	api.MountLastStatements(f.mux, f.Identity, func() api.Statement {
		return api.Statement{Keys: r.kept.keys(), Recovering: !log.Status().CaughtUp, Members: r.announcement()}
	}, r.peers.jury.client, log.Peers)
	api.MountJournal(f.mux, store)
	f.mux.Handle("POST "+movedPath, wire.Allow(pki.Coordinator), r.hearMove)
	api.MountComputing(f.mux, store, r.computing.hear)
	compute := api.NewComputeClient(r.compute, r.directory.Coordinators())
	compute.Follow(r.directory.Coordinators)
	local := service.NewLocal(service.Config{
		Store:      store,
		Embedded:   f.Embedded,
		Signer:     notedSigner{f.Identity, f.NoteSigner},
		Compute:    compute,
		ReviewLuck: observe.LuckBy(compute.Review),
		ReviewLogs: observe.ReviewBy(compute.Review), ReviewJumps: watch.Review, LendHoldings: compute.Holdings,
		Survey: func(ctx context.Context) service.Status { return survey(ctx, r.surveys, r.directory) },
	})
	api.Mount(f.mux, local)
	api.MountQuestions(f.mux, local, compute.Answer)
	sender := func(r *http.Request) string { return wire.Caller(r.Context()).Name }
	f.mux.Handle("POST "+replica.Path, wire.Allow(pki.Replica).Limit(replica.MaxPost),
		plain(log.Handler(sender, r.admitBatch)))
	r.measure(f.metrics, f.Dir)
	return r, nil
}

// replicaURLs includes removed replicas that the cluster file lists, since old rosters have no address for them.
func replicaURLs(file, known config.Layout) map[string]string {
	urls, taken := map[string]string{}, config.Addresses(slices.Concat(known.Replicas, known.Coordinators))
	for _, peer := range file.Replicas {
		if !slices.Contains(taken, peer.Address) {
			urls[peer.Name] = "https://" + peer.Address
		}
	}
	for _, peer := range known.Replicas {
		urls[peer.Name] = "https://" + peer.Address
	}
	return urls
}

// startReplica waits a moment for a predecessor that was killed and still holds the data.
func startReplica(cfg replica.Config) (*replica.Node, error) {
	for deadline := time.Now().Add(2 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		log, err := replica.Start(cfg)
		if !errors.Is(err, replica.ErrLocked) || time.Now().After(deadline) {
			return log, err
		}
	}
}

func replicaIdentity(member *config.Member) replica.Identity {
	return member.ReplicaIdentity(member.Identity.Cluster(), member.Identity.Name)
}

// learnMembers keeps what a start with an empty disk must know outside the journal.
func (r *replicaPart) learnMembers() {
	r.directory.Learn(r.directory.Layout().With(r.log.Roster()))
}

func (r *replicaPart) announcement() string {
	r.learnMembers()
	if !r.marked.Load() { // Every client asks for this before its first write.
		r.keepMark()
	}
	return r.directory.Layout().Announcement(cmp.Or(r.log.Roster().Warrant, r.eraWarrant))
}

// around adds to each answer what only a replica can tell.
func (r *replicaPart) around(next http.Handler) http.Handler {
	return wire.Sessions(r.log.Reached, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			if members := r.announcement(); members != "" {
				w.Header().Set(wire.MembersHeader, members)
			}
		}
		wire.TellOnward(w, r.log.RoundTrip())
		next.ServeHTTP(w, request)
	}))
}

func (r *replicaPart) run(ctx context.Context) error {
	defer r.compute.Close()
	defer r.surveys.Close()
	defer r.peers.jury.dismiss()
	go r.followMoves(ctx)
	go r.keepAsking(ctx)
	go r.revoked.keepFresh(ctx)
	reread := time.NewTicker(rereadAfter)
	defer reread.Stop()
	for {
		// If this replica is revoked, that is how it hears of it. Where peers are far, it also keeps an election from
		// waiting for their lists, and a command for connections to them.
		if !r.alone && (!r.revoked.fresh() || r.log.RoundTrip() > 0) {
			r.peers.reread()
		}
		r.kept.save()
		r.learnMembers()
		r.keepMark()
		if r.embedded && r.log.Status().MajorityLost { // Nobody will put a disk back while the command waits.
			return cmp.Or[error](r.log.Close(), replica.ErrMajorityLost)
		}
		select {
		case <-reread.C:
		case <-ctx.Done():
			return r.log.Close()
		case <-r.log.Done():
			return r.log.Close()
		}
	}
}

// followMoves asks each peer that calls from an unlisted address how it came by that, so that members can be told.
func (r *replicaPart) followMoves(ctx context.Context) {
	for !r.alone && parallel.Sleep(ctx, rereadAfter/2) {
		for _, address := range r.log.Peers() {
			if !r.revoked.fresh() || slices.Contains(config.Addresses(r.directory.Layout().Replicas), address) {
				continue
			}
			asking, cancel := whileAnswering(ctx, config.Layout{Replicas: r.directory.Layout().Replicas})
			witness, _ := r.surveys.Question(asking, address, selfPath, new(selfReport)) // A failure tells of no move.
			cancel()
			r.directory.LearnMoves(config.Announced(witness.Members))
		}
	}
}

func (r *replicaPart) admit(request *http.Request) error {
	switch {
	case request.URL.Path != replica.Path:
		return r.revoked.admit(request)
	case r.alone || r.revoked.fresh():
		return nil
	}
	return r.peers.admit(request, announced(request))
}

// admitBatch holds each further batch of a peer's post to what admit and wire.ShutOut ask of the first.
func (r *replicaPart) admitBatch(request *http.Request, address string) (err error) {
	if !r.revoked.fresh() {
		err = r.peers.admit(request, address)
	}
	if ctx := request.Context(); r.revoked.id.Revoked.Bars(wire.Holder(ctx)) {
		return wire.ErrRevoked(wire.Caller(ctx).Name)
	}
	return err
}

func (r *replicaPart) status() replica.Status {
	status := r.log.Status()
	if r.alone {
		status.Leader = status.Name // It puts its election off until the first write.
	}
	return status
}

func (r *replicaPart) describe(report *selfReport) {
	status := r.status()
	report.Leader, report.Term = status.Leader == status.Name, status.Term
	report.Revoked, report.Recovering = r.kept.keys(), !status.CaughtUp
	report.Empty = status.Applied == 0
	report.HearsComputing = r.computing.holds()
	switch {
	case status.DiskError != "":
		report.Note(service.CannotWrite, "cannot write: "+status.DiskError)
	case status.Stalled:
		report.Note(service.CannotWrite, "cannot write: most replicas' disks are full")
	case status.AllLost:
		report.Note(service.MajorityLost, replica.Lost(r.revoked.id.Memory.Tellers()...).Error())
	case status.MajorityLost:
		report.Note(service.MajorityLost, replica.ErrMajorityLost.Error())
	case !status.CaughtUp:
		report.Note(service.CatchingUp, "catching up")
	case status.Leader == "":
		report.Note(service.NoLeader, "knows of no leader")
	case status.OlderLeader:
		report.Note(service.OlderLeader, "has yet to take the lead from "+status.Leader+", which runs an older release")
	}
}

type notedSigner struct {
	*pki.Identity
	note func(key string) error
}

// Sign implements service.Signer.
func (s notedSigner) Sign(payload []byte) (string, error) {
	if s.note != nil {
		if err := s.note(s.KeyID()); err != nil {
			return "", err
		}
	}
	return s.Identity.Sign(payload)
}
