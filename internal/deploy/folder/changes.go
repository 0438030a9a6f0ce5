package folder

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
)

// Lock waits until no other command changes the folder's members or authority, and keeps them out until it is closed.
func (f *Folder) Lock(ctx context.Context) (io.Closer, error) {
	lock, err := lockDir(f.Path("authority"), syscall.LOCK_NB)
	for errors.Is(err, syscall.EWOULDBLOCK) {
		if !parallel.Sleep(ctx, 10*time.Millisecond) {
			return nil, fault.Unavailablef("another command is still changing %s", f.dir).WithFix("try again later")
		}
		lock, err = lockDir(f.Path("authority"), syscall.LOCK_NB)
	}
	if err != nil {
		return nil, err
	}
	f.authority, err = pki.LoadAuthority(f.Path("authority"))
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// Adopt brings the folder and its members' files up to date with the journal's roster, and enrolls the nodes that
// are new. It returns the layout.
func (f *Folder) Adopt(roster replica.Roster) (config.Layout, error) {
	s, err := f.readState()
	if next := s.With(roster); err == nil && next.Newer(s.Layout) {
		s.Layout = next
		err = f.record(s)
	}
	for _, seat := range roster.Seats {
		i := slices.IndexFunc(s.Peers(), func(peer pki.Peer) bool { return peer.Name == seat.Name })
		_, unknown := f.Role(seat.Name)
		joined := seat.Since > 0 && unknown != nil
		if err != nil || i < 0 || !joined && !f.has(issuingMark(seat.Name)) {
			continue
		}
		err = f.issue(s.Peers()[i])
	}
	return s.Layout, err
}

// Newcomer names the node that is to join at an address, which a local cluster can choose itself if it is empty.
// If such a node has joined there already, it is that one.
func (f *Folder) Newcomer(role pki.Role, address string) (node config.Endpoint, err error) {
	s, err := f.readState()
	if err != nil {
		return node, err
	}
	nodes := map[pki.Role]*[]config.Endpoint{pki.Replica: &s.Replicas, pki.Coordinator: &s.Coordinators}[role]
	taken := slices.Clone(s.Removed)
	if !s.Remote {
		address = strings.Replace(address, "localhost:", "127.0.0.1:", 1)
	}
	for _, other := range *nodes {
		if other.Address == address && other.Since > 0 {
			return other, nil
		}
		taken = append(taken, other.Name)
	}
	last := 0
	for _, name := range taken {
		n, _ := strconv.Atoi(strings.TrimPrefix(name, string(role)+"-"))
		last = max(last, n)
	}
	node = config.Endpoint{Name: NodeName(role, last+1), Address: address}
	if !s.Remote {
		node.Address, err = freeOnLoopback(cmp.Or(address, anyPort))
	}
	*nodes = append(*nodes, node)
	return node, cmp.Or(err, s.Validate())
}

// A pending addition is one whose outcome nobody has been told yet. Its file holds the address that was chosen.
func (f *Folder) pendingFile(role pki.Role) string { return f.Path(".adding-" + string(role)) }

// Pending returns the address of an addition that is to be repeated, if there is one.
func (f *Folder) Pending(role pki.Role) string {
	address, _ := os.ReadFile(f.pendingFile(role))
	return string(address)
}

// SetPending notes the address of an addition before it is asked for. The empty one ends that.
func (f *Folder) SetPending(role pki.Role, address string) error {
	if address == "" {
		return os.RemoveAll(f.pendingFile(role))
	}
	return atomicfile.Write(f.pendingFile(role), []byte(address))
}

func freeOnLoopback(address string) (string, error) {
	if !strings.HasPrefix(address, "127.0.0.1:") {
		return "", fault.BadInputf("the nodes of a local cluster listen on 127.0.0.1, not at %q", address).
			WithFix("leave the address out")
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", fault.BadInputf("%w", err).WithFix("choose another port, or leave the address out")
	}
	return listener.Addr().String(), listener.Close()
}
