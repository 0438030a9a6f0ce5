package fuzz

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/verdictblock"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Checksums would stop nearly every input at the door, so the fuzzer works on what they cover.
var (
	compressor = must.Have(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderConcurrency(1)))
	decompressor = must.Have(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)))
)

func FuzzStoredPopulation(f *testing.F) {
	pop := must.Have(population.Combine(
		population.Source{Name: "p.yaml", Data: []byte(sampleGroups)},
		population.Source{Name: "i.csv", Data: []byte(sampleRows)}))
	f.Add(pop.Manifest.Encode(),
		must.Have(decompressor.DecodeAll(pop.Chunks[pop.Manifest.Inventory[0].Hash][1:], nil)), []byte{})
	for _, group := range pop.Manifest.Groups {
		f.Add(pop.Manifest.Encode(), []byte{}, group.Fields)
	}
	f.Fuzz(func(t *testing.T, manifest, chunk, fields []byte) {
		bounded(t)
		m, err := population.DecodeManifest(manifest)
		if refused(t, err) {
			return
		}
		altered := population.Population{Manifest: m, Chunks: maps.Clone(pop.Chunks)}
		if len(chunk) > 0 && len(m.Inventory) > 0 {
			stored := compressor.EncodeAll(chunk, []byte{population.Format})
			m.Inventory[0].Hash = sha256.Sum256(stored)
			altered.Chunks[m.Inventory[0].Hash] = stored
		}
		if len(fields) > 0 {
			m.Groups[len(m.Groups)-1].Fields = fields
		}
		if altered.Check(samplePlan) == nil {
			drawSome(m, altered.Chunks)
		}
	})
}

func FuzzVerdictBlock(f *testing.F) {
	keys := []keyset.Key{{Name: "K1"}, {Name: "K2"}, {Name: "K3"}}
	f.Add(verdictblock.Append(nil, []byte("heading"), keys, []verdict.Record{
		{Verdict: verdict.Fails, Cause: verdict.Overload, FirstFailure: 900, SecondsFailing: 70, Trusts: 5},
		{Verdict: verdict.Validates, Risk: verdict.LostState, Trusts: 1},
	}))
	f.Fuzz(func(t *testing.T, block []byte) {
		records, again := make([]verdict.Record, 2), make([]verdict.Record, 2)
		if verdictblock.Read(block, keys, records) != nil {
			return
		}
		err := verdictblock.Read(verdictblock.Append(nil, nil, keys, records), keys, again)
		if err != nil || !slices.Equal(records, again) {
			t.Errorf("%+v reads back as %+v with the error %v", records, again, err)
		}
	})
}

func FuzzTally(f *testing.F) {
	var tally judge.Tally
	tally.Add(tally.Group(3), &verdict.Record{Verdict: verdict.Fails, Cause: verdict.Overload, SecondsFailing: 70}, 5)
	f.Add(append(must.Have(tally.MarshalBinary()), 2, 2, 2, 2, 2))
	f.Fuzz(func(t *testing.T, data []byte) {
		bounded(t)
		var read, again judge.Tally
		if read.UnmarshalBinary(data) != nil {
			return
		}
		data, err := read.MarshalBinary()
		if err != nil && strings.Contains(err.Error(), "damaged tally") { // Its pages are read only when they are used.
			return
		}
		if err := again.UnmarshalBinary(must.Have(data, err)); err != nil || !again.Equal(&read) {
			t.Errorf("it does not read back: %v", err)
		}
	})
}

func FuzzBackup(f *testing.F) {
	for _, backup := range files(f, "test/stored/testdata/releases/*/journal.backup") {
		f.Add(must.Have(decompressor.DecodeAll(backup, nil)))
	}
	f.Fuzz(func(t *testing.T, plain []byte) {
		bounded(t)
		// Either answer will do, but not a panic.
		if ledger, _ := jobs.ReadBackup(bytes.NewReader(compressor.EncodeAll(plain, nil))); ledger != nil {
			_, _ = ledger.Runs()
		}
	})
}

func FuzzJournalExport(f *testing.F) {
	for _, export := range files(f, "test/stored/testdata/releases/*/export.json") {
		f.Add(export)
	}
	f.Fuzz(func(t *testing.T, export []byte) {
		bounded(t)
		if history, err := journal.ReadHistory(export); err == nil && !history.Holds(history.Head) {
			t.Errorf("no entry has the head %s", history.Head)
		}
	})
}
