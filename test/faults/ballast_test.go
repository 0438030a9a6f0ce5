//go:build linux

package faults

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/rig"
)

// ballast is runs and an inventory that nobody changes. They make a checkpoint many pages long.
type ballast struct {
	t      *testing.T
	member *clients.Member
	// answers holds what each route that tells of them must give.
	answers map[string][]byte
}

// succeed runs a command that has to succeed.
func succeed(t *testing.T, binary string, args ...string) []byte {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2**patienceFlag)
	defer cancel()
	output, code, message := clients.Outside(ctx, binary, args...)
	if code != 0 {
		t.Fatalf("rollcall %v: exit code %d: %s", args, code, message)
	}
	return output
}

func addBallast(t *testing.T, binary string, member *clients.Member) *ballast {
	t.Helper()
	rows := []byte("id\n")
	for i := range 40_000 {
		rows = fmt.Appendf(rows, "%x\n", sha256.Sum256(fmt.Append(nil, i)))
	}
	inventory, few := filepath.Join(t.TempDir(), "inventory.csv"), filepath.Join(t.TempDir(), "few.yaml")
	for file, text := range map[string][]byte{inventory: rows, few: []byte("groups: [{name: few, count: 20}]")} {
		if err := os.WriteFile(file, text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	const plan = "testdata/plan.yaml"
	succeed(t, binary, "rehearse", plan, "--population", inventory, "--name", "inventory", "--cluster", member.File)
	succeed(t, binary, "sweep", plan, "--population", few, "--seeds", "1..500", "--cluster", member.File)

	var listed struct {
		Runs []struct {
			Name   string
			Phases []struct{ Seal struct{ Report string } }
		}
	}
	if err := json.Unmarshal(succeed(t, binary, "runs", "--all", "--json", "--cluster", member.File), &listed); err != nil {
		t.Fatal(err)
	}
	b := &ballast{t, member, map[string][]byte{}}
	for i, run := range listed.Runs {
		sealed := run.Phases[i%len(run.Phases)].Seal.Report
		for _, path := range []string{"/v1/runs/" + run.Name + "/journal", "/v1/reports/" + sealed} {
			b.answers[path] = b.get(member.Replicas[0], path)
		}
	}
	return b
}

func (b *ballast) get(replica, path string) []byte {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.t.Context(), *patienceFlag)
	defer cancel()
	for {
		status, body, err := b.member.Get(ctx, replica, path)
		if err == nil && status == http.StatusOK {
			return body
		}
		if ctx.Err() != nil || err == nil && status != http.StatusServiceUnavailable {
			b.t.Fatalf("%s from %s: %d %s %v", path, replica, status, body, err)
		}
	}
}

// expectOn demands the same answers of a replica, and a backup from which the inventory can be exported.
func (b *ballast) expectOn(replica rig.Replica, binary string) {
	b.t.Helper()
	for path, want := range b.answers {
		if got := b.get(replica.Address, path); !bytes.Equal(got, want) {
			b.t.Fatalf("%s from %s was\n%s\nand is now\n%s", path, replica.Address, want, got)
		}
	}
	through, err := replica.Through(b.member)
	if err != nil {
		b.t.Fatal(err)
	}
	file, restored := filepath.Join(b.t.TempDir(), "backup"), filepath.Join(b.t.TempDir(), "restored")
	succeed(b.t, binary, "backup", file, "--cluster", through.File)
	succeed(b.t, binary, "restore", file, "--data", restored, "--replicas", "1")
	// Only a run with another population needs every chunk of the inventory again.
	amend := []string{"amend", "inventory", "--add-population", "testdata/population.yaml", "--new-model"}
	succeed(b.t, binary, slices.Concat(amend, []string{"--data", restored})...)
}
