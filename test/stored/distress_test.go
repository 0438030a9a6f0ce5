package stored_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cli"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
	"halvard.example/rollcall/internal/service/servicetest"
)

// A workplace has a plan, an inventory and an update of it, and a data folder.
type workplace struct{ dir, data string }

func newWorkplace(t *testing.T, replicas int) workplace {
	t.Helper()
	w := workplace{dir: t.TempDir(), data: filepath.Join(t.TempDir(), dataFolder)}
	for name, text := range map[string]string{
		"plan.yaml": servicetest.Plan, "fleet.csv": "id,users\na,2\nb,3\n", "update.csv": "id,users\nb,4\n",
	} {
		check(t, os.WriteFile(w.path(name), []byte(text), 0o600))
	}
	must.Have(folder.OpenOrCreate(w.data, replicas, 1))
	return w
}

func (w workplace) path(name string) string { return filepath.Join(w.dir, name) }

func (w workplace) file(node string) string {
	return filepath.Join(w.data, "nodes", node, replica.FileName)
}

func (w workplace) rehearse(t *testing.T, run string) {
	t.Helper()
	rollcall(t, w.data,
		"rehearse", w.path("plan.yaml"), "--population", w.path("fleet.csv"), "--through", "baseline", "--name", run)
}

func (w workplace) backUp(name string) (code int, said string) {
	var stderr bytes.Buffer
	code = cli.Main([]string{"backup", w.path(name), "--data", w.data}, io.Discard, &stderr)
	return code, stderr.String()
}

func TestTheSameFilesAndUpdatesBringBackALostPopulation(t *testing.T) {
	w := newWorkplace(t, 1)
	w.rehearse(t, "first")
	rollcall(t, w.data, "amend", "first", "--update", w.path("update.csv"))
	var history journal.History
	check(t, json.Unmarshal(rollcall(t, w.data, "journal", "first", "--json"), &history))
	rollcall(t, w.data, "branch", "first", "--at", "publish", "--name", "spare")
	rollcall(t, w.data, "delete", "spare") // That brings on a checkpoint.
	plan := "4/blob/" + string(must.Have(hex.DecodeString(history.Entries[0].Plan)))
	file := must.Have(disk.Open(w.file("replica-1")))
	var lost []disk.Record
	for _, key := range must.Have(file.Keys("4/blob/")) {
		if key != plan {
			lost = append(lost, disk.Record{Key: key})
		}
	}
	check(t, errors.Join(file.Write(lost), file.Close()))

	w.rehearse(t, "again")
	if code, said := w.backUp("early"); code != 3 || !strings.Contains(said, "--update") {
		t.Errorf("without the update, a backup exits with %d: %s", code, said)
	}
	rollcall(t, w.data, "amend", "again", "--update", w.path("update.csv"))
	rollcall(t, w.data, "backup", w.path("whole"))
	rollcall(t, w.data, "verdicts", "first", "--phase", "baseline")
}

// A folder without its authority is backed up from a copy, like one that is read-only.
func TestACopyIsBackedUpWithoutADamagedMinority(t *testing.T) {
	backUpWithout(t, "damaged", func(path string) error { return os.Truncate(path, 5000) })
	backUpWithout(t, "damaged", func(path string) error { return os.Truncate(path, 0) })
}

// The file is a link to itself, since no file mode keeps root out.
func TestACopyIsBackedUpWithoutAnUnreadableMinority(t *testing.T) {
	backUpWithout(t, "symbolic links", func(path string) error {
		return errors.Join(os.Remove(path), os.Symlink(path, path))
	})
}

func backUpWithout(t *testing.T, cause string, damage func(path string) error) {
	t.Helper()
	w := newWorkplace(t, 3)
	w.rehearse(t, "first")
	check(t, os.RemoveAll(filepath.Join(w.data, "authority")))
	check(t, damage(w.file("replica-1")))
	if code, said := w.backUp("saved"); code != 0 || !strings.Contains(said, "replica-1") {
		t.Fatalf("the backup exits with %d: %s", code, said)
	}
	restored := filepath.Join(t.TempDir(), dataFolder)
	rollcall(t, restored, "restore", w.path("saved"), "--replicas", "1")
	rollcall(t, restored, "report", "first")

	check(t, os.Remove(w.file("replica-2")))
	if code, said := w.backUp("doubtful"); code == 0 || !strings.Contains(said, cause) {
		t.Errorf("with one sound replica of three, the backup exits with %d: %s", code, said)
	}
}
