package folder

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
)

// ErrInUse means that another process runs the folder's nodes.
var ErrInUse = errors.New("another rollcall process is running this folder's nodes")

// anyPort is the address of a local node that has not run yet.
const anyPort = "127.0.0.1:0"

// A Lease is the right to run a local folder's nodes. One process holds it at
// a time, and the system takes it back however that process ends.
type Lease struct {
	*Folder
	lock      *os.File
	listeners map[string]*net.TCPListener
}

// Lease takes the folder's lease, or fails at once with [ErrInUse].
func (f *Folder) Lease() (*Lease, error) {
	s, err := f.readState()
	if err != nil {
		return nil, err
	}
	if s.Remote {
		return nil, fault.BadInputf("%s describes a cluster of other machines", f.dir).
			WithFix("reach it with --cluster %s", f.MemberFile(string(pki.Operator)))
	}
	lock, err := os.OpenFile(f.Path("lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil && f.leased() { // One who may only read the folder can still join whoever runs it.
		return nil, ErrInUse
	} else if err != nil {
		return nil, err
	}
	if err := flock(lock, syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, ErrInUse
	} else if err != nil {
		return nil, err
	}
	return &Lease{Folder: f, lock: lock, listeners: map[string]*net.TCPListener{}}, nil
}

func (f *Folder) leased() bool {
	lock, err := os.Open(f.Path("lock"))
	if err != nil {
		return false
	}
	defer lock.Close()
	return errors.Is(syscall.Flock(int(lock.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

// Listen opens a loopback port for each replica and coordinator, and records
// the layout. With coordinators zero their number stays. A node gets its old
// port if that is free, so that clients can wait out a restart.
func (l *Lease) Listen(coordinators int) (config.Layout, error) {
	s, err := l.readState()
	if err != nil {
		return config.Layout{}, err
	}
	if err := l.begin(s.Layout); err != nil {
		return config.Layout{}, err
	}
	old := s.Clone()
	if coordinators > 0 && coordinators != len(s.Coordinators) {
		if s.Newer(config.Layout{}) {
			return config.Layout{}, fault.BadInputf("the journal in %s lists %s, not %d",
				l.dir, display.Plural(len(s.Coordinators), "coordinator"), coordinators).
				WithFix("leave --coordinators out, and use `rollcall cluster add` or `remove`")
		}
		s.Coordinators = unplaced(pki.Coordinator, coordinators)
		copy(s.Coordinators, old.Coordinators)
	}
	for _, nodes := range [][]config.Endpoint{s.Replicas, s.Coordinators} {
		for i, node := range nodes {
			listener, err := listenOnLoopback(node.Address)
			if err != nil {
				return config.Layout{}, err
			}
			l.listeners[node.Name], nodes[i].Address = listener, listener.Addr().String()
		}
	}
	if s.Equal(old) && !l.has(recordingMark) {
		return s.Layout, nil
	}
	return s.Layout, l.publish(s)
}

// begin keeps this invariant: a folder records ports only once a replica has a file. So ports without any file show
// that the journal is lost, whichever release has run the folder and whatever else has gone with it.
func (l *Lease) begin(layout config.Layout) error {
	for _, node := range layout.Replicas {
		if _, err := os.Stat(filepath.Join(l.Data(node.Name), replica.FileName)); !errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	first := layout.Replicas[0]
	if first.Address != anyPort {
		return replica.Lost().At(l.Path("nodes"), 0)
	}
	return replica.Create(l.Data(first.Name), layout.ReplicaIdentity(l.Cluster(), first.Name))
}

// place gives ports to a folder that nothing runs yet.
func (f *Folder) place() error {
	lease, err := f.Lease()
	if err != nil {
		return err
	}
	_, err = lease.Listen(0)
	return errors.Join(err, lease.Close())
}

// Listener returns the port that [Lease.Listen] opened for a node.
func (l *Lease) Listener(node string) *net.TCPListener { return l.listeners[node] }

// Close closes the ports and gives the lease up.
func (l *Lease) Close() error {
	for _, listener := range l.listeners {
		_ = listener.Close() // A node that ran in this process has closed it already.
	}
	return l.lock.Close()
}

func unplaced(role pki.Role, count int) []config.Endpoint {
	nodes := make([]config.Endpoint, count)
	for i := range nodes {
		nodes[i] = config.Endpoint{Name: NodeName(role, i+1), Address: anyPort}
	}
	return nodes
}

func listenOnLoopback(preferred string) (*net.TCPListener, error) {
	loopback := net.IPv4(127, 0, 0, 1)
	if old, err := net.ResolveTCPAddr("tcp", preferred); err == nil {
		if listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: loopback, Port: old.Port}); err == nil {
			return listener, nil
		}
	}
	return net.ListenTCP("tcp", &net.TCPAddr{IP: loopback})
}

// lockDir takes a lock on dir, which lasts until the file is closed.
func lockDir(dir string, flags int) (*os.File, error) {
	file, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	return file, flock(file, syscall.LOCK_EX|flags)
}

// flock locks file, or closes it.
func flock(file *os.File, how int) error {
	if err := syscall.Flock(int(file.Fd()), how); err != nil {
		return errors.Join(err, file.Close())
	}
	return nil
}
