package store

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
)

func open(t *testing.T, dir string, budget int64) *Store {
	t.Helper()
	s, err := Open(dir, budget, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

func item(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 10+index) }

func TestItemsAreReadableAtOnceAndAfterReopening(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1000)
	s.Put(Key{1}, 7, []byte("replaced"))
	s.Put(Key{1}, 7, item(7))
	before := s.Read(Key{1})
	s.Close()
	for _, items := range []map[int][]byte{before, open(t, dir, 1000).Read(Key{1})} {
		if len(items) != 1 || !bytes.Equal(items[7], item(7)) {
			t.Errorf("read %v", items)
		}
	}
}

func TestDamageAnywhereReadsAsAbsentAndHeals(t *testing.T) {
	var good []byte
	for index := range 3 {
		good = appendItem(good, index, item(index))
	}
	dir := t.TempDir()
	for at := range good {
		flipped := bytes.Clone(good)
		flipped[at] ^= 0x80
		for _, damaged := range [][]byte{flipped, good[:at]} {
			if err := os.WriteFile(filepath.Join(dir, fileName(Key{})), damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			s := open(t, dir, 1000)
			items := s.Read(Key{})
			for index, data := range items {
				if len(items) == 3 || !bytes.Equal(data, item(index)) {
					t.Fatalf("damage at byte %d went unnoticed: %v", at, items)
				}
			}
			s.Put(Key{}, 2, item(2))
			s.Close()
			if !bytes.Equal(s.Read(Key{})[2], item(2)) {
				t.Fatalf("an item written after damage at byte %d cannot be read", at)
			}
		}
	}
}

func TestLeastRecentlyUsedKeyIsEvicted(t *testing.T) {
	s := open(t, t.TempDir(), 250)
	for key := range byte(3) {
		s.Read(Key{0})
		s.Put(Key{key}, 0, make([]byte, 100))
		s.flush()
	}
	if len(s.Read(Key{0})) != 1 || len(s.Read(Key{1})) != 0 || len(s.Read(Key{2})) != 1 || s.Size() > 250 {
		t.Errorf("kept %v", s.files)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "ab.items2"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir, 1, slog.Default()); err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Errorf("got %v", err)
	}
}

func TestReplacingKeepsOnlyTheLatestItemOnDisk(t *testing.T) {
	dir, key := t.TempDir(), Key{1}
	for _, item := range []string{"earlier", "the latest"} {
		s := must.Have(Open(dir, 1<<20, slog.New(slog.DiscardHandler)))
		s.Replace(key, 0, []byte("never written"))
		s.Replace(key, 0, []byte(item))
		s.Close()
		if got := string(s.Read(key)[0]); got != item || s.Size() > int64(len(item))+12 {
			t.Errorf("it has %q in %d bytes, want %q", got, s.Size(), item)
		}
	}
}
