//go:build linux

package rig

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
)

// NodeStatus is one node in the output of `rollcall status`.
type NodeStatus struct {
	Name, Role, Address string
	PID                 int
	Up, Leader, Voter   bool
	Condition           string
}

// Activity is one unfinished run in that output.
type Activity struct {
	Run, Operator, Coordinator, Stage, Round string
	Place, Workers                           int
	Fraction                                 float64
}

type status struct {
	Nodes []NodeStatus
	Runs  []Activity
}

// readStatus gives nothing if no node answers.
func readStatus(ctx context.Context, binary, clusterFile string) (s status) {
	output, err := exec.CommandContext(ctx, binary, "status", "--json", "--cluster", clusterFile).Output()
	if err != nil || json.Unmarshal(output, &s) != nil {
		return status{}
	}
	return s
}

// Status lists the nodes of a cluster, or none if no node answers.
func Status(ctx context.Context, binary, clusterFile string) []NodeStatus {
	return readStatus(ctx, binary, clusterFile).Nodes
}

// Activities lists the runs that `status` shows.
func (c *Cluster) Activities(ctx context.Context) []Activity {
	return readStatus(ctx, c.binary, c.monitor.File).Runs
}

// Listeners returns the replicas and the coordinators.
func (c *Cluster) Listeners() (nodes []Node) {
	for _, n := range c.nodes() {
		if n.listen != "" {
			nodes = append(nodes, c.Node(n.name))
		}
	}
	return nodes
}

// Probe asks its health port, without a certificate. It returns the status and the text, or nothing.
func (n Node) Probe(ctx context.Context, path string) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.node.health+path, nil)
	if err != nil {
		n.cluster.problem(err)
		return ""
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return ""
	}
	return fmt.Sprint(response.StatusCode, " ", strings.TrimSpace(string(text)))
}
