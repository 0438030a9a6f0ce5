package rollcall_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cli"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

const textbookPlan, textbookPopulation = "examples/textbook/plan.yaml", "examples/textbook/population.yaml"

func TestRehearseGivesTheCommandsReport(t *testing.T) {
	var stdout, stderr bytes.Buffer
	args := []string{
		"rehearse", textbookPlan, "--population", textbookPopulation, "--seed", "7", "--json", "--data", t.TempDir(),
	}
	if code := cli.Main(args, &stdout, &stderr); code != 0 {
		t.Fatalf("exit code %d: %s", code, &stderr)
	}
	result := must.Have(rollcall.Rehearse(t.Context(), must.Have(plan.Read(textbookPlan)),
		must.Have(population.Read(textbookPopulation)), 7))
	var want, got any
	err := errors.Join(json.Unmarshal(stdout.Bytes(), &want), json.Unmarshal(must.Have(json.Marshal(result)), &got))
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Errorf("the command's report (-) differs from the function's (+):\n%s", diff)
	}
}

func TestRecordsCoverEveryShard(t *testing.T) {
	resolvers := must.Have(population.Parse("p.yaml",
		[]byte("groups: [{name: a, count: 4100}, {name: b, count: 3, updates: manual}]")))
	result := must.Have(rollcall.Rehearse(t.Context(), must.Have(plan.Read(textbookPlan)), resolvers, 1))
	counts := map[string]int{}
	for _, record := range must.Have(result.Records("switch")) {
		counts[record.Group+" "+record.Verdict.String()]++
		if record.Verdict == verdict.Fails && record.Cause.String() != "stale-anchor" {
			t.Errorf("%s fails for %s", record.Resolver, record.Cause)
		}
	}
	if diff := cmp.Diff(map[string]int{"a validates": 4100, "b fails": 3}, counts); diff != "" {
		t.Error(diff)
	}
	if _, err := result.Records("swich"); err == nil || !strings.Contains(err.Error(), "switch") {
		t.Errorf("a mistyped step gives %v", err)
	}
}

func TestRehearseReturnsErrors(t *testing.T) {
	textbook := must.Have(plan.Read(textbookPlan))
	stranger := must.Have(population.Parse("p.yaml", []byte("groups:\n  - {name: a, count: 1, anchors: [K9]}")))
	if _, err := rollcall.Rehearse(t.Context(), textbook, stranger, 1); err == nil ||
		!strings.Contains(err.Error(), "p.yaml:2") {
		t.Errorf("a key that the plan lacks gives %v", err)
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := rollcall.Rehearse(cancelled, textbook, must.Have(population.Read(textbookPopulation)),
		1); !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled rehearsal gives %v", err)
	}
}

func rehearseGroups(t *testing.T, groups string) (*rollcall.Result, error) {
	t.Helper()
	return rollcall.Rehearse(t.Context(), must.Have(plan.Read(textbookPlan)),
		must.Have(population.Parse("p.yaml", []byte(groups))), 1)
}

func TestRehearseSaysWhatItRestsOn(t *testing.T) {
	result := must.Have(rehearseGroups(t, `groups:
  - {name: branch, count: 5, owner: bank, updates: manual}
  - {name: gateway, count: 5, software: unbound, assumed: [upstream]}
mends: [{owners: [bank], from: 20d, add_keys: [K2]}]`))
	if !result.Promised || !result.Guessed || len(result.Assumptions) != 1 {
		t.Errorf("it rests on %+v", result.Basis)
	}
}

func TestRehearseRefusesTooManyUsers(t *testing.T) {
	_, err := rehearseGroups(t, "groups: [{name: a, count: 2000000, users: 100000000000}]")
	if err == nil || !strings.Contains(err.Error(), "users, and the limit is") {
		t.Errorf("the error is %v", err)
	}
}
