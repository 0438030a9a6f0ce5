//go:build linux

package faults

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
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

const fewResolvers = "groups: [{name: few, count: 20}]"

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

// expectAnswers demands the same answers of a replica.
func (b *ballast) expectAnswers(replica rig.Replica) {
	b.t.Helper()
	paths := slices.Collect(maps.Keys(b.answers))
	for i, got := range askEach(b.t, b.member, replica.Address, paths...) {
		if want := b.answers[paths[i]]; got.status != http.StatusOK || !bytes.Equal(got.body, want) {
			b.t.Fatalf("%s from %s was\n%s\nand is now\n%s", paths[i], replica.Address, want, got.body)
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
