//go:build linux

package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"halvard.example/rollcall/test/faults/clients"
)

// The faults in this file are for a test that stages one story, while no schedule runs.

// Replica is one of a cluster's replicas.
type Replica struct {
	Address string

	cluster *Cluster
	node    *node
}

// Replicas returns them all, the leader first.
func (c *Cluster) Replicas(ctx context.Context) (replicas []Replica) {
	for _, n := range c.withLeaderFirst(ctx, slices.Clone(c.replicas)) {
		replicas = append(replicas, Replica{c.relays[n].Addr().String(), c, n})
	}
	return replicas
}

// StopComputing kills the coordinators, so that no report is sealed.
func (c *Cluster) StopComputing() (resume func()) {
	kill(c.coordinators...)
	return func() { start(c.coordinators...) }
}

// LimitMemory restarts the coordinators and the workers with a budget, such as 96MiB.
func (c *Cluster) LimitMemory(budget string) {
	nodes := slices.Concat(c.coordinators, c.workers)
	kill(nodes...)
	for _, n := range nodes {
		n.env = []string{"GOMEMLIMIT=" + budget}
	}
	start(nodes...)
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
	coordinator := r.cluster.coordinators[0]
	text, err := json.Marshal(map[string]any{
		"version": 1, "ca": "ca.pem", "cert": "cert.pem", "key": "key.pem",
		"coordinators": []map[string]string{
			{"name": coordinator.name, "address": r.cluster.relays[coordinator].Addr().String()},
		},
		"replicas": []map[string]string{{"name": r.node.name, "address": r.Address}},
	})
	if err != nil {
		return nil, err
	}
	file := filepath.Join(filepath.Dir(operator.File), r.node.name+".json")
	if err := os.WriteFile(file, text, 0o600); err != nil {
		return nil, err
	}
	return clients.LoadMember(file)
}

// DelayWrites holds back the large messages that it sends to other replicas.
func (r Replica) DelayWrites() (deliver func()) {
	return r.cluster.network.sever(cut{
		from: []string{r.node.name}, to: names(r.cluster.replicas), over: smallFromReplica,
	})
}

// CutOff stops all that the other replicas send it. Clients and coordinators still reach it.
func (r Replica) CutOff() (heal func()) {
	return r.cluster.network.sever(cut{from: names(r.cluster.replicas), to: []string{r.node.name}})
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
	log, err := os.ReadFile(r.node.log)
	r.cluster.problem(err)
	return bytes.Count(log, []byte("installed a checkpoint"))
}

// Upgrade restarts it with another release.
func (r Replica) Upgrade(binary string) { r.restart(func(n *node) { n.command[0] = binary }) }

// Stop kills it.
func (r Replica) Stop() (restart func()) {
	kill(r.node)
	return func() { start(r.node) }
}

// Lag loses all that the other replicas send it, where CutOff only holds it back.
func (r Replica) Lag() (heal func()) {
	return r.cluster.network.sever(cut{from: names(r.cluster.replicas), to: []string{r.node.name}, resets: true})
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
