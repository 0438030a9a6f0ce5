//go:build linux

package faults

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/rig"
)

const healthy = "200 ok"

// TestMonitoring reads health, status and metrics under the load of TestSchedules. Under a schedule every answer must
// make sense. Then each fault is held until it is named, so nothing depends on how soon that is.
func TestMonitoring(t *testing.T) {
	s := newBusyStage(t)
	load := s.newLoad(s.Cluster, *seedFlag)
	busy, rest := context.WithCancel(t.Context())
	var working sync.WaitGroup
	defer working.Wait()
	defer rest()
	working.Go(func() { load.Run(busy) })
	working.Go(func() { s.watchStatus(busy) })
	for _, node := range s.Listeners() {
		working.Go(func() { s.watchHealth(busy, node) })
	}
	breakUntilTested(t, s.Cluster, load, func() {})
	for _, node := range s.Listeners() {
		s.awaitHealth(node, healthy)
	}
	s.cutOffAReplica()
	s.holdUpRuns()
	s.readMetrics()
	rest()
	working.Wait()

	settle(t, load)
	s.judge(t, load.Session, s.dir)
}

var knownHealth = regexp.MustCompile(`^(|200 ok|503 (catching-up|no-leader|cannot-write))$`)

func (s *stage) watchHealth(ctx context.Context, node rig.Node) {
	for clients.Sleep(ctx, 100*time.Millisecond) {
		health, life := node.Probe(ctx, "/healthz"), node.Probe(ctx, "/livez")
		if !knownHealth.MatchString(health) || life != "" && life != healthy {
			s.t.Errorf("the health port of %s says %q, and of its life %q", node.Name, health, life)
			return
		}
	}
}

func (s *stage) watchStatus(ctx context.Context) {
	for clients.Sleep(ctx, 200*time.Millisecond) {
		listed := map[string]bool{}
		for _, a := range s.Activities(ctx) {
			if listed[a.Run] || a.Operator == "" || a.Coordinator == "" || a.Fraction < 0 || a.Fraction > 1 ||
				a.Stage == "queued" && a.Place == 0 || a.Stage == "computing" && (a.Place > 0 || a.Round == "") {
				s.t.Errorf("status makes no sense: %+v, and listed before is %v", a, listed[a.Run])
				return
			}
			listed[a.Run] = true
		}
	}
}

func (s *stage) awaitHealth(node rig.Node, want string) {
	s.t.Helper()
	await(s.t, "the health "+want, func() bool { return node.Probe(s.ctx, "/healthz") == want })
}

func (s *stage) cutOffAReplica() {
	replica := s.Replicas(s.ctx)[1]
	awaitCondition := func(want string) {
		s.awaitHealth(replica.Node, "503 "+want)
		await(s.t, "the condition "+want, func() bool {
			return slices.ContainsFunc(rig.Status(s.ctx, s.binary, s.Operators[0].File), func(n rig.NodeStatus) bool {
				return n.Name == replica.Name && n.Condition == want
			})
		})
	}
	heal := replica.Lag()
	awaitCondition("no-leader")
	replica.Wipe()
	awaitCondition("catching-up")
	heal()
	s.awaitHealth(replica.Node, healthy)
}

// holdUpRuns keeps a sweep going, and takes away in turn each thing that its runs need.
func (s *stage) holdUpRuns() {
	sweeper := s.Operators[1]
	awaitStage := func(stage string, fits func(rig.Activity) bool) {
		await(s.t, "the stage "+stage, func() bool {
			return slices.ContainsFunc(s.Activities(s.ctx), func(a rig.Activity) bool {
				return a.Stage == stage && fits(a)
			})
		})
	}
	hers := func(a rig.Activity) bool { return a.Operator == sweeper.Name }
	held, release := context.WithCancel(s.ctx)
	var waiting sync.WaitGroup
	defer waiting.Wait()
	defer release()
	defer s.BeforeResults(func() { clients.Sleep(held, 100*time.Millisecond) })()
	waiting.Go(func() { s.insistOn(held, sweepOf(endlessSweep, endlessSweep, "--cluster", sweeper.File)) })

	awaitStage("queued", func(a rig.Activity) bool { return hers(a) && a.Place == 2 })
	awaitStage("giving-way", hers)
	awaitStage("computing", func(a rig.Activity) bool { return a.Workers > 0 })
	restart := s.StopWorkers()
	awaitStage("no-worker", hers)
	replicas := s.Replicas(s.ctx)
	first, second := replicas[0].Stop(), replicas[1].Stop()
	awaitStage("no-journal", hers)
	first()
	second()
	restart()
	awaitReady(s.t, s.Cluster)
}

// readMetrics asks every replica, since only those that clients have chosen have timed anything.
func (s *stage) readMetrics() {
	operator := s.Operators[0]
	for _, name := range []string{"file_bytes", "write_seconds_count", "read_seconds_count"} {
		positive := regexp.MustCompile(fmt.Sprintf(`(?m)^rollcall_journal_%s [1-9]`, name))
		await(s.t, "the metric "+name, func() bool {
			return slices.ContainsFunc(operator.Replicas, func(replica string) bool {
				return positive.Match(fetch(s.t, operator, replica, "/metrics"))
			})
		})
	}
}
