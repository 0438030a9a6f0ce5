package folder_test

import (
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/folder"
)

func TestARevocationCoversTheKeyThatANodeHadBeforeItMoved(t *testing.T) {
	home := must.Have(folder.CreateRemote(t.TempDir(), []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"},
		[]string{"127.0.0.1:4"}))
	key := func() string { return must.Have(config.Load(home.MemberFile("replica-3"))).Identity.KeyID() }
	before := key()
	if err := home.Move("replica-3", "127.0.0.1:5"); err != nil {
		t.Fatal(err)
	}
	revoke := must.Have(home.Revocation("replica-3"))
	if !slices.Equal(revoke.Keys, []string{key(), before}) || len(revoke.Others) != 2 || revoke.Needed != 2 {
		t.Errorf("got %+v, want both its keys, and both other replicas needed", revoke)
	}
}
