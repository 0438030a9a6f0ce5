//go:build linux

package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/test/faults/clients"
)

// The faults in this file are for a test that stages one story, while no schedule runs.

// Node is one of a cluster's nodes.
type Node struct {
	Name    string
	Address string // a worker has none

	cluster *Cluster
	node    *node
}

// Replica is one of a cluster's replicas.
type Replica struct{ Node }

// Node returns the node of that name.
func (c *Cluster) Node(name string) Node {
	n := c.nodes()[slices.Index(names(c.nodes()), name)]
	found := Node{Name: name, cluster: c, node: n}
	if relay := c.relays[n]; relay != nil {
		found.Address = relay.Addr().String()
	}
	return found
}

// Workers returns them all.
func (c *Cluster) Workers() []Node { return c.staged(c.workers) }

// Coordinators returns them all.
func (c *Cluster) Coordinators() []Node { return c.staged(c.coordinators) }

func (c *Cluster) staged(nodes []*node) (all []Node) {
	for _, name := range names(nodes) {
		all = append(all, c.Node(name))
	}
	return all
}

// Process returns the node that runs as that process, if one does.
func (c *Cluster) Process(pid int) (Node, bool) {
	for _, n := range c.nodes() {
		if n.process != nil && n.process.Pid == pid {
			return c.Node(n.name), true
		}
	}
	return Node{}, false
}

// Replicas returns them all, the leader first.
func (c *Cluster) Replicas(ctx context.Context) (replicas []Replica) {
	for _, n := range c.withLeaderFirst(ctx, slices.Clone(c.replicas)) {
		replicas = append(replicas, Replica{c.Node(n.name)})
	}
	return replicas
}

// StopComputing kills the coordinators, so that no report is sealed.
func (c *Cluster) StopComputing() (resume func()) {
	kill(c.coordinators...)
	return func() { start(c.coordinators...) }
}

// HoldSeals holds back all that the coordinators send to the replicas. Unlike a restart, that is over at once.
func (c *Cluster) HoldSeals() (deliver func()) {
	return c.network.sever(cut{from: names(c.coordinators), to: names(c.replicas)})
}

// StopWorkers kills them all.
func (c *Cluster) StopWorkers() (restart func()) {
	kill(c.workers...)
	return func() { start(c.workers...) }
}

// CutPower kills every node at once, and starts them again.
func (c *Cluster) CutPower() {
	kill(c.nodes()...)
	start(c.nodes()...)
}

// UpgradeComputing restarts one coordinator with another release, then the workers, then the other coordinator.
func (c *Cluster) UpgradeComputing(binary string) {
	for _, n := range slices.Concat(c.coordinators[:1], c.workers, c.coordinators[1:]) {
		kill(n)
		n.command[0] = binary
		start(n)
	}
	c.binary = binary
}

// LoseAnswers breaks an operator's connections whenever a replica sends more than its version.
func (c *Cluster) LoseAnswers(operator *clients.Member) (heal func()) {
	const smallAnswer = 500
	return c.network.sever(cut{from: names(c.replicas), to: []string{operator.Name}, over: smallAnswer, resets: true})
}

// Through returns an operator whose cluster file lists no other replica.
func (r Replica) Through(operator *clients.Member) (*clients.Member, error) {
	return r.onlyReplicaOf(operator.File, r.cluster.relays[r.cluster.coordinators[0]].Addr())
}

func (r Replica) onlyReplicaOf(clusterFile string, coordinatorAt net.Addr) (*clients.Member, error) {
	coordinator := r.cluster.coordinators[0]
	text, err := json.Marshal(map[string]any{
		"version": 1, "ca": "ca.pem", "cert": "cert.pem", "key": "key.pem",
		"coordinators": []map[string]string{
			{"name": coordinator.name, "address": coordinatorAt.String()},
		},
		"replicas": []map[string]string{{"name": r.node.name, "address": r.Address}},
	})
	if err != nil {
		return nil, err
	}
	file := filepath.Join(filepath.Dir(clusterFile), r.node.name+".json")
	if err := os.WriteFile(file, text, 0o600); err != nil {
		return nil, err
	}
	return clients.LoadMember(file)
}

// DelayWrites holds back the commands that it sends to other replicas.
// Size would not tell them from a batch of heartbeats.
func (r Replica) DelayWrites() (deliver func()) {
	return r.cluster.network.sever(cut{
		from: []string{r.node.name}, to: names(r.cluster.replicas), naming: `"actor":`,
	})
}

// HoldBack holds what the replicas send to some of them, from each message with a text on.
func (c *Cluster) HoldBack(naming string, to ...string) (deliver func()) {
	return c.network.sever(cut{from: names(c.replicas), to: to, naming: naming})
}

// Holds reports whether a text is in its file.
func (r Replica) Holds(text string) bool {
	file, err := os.ReadFile(r.file())
	r.cluster.problem(err)
	return bytes.Contains(file, []byte(text))
}

// HasAppliedAChange reports whether it has saved other members than the founders.
func (r Replica) HasAppliedAChange() bool {
	if !bytes.Contains(r.node.readLog(), []byte("the members have changed")) {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	status, _, err := r.cluster.monitor.Get(ctx, r.node.listen, "/v1/runs")
	return err == nil && status == http.StatusOK
}

// Unrelayed returns the address at which the node itself checks a caller's certificate.
func (n Node) Unrelayed() string { return n.node.listen }

// CutOff stops all that the other replicas send it, with those exceptions. Clients and coordinators still reach it.
func (r Replica) CutOff(except ...string) (heal func()) {
	others := slices.DeleteFunc(names(r.cluster.replicas), func(name string) bool {
		return slices.Contains(except, name)
	})
	return r.cluster.network.sever(cut{from: others, to: []string{r.node.name}})
}

// Ration lets the other replicas send it so many bytes, and then holds back the rest. Heartbeats do not count.
func (r Replica) Ration(size int) (spent <-chan struct{}, heal func()) {
	stopped := make(chan struct{})
	return stopped, r.cluster.network.sever(cut{
		from: names(r.cluster.replicas), to: []string{r.node.name}, over: smallFromReplica,
		ration: size, spent: sync.OnceFunc(func() { close(stopped) }),
	})
}

// Installed counts the checkpoints that it has received whole, in all its lives.
func (r Replica) Installed() int {
	return bytes.Count(r.node.readLog(), []byte("installed a checkpoint"))
}

// Log returns that of all its lives.
func (n Node) Log() string { return string(n.node.readLog()) }

// Logged reports whether a text is in its log.
func (n Node) Logged(text string) bool { return n.Mentions(text) > 0 }

// Mentions counts a text in its log.
func (n Node) Mentions(text string) int { return bytes.Count(n.node.readLog(), []byte(text)) }

// Leads counts the elections that it has won, in all its lives.
func (r Replica) Leads() int { return r.Mentions(`"leader":"` + r.Name + `"`) }

// Secede puts a journal of its own at the address of a replica that is stopped, under that replica's key.
func (r Replica) Secede() (stop func()) {
	nobody, err := net.Listen("tcp", net.JoinHostPort(r.cluster.host, "0"))
	var member *clients.Member
	if err == nil {
		defer nobody.Close()
		member, err = r.onlyReplicaOf(r.cluster.memberFile(r.Name), nobody.Addr())
	}
	if err != nil {
		r.cluster.problem(err)
		return func() {}
	}
	// It founds that journal out of everybody's hearing, since any member would prevent it.
	alone := r.cluster.newNode(r.Name+"-alone", r.node.role, member.File)
	alone.command = append(alone.command, "--listen", net.JoinHostPort(r.cluster.host, "0"))
	start(alone)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if _, err := os.Stat(filepath.Join(alone.data, "journal.db")); err == nil || time.Now().After(deadline) {
			r.cluster.problem(err)
			break
		}
	}
	kill(alone)
	alone.command[len(alone.command)-1] = r.node.listen
	_, err = r.onlyReplicaOf(member.File, r.cluster.relays[r.cluster.coordinators[0]].Addr())
	r.cluster.problem(err)
	start(alone)
	return func() { kill(alone) }
}

// TakeNewKey restarts it with an empty disk, and the key that has been issued to it.
func (r Replica) TakeNewKey() {
	member, err := clients.LoadMember(r.cluster.memberFile(r.Name))
	r.cluster.problem(err)
	if err == nil {
		r.node.identity.Store(member.TLS)
		r.Wipe()
	}
}

// Flags returns those that name its cluster file and its folder.
func (n Node) Flags() []string {
	return []string{"--cluster", n.cluster.memberFile(n.Name), "--data", n.node.data}
}

// Upgrade restarts it with another release.
func (r Replica) Upgrade(binary string) { r.restart(func(n *node) { n.command[0] = binary }) }

// Stop kills it.
func (n Node) Stop() (restart func()) {
	kill(n.node)
	return func() { start(n.node) }
}

// Pause freezes it.
func (n Node) Pause() (resume func()) {
	n.node.pause()
	return n.node.resume
}

// LoseJournal stops all that passes between it and the replicas.
func (n Node) LoseJournal() (heal func()) { return n.part(n.cluster.replicas) }

// Isolate stops all that passes between it and the other nodes.
func (n Node) Isolate() (heal func()) { return n.part(n.cluster.nodes()) }

func (n Node) part(others []*node) (heal func()) {
	own := []string{n.Name}
	sending := n.cluster.network.sever(cut{from: own, to: names(others)})
	hearing := n.cluster.network.sever(cut{from: names(others), to: own})
	return func() {
		sending()
		hearing()
	}
}

// Lag loses all that the other replicas send it, where CutOff only holds it back.
func (r Replica) Lag() (heal func()) {
	return r.cluster.network.sever(cut{from: names(r.cluster.replicas), to: []string{r.node.name}, resets: true})
}

// Mute holds back its part in the journal's protocol. It still answers the other replicas' questions.
func (r Replica) Mute() (heal func()) {
	return r.cluster.network.sever(cut{from: []string{r.node.name}, to: names(r.cluster.replicas), naming: inEachBatch})
}

// CopyDisk takes the copy for RollBack.
func (r Replica) CopyDisk() { r.node.copyDisk() }

// RollBack restarts it with the copy of its disk.
func (r Replica) RollBack() { r.restart((*node).rollBack) }

// Wipe restarts it with an empty disk.
func (r Replica) Wipe() { r.restart((*node).wipe) }

func (r Replica) restart(spoil func(*node)) {
	kill(r.node)
	spoil(r.node)
	start(r.node)
}

// HoldItsSeal holds back what a coordinator sends to the replicas from its next seal on, and tells when that has come.
func (n Node) HoldItsSeal() (sent <-chan struct{}, deliver func()) {
	held := make(chan struct{})
	return held, n.cluster.network.sever(cut{
		from: []string{n.Name}, to: names(n.cluster.replicas), naming: `"seals":`,
		spent: sync.OnceFunc(func() { close(held) }),
	})
}
