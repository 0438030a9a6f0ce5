//go:build linux

// Package rig runs a cluster of real processes on this machine, and breaks it by a seeded schedule.
// It sets the cluster up as docs/guides/cluster.md does for many machines. It needs Linux.
package rig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/test/faults/clients"
)

// Cluster is a running cluster.
type Cluster struct {
	Operators []*clients.Member

	binary, dir                     string
	host                            string
	replicas, coordinators, workers []*node
	network                         network
	relays                          map[*node]net.Listener
	monitor                         *clients.Member // no cut affects it
	stopRelays                      context.CancelFunc
	startRelay                      func(*node)
	learners                        int // replicas that may have no vote yet
	removed                         []*node

	disks    sync.Mutex
	badDisks []*node // replicas that lost data, and have not been seen to catch up

	mu       sync.Mutex
	problems []error
}

var clusters atomic.Int64

// Size counts a cluster's nodes.
type Size struct {
	Replicas, Coordinators, Workers int
	Distance                        Distance
	// Small gives each worker one thread, and has it and the coordinators log at the debug level.
	Small bool
	// CoordinatorThreads is by default that of every other node.
	CoordinatorThreads int
}

// Start starts a cluster in dir. It does not wait until it is ready.
func Start(binary, dir string, size Size) (*Cluster, error) {
	ctx, cancel := context.WithCancel(context.Background())
	c := &Cluster{
		binary: binary, dir: dir, relays: map[*node]net.Listener{}, stopRelays: cancel,
		network: network{site: filepath.Join(dir, "site"), changed: make(chan struct{}), distance: size.Distance},
		// With a loopback address of its own, nobody else takes a node's port while the node is down.
		host: fmt.Sprintf("127.%d.%d.%d", 1+os.Getpid()/250%250, os.Getpid()%250, 1+clusters.Add(1)%250),
	}
	c.replicas = c.newNodes("replica", "journal", size.Replicas)
	c.coordinators = c.newNodes("coordinator", "coordinator", size.Coordinators)
	c.workers = c.newNodes("worker", "worker", size.Workers)
	for _, n := range c.coordinators {
		n.threads = cmp.Or(size.CoordinatorThreads, n.threads)
	}
	if size.Small {
		c.makeSmall()
	}
	if err := errors.Join(c.reservePorts(slices.Concat(c.replicas, c.coordinators)...), c.makeMembers()); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	c.startRelay = func(n *node) { go c.network.relay(ctx, c.relays[n], n) }
	for n := range c.relays {
		c.startRelay(n)
	}
	start(c.nodes()...)
	return c, nil
}

func (c *Cluster) makeSmall() {
	for _, n := range c.workers {
		n.command = append(n.command, "--threads", "1")
	}
	for _, n := range slices.Concat(c.coordinators, c.workers) {
		n.command = append(n.command, "--log-level", "debug")
	}
}

// Stop ends the cluster. Its error tells of nodes that ended by themselves, and of faults that could not be made.
func (c *Cluster) Stop() error {
	kill(append(c.nodes(), c.removed...)...)
	c.stopRelays()
	for _, listener := range c.relays {
		c.problem(listener.Close())
	}
	return errors.Join(c.problems...)
}

func (c *Cluster) problem(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.problems = append(c.problems, err)
	}
}

// WhileSound returns a context that also ends once Stop has something to tell, so that no wait for a dead node is long.
func (c *Cluster) WhileSound(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for sound := true; sound && clients.Sleep(ctx, 100*time.Millisecond); {
			c.mu.Lock()
			sound = len(c.problems) == 0
			c.mu.Unlock()
		}
	}()
	return ctx
}

func (c *Cluster) nodes() []*node { return slices.Concat(c.replicas, c.coordinators, c.workers) }

// Site returns the folder of the cluster's authority.
func (c *Cluster) Site() string { return c.network.site }

func (c *Cluster) memberFile(name string) string {
	return filepath.Join(c.Site(), "members", name, "cluster.json")
}

func (c *Cluster) newNodes(title, role string, count int) (nodes []*node) {
	for i := range count {
		name := fmt.Sprintf("%s-%d", title, i+1)
		nodes = append(nodes, c.newNode(name, role, c.memberFile(name)))
	}
	return nodes
}

func (c *Cluster) newNode(name, role, clusterFile string) *node {
	data := filepath.Join(c.dir, name)
	return &node{
		name: name, role: role, data: data, log: data + ".log", problem: c.problem, threads: 2,
		command: []string{c.binary, "serve", role, "--cluster", clusterFile, "--data", data},
	}
}

// reservePorts finds ports for each listening node: one for its relay, one for itself, and perhaps one for probes.
func (c *Cluster) reservePorts(nodes ...*node) error {
	for _, n := range nodes {
		own, err := net.Listen("tcp", net.JoinHostPort(c.host, "0"))
		if err != nil {
			return err
		}
		defer own.Close() // only when all are chosen, so that they differ
		relay, err := net.Listen("tcp", net.JoinHostPort(c.host, "0"))
		if err != nil {
			return err
		}
		c.relays[n], n.listen = relay, own.Addr().String()
		n.command = append(n.command, "--listen", n.listen)
		health, err := net.Listen("tcp", net.JoinHostPort(c.host, "0"))
		if err != nil {
			return err
		}
		defer health.Close()
		n.health = health.Addr().String()
		n.command = append(n.command, "--health", n.health)
	}
	return nil
}

// makeMembers gives each node and each operator a certificate of their own, so that cuts can tell them apart.
func (c *Cluster) makeMembers() error {
	initialize := []string{"cluster", "init", c.Site()}
	for _, n := range c.nodes() {
		if relay := c.relays[n]; relay != nil {
			flag := map[string]string{"journal": "--replica", "coordinator": "--coordinator"}[n.role]
			initialize = append(initialize, flag, relay.Addr().String())
		}
	}
	commands := [][]string{initialize}
	for _, n := range c.workers {
		commands = append(commands, []string{"cluster", "issue", c.Site(), n.name, "--role", "worker"})
	}
	for _, name := range operatorNames {
		commands = append(commands, []string{"cluster", "issue", c.Site(), name, "--role", "operator"})
	}
	for _, args := range commands {
		if output, err := exec.Command(c.binary, args...).CombinedOutput(); err != nil {
			return fmt.Errorf("rollcall %v: %w: %s", args, err, output)
		}
	}

	for _, name := range slices.Concat(names(c.nodes()), operatorNames, []string{"viewer"}) {
		member, err := clients.LoadMember(c.memberFile(name))
		if err != nil {
			return err
		}
		if i := slices.Index(names(c.nodes()), name); i >= 0 {
			c.nodes()[i].identity.Store(member.TLS)
		} else if slices.Contains(operatorNames, name) {
			c.Operators = append(c.Operators, member)
		} else if name == "viewer" {
			c.monitor = member
		}
	}
	return nil
}

var operatorNames = []string{"operator-a", "operator-b", "operator-c", "operator-d"}

func names(nodes []*node) (list []string) {
	for _, n := range nodes {
		list = append(list, n.name)
	}
	return list
}

func (c *Cluster) healthy(ctx context.Context, n *node) bool {
	ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	status, _, err := c.monitor.Get(ctx, n.listen, "/healthz")
	return err == nil && status == http.StatusOK
}

// AwaitReady waits until every replica has caught up.
func (c *Cluster) AwaitReady(ctx context.Context) error {
	for _, n := range c.replicas {
		for !c.healthy(ctx, n) {
			if !clients.Sleep(ctx, 50*time.Millisecond) {
				return fmt.Errorf("%s did not become healthy", n.name)
			}
		}
	}
	return nil
}

// tolerated returns how many replicas may be down, and how many disks may be bad.
func (c *Cluster) tolerated() int {
	return max((len(c.replicas)-1-c.learners)/2, min(len(c.replicas)/2, 1))
}

// spoil wipes or rolls back the disks of stopped replicas, as far as the documented assumption allows.
func (c *Cluster) spoil(ctx context.Context, victims []*node, how func(*node)) (spoiled []*node) {
	c.disks.Lock()
	defer c.disks.Unlock()
	c.badDisks = slices.DeleteFunc(c.badDisks, func(n *node) bool { return c.healthy(ctx, n) })
	for _, n := range victims {
		if !slices.Contains(c.badDisks, n) {
			if len(c.badDisks) == c.tolerated() {
				continue
			}
			c.badDisks = append(c.badDisks, n)
		}
		how(n)
		spoiled = append(spoiled, n)
	}
	return spoiled
}
