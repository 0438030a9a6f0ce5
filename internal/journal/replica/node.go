package replica

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// FileName is the replica's one file in its data folder.
const FileName = "journal.db"

const (
	// inboxSize bounds the work that shares one disk write.
	inboxSize = 256
	// blobsInFlight keeps an upload from filling the log faster than other proposals can pass it.
	blobsInFlight = 64
	// briefLog is the entries between the checkpoints of a Brief replica, which each command must replay.
	briefLog = 32
	// stuckAfter is how long a write or a turn of the Core may take before the replica no longer passes for healthy.
	stuckAfter = 5 * time.Second
	// abandonAfter is how long a replica waits for the users of a damaged file, whose locks bbolt may never release.
	abandonAfter = 2 * time.Second
)

// Config describes a running replica.
type Config struct {
	Identity Identity
	Dir      string
	Machine  StateMachine
	// Needs, Format, KnownRoster, Founded, RememberedBy and Listen are as in CoreConfig.
	RememberedBy func() []string
	Needs        Needs
	Format       int
	KnownRoster  uint64
	Founded      bool
	Listen       int
	// Brief is set if the replica lives only as long as a command. It then knows no Arrival from before it
	// caught up, or else every blob would always be new to it.
	Brief bool
	// Addresses holds each member's base URL, as of KnownRoster. The replica announces its own, and believes
	// what its peers announce, so a replacement can live at a new address.
	Addresses map[string]string
	// Client returns a new client that only talks to the named peer. A lone replica needs none.
	Client func(peer string) *http.Client
	// Herald is like Client, but also talks to a revoked key. It carries only the calls of point 12, and is optional.
	Herald func(peer string) *http.Client
	Log    *slog.Logger // optional
}

// Node runs a Core. It is safe for concurrent use.
type Node struct {
	identity Identity
	log      *slog.Logger
	file     *disk.File
	core     *Core
	routes   *routes
	brief    bool
	uploads  *window
	trip     atomic.Int64 // in ticks

	running context.Context
	inbox   chan func(*Core) // work for the one goroutine that may change the Core
	// asides hand what is left of their work to finished, until the Core has ended.
	asides   sync.WaitGroup
	finished chan func(*Core)
	ended    chan struct{}
	stop     context.CancelCauseFunc
	done     chan struct{}
	err      error // set before done is closed

	mu        sync.Mutex
	status    Status
	roster    Roster
	busySince time.Time // when the Core's turn began; zero between turns
	changed   chan struct{}
}

// Start opens or creates the replica's file, brings the machine up to date with it, and joins the cluster.
// A lone replica is ready on return. Any other makes requests wait until it has caught up.
func Start(cfg Config) (*Node, error) {
	id, err := cfg.Identity.normal()
	if err != nil {
		return nil, err
	}
	n := &Node{
		identity: id,
		log:      cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)),
		brief:    cfg.Brief,
		uploads:  newWindow(),
		inbox:    make(chan func(*Core), inboxSize),
		finished: make(chan func(*Core)),
		ended:    make(chan struct{}),
		done:     make(chan struct{}),
		changed:  make(chan struct{}),
	}
	path := filepath.Join(cfg.Dir, FileName)
	n.file, err = openFile(path, id, cfg.Founded)
	if err != nil {
		return nil, describe(path, err)
	}
	ctx, stop := context.WithCancelCause(context.Background())
	n.running, n.stop = ctx, stop
	n.file.OnDamage = stop
	n.routes = &routes{
		open: func(peer string) route { return newRoute(cfg, peer, n.log, n.uploads.congested) },
		ctx:  ctx, byName: map[string]route{}, listed: map[string]string{}, version: cfg.KnownRoster,
	}
	maps.Copy(n.routes.listed, cfg.Addresses)
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // It never fails.
	now := func() time.Time {
		if cfg.Brief && (n.core == nil || !n.core.caughtUp) {
			return time.Time{}
		}
		return time.Now()
	}
	var checkpointEvery int
	if cfg.Brief {
		checkpointEvery = briefLog
	}
	n.core, err = NewCore(CoreConfig{
		Identity: id, Disk: n.file, Machine: cfg.Machine, Format: cfg.Format, KnownRoster: cfg.KnownRoster, Log: n.log,
		Founded: cfg.Founded, RememberedBy: cfg.RememberedBy, Listen: cfg.Listen,
		Listed:       slices.Sorted(maps.Keys(cfg.Addresses)),
		MostLogBytes: int(memory.Budget() / 4), CheckpointEvery: checkpointEvery,

		Needs: cfg.Needs, Now: now, Aside: n.aside,
		Random: rand.New(rand.NewChaCha8(seed)),
		Send:   func(m Message) { n.routes.to(m.To).enqueue(m) },
		Seated: n.seat,

		SendingPage: func(to string) bool { return n.routes.to(to).bulk.hasPage() },
		RoundTrip:   func(to string) time.Duration { return n.routes.to(to).trip.get() },
	})
	if err != nil {
		stop(nil)
		close(n.ended)
		return nil, errors.Join(describe(path, err), n.file.Close())
	}
	n.status = n.core.Status()
	go n.serve(ctx, path)
	return n, nil
}

func openFile(path string, id Identity, founded bool) (*disk.File, error) {
	file, err := disk.Open(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	if err := checkNotHalfRestored(filepath.Dir(path)); err != nil {
		return nil, err
	}
	if (founded || id.Era > 0) && len(id.Members) == 1 { // It has nobody to catch up from.
		return nil, Lost()
	}
	if err := Create(filepath.Dir(path), id); err != nil {
		return nil, err
	}
	return disk.Open(path)
}

// Create gives a replica an empty file, unless it has one.
func Create(dir string, id Identity) error {
	id, err := id.normal()
	if err != nil {
		return err
	}
	path := filepath.Join(dir, FileName)
	err = disk.Create(path, func(d disk.Disk) error {
		_, err := claim(d, id)
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return describe(path, err)
	}
	return nil
}

// describe names the file that an error is about, and the way out.
func describe(path string, err error) error {
	switch {
	case errors.Is(err, disk.ErrDamaged):
		return fault.New(fault.Internal, "%w", err).At(path, 0).
			WithFix(
				"move the file away: a replica then catches up from its cluster, and a lone journal needs its backup")
	case errors.Is(err, fs.ErrNotExist): // A file that is simply missing would have been made.
		return fault.Unavailablef("%w", err).At(path, 0).WithFix("if this is a link, mount its volume")
	case errors.Is(err, disk.ErrLocked), errors.Is(err, disk.ErrFull):
		return fault.Unavailablef("%w", err).At(path, 0)
	default:
		return fault.From(err).At(path, 0)
	}
}

func (n *Node) serve(ctx context.Context, path string) {
	defer close(n.done)
	var failure error
	closed := make(chan error, 1)
	go func() {
		failure = n.run(ctx, n.core)
		close(n.ended)
		n.stop(failure)
		n.routes.wait()
		n.asides.Wait()
		closed <- n.file.Close()
	}()
	<-ctx.Done()
	var abandon <-chan time.Time
	if errors.Is(context.Cause(ctx), disk.ErrDamaged) {
		abandon = time.After(abandonAfter)
	}
	select {
	case err := <-closed:
		n.err = errors.Join(n.explain(path, failure), err)
	case <-abandon:
		n.err = n.explain(path, context.Cause(ctx))
	}
}

// explain logs why the replica has stopped, unless it was asked to.
func (n *Node) explain(path string, cause error) error {
	if errors.Is(cause, context.Canceled) {
		return nil
	}
	err := describe(path, cause)
	n.log.Error("the replica has stopped", "error", err)
	return err
}

func (n *Node) run(ctx context.Context, core *Core) error {
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for {
		work := (*Core).Tick
		select {
		case <-ctx.Done():
			return n.finish(core, context.Cause(ctx))
		case <-ticker.C:
		case work = <-n.finished:
		case work = <-n.inbox:
		}
		n.beginTurn()
		work(core)
		for range len(n.inbox) {
			(<-n.inbox)(core)
		}
		if err := core.Flush(); err != nil {
			return err
		}
		n.publish(core.Status())
		n.trip.Store(int64(core.tripTicks()))
	}
}

// finish lets a replica that is asked to stop end its writes, so that a deletion's space is given back.
func (n *Node) finish(core *Core, cause error) error {
	for errors.Is(cause, context.Canceled) && core.saving.busy {
		(<-n.finished)(core)
		cause = cmp.Or(core.Flush(), cause)
	}
	return cause
}

func (n *Node) aside(work func() (then func())) {
	n.asides.Go(func() {
		then := work()
		select {
		case n.finished <- func(*Core) { then() }:
		case <-n.ended:
		}
	})
}

func (n *Node) beginTurn() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.busySince = time.Now()
}

func (n *Node) publish(status Status) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.busySince = time.Time{}
	if status == n.status {
		return
	}
	if status.Leader != n.status.Leader && !n.core.alone() {
		n.log.Info("the journal's leader changed", "leader", status.Leader, "term", status.Term)
	}
	n.status = status
	close(n.changed)
	n.changed = make(chan struct{})
}

func (n *Node) seat(roster Roster) {
	n.routes.follow(roster)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.roster = roster
}

// Roster returns the members as of the last entry that was applied. After a Barrier, it is current.
func (n *Node) Roster() Roster {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.roster
}

// Status describes the replica.
func (n *Node) Status() Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	status := n.status
	if stuck := time.Since(n.busySince); !n.busySince.IsZero() && stuck > stuckAfter {
		// Only a read keeps the Core so long. The others have chosen another leader by now.
		status.Leader, status.DiskError = "", silentDisk(stuck)
	}
	return status
}

func silentDisk(since time.Duration) string {
	return fmt.Sprintf("the disk has not answered for %d s", since/time.Second)
}

// Changed returns a channel that is closed when an entry has been applied or the status has changed.
// To miss nothing, take the channel first and look at the state second.
func (n *Node) Changed() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.changed
}

// Done is closed when the replica has stopped, through Close or because its disk failed.
func (n *Node) Done() <-chan struct{} { return n.done }

// Close stops the replica. It returns the failure that had stopped it already, if any.
func (n *Node) Close() error {
	n.stop(nil)
	<-n.done
	return n.err
}

// call runs a request on the Core's goroutine, and waits for its answer.
func (n *Node) call(ctx context.Context, request func(c *Core, done func(any, error))) (any, error) {
	type answer struct {
		value any
		err   error
	}
	answers := make(chan answer, 1)
	work := func(c *Core) { request(c, func(value any, err error) { answers <- answer{value, err} }) }
	for inbox := n.inbox; ; {
		select {
		case inbox <- work:
			inbox = nil
		case a := <-answers:
			return a.value, a.err
		case <-ctx.Done():
			return nil, noAnswer(ctx.Err())
		case <-n.done:
			return nil, n.stopped()
		}
	}
}

func (n *Node) stopped() error {
	return fault.Unavailablef("journal replica %s has stopped", n.identity.Name)
}

// Propose commits a command and returns the state machine's result. Any replica will do.
// After an Unavailable error the command may still be applied, but never twice.
func (n *Node) Propose(ctx context.Context, command []byte) (any, error) {
	return n.call(ctx, func(c *Core, done func(any, error)) { c.Propose(command, done) })
}

// Barrier returns once the state machine reflects every command that any replica acknowledged before the call.
func (n *Node) Barrier(ctx context.Context) error {
	_, err := n.Applied(ctx)
	return err
}

// Applied is Barrier, and returns the index of the last entry that was applied by then.
func (n *Node) Applied(ctx context.Context) (uint64, error) {
	result, err := n.call(ctx, func(c *Core, done func(any, error)) {
		c.Barrier(func(err error) { done(c.applied, err) })
	})
	index, _ := result.(uint64)
	return index, err
}

// Reached returns an entry beyond which nothing has shown yet, in the state machine or the blobs.
func (n *Node) Reached() uint64 { return n.core.reached.Load() }

// RoundTrip returns the longest to a peer, in whole ticks.
func (n *Node) RoundTrip() time.Duration { return time.Duration(n.trip.Load()) * TickInterval }

// PutBlobs returns once a majority holds each blob under its SHA-256 hash.
// Every replica holds them by the time it applies a command proposed after that.
func (n *Node) PutBlobs(ctx context.Context, blobs [][]byte) error {
	enter := n.pace(blobs)
	return parallel.Limited(ctx, len(blobs), blobsInFlight, func(ctx context.Context, i int) error {
		leave, err := enter(ctx, len(blobs[i]))
		if err != nil {
			return err
		}
		_, err = n.call(ctx, func(c *Core, done func(any, error)) { c.PutBlob(ctx, blobs[i], done) })
		leave(err)
		return err
	})
}

// pace returns the way by which these blobs enter the window. They line up one at a time, so that uploads take turns.
// A plan or the like does not wait at all, and a lone replica has no link to spare.
func (n *Node) pace(blobs [][]byte) func(context.Context, int) (leave func(error), err error) {
	total := 0
	for _, blob := range blobs {
		total += len(blob)
	}
	var line sync.Mutex
	return func(ctx context.Context, bytes int) (func(error), error) {
		if total <= leastWindow || n.core.alone() {
			return func(error) {}, ctx.Err()
		}
		line.Lock()
		defer line.Unlock()
		return n.uploads.enter(ctx, bytes)
	}
}

// Blob returns this replica's copy of a blob. After ErrNoBlob, a Barrier may bring it.
func (n *Node) Blob(hash [32]byte) ([]byte, error) {
	blob, err := n.core.Blob(hash)
	if err != nil && !errors.Is(err, ErrNoBlob) {
		return nil, n.unreadable(err)
	}
	return blob, err
}

// HasBlob reports whether this replica holds a blob, which it only does once the blob is committed.
func (n *Node) HasBlob(hash [32]byte) bool {
	_, err := n.Blob(hash)
	return err == nil
}

// unreadable stops a replica whose file could not be read, so that clients turn to another.
func (n *Node) unreadable(err error) error {
	n.stop(err)
	return fault.Unavailablef("journal replica %s has stopped: %w", n.identity.Name, err)
}
