//go:build linux

package faults

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/test/faults/clients"
)

// These are for the commands and reads that no record follows.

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

type answer struct {
	status int
	body   []byte
}

// askEach repeats each of some reads until it has a definite answer.
func askEach(t *testing.T, member *clients.Member, node string, paths ...string) []answer {
	t.Helper()
	const atOnce = 16
	answers := make([]answer, len(paths))
	check(t, parallel.Limited(t.Context(), len(paths), atOnce, func(ctx context.Context, i int) error {
		ctx, cancel := context.WithTimeout(ctx, *patienceFlag)
		defer cancel()
		for {
			status, body, err := member.Get(ctx, node, paths[i])
			if err == nil && status != http.StatusServiceUnavailable {
				answers[i] = answer{status, body}
				return nil
			}
			if !clients.Sleep(ctx, 10*time.Millisecond) {
				return errors.Join(fmt.Errorf("%s from %s: %d %s", paths[i], node, status, body), err)
			}
		}
	}))
	return answers
}

// fetch makes one read that has to succeed.
func fetch(t *testing.T, member *clients.Member, node, path string) []byte {
	t.Helper()
	got := askEach(t, member, node, path)[0]
	if got.status != http.StatusOK {
		t.Fatalf("%s from %s: %d %s", path, node, got.status, got.body)
	}
	return got.body
}

func decode[T any](t *testing.T, text []byte) (value T) {
	t.Helper()
	if err := json.Unmarshal(text, &value); err != nil {
		t.Fatalf("%v: %s", err, text)
	}
	return value
}
