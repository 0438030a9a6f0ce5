package replica

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"halvard.example/rollcall/internal/fault"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// A backup is a zstd stream, with its checksum, of gob values: a backupHeader, then pages of records.
// The first page holds the position, the committed log and the state. The others hold blobs.
type backupHeader struct {
	Format  int
	Cluster string
}

const backupPageBytes = 4 << 20

// Backup writes a copy of the journal that holds everything acknowledged before the call.
// The replica goes on working meanwhile.
func (n *Node) Backup(ctx context.Context, w io.Writer) error {
	applied, err := n.barrier(ctx)
	if err != nil {
		return err
	}
	page, err := committedRecords(n.file, applied)
	if err != nil {
		return n.unreadable(err)
	}
	compressor, err := zstd.NewWriter(w, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	encoder := gob.NewEncoder(compressor)
	if err := encoder.Encode(backupHeader{formatVersion, n.identity.Cluster}); err != nil {
		return err
	}
	for {
		if err := errors.Join(encoder.Encode(page), ctx.Err()); err != nil {
			return err
		}
		if page.Next == "" {
			return compressor.Close()
		}
		// Blobs never change or go away, so they need not be read at the same moment as the rest.
		if page, err = readPage(n.file, &Fetch{From: page.Next}, backupPageBytes); err != nil {
			return n.unreadable(err)
		}
	}
}

// committedRecords reads all but the blobs at one moment, leaving out entries that may not be committed.
func committedRecords(d disk.Disk, applied uint64) (*Page, error) {
	page := &Page{Next: blobPrefix}
	var at position
	var decodeErr error
	err := d.Scan(positionKey, func(key string, value []byte) bool {
		switch {
		case key >= blobPrefix:
			return false
		case key == positionKey:
			decodeErr = json.Unmarshal(value, &at)
			at.Vote, at.Commit = 0, max(at.Commit, applied)
			page.Records = append(page.Records, jsonRecord(positionKey, at))
		case key <= logKey(at.Commit), strings.HasPrefix(key, statePrefix):
			page.Records = append(page.Records, disk.Record{Key: key, Value: slices.Clone(value)})
		}
		return true
	})
	return page, errors.Join(err, decodeErr)
}

// Restore creates a replica's file in dir from a backup. The identity must name a new cluster:
// the old one's replicas may still be running, and two histories must never meet.
// Restore the same backup for any of the new members. Those left empty catch up at the first start.
func Restore(backup io.Reader, dir string, id Identity) error {
	id, err := id.normal()
	if err != nil {
		return err
	}
	path := filepath.Join(dir, FileName)
	err = disk.Create(path, func(d disk.Disk) error { return unpack(backup, d, id) })
	if errors.Is(err, fs.ErrExist) {
		return fault.Refusedf("there is a journal here already").At(path, 0).WithFix("restore into an empty folder")
	}
	return err
}

// ReadBackup checks a backup and brings a state machine to the state in it, without a cluster or a disk.
func ReadBackup(backup io.Reader, machine StateMachine) error {
	id := Identity{Cluster: "offline reader", Name: "reader", Members: []string{"reader"}}
	memory := disk.NewMemory()
	if err := unpack(backup, memory, id); err != nil {
		return err
	}
	_, err := NewCore(CoreConfig{Identity: id, Disk: memory, Machine: machine, Random: rand.New(rand.NewPCG(0, 0))})
	return err
}

func unpack(backup io.Reader, d disk.Disk, id Identity) error {
	decompressor, err := zstd.NewReader(backup, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	decoder := gob.NewDecoder(decompressor)
	var header backupHeader
	if err := decoder.Decode(&header); err != nil {
		return badBackup(err)
	}
	if err := checkFormat(header.Format); err != nil {
		return err
	}
	if header.Cluster == id.Cluster {
		return fault.Refusedf("the backup is of cluster %q itself", id.Cluster).WithFix("restore it into a new cluster")
	}
	for more := true; more; {
		var page Page
		if err := decoder.Decode(&page); err != nil {
			return badBackup(err)
		}
		if err := d.Write(page.received()); err != nil {
			return err
		}
		more = page.Next != ""
	}
	if _, err := io.Copy(io.Discard, decompressor); err != nil { // The checksum comes last.
		return badBackup(err)
	}
	return d.Write([]disk.Record{identityRecord(id)})
}

func badBackup(cause error) error {
	return fault.BadInputf("this is not a whole, undamaged journal backup: %w", cause)
}
