// Package stored_test opens what earlier releases wrote.
//
// Each folder of testdata/releases and each archive of testdata/folders was written by one release,
// and is never edited or written again. A release that changes a stored format or the model adds an archive:
//
//	go test ./test/stored -run Write -release NAME -binary PATH
//
// The tests demand nothing of today's verdicts, so they hold across a change of the model.
package stored_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cli"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
)

// run names the one run in each release's journal. It stands before its last step.
const run = "kept"

// The files of a release, beside its replica.FileName.
const (
	identityFile = "identity.json"
	backupFile   = "journal.backup"
	exportFile   = "export.json"
	reportFile   = "report.json"
	verdictsFile = "baseline.csv"
)

// A release is the folder of what one release wrote.
type release string

func (r release) path(file string) string { return filepath.Join(string(r), file) }
func (r release) read(file string) []byte { return must.Have(os.ReadFile(r.path(file))) }

func eachRelease(t *testing.T, test func(*testing.T, release)) {
	t.Helper()
	for _, folder := range must.Have(os.ReadDir("testdata/releases")) {
		t.Run(folder.Name(), func(t *testing.T) { test(t, release(filepath.Join("testdata/releases", folder.Name()))) })
	}
}

// rollcall runs a command on a data folder, and returns its output. A write may end in a no-go.
func rollcall(t *testing.T, data string, args ...string) []byte {
	t.Helper()
	var stdout, stderr bytes.Buffer
	code := cli.Main(append(args, "--data", data), &stdout, &stderr)
	noGo := code == 3 && stdout.Len() > 0 && slices.Contains([]string{"step", "amend", "branch"}, args[0])
	if code != 0 && !noGo {
		t.Fatalf("rollcall %s exits with %d: %s", strings.Join(args, " "), code, &stderr)
	}
	return stdout.Bytes()
}

func (r release) restored(t *testing.T) (data string) {
	t.Helper()
	data = filepath.Join(t.TempDir(), "data")
	rollcall(t, data, "restore", r.path(backupFile), "--replicas", "1")
	return data
}

func TestAnExportVerifies(t *testing.T) {
	eachRelease(t, func(t *testing.T, r release) {
		said := rollcall(t, t.TempDir(), "journal", "--verify", r.path(exportFile))
		if !bytes.Contains(said, []byte("Unsigned")) {
			t.Errorf("it is not said to be unsigned: %s", said)
		}
	})
}

func TestAReplicasFileOpens(t *testing.T) {
	eachRelease(t, func(t *testing.T, r release) {
		ledger := journal.NewLedger()
		config := replica.Config{Dir: t.TempDir(), Machine: ledger}
		check(t, json.Unmarshal(r.read(identityFile), &config.Identity))
		check(t, os.WriteFile(filepath.Join(config.Dir, replica.FileName), r.read(replica.FileName), 0o600))
		defer must.Have(replica.Start(config)).Close()

		check(t, ledger.Verify())
		check(t, holds(r.read(exportFile), must.Have(json.Marshal(must.Have(ledger.History(run))))))
	})
}

func TestABackupHasItsJournalAndReports(t *testing.T) {
	eachRelease(t, func(t *testing.T, r release) {
		data := r.restored(t)
		check(t, holds(r.read(exportFile), rollcall(t, data, "journal", run, "--json")))
		check(t, holds(r.read(reportFile), rollcall(t, data, "report", run, "--json")))
		rollcall(t, data, "report", run, "--html", filepath.Join(t.TempDir(), "record.html"))
	})
}

// Going on with a run reads its plan, its manifest and its inventory's chunks.
func TestARunGoesOnWithTheSameResolvers(t *testing.T) {
	eachRelease(t, func(t *testing.T, r release) {
		data := r.restored(t)
		rollcall(t, data, "amend", run, "--new-model")
		rollcall(t, data, "step", run, "revoke")
		got := rollcall(t, data, "verdicts", run, "--phase", "baseline")
		if diff := cmp.Diff(resolvers(r.read(verdictsFile)), resolvers(got)); diff != "" {
			t.Errorf("the resolvers differ from those that were stored:\n%s", diff)
		}
	})
}

// resolvers keeps the columns of an export of verdicts that come from the population.
func resolvers(verdicts []byte) (rows [][]string) {
	const id, group, owner, users = 0, 1, 2, 11
	for _, row := range must.Have(csv.NewReader(bytes.NewReader(verdicts)).ReadAll()) {
		rows = append(rows, []string{row[id], row[group], row[owner], row[users]})
	}
	return rows
}

// holds demands every value of a stored JSON document in today's, which may have more members.
func holds(stored, today []byte) error {
	var want, got any
	if err := json.Unmarshal(stored, &want); err != nil {
		return err
	}
	if err := json.Unmarshal(today, &got); err != nil {
		return err
	}
	newMembers := cmp.FilterPath(func(path cmp.Path) bool {
		member, ok := path.Last().(cmp.MapIndex)
		if !ok {
			return false
		}
		was, _ := member.Values()
		return !was.IsValid()
	}, cmp.Ignore())
	if diff := cmp.Diff(want, got, newMembers); diff != "" {
		return fmt.Errorf("what was stored (-) reads differently (+):\n%s", diff)
	}
	return nil
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
