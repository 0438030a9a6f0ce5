//go:build linux

package rig

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// LimitMemory restarts the coordinators and the workers with a budget of so many bytes.
func (c *Cluster) LimitMemory(budget int64) { limit(budget, slices.Concat(c.coordinators, c.workers)) }

// LimitWorkers is LimitMemory for the workers alone.
func (c *Cluster) LimitWorkers(budget int64) { limit(budget, c.workers) }

// MixWorkers is LimitWorkers, and gives each some threads in turn. They still keep to their share of the cores.
func (c *Cluster) MixWorkers(budget int64, threads []int) {
	for i, n := range c.workers {
		n.command = append(n.command, "--threads", fmt.Sprint(threads[i]))
	}
	c.LimitWorkers(budget)
}

func limit(budget int64, nodes []*node) {
	kill(nodes...)
	for _, n := range nodes {
		n.env = []string{fmt.Sprint("GOMEMLIMIT=", budget)}
	}
	start(nodes...)
}

// PeakMemory returns the most that any of those nodes has been seen to hold since, and its name.
func (c *Cluster) PeakMemory() (bytes int64, name string) {
	for _, n := range c.nodes() {
		if peak := n.peak.Load(); peak > bytes {
			bytes, name = peak, n.name
		}
	}
	return bytes, name
}

// watchMemory leaves out the pages of the program itself, which all nodes share.
func (n *node) watchMemory(pid int, ended <-chan struct{}) {
	for {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // It may have ended.
		_, line, _ := strings.Cut(string(status), "RssAnon:")
		var kibibytes int64
		if _, err := fmt.Sscan(line, &kibibytes); err == nil {
			n.peak.Store(max(n.peak.Load(), kibibytes<<10))
		}
		select {
		case <-ended:
			return
		case <-time.After(20 * time.Millisecond):
		}
	}
}
