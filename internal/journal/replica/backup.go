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

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// A backup is a zstd stream, with its checksum, of gob values: a backupHeader, then pages of records.
// The first page holds the position, the committed log and the state. The others hold blobs.
type backupHeader struct {
	Format  int
	Cluster string
	Pages   int
}

const blobsPerBackupPage = 64

// Backup writes a copy of the journal that holds everything acknowledged before the call.
// The replica goes on working meanwhile.
func (n *Node) Backup(ctx context.Context, w io.Writer) error {
	applied, err := n.barrier(ctx)
	if err != nil {
		return err
	}
	first, blobKeys, err := committedRecords(n.file, applied)
	if err != nil {
		return n.unreadable(err)
	}
	compressor, err := zstd.NewWriter(w, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	encoder := gob.NewEncoder(compressor)
	pages := slices.Collect(slices.Chunk(blobKeys, blobsPerBackupPage))
	header := backupHeader{formatVersion, n.identity.Cluster, 1 + len(pages)}
	if err := errors.Join(encoder.Encode(header), encoder.Encode(Page{Records: first})); err != nil {
		return err
	}
	for _, keys := range pages { // Blobs never change, so unless one is dropped they can be read at leisure.
		var page Page
		for _, key := range keys {
			blob, err := disk.Get(n.file, key)
			if err != nil {
				return n.unreadable(err)
			}
			if blob == nil {
				return fault.Unavailablef("a run was deleted during the backup").WithFix("repeat it")
			}
			page.Records = append(page.Records, disk.Record{Key: key, Value: blob})
		}
		if err := errors.Join(encoder.Encode(page), ctx.Err()); err != nil {
			return err
		}
	}
	return compressor.Close()
}

// ClusterOf returns the cluster of the replica whose file is in dir. The replica must not be running.
func ClusterOf(dir string) (string, error) {
	path := filepath.Join(dir, FileName)
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", fault.NotFoundf("there is no journal").At(path, 0)
	} else if err != nil {
		return "", describe(path, err)
	}
	defer file.Close()
	var owner storedIdentity
	data, err := disk.Get(file, identityKey)
	if err == nil {
		err = json.Unmarshal(data, &owner)
	}
	return owner.Cluster, err
}

// committedRecords reads a disk at one moment, leaving out entries that may not be committed.
// Of the blobs it returns only the keys.
func committedRecords(d disk.Disk, applied uint64) (records []disk.Record, blobKeys []string, err error) {
	var at position
	var decodeErr error
	err = d.Scan(positionKey, func(key string, value []byte) bool {
		switch {
		case key == positionKey:
			decodeErr = json.Unmarshal(value, &at)
			at.Vote, at.Commit = 0, max(at.Commit, applied)
			records = append(records, jsonRecord(positionKey, at))
		case key <= logKey(at.Commit), strings.HasPrefix(key, statePrefix):
			records = append(records, disk.Record{Key: key, Value: slices.Clone(value)})
		case strings.HasPrefix(key, blobPrefix):
			blobKeys = append(blobKeys, key)
		}
		return true
	})
	return records, blobKeys, errors.Join(err, decodeErr)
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
func ReadBackup(backup io.Reader, machine StateMachine) (err error) {
	// A machine panics at a command that it cannot follow, such as a newer release's, so that its replica halts.
	defer func() {
		if cause := recover(); cause != nil {
			err = fault.BadInputf("the backup cannot be replayed: %v", cause)
		}
	}()
	id := Identity{Cluster: "offline reader", Name: "reader", Members: []string{"reader"}}
	memory := disk.NewMemory()
	if err := unpack(backup, memory, id); err != nil {
		return err
	}
	_, err = NewCore(CoreConfig{Identity: id, Disk: memory, Machine: machine, Random: rand.New(rand.NewPCG(0, 0))})
	if errors.Is(err, disk.ErrDamaged) {
		return badBackup(err)
	}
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
	for range header.Pages {
		var page Page
		if err := decoder.Decode(&page); err != nil {
			return badBackup(err)
		}
		if err := d.Write(page.received()); err != nil {
			return err
		}
	}
	if _, err := io.Copy(io.Discard, decompressor); err != nil { // The checksum comes last.
		return badBackup(err)
	}
	return d.Write([]disk.Record{identityRecord(id)})
}

func badBackup(cause error) error {
	return fault.BadInputf("this is not a whole, undamaged journal backup: %w", cause)
}
