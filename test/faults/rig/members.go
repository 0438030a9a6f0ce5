//go:build linux

package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/test/faults/clients"
)

// A Change is one command that changes the cluster. Faults may meet Do, but not its making or its End.
type Change struct {
	Do  func(context.Context) error
	End func()
	// Address is that of a node which it adds.
	Address string
}

// insist repeats a command until it succeeds. Faults may make it time out, or be refused for the quorum's sake.
func (c *Cluster) insist(ctx context.Context, verb, site string, args ...string) error {
	args = append([]string{"cluster", verb, site, "--timeout=10s"}, args...)
	for {
		_, code, message := clients.Outside(ctx, c.binary, args...)
		if code == 0 {
			return nil
		}
		if code != 3 && code != 4 || !clients.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("rollcall %v: exit code %d: %s", args, code, message)
		}
	}
}

// Add adds the replica or coordinator whose name is the next. It starts at the End, so that it catches up under the
// faults that follow. A replica may lack its vote until AwaitVoters.
func (c *Cluster) Add(name string) Change {
	title, _, _ := strings.Cut(name, "-")
	role, nodes := title, &c.coordinators
	if title == "replica" {
		role, nodes = "journal", &c.replicas
	}
	n := c.newNode(name, role, c.memberFile(name))
	c.problem(c.reservePorts(n))
	address := c.relays[n].Addr().String()
	return Change{
		Address: address,
		Do:      func(ctx context.Context) error { return c.insist(ctx, "add", c.Site(), title, address) },
		End: func() {
			c.readIdentity(n)
			c.startRelay(n)
			n.start()
			*nodes = append(*nodes, n)
			if title == "replica" {
				c.learners++
			}
		},
	}
}

// Remove removes a replica or coordinator. It runs on until it stops by itself, but meets no more faults.
func (c *Cluster) Remove(name string) Change { return c.RemoveFrom(c.Site(), name) }

// RemoveFrom is Remove with a copy of the authority's folder.
func (c *Cluster) RemoveFrom(site, name string) Change {
	n := c.named(name)
	isIt := func(other *node) bool { return other == n }
	c.replicas, c.coordinators = slices.DeleteFunc(c.replicas, isIt), slices.DeleteFunc(c.coordinators, isIt)
	c.badDisks, c.removed = slices.DeleteFunc(c.badDisks, isIt), append(c.removed, n)
	n.removed.Store(true)
	return Change{Do: func(ctx context.Context) error { return c.insist(ctx, "remove", site, name) }, End: func() {}}
}

// Rotate begins a rotation, and hands the new certificates to the relays and the clients.
func (c *Cluster) Rotate() Change {
	return Change{End: func() {}, Do: func(ctx context.Context) error {
		err := c.insist(ctx, "rotate", c.Site())
		for _, n := range c.nodes() {
			c.readIdentity(n)
		}
		for _, member := range append([]*clients.Member{c.monitor}, c.Operators...) {
			err = errors.Join(err, member.Renew())
		}
		return err
	}}
}

// FinishRotation ends the overlap.
func (c *Cluster) FinishRotation() Change {
	return Change{End: func() {}, Do: func(ctx context.Context) error {
		return c.insist(ctx, "rotate", c.Site(), "--finish")
	}}
}

// LoseDisks kills some replicas at once, keeps their folders in another, and starts them empty.
// It calls meanwhile when they are down.
func (c *Cluster) LoseDisks(lost []Replica, keep string, meanwhile func()) {
	var nodes []*node
	for _, r := range lost {
		nodes = append(nodes, r.node)
	}
	kill(nodes...)
	for _, n := range nodes {
		c.problem(os.CopyFS(filepath.Join(keep, n.name), os.DirFS(n.data)))
		n.wipe()
	}
	meanwhile()
	start(nodes...)
}

// Recover stops the replicas, runs `cluster recover`, and starts them as that says. The other nodes run on.
// It returns the command's JSON, and calls meanwhile before the start.
func (c *Cluster) Recover(ctx context.Context, survivors []Replica, meanwhile func()) ([]byte, error) {
	kill(c.replicas...)
	args := []string{"cluster", "recover", c.Site(), "--json"}
	for _, r := range survivors {
		args = append(args, "--survivor", r.node.data)
	}
	output, code, message := clients.Outside(ctx, c.binary, args...)
	var chosen struct{ From string }
	if err := json.Unmarshal(output, &chosen); err != nil || code != 0 {
		return nil, fmt.Errorf("rollcall %v: exit code %d: %s", args, code, message)
	}
	for _, n := range c.replicas {
		c.readIdentity(n)
		if n.name != chosen.From {
			n.wipe()
		}
	}
	meanwhile()
	start(c.replicas...)
	return output, nil
}

func (c *Cluster) named(name string) *node { return c.nodes()[slices.Index(names(c.nodes()), name)] }

func (c *Cluster) readIdentity(n *node) {
	member, err := clients.LoadMember(c.memberFile(n.name))
	c.problem(err)
	if err == nil {
		n.identity.Store(member.TLS)
	}
}

// Votes reports whether `status` shows a replica with a vote.
func (c *Cluster) Votes(ctx context.Context, name string) bool {
	votes := func(s NodeStatus) bool { return s.Name == name && s.Voter }
	return slices.ContainsFunc(Status(ctx, c.binary, c.monitor.File), votes)
}

// AwaitVoters waits until every replica has caught up and has its vote, and returns their addresses.
func (c *Cluster) AwaitVoters(ctx context.Context) (addresses []string, _ error) {
	for _, n := range c.replicas {
		for !c.Votes(ctx, n.name) {
			if !clients.Sleep(ctx, 50*time.Millisecond) {
				return nil, fmt.Errorf("%s got no vote", n.name)
			}
		}
		addresses = append(addresses, c.relays[n].Addr().String())
	}
	c.learners = 0
	return addresses, c.AwaitReady(ctx)
}

// Snapshot copies the data and the cluster files of some replicas, like a snapshot of their machines.
// It returns what restarts them from that. Neither may meet another fault.
func (c *Cluster) Snapshot(names ...string) (revert func()) {
	var nodes []*node
	files := map[*node][]byte{}
	for _, name := range names {
		n := c.named(name)
		n.copyDisk()
		file, err := os.ReadFile(c.memberFile(name))
		c.problem(errors.Join(err, os.Rename(n.data+".old", n.data+".snapshot")))
		nodes, files[n] = append(nodes, n), file
	}
	return func() {
		kill(nodes...)
		for _, n := range nodes {
			n.wipe()
			path := c.memberFile(n.name)
			c.problem(errors.Join(os.Rename(n.data+".snapshot", n.data), os.WriteFile(path, files[n], 0o600),
				os.RemoveAll(filepath.Join(filepath.Dir(path), "members.json"))))
		}
		c.badDisks = slices.Clone(nodes)
		start(nodes...)
	}
}
