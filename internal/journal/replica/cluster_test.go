package replica_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// list is a state machine that appends each new command, and answers with the command's place, from 1.
type list struct {
	records  *disk.Section
	mu       sync.Mutex
	commands []string
	applied  int // repeats included
	saved    int
	restored int
}

func (l *list) Apply(command []byte) any {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.applied++
	if string(command) == "misread" {
		l.records.Fail(disk.ErrDamaged)
	}
	if string(command) == "swell" { // Many commands can add up to such a record.
		command = randomBlobs(1, 3*replica.MaxCommand)[0]
	}
	if hashes, ok := strings.CutPrefix(string(command), "drop "); ok {
		return dropping(hashes)
	}
	if place := slices.Index(l.commands, string(command)); place >= 0 {
		return place + 1
	}
	l.commands = append(l.commands, string(command))
	return len(l.commands)
}

func (*list) Deletes(command []byte) bool { return strings.HasPrefix(string(command), "drop ") }

func (l *list) Checkpoint() {
	for ; l.saved < len(l.commands); l.saved++ {
		l.records.Put(fmt.Sprintf("%08d", l.saved), []byte(l.commands[l.saved]))
	}
}

func (l *list) Restore(records *disk.Section) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.commands, l.records = nil, records
	for _, key := range records.Keys("") {
		if !strings.HasPrefix(key, replica.OwnPrefix) {
			l.commands = append(l.commands, string(records.Get(key)))
		}
	}
	l.saved = len(l.commands)
	l.restored++
	return nil
}

func (l *list) read() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.commands)
}

func (l *list) restores() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.restored
}

// cluster is a set of real Nodes on files and loopback HTTP. A header stands in for the certificate.
type cluster struct {
	t       testing.TB
	name    string
	members []*member
}

type member struct {
	dir     string
	server  *httptest.Server
	machine *list
	running atomic.Pointer[replica.Node]
	standIn atomic.Pointer[http.HandlerFunc]
}

func (m *member) node() *replica.Node { return m.running.Load() }

func (m *member) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if handler := m.standIn.Load(); handler != nil {
		(*handler)(w, r)
		return
	}
	m.receive(w, r, func(*http.Request, string) error { return nil })
}

func (m *member) receive(w http.ResponseWriter, r *http.Request, admit func(*http.Request, string) error) {
	if node := m.node(); node != nil {
		node.Handler(func(r *http.Request) string { return r.Header.Get("Certificate") }, admit).ServeHTTP(w, r)
	} else {
		http.Error(w, "down", http.StatusServiceUnavailable)
	}
}

type certificate string

func (name certificate) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Certificate", string(name))
	return loopback.RoundTrip(r)
}

var loopback = &http.Transport{Protocols: plainHTTP2()}

func plainHTTP2() *http.Protocols {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	return protocols
}

func identity(cluster string, place, size int) replica.Identity {
	id := replica.Identity{Cluster: cluster, Name: fmt.Sprint("r", place)}
	for i := range size {
		id.Members = append(id.Members, fmt.Sprint("r", i))
	}
	return id
}

func newCluster(t testing.TB, name string, size int) *cluster {
	c := &cluster{t: t, name: name}
	for range size {
		c.members = append(c.members, newMember(t))
	}
	return c
}

func newMember(t testing.TB) *member {
	m := &member{dir: t.TempDir()}
	m.server = httptest.NewUnstartedServer(m)
	m.server.Config.Protocols = plainHTTP2()
	m.server.Start()
	t.Cleanup(func() {
		if node := m.node(); node != nil {
			check(t, node.Close())
		}
		m.server.CloseClientConnections()
		m.server.Close()
	})
	return m
}

func startCluster(t testing.TB, name string, size int) *cluster {
	c := newCluster(t, name, size)
	for i := range size {
		c.start(i)
	}
	return c
}

func (c *cluster) config(i int) replica.Config {
	id := identity(c.name, i, len(c.members))
	addresses := map[string]string{}
	for k, m := range c.members {
		addresses[id.Members[k]] = m.server.URL
	}
	return replica.Config{
		Identity: id, Dir: c.members[i].dir, Machine: &list{}, Addresses: addresses,
		Client: func(string) *http.Client { return &http.Client{Transport: certificate(id.Name)} },
	}
}

func (c *cluster) start(i int) {
	c.t.Helper()
	cfg := c.config(i)
	c.members[i].machine = &list{}
	cfg.Machine = c.members[i].machine
	node, err := replica.Start(cfg)
	check(c.t, err)
	c.members[i].running.Store(node)
}

func (c *cluster) stop(i int) {
	c.t.Helper()
	check(c.t, c.members[i].running.Swap(nil).Close())
}

// replace starts an empty replica at a new address, in place of a stopped one.
func (c *cluster) replace(i int) {
	c.members[i] = newMember(c.t)
	c.start(i)
}

// retry repeats a request while the journal is unavailable, as a client would.
func (c *cluster) retry(request func() error) {
	c.t.Helper()
	err := request()
	for deadline := time.Now().Add(time.Minute); fault.KindOf(err) == fault.Unavailable &&
		time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
		err = request()
	}
	if err != nil {
		c.t.Error(err)
	}
}

func (c *cluster) propose(i int, command string) (place int) {
	c.t.Helper()
	c.retry(func() error {
		result, err := c.members[i].node().Propose(c.t.Context(), []byte(command))
		place, _ = result.(int)
		return err
	})
	return place
}

func (c *cluster) read(i int) []string {
	c.t.Helper()
	c.retry(func() error { return c.members[i].node().Barrier(c.t.Context()) })
	return c.members[i].machine.read()
}

func (c *cluster) expect(i int, want []string) {
	c.t.Helper()
	if got := c.read(i); !slices.Equal(got, want) {
		c.t.Errorf("replica %d holds %.40q, want %.40q", i, got, want)
	}
}

// leader waits until every replica has caught up, and returns the one that leads.
func (c *cluster) leader() int {
	for i := range c.members {
		c.read(i)
	}
	for node := c.members[0].node(); ; {
		changed := node.Changed()
		if place := slices.Index(c.config(0).Identity.Members, node.Status().Leader); place >= 0 {
			return place
		}
		<-changed
	}
}

func randomBlobs(count, size int) [][]byte {
	source := rand.NewChaCha8([32]byte{})
	blobs := make([][]byte, count)
	for i := range blobs {
		blobs[i] = make([]byte, size)
		must.Have(source.Read(blobs[i]))
	}
	return blobs
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
