package spool

import (
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/base/must"
)

func TestAFolderInMemoryIsNoDisk(t *testing.T) {
	disk, most := onDisk, mostInMemory
	t.Cleanup(func() { onDisk, mostInMemory = disk, most })
	if !inMemory("/dev/shm") || inMemory(disk) || unix.Access(disk, unix.W_OK) != nil {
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

func TestLittleOfASpoolWaitsInMemoryForItsDisk(t *testing.T) {
	most := mostInMemory
	t.Cleanup(func() { mostInMemory = most })
	mostInMemory = func() int64 { return 1 << 20 }
	if inMemory(Folder()) {
		t.Skip("it needs a disk")
	}
	s := New(0)
	defer s.Reset()
	for range 50 {
		must.Have(s.Write(make([]byte, 100<<10)))
	}
	var pages unix.Cachestat_t
	if err := unix.Cachestat(uint(s.file.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil {
		t.Skipf("the kernel does not tell: %v", err)
	}
	if dirty := int(pages.Dirty) * unix.Getpagesize(); dirty > 2<<20 {
		t.Errorf("%d bytes are not written yet", dirty)
	}
}
