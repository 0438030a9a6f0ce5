package stored_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cli"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
)

// lostMajority returns a cluster's folder, and the data of its one survivor, which holds an earlier release's log.
func lostMajority(t *testing.T) (site string, recovery folder.Recovery) {
	t.Helper()
	site, data := t.TempDir(), t.TempDir()
	home := must.Have(folder.CreateRemote(site, []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"},
		[]string{"127.0.0.1:4"}))
	id := must.Have(home.Layout()).ReplicaIdentity(home.Cluster(), "replica-1")
	check(t, replica.Restore(bytes.NewReader(release("testdata/releases/0.1.0").read(backupFile)), data, id))
	return site, folder.Recovery{Survivors: []string{data}, Actor: "admin"}
}

func TestTheLastReleaseCanFollowARecoveryInAnUpgrade(t *testing.T) {
	site, recovery := lostMajority(t)
	must.Have(must.Have(folder.Open(site)).Recover(recovery))
	ledger := journal.NewLedger()
	data, none := recovery.Survivors[0], func() ([][]byte, error) { return nil, nil }
	check(t, replica.Refound(data, must.Have(replica.Inspect(data)).Identity, ledger, none)) // This replays the log.
	if ledger.Format() != journal.CommandFormat-1 || len(ledger.Revocations()) != 3 {
		t.Errorf("the log has format %d, and revokes %v", ledger.Format(), ledger.Revocations())
	}
}

func TestAFolderThatMissedARecoveryMakesNoOther(t *testing.T) {
	site, recovery := lostMajority(t)
	stale := filepath.Join(t.TempDir(), "site")
	check(t, os.CopyFS(stale, os.DirFS(site)))
	must.Have(must.Have(folder.Open(site)).Recover(recovery))
	if _, err := must.Have(folder.Open(stale)).Recover(recovery); fault.KindOf(err) != fault.Refused {
		t.Errorf("got %v", err)
	}
	roster := must.Have(replica.RosterIn(recovery.Survivors[0], journal.NewLedger()))
	if must.Have(folder.Open(stale)).CheckEra(roster) == nil {
		t.Error("it may change the members")
	}
	check(t, must.Have(folder.Open(site)).CheckEra(roster))
	must.Have(must.Have(folder.Open(site)).Recover(recovery))
}

func TestARecoverySaysThatALostReplicaMayHaveAnotherKey(t *testing.T) {
	site, recovery := lostMajority(t)
	home := must.Have(folder.Open(site))
	check(t, home.NoteMissed(must.Have(home.Revocation("replica-2")).Keys))
	var said bytes.Buffer
	code := cli.Main([]string{"cluster", "recover", site, "--survivor", recovery.Survivors[0]}, &said, &said)
	if code != 4 || !strings.Contains(said.String(), "earlier keys of replica-2") {
		t.Errorf("it exits with %d: %s", code, &said)
	}
}
