package folder_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
)

func TestOnlyARotationShutsOutANodeThatAnotherCopyAdded(t *testing.T) {
	for _, own := range []bool{true, false} {
		home := must.Have(folder.CreateRemote(t.TempDir(), []string{"r:1", "r:2", "r:3"}, []string{"c:1"}))
		newcomer := must.Have(home.Newcomer(pki.Coordinator, "c:2"))
		if own {
			must.Have(0, home.SetPending(pki.Coordinator, newcomer.Address))
		}
		seat := newcomer.Seat(pki.Coordinator)
		seat.Since = 1
		must.Have(home.Adopt(replica.Roster{Version: 1, Seats: append(must.Have(home.Layout()).Seats(), seat)}))
		must.Have(0, home.Rotate())
		if err := home.CheckShutOut(newcomer.Name); own && err != nil || !own && fault.KindOf(err) != fault.Unavailable {
			t.Errorf("if the addition is its own (%t), the folder says: %v", own, err)
		}
		must.Have(0, home.NoteRevoked(must.Have(home.Retirement()).Keys))
		if err := home.CheckShutOut(newcomer.Name); err != nil {
			t.Errorf("after a rotation: %v", err)
		}
	}
}

func TestANewKeyHidesNoRevocationThatTheFolderMissed(t *testing.T) {
	home := must.Have(folder.CreateRemote(t.TempDir(), []string{"r:1"}, []string{"c:1"}))
	revoked := must.Have(home.Revocation("coordinator-1")).Keys
	must.Have(0, home.Move("coordinator-1", "c:2"))
	must.Have(0, home.NoteMissed(revoked))
	if home.CheckShutOut("coordinator-1") == nil || home.CheckShutOut("replica-1") != nil {
		t.Error("just the coordinator may have another key")
	}
}
