// Package audit makes and checks a run's audit record: one JSON file with the run's entries,
// all that they name by hash, and the cluster's signature.
//
// The signature covers only the run's head. That is enough, because the head covers the entries,
// they name each plan, population and report by hash, and a population names its chunks likewise.
// So a replica signs a few bytes, and the client streams the rest. Writer and reader hold a few blobs at a time.
package audit

import (
	"context"
	"crypto/sha256"
	"encoding/hex"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/spool"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
)

// A section is a member of the record that holds one kind of blob, by hash.
type section uint8

// The sections are written in this order, since populations name the chunks.
const (
	plans section = iota
	populations
	reports
	chunks
	logs
)

var sectionNames = []string{"plans", "populations", "reports", "chunks", "logs"}

// isText is true of JSON, which is kept as a string so that its bytes survive a tool that indents the file anew.
// Any other blob is in base64.
func (s section) isText() bool { return s < chunks }

type hashSum = [sha256.Size]byte

// contents has a bit for each section in which a blob stands.
type contents map[hashSum]uint8

func (c contents) add(s section, sum hashSum) { c[sum] |= 1 << s }

func (c contents) has(s section, sum hashSum) bool { return c[sum]&(1<<s) != 0 }

// addEntries adds what a history names itself.
func (c contents) addEntries(history journal.History) {
	for _, entry := range history.Entries {
		c.add(plans, sumOf(entry.Plan))
		c.add(populations, sumOf(entry.Population))
		if entry.Seal != nil {
			c.add(reports, sumOf(entry.Seal.Report))
		}
		for _, hash := range entry.Lists() {
			c.add(logs, sumOf(hash))
		}
	}
}

func (c contents) addChunks(manifest []byte) error {
	decoded, err := population.DecodeManifest(manifest)
	if err != nil {
		return err
	}
	for _, sum := range decoded.ChunkHashes() {
		c.add(chunks, sum)
	}
	return nil
}

// sumOf gives what is no hash the sum zero, which no blob has.
func sumOf(hash string) hashSum {
	if decoded, err := hex.DecodeString(hash); err == nil && len(decoded) == sha256.Size {
		return hashSum(decoded)
	}
	return hashSum{}
}

func checkHash(hash string, blob []byte) error {
	if journal.Hash(blob) != hash {
		return fault.Refusedf("what is kept as %.64s does not have that hash", hash)
	}
	return nil
}

// A Record is an export that has been read. An unsigned one has the history alone.
type Record struct {
	journal.History
	service.Signature

	// kept holds each blob at its place, if the reader was asked to keep them.
	kept   *spool.Spool
	places map[hashSum]place
}

type place struct{ offset, size int64 }

// Blob implements jobs.Blobs.
func (r *Record) Blob(_ context.Context, hash string) ([]byte, error) {
	at, ok := r.places[sumOf(hash)]
	if !ok {
		return nil, lacks(sumOf(hash))
	}
	blob := make([]byte, at.size)
	_, err := r.kept.Reader().ReadAt(blob, at.offset)
	return blob, err
}

func lacks(sum hashSum) error {
	return fault.Refusedf("the record lacks the plan, population, chunk, log or report %x", sum)
}
