package disk_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/volume"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// A volume is filled with small blobs, and every other one is deleted. Larger ones must then fit all the room that the
// file tells of, and leave the volume's other files their share.
func TestScatteredFreePagesAreRoomForValuesOfAnySize(t *testing.T) {
	for _, size := range []int{4090, 9 << 10, 100 << 10, 1 << 20} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			dir := t.TempDir()
			if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size=12m"); err != nil {
				t.Skipf("cannot mount a tmpfs: %v", err)
			}
			t.Cleanup(func() { check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
			path, memory := filepath.Join(dir, "journal.db"), disk.NewMemory()
			check(t, disk.Create(path, func(d disk.Disk) error { return d.Write(nil) }))
			file, source := must.Have(disk.Open(path)), rand.NewChaCha8([32]byte{})
			write := func(batch ...disk.Record) {
				check(t, file.Write(batch))
				check(t, memory.Write(batch))
			}
			fillWith := func(size int) (everyOther []disk.Record) {
				for i := 0; file.Room() >= size; i++ {
					r := disk.Record{Key: fmt.Sprint(disk.SealedPrefix, size, "/", i), Value: make([]byte, size)}
					must.Have(source.Read(r.Value))
					write(r)
					if i%2 == 0 {
						everyOther = append(everyOther, disk.Record{Key: r.Key})
					}
				}
				return everyOther
			}
			for some := range slices.Chunk(fillWith(3<<10), 64) {
				write(some...)
			}
			large := fillWith(size)
			if free := must.Have(volume.Free(dir)); len(large) == 0 || free < disk.Reserve/2 {
				t.Errorf("%d large values have left %d bytes free", 2*len(large), free)
			}
			write(large...)
			check(t, file.Close())
			if got, err := contents(path); err != nil || !reflect.DeepEqual(got, must.Have(disk.List(memory, ""))) {
				t.Errorf("the file holds other records than were written: %v", err)
			}
		})
	}
}
