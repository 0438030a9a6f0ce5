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
	"time"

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

const fewResolvers = "groups: [{name: few, count: 20}]"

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

// writeFile returns the path of a new file.
func writeFile(t *testing.T, name string, text []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	check(t, os.WriteFile(path, text, 0o600))
	return path
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writeInventory makes ids that cannot be compressed below idBytes.
func writeInventory(t *testing.T, count, idBytes int) string {
	t.Helper()
	rows := []byte("id\n")
	for i := range count {
		id := sha256.Sum256(fmt.Append(nil, i))
		rows = fmt.Appendf(rows, "%x\n", id[:idBytes])
	}
	return writeFile(t, "inventory.csv", rows)
}

func addBallast(t *testing.T, binary string, member *clients.Member, runs int) *ballast {
	t.Helper()
	inventory, few := writeInventory(t, 40_000, sha256.Size), writeFile(t, "few.yaml", []byte(fewResolvers))
	const plan = "testdata/plan.yaml"
	succeed(t, binary, "rehearse", plan, "--population", inventory, "--name", "inventory", "--cluster", member.File)
	succeed(t, binary, "sweep", plan, "--population", few, "--seeds", fmt.Sprint("1..", runs), "--cluster", member.File)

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
			b.answers[path] = fetch(t, member, member.Replicas[0], path)
		}
	}
	return b
}

// ask repeats a read until it has a definite answer.
func ask(t *testing.T, member *clients.Member, replica, path string) (status int, body []byte) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), *patienceFlag)
	defer cancel()
	for {
		status, body, err := member.Get(ctx, replica, path)
		if err == nil && status != http.StatusServiceUnavailable {
			return status, body
		}
		if !clients.Sleep(ctx, 10*time.Millisecond) {
			t.Fatalf("%s from %s: %d %s %v", path, replica, status, body, err)
		}
	}
}

// fetch is ask for a read that has to succeed.
func fetch(t *testing.T, member *clients.Member, replica, path string) []byte {
	t.Helper()
	status, body := ask(t, member, replica, path)
	if status != http.StatusOK {
		t.Fatalf("%s from %s: %d %s", path, replica, status, body)
	}
	return body
}

func decode[T any](t *testing.T, text []byte) (value T) {
	t.Helper()
	if err := json.Unmarshal(text, &value); err != nil {
		t.Fatalf("%v: %s", err, text)
	}
	return value
}

// expectAnswers demands the same answers of a replica.
func (b *ballast) expectAnswers(replica rig.Replica) {
	b.t.Helper()
	for path, want := range b.answers {
		if got := fetch(b.t, b.member, replica.Address, path); !bytes.Equal(got, want) {
			b.t.Fatalf("%s from %s was\n%s\nand is now\n%s", path, replica.Address, want, got)
		}
	}
}

// expectOn also demands a whole backup.
func (b *ballast) expectOn(replica rig.Replica, binary string) {
	b.t.Helper()
	b.expectAnswers(replica)
	through, err := replica.Through(b.member)
	if err != nil {
		b.t.Fatal(err)
	}
	file := filepath.Join(b.t.TempDir(), "backup")
	succeed(b.t, binary, "backup", file, "--cluster", through.File)
	b.expectIn(file, binary)
}

// expectIn demands a backup that restores, with the whole inventory.
func (b *ballast) expectIn(file, binary string) {
	b.t.Helper()
	restored := filepath.Join(b.t.TempDir(), "restored")
	succeed(b.t, binary, "restore", file, "--data", restored, "--replicas", "1")
	// Only a run with another population needs every chunk of the inventory again.
	amend := []string{"amend", "inventory", "--add-population", "testdata/population.yaml", "--new-model"}
	succeed(b.t, binary, slices.Concat(amend, []string{"--data", restored})...)
}
