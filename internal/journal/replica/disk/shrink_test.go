package disk_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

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

func TestWritesGoOnWhileAFileShrinks(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	var large, gone []disk.Record
	for i := range 400 {
		large = append(large, disk.Record{Key: fmt.Sprint("large", i), Value: make([]byte, 64<<10)})
		gone = append(gone, disk.Record{Key: fmt.Sprint("large", i)})
	}
	check(t, disk.Create(path, func(d disk.Disk) error { return d.Write(large) }))
	file := must.Have(disk.Open(path))
	check(t, file.Write(gone[:200]))
	before, shrunk := must.Have(os.Stat(path)).Size(), make(chan error, 1)
	go func() { shrunk <- file.Shrink() }()
	written := 0
	for ; len(shrunk) == 0; written++ {
		small := disk.Record{Key: fmt.Sprint("small", written), Value: []byte{1}}
		check(t, file.Write([]disk.Record{small, gone[399], large[200+written%199]}))
	}
	check(t, errors.Join(<-shrunk, file.Close()))
	file = must.Have(disk.Open(path))
	defer file.Close()
	small, left := must.Have(file.Keys("small")), must.Have(file.Keys("large"))
	if after := must.Have(os.Stat(path)).Size(); len(small) != written || len(left) != 199 || after > before*2/3 {
		t.Errorf("it has %d of %d new records and %d old ones, in %d bytes", len(small), written, len(left), after)
	}
}

func TestAGrowingFileDoesNotWaitForItsReaders(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	check(t, disk.Create(path, func(d disk.Disk) error { return d.Write([]disk.Record{{Key: "a", Value: []byte{1}}}) }))
	file := must.Have(disk.Open(path))
	defer file.Close()
	written := make(chan error, 1)
	check(t, file.Scan("", func(string, []byte) bool {
		go func() { written <- file.Write([]disk.Record{{Key: "b", Value: make([]byte, 8<<20)}}) }()
		select {
		case err := <-written:
			check(t, err)
		case <-time.After(time.Minute):
			t.Error("the write waits for the reader")
		}
		return false
	}))
}
