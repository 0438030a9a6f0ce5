package stored_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cli"
)

// Release 2ef3e40e wrote this backup. Its run "early" has only the row home. Its record "real" began with these:
//
//	bank    automatic, as of 2 January 2021
//	shop    manual
//	campus  signals K1 and K2, has a read-only state, and restarts
//
// Then home was added, bank was seen with K1 on 25 January, and shop was said to be automatic.
const withMergedRows = "testdata/merged.backup"

func TestUpdatesThatWereMergedIntoRowsBecomeFacts(t *testing.T) {
	// The bank may be automatic or manual. Only a late switch tells the two apart.
	t.Run("as planned", func(t *testing.T) { checkMergedRows(t, "id,updates\nshop,automatic", "02-17", "fails") })
	t.Run("late", func(t *testing.T) { checkMergedRows(t, "id,users,updates\nshop,50,automatic", "03-10", "unknown") })
}

func TestWhatMayHaveRepeatedARegisteredRowIsNotRetracted(t *testing.T) {
	dir := t.TempDir()
	data, file := filepath.Join(dir, "data"), filepath.Join(dir, "rows.csv")
	rollcall(t, data, "restore", withMergedRows, "--replicas", "1")
	rollcall(t, data, "amend", "real", "--new-model")
	check(t, os.WriteFile(file, []byte("id,owner\nhome,Another"), 0o600))
	rollcall(t, data, "amend", "real", "--update", file)
	check(t, os.WriteFile(file, []byte("id,updates\nshop,manual"), 0o600))
	var said bytes.Buffer
	code := cli.Main([]string{"amend", "real", "--retract", file, "--reason", "Wrong", "--data", data}, &said, &said)
	if code != 2 || !bytes.Contains(said.Bytes(), []byte("repeated the registered row")) {
		t.Errorf("it exits with %d: %s", code, &said)
	}
}

func TestARunWithOneVersionMayHaveHadARepeatToo(t *testing.T) {
	dir := t.TempDir()
	data, file := filepath.Join(dir, "data"), filepath.Join(dir, "rows.csv")
	rollcall(t, data, "restore", withMergedRows, "--replicas", "1")
	rollcall(t, data, "amend", "early", "--new-model")
	check(t, os.WriteFile(file, []byte("id,software\nhome,bind"), 0o600))
	var said bytes.Buffer
	code := cli.Main([]string{"amend", "early", "--retract", file, "--reason", "Wrong", "--data", data}, &said, &said)
	if code != 2 || !bytes.Contains(said.Bytes(), []byte("repeated the registered row")) {
		t.Errorf("it exits with %d: %s", code, &said)
	}
}

func checkMergedRows(t *testing.T, retracted, switchDay, bank string) {
	t.Helper()
	dir := t.TempDir()
	data, file := filepath.Join(dir, "data"), filepath.Join(dir, "rows.csv")
	send := func(rows string, args ...string) {
		t.Helper()
		check(t, os.WriteFile(file, []byte(rows), 0o600))
		rollcall(t, data, append(args, file)...)
	}
	rollcall(t, data, "restore", withMergedRows, "--replicas", "1")
	send("id,software\nhome,bind", "amend", "real", "--add-population")
	rollcall(t, data, "journal", "early", "--inputs", filepath.Join(dir, "inputs"))
	planned, later := filepath.Join(dir, "inputs", "plan.yaml"), filepath.Join(dir, "later.yaml")
	moved := bytes.Replace(must.Have(os.ReadFile(planned)), []byte("02-17"), []byte(switchDay), 1)
	check(t, os.WriteFile(later, moved, 0o600))
	rollcall(t, data, "branch", "real", "--at", "publish", "--name", "trial")
	for _, run := range []string{"trial", "real"} {
		send(retracted, "amend", run, "--new-model", "--reason", "Another host", "--retract")
		send("id,updates,observed_at\nbank,manual,2021-01-20", "amend", run, "--update")
	}
	for _, run := range []string{"trial", "real"} {
		rollcall(t, data, "amend", run, later)
		rollcall(t, data, "step", run, "publish", "--performed", "2021-01-11", "--note", "Ceremony 1")
		rollcall(t, data, "step", run, "switch", "--performed", "2021-"+switchDay, "--note", "Ceremony 2")
		want := map[string]string{"bank": bank, "shop": "fails", "campus": "unknown", "home": "validates"}
		if diff := cmp.Diff(want, verdictsAtSwitch(t, data, run)); diff != "" {
			t.Errorf("%s:\n%s", run, diff)
		}
	}

	rollcall(t, data, "amend", "early", "--new-model")
	send("id,software\nhome,bind", "rehearse", planned, "--name", "early", "--population")
}
