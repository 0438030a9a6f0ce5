package disk_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"reflect"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/journal/replica/disk"
)

// bbolt's own check of the tree runs in a goroutine whose faults nothing can catch, so it must never find any.
func TestDamageToTheTreeIsFoundBeforeBoltMeetsIt(t *testing.T) {
	const page, branch = 4096, 1
	path, want := filledFile(t)
	whole, err := os.ReadFile(path)
	check(t, err)
	firstKey := func(p []byte) []byte { return p[16+binary.NativeEndian.Uint32(p[16:]):] }
	for name, damage := range map[string]func(p []byte){
		"a key is too high":    func(p []byte) { firstKey(p)[0]++ },
		"a key is far away":    func(p []byte) { binary.NativeEndian.PutUint32(p[16:], 1<<30) },
		"it is its own child":  func(p []byte) { copy(p[24:32], p[:8]) },
		"it covers its sequel": func(p []byte) { p[12]++ },
	} {
		noticed := 0
		for at := 2 * page; at < len(whole); at += page {
			if binary.NativeEndian.Uint64(whole[at:]) != uint64(at/page) || whole[at+8] != branch {
				continue
			}
			damaged := bytes.Clone(whole)
			damage(damaged[at:][:page])
			check(t, os.Remove(path))
			check(t, os.WriteFile(path, damaged, 0o600))
			got, err := contents(path)
			if errors.Is(err, disk.ErrDamaged) && !strings.Contains(err.Error(), "freepages") {
				noticed++
			} else if err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("page %d, %s: got %d of %d records and the error %v", at/page, name, len(got), len(want), err)
			}
		}
		t.Logf("%s: noticed %d times", name, noticed)
	}
}
