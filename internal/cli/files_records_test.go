package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"

	"halvard.example/rollcall/internal/base/must"
)

// storedRecords returns a backup and an export of a real rollover, with files that the same journal has given.
func storedRecords(t *testing.T) (backup, export []byte, others [][]byte) {
	t.Helper()
	t.Chdir(t.TempDir())
	must.Have(0, os.WriteFile("few.yaml", []byte("groups: [{name: all, count: 3}]"), 0o600))
	for _, args := range [][]string{
		{"init"},
		{"rehearse", "plan.yaml", "--population", "few.yaml", "--name", "real", "--actual"},
		{"backup", "backup"},
		{"journal", "real", "--export", "export"},
		{"report", "real", "--html", "other.html"},
		{"verdicts", "real", "--phase", "baseline", "--output", "other.json"},
		{"verdicts", "real", "--phase", "baseline", "--output", "other.parquet"},
		{"report", "real", "--json"},
		{"runs", "--json"},
	} {
		var stdout, stderr bytes.Buffer
		if code := Main(args, &stdout, &stderr); code != 0 {
			t.Fatalf("%v exits with %d: %s", args, code, &stderr)
		}
		others = append(others, stdout.Bytes())
	}
	for _, name := range append(must.Have(filepath.Glob("other.*")), "plan.yaml") {
		others = append(others, must.Have(os.ReadFile(name)))
	}
	return must.Have(os.ReadFile("backup")), must.Have(os.ReadFile("export")), others
}

func TestForceTellsARecordFromOtherFiles(t *testing.T) {
	backup, export, others := storedRecords(t)
	random := rand.NewChaCha8([32]byte{})
	noise := must.Have(io.ReadAll(io.LimitReader(random, 4096)))
	packed := must.Have(zstd.NewWriter(nil)).EncodeAll(slices.Repeat(noise, 1000), nil)
	for i, file := range append(others, nil, noise, packed, []byte(`{"entries": []}`)) {
		if err := (successor{}).holdsAllOf(bytes.NewReader(file)); err != nil {
			t.Errorf("file %d stays: %v", i, err)
		}
	}

	var members map[string]json.RawMessage
	must.Have(0, json.Unmarshal(export, &members))
	utf16 := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	records := [][]byte{must.Have(json.Marshal(members)), must.Have(utf16.Bytes(export))}
	draw := rand.New(random)
	for _, whole := range [][]byte{backup, export} {
		records = append(records, whole, slices.Concat(whole, whole), slices.Concat(make([]byte, 512), whole[512:]))
		for i := range 200 {
			flipped := slices.Clone(whole)
			flipped[[]int{i / 2, draw.IntN(len(whole))}[i%2]] ^= 1 << draw.IntN(8)
			records = append(records, flipped, whole[:100+draw.IntN(len(whole)-100)])
		}
	}
	for i, file := range records {
		if (successor{}).holdsAllOf(bytes.NewReader(file)) == nil {
			t.Errorf("record %d gives way: %.40q", i, file)
		}
	}
	if (successor{}).holdsAllOf(unreadable{}) == nil {
		t.Error("a file that cannot be read gives way")
	}
}

type unreadable struct{}

func (unreadable) ReadAt([]byte, int64) (int, error) { return 0, errors.New("bad sector") }
