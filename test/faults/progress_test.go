//go:build linux

package faults

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
)

// A question gives a run priority for two seconds, and its load takes longer than that to play.
func TestRunsThatArePolledInTurnFinish(t *testing.T) {
	s := newStageOf(t, 1, 1)
	operator, runs := s.Operators[0], []string{"first", "second"}
	replica := operator.Replicas[0]
	s.Node("coordinator-2").Stop()
	read := func(file string) string { return string(must.Have(os.ReadFile("testdata/starved/" + file))) }
	plan := strings.NewReplacer("end: 3d", "end: 25d", "at: 2d", "at: 24d").Replace(read("plan.yaml"))
	for seed, run := range runs {
		status, body, err := operator.Post(s.ctx, replica, "/v1/runs", must.Have(json.Marshal(map[string]any{
			"run": run, "seed": seed, "plan": plan, "population": read("population.yaml"),
		})))
		if status != http.StatusOK {
			t.Fatalf("%d %s %v", status, body, err)
		}
	}
	unfinished := func(run string) bool {
		return !decode[*record.Report](t, fetch(t, operator, replica, "/v1/runs/"+run+"/report")).Complete()
	}
	polls := 0
	for ; slices.ContainsFunc(runs, unfinished); polls++ {
		fetch(t, operator, replica, "/v1/runs/"+runs[polls%len(runs)]+"/progress")
		if !clients.Sleep(s.ctx, 2500*time.Millisecond) {
			t.Fatal("no progress")
		}
	}
	t.Logf("%d polls", polls)
}

var hasOneWorker = regexp.MustCompile(`(?m)^rollcall_coordinator_threads [12]$`)

// The only worker is with the coordinator that loses the journal, first the one and then the other.
func TestAWorkerLeavesACoordinatorWithoutTheJournal(t *testing.T) {
	s := newStage(t)
	s.Node("worker-2").Stop()
	s.Node("worker-3").Stop()
	var runs []string
	for seed := range uint64(2) {
		var host string
		await(t, "the worker", func() bool {
			var hosts []string
			for _, name := range []string{"coordinator-1", "coordinator-2"} {
				if hasOneWorker.Match(fetch(t, s.Operators[0], s.Node(name).Address, "/metrics")) {
					hosts, host = append(hosts, name), name
				}
			}
			return len(hosts) == 1 // One that was stopped may count for a moment longer.
		})
		heal := s.Node(host).LoseJournal()
		runs = append(runs, fmt.Sprint("without-", host, "-", seed))
		call := rehearsal(runs[seed], 1)
		call.Inputs.Seed += seed
		s.do(call)
		heal()
	}
	s.conclude(runs...)
}

// Without --timeout, a command that needs a report must end with exit code 4 after half a minute. What it saved goes on afterwards.
func TestWaitsEndWhenNoWorkerIsUp(t *testing.T) {
	s := newStage(t)
	s.do(rehearsal("amended", 0))
	s.do(record.Call{Kind: record.Rehearse, Run: "real", Actual: true, Inputs: record.Inputs{Seed: 1}})
	restart, began := s.StopWorkers(), time.Now()
	sweep := s.start(s.Operators[1], "sweep testdata/plan.yaml --population testdata/population.yaml --seeds 3..4")
	fresh := rehearsal("new", 1)
	fresh.Inputs.Seed = 2
	var waiting sync.WaitGroup
	for _, call := range []record.Call{fresh, s.files.Perform("real", 1, record.AnHourLate, nil)} {
		waiting.Go(func() {
			if answer := s.Command(s.ctx, call); answer.ExitCode != 4 || time.Since(began) < 30*time.Second {
				t.Errorf("exit code %d: %v", answer.ExitCode, answer)
			}
		})
	}
	s.do(addNewcomers("amended")) // Its work is done once it is saved, so it ends sooner, and with 0.
	waiting.Wait()
	if code := sweep.exitCode(); code != 4 {
		t.Fatalf("the sweep exits with %d: %s", code, &sweep.stderr)
	}
	restart()
	s.conclude("new", "amended", "real")
}
