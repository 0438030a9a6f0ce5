package folder_test

import (
	"cmp"
	"os"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
)

// onRecord leaves the generations out.
func onRecord(keys []string) []string {
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return strings.Contains(key, "#") })
}

func TestARevocationCoversTheKeyThatANodeHadBeforeItMoved(t *testing.T) {
	home := must.Have(folder.CreateRemote(t.TempDir(), []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"},
		[]string{"127.0.0.1:4"}))
	key := func() string { return must.Have(config.Load(home.MemberFile("replica-3"))).Identity.KeyID() }
	before := key()
	if err := home.Move("replica-3", "127.0.0.1:5"); err != nil {
		t.Fatal(err)
	}
	revoke := must.Have(home.Revocation("replica-3", nil))
	if !slices.Equal(onRecord(revoke.Keys), []string{key(), before}) || len(revoke.Others) != 2 || revoke.Needed != 2 {
		t.Errorf("got %+v, want both its keys, and both other replicas needed", revoke)
	}
}

func TestMembersFoldersListTheRevokedKeys(t *testing.T) {
	home := must.Have(folder.CreateRemote(t.TempDir(), []string{"127.0.0.1:1"}, []string{"127.0.0.1:2"}))
	keys := must.Have(home.Revocation("viewer", nil)).Keys
	if err := home.MarkRevoked("viewer", keys); err != nil {
		t.Fatal(err)
	}
	if err := home.Enroll(pki.Peer{Name: "later", Role: pki.Viewer}); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"replica-1", "later"} {
		if !must.Have(config.Load(home.MemberFile(name))).Identity.Revoked.Bars(pki.Holder{Key: keys[0]}) {
			t.Errorf("%s does not know of the revocation", name)
		}
	}
}

func TestAKeyCanBeRevokedOnceItsFolderIsHandedOut(t *testing.T) {
	home := must.Have(folder.CreateRemote(t.TempDir(), []string{"127.0.0.1:1"}, []string{"127.0.0.1:2"}))
	var keys []string
	for range 2 {
		if err := home.Enroll(pki.Peer{Name: "alice", Role: pki.Operator}); err != nil {
			t.Fatal(err)
		}
		keys = slices.Insert(keys, 0, must.Have(config.Load(home.MemberFile("alice"))).Identity.KeyID())
		if err := os.RemoveAll(home.Path("members", "alice")); err != nil {
			t.Fatal(err)
		}
		if revoke, err := home.Revocation("alice", nil); err != nil || !slices.Equal(onRecord(revoke.Keys), keys) {
			t.Errorf("got %+v and %v, want the keys %q", revoke, err, keys)
		}
	}
	if others := must.Have(home.Revocation("operator", nil)).Others; len(others) != 1 ||
		pki.ParseGeneration(others[0]).Name != "alice" {
		t.Errorf("the other operators' keys are %q", others)
	}
}

func TestAFolderWithoutARecordOfCertificatesGoesByItsMembers(t *testing.T) {
	home := must.Have(folder.CreateRemote(t.TempDir(), []string{"127.0.0.1:1"}, []string{"127.0.0.1:2"}))
	if err := os.RemoveAll(home.Path("authority", "issued")); err != nil {
		t.Fatal(err)
	}
	key := must.Have(config.Load(home.MemberFile("viewer"))).Identity.KeyID()
	if keys := must.Have(home.Revocation("viewer", nil)).Keys; !slices.Equal(onRecord(keys), []string{key}) {
		t.Errorf("got %q", keys)
	}
}

func TestACopyOfAMembersFolderIsNoOtherMember(t *testing.T) {
	home := must.Have(folder.CreateRemote(t.TempDir(), []string{"127.0.0.1:1"}, []string{"127.0.0.1:2"}))
	if err := os.CopyFS(home.Path("members", "operator.bak"), os.DirFS(home.Path("members", "operator"))); err != nil {
		t.Fatal(err)
	}
	if others := must.Have(home.Revocation("operator", nil)).Others; len(others) > 0 {
		t.Errorf("the other operators' keys are %q", others)
	}
	if _, err := home.Revocation("operator.bak", nil); err == nil {
		t.Error("the copy can be revoked, and with it the last operator")
	}
}

func TestAKeyInARenamedFolderIsRevokedWithItsMember(t *testing.T) {
	home := must.Have(folder.CreateRemote(t.TempDir(), []string{"127.0.0.1:1"}, []string{"127.0.0.1:2"}))
	old := must.Have(config.Load(home.MemberFile("viewer"))).Identity.KeyID()
	err := cmp.Or(
		os.Rename(home.Path("members", "viewer"), home.Path("members", "old-laptop")),
		home.Enroll(pki.Peer{Name: "viewer", Role: pki.Viewer}),
		os.RemoveAll(home.Path("authority", "issued")), // Earlier releases kept no record.
		os.RemoveAll(home.Path("authority", "earlier")),
	)
	if err != nil {
		t.Fatal(err)
	}
	latest := must.Have(config.Load(home.MemberFile("viewer"))).Identity.KeyID()
	if keys := must.Have(home.Revocation("viewer", nil)).Keys; !slices.Equal(onRecord(keys), []string{latest, old}) {
		t.Errorf("got %q", keys)
	}
}

// rotatedSite has finished one rotation.
func rotatedSite(t *testing.T) *folder.Folder {
	home := must.Have(folder.CreateRemote(t.TempDir(), []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"},
		[]string{"127.0.0.1:4"}))
	must.Have(0, home.Rotate())
	must.Have(0, home.NoteRevoked(must.Have(home.Retirement()).Keys))
	return home
}

func TestAListOfRevokedKeysIsNeverTakenForEmpty(t *testing.T) {
	home := rotatedSite(t)
	list, leaked := home.Path("authority", "revoked-keys.json"), home.Authority()
	for _, damaged := range []string{"", `["12`} {
		must.Have(0, os.WriteFile(list, []byte(damaged), 0o600))
		for _, err := range []error{home.Rotate(), home.Enroll(pki.Peer{Name: "new", Role: pki.Viewer})} {
			if err == nil || fault.From(err).File != list {
				t.Errorf("with the list %q, got %v", damaged, err)
			}
		}
	}
	must.Have(0, os.Remove(list))
	if err := home.Rotate(); err != nil || home.Authority() == leaked {
		t.Errorf("without the list, the authority stays: %v", err)
	}
}

func TestNoFileOfTrustHoldsARetiredAuthority(t *testing.T) {
	home := rotatedSite(t)
	must.Have(0, home.Enroll(pki.Peer{Name: "later", Role: pki.Viewer}))
	for _, want := range []int{1, 2} {
		for _, name := range must.Have(home.Members()) {
			text := must.Have(os.ReadFile(home.Path("members", name, "ca.pem")))
			if got := len(must.Have(pki.ParseCertificates(text))); got != want {
				t.Errorf("the ca.pem of %s has %d authorities, want %d", name, got, want)
			}
		}
		must.Have(0, home.Rotate())
	}
}

func TestARemovedNodeGetsNoKey(t *testing.T) {
	home := rotatedSite(t)
	seats, keys := must.Have(home.Layout()).Seats(), must.Have(home.Revocation("replica-1", nil)).Keys
	must.Have(home.Adopt(replica.Roster{Version: 1, Seats: seats[1:], Former: []string{"replica-1"}}))
	must.Have(0, home.Rotate())
	must.Have(0, home.MarkRevoked("replica-1", keys))
	err := home.Enroll(pki.Peer{Name: "replica-1", Role: pki.Replica})
	now := must.Have(home.Revocation("replica-1", nil)).Keys
	if fault.KindOf(err) != fault.Refused || !slices.Equal(onRecord(now), onRecord(keys)) {
		t.Errorf("got %v, and %d keys after %d", err, len(now), len(keys))
	}
}
