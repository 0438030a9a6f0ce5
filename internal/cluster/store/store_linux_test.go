package store

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/volume"
)

func TestAStoreGivesWayOnItsVolume(t *testing.T) {
	dir := t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size=4m"); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { must.Have(0, unix.Unmount(dir, unix.MNT_DETACH)) })
	s := open(t, dir, 1<<30)
	expectHalf := func() {
		t.Helper()
		if free := must.Have(volume.Free(dir)); s.Size() == 0 || s.Size() > free+64<<10 {
			t.Errorf("it holds %d bytes, and leaves %d", s.Size(), free)
		}
	}
	for key := range byte(50) {
		s.Put(Key{key}, 0, make([]byte, 100<<10))
	}
	s.flush()
	expectHalf()
	must.Have(0, os.WriteFile(filepath.Join(dir, "journal"), make([]byte, 1500<<10), 0o600))
	s.giveWay()
	expectHalf()
}
