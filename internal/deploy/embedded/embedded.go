// Package embedded gives a command a cluster without anyone having to start one.
//
// The command is always an ordinary client of the cluster in its data folder.
// If no process is running that cluster's nodes, the command runs them itself,
// on loopback. So a second command simply joins the first, or joins `up`. If
// the process it joined ends, it takes the nodes over at its next call, and the
// journal carries on as it would after any restart.
package embedded

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/user"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
)

// With calls use with the service of a local folder. Afterwards it stops the
// nodes it ran; a run that is unfinished goes on when a command next waits for it.
func With(ctx context.Context, home *folder.Folder, use func(context.Context, service.Service) error) error {
	member, err := home.Admit(Person(pki.Operator))
	if err != nil {
		return err
	}
	return as(ctx, home, member, func(ctx context.Context, s session) error { return use(ctx, s) })
}

// AsAdmin is With for a command that acts as the folder's authority. The nodes may also run on other machines.
func AsAdmin(ctx context.Context, home *folder.Folder, use func(context.Context, *node.Client) error) error {
	member, err := home.Admit(Person(pki.Admin))
	if err != nil {
		return err
	}
	if home.Remote() {
		client := node.Connect(member, nil)
		defer client.Close()
		return use(ctx, client)
	}
	return as(ctx, home, member, func(ctx context.Context, s session) error { return use(ctx, s.Client) })
}

func as(
	ctx context.Context, home *folder.Folder, member *config.Member, use func(context.Context, session) error,
) error {
	// Ports may change when the nodes change hands, so the client dials names.
	member.Directory().DialByName()

	h := &host{home: home}
	h.ctx, h.stop = context.WithCancelCause(ctx)
	defer h.close()
	if err := h.takeOver(); err != nil {
		return err
	}
	client := session{node.Connect(member, h.locate), h}
	defer client.Close()
	err := use(context.WithValue(h.ctx, hostKey{}, h), client)
	if err != nil && ctx.Err() == nil && h.ctx.Err() != nil {
		return context.Cause(h.ctx) // A node's failure explains the command's.
	}
	return err
}

// A session is the client of an embedded command.
type session struct {
	*node.Client
	host *host
}

const statusPatience, handoverTime = 5 * time.Second, time.Second

// Status lets the nodes that this command has only just started find each other first.
func (s session) Status(ctx context.Context) (service.Status, error) {
	// Nodes that seem down may be those of another command, which is just starting or ending.
	for deadline := time.Now().Add(handoverTime); s.host.running() == nil; {
		status, err := s.Client.Status(ctx)
		down := slices.ContainsFunc(status.Nodes, func(n service.Node) bool { return !n.Up })
		if err != nil || !down || time.Now().After(deadline) || !parallel.Sleep(ctx, handoverTime/50) {
			return status, err
		}
		if err := s.host.takeOver(); err != nil {
			return status, err
		}
	}
	if names := s.host.running(); names != nil {
		// They may never get there, as on a full disk, and that is then the news.
		patience, cancel := context.WithTimeout(ctx, statusPatience)
		defer cancel()
		if status, err := s.AwaitReady(patience, names); err == nil {
			return status, nil
		}
	}
	return s.Client.Status(ctx)
}

type hostKey struct{}

// Hosting reports whether the command that was given ctx runs the nodes itself.
// If so, no run advances once it has ended.
func Hosting(ctx context.Context) bool {
	h, ok := ctx.Value(hostKey{}).(*host)
	return ok && h.running() != nil
}

// Person names the person at the terminal, for the journal to record.
func Person(role pki.Role) pki.Peer {
	if account, err := user.Current(); err == nil {
		if peer := (pki.Peer{Name: account.Username, Role: role}); peer.Validate() == nil {
			return peer
		}
	}
	return pki.Peer{Name: string(role), Role: role}
}

// A host runs a folder's nodes in this process when no other process does.
type host struct {
	home  *folder.Folder
	ctx   context.Context
	stop  context.CancelCauseFunc
	nodes sync.WaitGroup

	mu    sync.Mutex
	lease *folder.Lease // nil until this process runs the nodes
	log   *os.File
	names []string
}

// running returns the names of the nodes that this process runs.
func (h *host) running() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.names
}

// locate returns a node's current address, having made sure that someone runs it.
func (h *host) locate(name string) (string, error) {
	if err := h.takeOver(); err != nil {
		h.stop(err)
		return "", err
	}
	layout, err := h.home.Layout()
	if err != nil {
		return "", err
	}
	endpoint, ok := layout.Find(name)
	if !ok {
		return "", fault.Unavailablef("the cluster no longer has %s", name)
	}
	return endpoint.Address, nil
}

// takeOver starts the nodes, unless this process or another has done so.
func (h *host) takeOver() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.lease != nil || h.ctx.Err() != nil {
		return h.ctx.Err()
	}
	lease, err := h.home.Lease()
	if errors.Is(err, folder.ErrInUse) {
		return nil
	} else if err != nil {
		return err
	}
	h.lease = lease
	layout, err := lease.Listen(0)
	if err != nil {
		return err
	}
	h.log, err = lease.OpenLog("embedded")
	if err != nil {
		return err
	}
	return h.start(layout)
}

func (h *host) start(layout config.Layout) error {
	log := slog.New(slog.NewJSONHandler(h.log, &slog.HandlerOptions{Level: slog.LevelWarn}))
	worker := pki.Peer{Name: folder.NodeName(pki.Worker, 1), Role: pki.Worker}
	for _, peer := range append(layout.Peers(), worker) {
		member, err := h.home.Admit(peer)
		if err != nil {
			return err
		}
		cfg := node.Config{Member: member, Name: peer.Name, Dir: h.home.Data(peer.Name), Log: log}
		cfg.Embedded, cfg.Together = true, true
		cfg.NoteSigner = h.home.NoteSigner
		if peer != worker {
			cfg.Listener = h.lease.Listener(peer.Name)
		}
		h.names = append(h.names, peer.Name)
		h.nodes.Go(func() { h.stop(node.Run(h.ctx, cfg)) })
	}
	return nil
}

func (h *host) close() {
	h.stop(nil)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.nodes.Wait()
	if h.lease != nil {
		_, _ = h.log.Close(), h.lease.Close() // Nothing is left to write.
	}
}
