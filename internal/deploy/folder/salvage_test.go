package folder_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/folder"
)

func TestAnAuthorityThatWasMadeUnderAWrongClockCountsAsLost(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(*testing.T) { // Its clock says 2000.
		must.Have(folder.CreateRemote(dir, []string{"r:1"}, []string{"c:1"}))
	})
	if _, err := folder.Open(dir); !errors.Is(err, folder.ErrNoAuthority) {
		t.Errorf("got %v", err)
	}
}
