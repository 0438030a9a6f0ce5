package disk_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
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

// After a failed commit bbolt checks the tree again, and so meets any damage since the file was opened.
func TestDamageIsReportedAlsoWhenACommitFails(t *testing.T) {
	const page, leaf = 4096, 2
	path := filepath.Join(t.TempDir(), "journal.db")
	check(t, disk.Create(path, func(d disk.Disk) error {
		var batch []disk.Record
		for i := range 1000 {
			batch = append(batch, disk.Record{Key: fmt.Sprintf("key %03d", i), Value: make([]byte, 40)})
		}
		return d.Write(batch)
	}))
	file := must.Have(disk.Open(path))
	defer file.Close()
	whole := must.Have(os.ReadFile(path))
	at := bytes.Index(whole, []byte("key 101")) / page * page
	if whole[at+8] != leaf {
		t.Fatal("that key is not in a leaf")
	}
	raw := must.Have(os.OpenFile(path, os.O_WRONLY, 0))
	must.Have(raw.WriteAt(binary.NativeEndian.AppendUint32(nil, 1<<30), int64(at+20))) // Its first key is far away.
	check(t, raw.Close())
	if err := writeTooMuch(t, file); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
