//go:build linux

package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// A replica that cannot know what the others have saved answers on no route. Once
// it is back in touch, the first thing that it says on each is what they say.
func TestNoRouteAnswersFromThePast(t *testing.T) {
	s := newStage(t)
	creation := rehearsal("run", 0)
	creation.Inputs.Population = 1
	s.do(creation)
	paths := s.readRoutes("run")

	faults := []struct {
		name   string
		victim int // the leader is 0
		spoil  func(rig.Replica)
	}{
		{"a follower that is cut off", 1, func(rig.Replica) {}},
		{"a leader that is cut off", 0, func(rig.Replica) {}},
		{"an old disk", 1, rig.Replica.RollBack},
		{"an empty disk", 0, rig.Replica.Wipe},
	}
	for _, replica := range s.Replicas(s.ctx) {
		replica.CopyDisk()
	}
	for i, fault := range faults {
		replicas := s.Replicas(s.ctx)
		victim, witness := replicas[fault.victim], replicas[2]
		s.askAll(s.ctx, victim, paths) // whatever it caches, it now has

		heal := victim.CutOff()
		fault.spoil(victim)
		briefly, cancel := context.WithTimeout(s.ctx, time.Second)
		for path, answer := range s.askAll(briefly, victim, paths) {
			t.Errorf("%s answers %s with %.200q", fault.name, path, answer)
		}
		cancel()

		s.do(record.Call{Kind: record.Step, Run: "run", Phase: i + 1})
		want := s.askAll(s.ctx, witness, paths)
		heal()
		got := s.askAll(s.ctx, victim, paths)
		for _, path := range paths {
			if !strings.HasPrefix(want[path], "OK") || got[path] != want[path] {
				t.Errorf("after %s, %s gives %.200q, and elsewhere %.200q", fault.name, path, got[path], want[path])
			}
		}
	}
	s.conclude("run")
}

// askAll asks a replica on all the paths at once, again and again until it has a definite answer or ctx ends.
func (s *stage) askAll(ctx context.Context, replica rig.Replica, paths []string) map[string]string {
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers := map[string]string{}
	for _, path := range paths {
		asking.Go(func() {
			status, body, err := s.Operators[0].Get(ctx, replica.Address, path)
			for ; err != nil || status == http.StatusServiceUnavailable; status, body, err = s.Operators[0].Get(ctx,
				replica.Address, path) {
				if !clients.Sleep(ctx, 20*time.Millisecond) {
					return
				}
			}
			body, _, _ = bytes.Cut(body, []byte(`"signature"`))
			if path == "/v1/backup" { // each replica makes its own
				body = nil
			}
			mu.Lock()
			defer mu.Unlock()
			answers[path] = http.StatusText(status) + " " + string(body)
		})
	}
	asking.Wait()
	return answers
}

var documentedRead = regexp.MustCompile("`GET (/v1/[^`? ]+)")

// readRoutes returns a path for each read that the manual lists, so that a new route is tested too.
func (s *stage) readRoutes(name string) []string {
	s.t.Helper()
	var run struct {
		Plan   string
		Phases []struct {
			Seal struct{ Report, Digest string }
		}
	}
	_, body, err := s.Operators[0].Get(s.ctx, s.Operators[0].Replicas[0], "/v1/runs/"+name)
	if err != nil || json.Unmarshal(body, &run) != nil || len(run.Phases) == 0 {
		s.t.Fatalf("no run: %v: %s", err, body)
	}
	fill := strings.NewReplacer("{run}", name, "{other}", name, "reports/{hash}",
		"reports/"+run.Phases[0].Seal.Report, "{hash}", run.Plan,
		"/explain", "/explain?resolver="+clients.Newcomer,
		"/replay", "/replay?resolver="+clients.Newcomer, "/blocks",
		"/blocks?phase=baseline&digest="+run.Phases[0].Seal.Digest)

	paths := map[string]bool{}
	pages, _ := filepath.Glob("../../docs/*/*.md") // the pattern is sound
	for _, page := range append(pages, "../../internal/api/README.md") {
		text, err := os.ReadFile(page)
		if err != nil {
			s.t.Fatal(err)
		}
		for _, match := range documentedRead.FindAllStringSubmatch(string(text), -1) {
			paths[fill.Replace(match[1])] = true
		}
	}
	delete(paths, "/v1/blobs")
	paths["/v1/blobs?hashes="+run.Plan] = true
	delete(paths, "/v1/status") // it is for when there is no quorum
	if len(paths) < 18 {
		s.t.Fatalf("the manual lists only these reads: %v", paths)
	}
	return slices.Sorted(maps.Keys(paths))
}
