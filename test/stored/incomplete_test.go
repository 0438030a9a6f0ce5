package stored_test

import (
	"bytes"
	"encoding/gob"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cli"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// without returns a sound backup that lacks one record, and the keys of those that it has.
func without(t *testing.T, backup []byte, key string) (shorter []byte, keys []string) {
	t.Helper()
	shorter = edited(t, backup, func(records []disk.Record) []disk.Record {
		records = slices.DeleteFunc(records, func(r disk.Record) bool { return r.Key == key })
		for _, r := range records {
			keys = append(keys, r.Key)
		}
		return records
	})
	return shorter, keys
}

// edited returns a backup whose checksum is sound, with the records of each page changed.
func edited(t *testing.T, backup []byte, edit func([]disk.Record) []disk.Record) []byte {
	t.Helper()
	decompressor := must.Have(zstd.NewReader(bytes.NewReader(backup)))
	defer decompressor.Close()
	var header struct {
		Format, Pages int
		Cluster       string
	}
	var plain bytes.Buffer
	decoder, encoder := gob.NewDecoder(decompressor), gob.NewEncoder(&plain)
	check(t, decoder.Decode(&header))
	check(t, encoder.Encode(header))
	for range header.Pages {
		var page replica.Page
		check(t, decoder.Decode(&page))
		page.Records = edit(page.Records)
		check(t, encoder.Encode(page))
	}
	return must.Have(zstd.NewWriter(nil)).EncodeAll(plain.Bytes(), nil)
}

func TestABackupThatLacksAnyBlobOrReportIsRefused(t *testing.T) {
	eachArchive(t, func(t *testing.T, u unpacked) {
		dir := t.TempDir()
		path, data := filepath.Join(dir, backupFile), filepath.Join(dir, dataFolder)
		_, keys := without(t, u.read(backupFile), "")
		report := "3/state/attachment/" + must.Have(u.ledger(t).Run("amended")).Phases[0].Seal.Report
		keys = slices.DeleteFunc(keys, func(key string) bool { return !strings.HasPrefix(key, "4/blob/") && key != report })
		if len(keys) < 4 {
			t.Fatalf("only %q are in its checkpoint", keys)
		}
		for _, key := range keys {
			shorter, _ := without(t, u.read(backupFile), key)
			check(t, os.WriteFile(path, shorter, 0o600))
			for _, args := range [][]string{{"backup", path, "--verify"}, {"restore", path, "--data", data}} {
				if code := cli.Main(args, io.Discard, io.Discard); code != 3 {
					t.Errorf("without %q, %s exits with %d", key, args[0], code)
				}
			}
		}
		if _, err := os.Stat(data); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("a restore has left its folder: %v", err)
		}
	})
}

func TestNoFlagLetsABrokenChainPass(t *testing.T) {
	forge := func(records []disk.Record) []disk.Record {
		for i, r := range records {
			if strings.HasPrefix(r.Key, "3/state/run/") {
				run := must.Have(zstd.DecodeTo(nil, r.Value))
				records[i].Value = zstd.EncodeTo(nil, bytes.Replace(run, []byte(`"actor":"`), []byte(`"actor":"x`), 1))
			}
		}
		return records
	}
	eachArchive(t, func(t *testing.T, u unpacked) {
		dir := t.TempDir()
		path, data := filepath.Join(dir, backupFile), filepath.Join(dir, dataFolder)
		forged := edited(t, u.read(backupFile), forge)
		manifest := must.Have(hex.DecodeString(must.Have(u.ledger(t).Run("storm")).Population))
		report := must.Have(u.ledger(t).Run("amended")).Phases[0].Seal.Report
		for _, lost := range []string{"nothing", "4/blob/" + string(manifest), "3/state/attachment/" + report} {
			backup, _ := without(t, forged, lost)
			check(t, os.WriteFile(path, backup, 0o600))
			for _, args := range [][]string{{"backup", path, "--verify"}, {"restore", path, "--data", data}} {
				var said bytes.Buffer
				code := cli.Main(append(args, "--incomplete"), io.Discard, &said)
				if code != 3 || !strings.Contains(said.String(), "does not match its hash") {
					t.Errorf("without %q, %s exits with %d: %s", lost, args[0], code, &said)
				}
			}
		}
	})
}

func TestARunThatHasLostItsManifestCanBeDeletedAndTakesNoOthersChunks(t *testing.T) {
	eachArchive(t, func(t *testing.T, u unpacked) {
		rollcall(t, u.data(), "delete", "sweeps") // That brings on a checkpoint.
		manifest := must.Have(hex.DecodeString(must.Have(u.ledger(t).Run("storm")).Population))
		file := must.Have(disk.Open(u.path("data/nodes/replica-1/" + replica.FileName)))
		check(t, errors.Join(file.Write([]disk.Record{{Key: "4/blob/" + string(manifest)}}), file.Close()))
		backup := filepath.Join(t.TempDir(), backupFile)
		var said bytes.Buffer
		code := cli.Main([]string{"backup", backup, "--data", u.data()}, io.Discard, &said)
		if code != 3 || !strings.Contains(said.String(), "name: storm;") {
			t.Errorf("a backup exits with %d: %s", code, &said)
		}
		rest, restored := backup+".incomplete", filepath.Join(t.TempDir(), dataFolder)
		rollcall(t, u.data(), "backup", rest, "--incomplete")
		rollcall(t, restored, "restore", rest, "--incomplete", "--replicas", "1")
		rollcall(t, restored, "journal", "real", "--export", rest+".json")

		rollcall(t, u.data(), "delete", "branch")
		rollcall(t, u.data(), "delete", "storm")
		rollcall(t, u.data(), "backup", backup)
	})
}

func TestAnIncompleteBackupGivesWayOnlyToOneThatLacksNoMore(t *testing.T) {
	eachArchive(t, func(t *testing.T, u unpacked) {
		lose := func(backup []byte, run string) []byte {
			manifest := must.Have(hex.DecodeString(must.Have(u.ledger(t).Run(run)).Population))
			shorter, _ := without(t, backup, "4/blob/"+string(manifest))
			return shorter
		}
		read := func(backup []byte) *jobs.Backup {
			contents, _ := jobs.ReadBackup(bytes.NewReader(backup))
			return contents
		}
		one := lose(u.read(backupFile), "storm")
		better, worse := read(one), read(lose(one, "amended"))
		check(t, errors.Join(better.Continues(worse), worse.Continues(worse)))
		if worse.Continues(better) == nil {
			t.Error("a backup that lacks two populations passes for one that lacks one")
		}
	})
}
