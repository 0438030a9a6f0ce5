package spool

import (
	"os"
	"path/filepath"
	"testing"

	"halvard.example/rollcall/internal/base/must"
)

func TestAFolderInMemoryIsNoDisk(t *testing.T) {
	disk, usual, most := must.Have(os.MkdirTemp(".", "disk")), onDisk, mostInMemory
	t.Cleanup(func() {
		onDisk, mostInMemory = usual, most
		must.Have(0, os.Remove(disk))
	})
	if !inMemory("/dev/shm") || inMemory(disk) {
		t.Skip("it needs a tmpfs and a disk")
	}
	t.Setenv("TMPDIR", "/dev/shm")
	mostInMemory = func() int64 { return 100 }
	for folder, fits := range map[string]bool{disk: true, filepath.Join(disk, "missing"): false, "/dev/shm": false} {
		onDisk = folder
		s := New(10)
		must.Have(s.Write(make([]byte, 100)))
		if _, err := s.Write([]byte{0}); (err == nil) != fits {
			t.Errorf("with %s to turn to, a write past the memory gave %v", folder, err)
		}
		s.Reset()
	}
}
