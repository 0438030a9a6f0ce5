package disk_test

import (
	"os"
	"path/filepath"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

func TestALinkedFileShrinksWhereItIs(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "volume"), filepath.Join(t.TempDir(), "link")
	check(t, disk.Create(target, func(d disk.Disk) error {
		return d.Write([]disk.Record{{Key: "large", Value: make([]byte, 4<<20)}})
	}))
	check(t, os.Symlink(target, link))
	file := must.Have(disk.Open(link))
	defer file.Close()
	check(t, file.Write([]disk.Record{{Key: "large"}}))
	check(t, file.Shrink())
	if after := must.Have(os.Stat(target)); after.Size() > 1<<20 || !os.SameFile(after, must.Have(os.Stat(link))) {
		t.Errorf("the link no longer leads to its file, or that still has %d bytes", after.Size())
	}
}
