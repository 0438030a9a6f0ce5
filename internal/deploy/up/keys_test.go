package up_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
)

func initSite(t *testing.T) string {
	dir := t.TempDir()
	start(t, "cluster", "init", dir, "--replica=127.0.0.1:1,127.0.0.1:2,127.0.0.1:3", "--coordinator=127.0.0.1:4").
		expect(t, 0)
	return dir
}

func TestEveryCommandThatIssuesOrRevokesWaitsForTheFolder(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startUp(t, dir, "--replicas=1", "--coordinators=1").stop(syscall.SIGTERM)
	home := must.Have(folder.Open(dir))
	lock := must.Have(home.Lock(t.Context()))
	start(t, "cluster", "issue", dir, "bob", "--timeout=100ms").expect(t, 4)
	issue, revoke := start(t, "cluster", "issue", dir, "alice"), start(t, "cluster", "revoke", dir, "viewer")
	time.Sleep(time.Second)
	if _, revoked := home.Revoked("viewer"); revoked || slices.Contains(must.Have(home.Members()), "alice") {
		t.Error("a command has changed the locked folder")
	}
	must.Have(0, home.Rotate())
	must.Have(0, lock.Close())
	issue.expect(t, 0)
	revoke.expect(t, 0)
	alice := must.Have(config.Load(home.MemberFile("alice"))).Identity
	viewer := must.Have(config.Load(home.MemberFile("viewer"))).Identity
	if alice.IssuerID() != home.Authority() || !alice.Revoked.Bars(viewer.Holder()) {
		t.Error("a command went by the folder as it was before the rotation")
	}
}

func TestARepeatedAdditionIsTheSameOne(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startUp(t, dir, "--replicas=3", "--coordinators=1").stop(syscall.SIGTERM)
	obstacle := filepath.Join(dir, "members", "coordinator-2") // It fails the command once the change is saved.
	must.Have(0, os.WriteFile(obstacle, nil, 0o600))
	start(t, "cluster", "add", dir, "coordinator").expect(t, 1)
	must.Have(0, os.Remove(obstacle))
	for _, want := range []int{2, 3} {
		start(t, "cluster", "add", dir, "coordinator").expect(t, 0)
		if got := must.Have(must.Have(folder.Open(dir)).Layout()).Coordinators; len(got) != want {
			t.Fatalf("the coordinators are %v, want %d", got, want)
		}
	}
}

func TestAKeyThatIsNotOnRecordIsReplacedByARotation(t *testing.T) {
	t.Parallel()
	dir := initSite(t)
	must.Have(0, os.RemoveAll(filepath.Join(dir, "authority", "issued")))
	must.Have(0, os.RemoveAll(filepath.Join(dir, "members", "replica-3")))
	expectMessage(t, 3, "not on record", "cluster", "remove", dir, "replica-3")
	start(t, "cluster", "rotate", dir).expect(t, 0)
	if left := must.Have(must.Have(folder.Open(dir)).Unrecorded()); len(left) > 0 {
		t.Errorf("%v have no new key", left)
	}
}

func TestAnExportOfARevokedKeyNeedsItsHead(t *testing.T) {
	t.Parallel()
	dir, export := t.TempDir(), filepath.Join(t.TempDir(), "export.json")
	c := startUp(t, dir, "--replicas=1", "--coordinators=1")
	digests(t, rehearseArgs(c.flag)...)
	start(t, "journal", "first", "--export", export, c.flag).expect(t, 0)
	c.stop(syscall.SIGTERM)
	home := must.Have(folder.Open(dir))
	must.Have(0, home.NoteRevoked(must.Have(home.Revocation("replica-1", nil)).Keys))
	var history journal.History
	must.Have(0, json.Unmarshal(must.Have(os.ReadFile(export)), &history))
	for head, code := range map[string]int{"": 3, history.Entries[0].Hash: 3, history.Head: 0} {
		args := []string{"journal", "--verify", export, "--ca", home.Path("members", "viewer", "ca.pem")}
		if head != "" {
			args = append(args, "--head", head)
		}
		start(t, args...).expect(t, code)
	}
}

func TestAnExportWithoutAClusterOutlivesARotation(t *testing.T) {
	t.Parallel()
	dir, export := t.TempDir(), filepath.Join(t.TempDir(), "export.json")
	digests(t, rehearseArgs("--data="+dir)...)
	start(t, "journal", "first", "--export", export, "--data="+dir).expect(t, 0)
	start(t, "cluster", "rotate", dir).expect(t, 0)
	start(t, "cluster", "rotate", dir, "--finish").expect(t, 0)
	start(t, "journal", "--verify", export, "--ca", filepath.Join(dir, "authority", "ca.pem")).expect(t, 0)
}

func TestARunningClientOutlivesARotation(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startUp(t, dir, "--replicas=1", "--coordinators=1")
	home := must.Have(folder.Open(dir))
	key := home.Path("members", "viewer", "key.pem")
	before := must.Have(os.Stat(key))
	must.Have(0, home.WriteClientFiles())
	if !os.SameFile(before, must.Have(os.Stat(key))) {
		t.Error("writing the client files wrote a key, which could undo a rotation")
	}
	client := node.Connect(must.Have(config.Load(home.MemberFile("viewer"))), nil)
	defer client.Close()
	must.Have(client.Runs(t.Context()))
	start(t, "cluster", "rotate", dir).expect(t, 0)
	time.Sleep(node.RenewedWithin)
	start(t, "cluster", "rotate", dir, "--finish").expect(t, 0)
	if _, err := client.Runs(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestAFolderThatMissedARotationChangesNothing(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	dir, stale := t.TempDir(), t.TempDir()
	c := startUp(t, dir, "--replicas=3", "--coordinators=1")
	for _, part := range []string{"authority", "members"} {
		must.Have(0, os.CopyFS(filepath.Join(stale, part), os.DirFS(filepath.Join(dir, part))))
	}
	layout := must.Have(os.ReadFile(filepath.Join(dir, "layout.json")))
	must.Have(0, os.WriteFile(filepath.Join(stale, "layout.json"), layout, 0o600))
	start(t, "cluster", "rotate", dir).expect(t, 0)
	renewed := must.Have(folder.Open(dir)).Authority()
	eventually(t, "the nodes have their new keys", func() bool {
		return !slices.ContainsFunc(c.nodes(t), func(n service.Node) bool {
			return n.Role != "worker" && n.Authority != renewed
		})
	})
	expectMessage(t, 3, "missed a rotation", "cluster", "rotate", stale)
	start(t, "cluster", "rotate", dir, "--finish").expect(t, 0)
	expectMessage(t, 3, "missed a rotation", "cluster", "rotate", stale)

	remote := `{"remote": true,` + string(layout[1:])
	must.Have(0, os.WriteFile(filepath.Join(stale, "layout.json"), []byte(remote), 0o600))
	expectMessage(t, 3, "missed a rotation", "cluster", "recover", stale, "--survivor", t.TempDir())
}
