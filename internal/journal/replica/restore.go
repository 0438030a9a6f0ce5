package replica

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/spool"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// Copy copies the file of a replica that is not running, if it has one, into a new folder. It only reads the first.
func Copy(from, to string) error {
	path := filepath.Join(from, FileName)
	if err := disk.Copy(path, filepath.Join(to, FileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return describe(path, err)
	}
	return nil
}

// restoringFile is in a data folder while it is being restored, so that after a crash no replica starts there empty.
const restoringFile = ".restoring-journal"

func checkNotHalfRestored(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, restoringFile)); err == nil {
		return fault.BadInputf("a restore into this folder has not finished").WithFix("repeat it, or empty the folder")
	}
	return nil
}

// Restore creates a replica's file in dir from a backup. The identity must name a new cluster:
// the old one's replicas may still be running, and two histories must never meet.
// Restore the same backup for any of the new members. Those left empty catch up at the first start.
// The first commands follow the backup's log, and must be the same for all members.
func Restore(backup io.Reader, dir string, id Identity, first ...[]byte) error {
	id, err := id.normal()
	if err != nil {
		return err
	}
	path := filepath.Join(dir, FileName)
	marker := filepath.Join(dir, restoringFile)
	if _, err := os.Stat(marker); err == nil {
		atomicfile.RemoveDrafts(path)
	}
	err = disk.Create(path, func(d disk.Disk) error {
		if err := atomicfile.Write(marker, nil); err != nil {
			return err
		}
		return unpack(backup, d, id, first...)
	})
	_ = os.Remove(marker) // Beside a journal it means nothing.
	if errors.Is(err, fs.ErrExist) {
		return fault.Refusedf("there is a journal here already").At(path, 0).WithFix("restore into an empty folder")
	} else if errors.Is(err, disk.ErrFull) {
		return fault.Unavailablef("%w", err).At(dir, 0).WithFix("free some space and try again")
	}
	return err
}

// ReadBackup checks a backup and brings a state machine to the state in it, without a cluster.
// It returns a function that reads the backup's blobs.
func ReadBackup(backup io.Reader, machine StateMachine) (blob func([32]byte) ([]byte, error), err error) {
	// A machine panics at a command that it cannot follow, such as a newer release's, so that its replica halts.
	defer func() {
		if cause := recover(); cause != nil {
			reason, _ := cause.(error)
			err = fault.BadInputf("the backup cannot be replayed: %v", cause).WithCode(fault.CodeOf(reason))
		}
	}()
	id := Identity{Cluster: "offline reader", Name: "reader", Members: []string{"reader"}}
	records := disk.NewSpooled(spool.InBudget())
	if err := unpack(backup, records, id); err != nil {
		return nil, err
	}
	core, err := NewCore(CoreConfig{Identity: id, Disk: records, Machine: machine, Random: rand.New(rand.NewPCG(0, 0))})
	if errors.Is(err, disk.ErrDamaged) {
		return nil, badBackup(err)
	}
	return core.Blob, err
}

// MayBeBackup reports whether a file may be a backup, however damaged.
func MayBeBackup(file io.Reader) bool {
	const magic = "\x28\xb5\x2f\xfd" // of zstd
	found := make([]byte, len(magic))
	if _, err := io.ReadFull(file, found); err != nil {
		return false
	}
	mended := io.MultiReader(strings.NewReader(magic), file)
	decompressor := must.Have(zstd.NewReader(mended, zstd.WithDecoderConcurrency(1)))
	defer decompressor.Close()
	header, err := io.ReadAll(io.LimitReader(decompressor, 128))
	if named := bytes.Contains(header, []byte("backupHeader")); named || string(found) != magic {
		return named
	}
	_, flaw := io.Copy(io.Discard, decompressor) // Only the checksum shows that it was written as something else.
	return cmp.Or(err, flaw) != nil
}

func unpack(backup io.Reader, d disk.Disk, id Identity, first ...[]byte) error {
	hash := sha256.New()
	decompressor, err := zstd.NewReader(io.TeeReader(backup, hash), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	pages := bufio.NewReader(decompressor)
	decoder := gob.NewDecoder(pages)
	var header backupHeader
	if err := decoder.Decode(&header); err != nil {
		return badBackup(err)
	}
	if err := checkFormat(header.Format, formatVersion); err != nil {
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
	if _, err := pages.ReadByte(); !errors.Is(err, io.EOF) { // The checksum comes last.
		return badBackup(cmp.Or(err, errors.New("something follows its end, perhaps another backup")))
	}
	at, err := readPosition(d)
	if err != nil {
		return badBackup(err)
	}
	var origin Origin
	if at.Commit > 0 {
		if err := extendLog(d, at, first); err != nil {
			return err
		}
		origin = Origin{header.Cluster, at.Commit + uint64(len(first)), binary.BigEndian.Uint64(hash.Sum(nil))}
	}
	return d.Write([]disk.Record{identityRecord(formatVersion, id), jsonRecord(originKey, origin)})
}

// extendLog adds commands, as committed, to a log that ends with its last committed entry.
func extendLog(d disk.Disk, at position, commands [][]byte) error {
	var batch []disk.Record
	for _, e := range commandEntries(point{at.Commit, at.Term}, commands) {
		data, err := proto.Marshal(e)
		if err != nil {
			return err
		}
		at.Commit = e.GetIndex()
		batch = append(batch, disk.Record{Key: logKey(at.Commit), Value: data})
	}
	return d.Write(append(batch, jsonRecord(positionKey, at)))
}

func badBackup(cause error) error {
	if _, fromSystem := errors.AsType[*fs.PathError](cause); fromSystem {
		return fault.BadInputf("the backup cannot be read: %w", cause)
	}
	return fault.BadInputf("this is not a whole, undamaged journal backup: %w", cause)
}
