package stored_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/config"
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
	if ledger.Format() != journal.CommandFormat-1 || len(ledger.Revocations()) != 9 {        // a key and two generations each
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

func TestARecoveryShutsOutAKeyThatAnotherCopyIssued(t *testing.T) {
	site, recovery := lostMajority(t)
	later := filepath.Join(t.TempDir(), "site")
	check(t, os.CopyFS(later, os.DirFS(site)))
	check(t, must.Have(folder.Open(later)).Move("replica-2", "127.0.0.1:5"))
	must.Have(must.Have(folder.Open(site)).Recover(recovery))
	revoked := must.Have(config.LoadRevoked(filepath.Join(site, "authority")))
	falls := func(dir string) bool {
		member := must.Have(config.Load(filepath.Join(dir, "members", "replica-2", "cluster.json")))
		return member.Identity.Holder().FallsWith(revoked)
	}
	if !falls(later) || falls(site) {
		t.Errorf("the lost key is shut out: %t, and the new one: %t", falls(later), falls(site))
	}
}
