package replica

import (
	"cmp"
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
// The first page holds the position and the committed log. The state follows, and then the blobs.
type backupHeader struct {
	Format  int
	Cluster string
	Pages   int
}

const recordsPerBackupPage = 64

// Backup writes a copy of the journal that holds everything acknowledged before the call.
// The replica goes on working meanwhile.
func (n *Node) Backup(ctx context.Context, w io.Writer) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	if err := n.Barrier(ctx); err != nil {
		return err
	}
	if err := n.checkBlobs(); err != nil {
		return err
	}
	taken, err := n.call(ctx, func(c *Core, done func(any, error)) { done(c.moment(ctx)) })
	if taken == nil { // It got no turn.
		return err
	}
	m := taken.(moment)
	state, stateErr := n.file.Keys(m.place)
	blobs, blobsErr := n.file.Keys(blobPrefix)
	if err := cmp.Or(err, stateErr, blobsErr, m.check(n.file)); err != nil {
		return n.backupFailed(err)
	}
	return n.writeBackup(ctx, w, m, slices.Concat(state, blobs))
}

// checkBlobs refuses a backup that would lack a blob. Peers may have it, and then soon this replica.
func (n *Node) checkBlobs() error {
	err := n.core.checkBlobs()
	switch {
	case errors.Is(err, disk.ErrDamaged):
		return n.unreadable(err)
	case errors.Is(err, ErrIncomplete) && !n.core.alone():
		return fault.Unavailablef("replica %s: %w", n.identity.Name, err).WithFix("%s", fault.From(err).Fix)
	}
	return err
}

func (c *Core) checkBlobs() error {
	if c.cfg.Needs == nil {
		return nil
	}
	_, missing, err := c.store.blobs.survey(c.cfg.Needs)
	if err != nil || len(missing) == 0 {
		return err
	}
	return fault.Refusedf("%w: %d in all, such as %x", ErrIncomplete, len(missing), missing[0]).
		WithFix("`rollcall journal RUN --export` fails for each such run; " +
			"rehearse its files again under any name to put them back, or delete it")
}

func (n *Node) writeBackup(ctx context.Context, w io.Writer, m moment, keys []string) error {
	compressor, err := zstd.NewWriter(w, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	encoder := gob.NewEncoder(compressor)
	pages := slices.Collect(slices.Chunk(keys, recordsPerBackupPage))
	header := backupHeader{formatVersion, n.identity.Cluster, 1 + len(pages)}
	if err := errors.Join(encoder.Encode(header), encoder.Encode(Page{Records: m.first})); err != nil {
		return err
	}
	for _, keys := range pages {
		page, err := m.read(n.file, keys)
		if err != nil {
			return n.backupFailed(err)
		}
		if err := errors.Join(encoder.Encode(page), ctx.Err()); err != nil {
			return err
		}
	}
	if err := n.file.Verify(); err != nil { // Only this shows a record that has gone missing.
		return n.unreadable(err)
	}
	return compressor.Close()
}

var errOvertaken = fault.Unavailablef("the journal changed too much during the backup").WithFix("repeat it")

func (n *Node) backupFailed(err error) error {
	if errors.Is(err, errOvertaken) {
		return err
	}
	return n.unreadable(err)
}

// A moment is where a replica stood when a backup began. The state changes only with the next
// checkpoint, and a blob only by being dropped, so until then both can be read at leisure.
type moment struct {
	checkpoint point
	place      string        // of the state
	first      []disk.Record // the position, and the log as far as it was applied
}

// moment puts the next checkpoint off while ctx lasts.
func (c *Core) moment(ctx context.Context) (moment, error) {
	s := c.store
	s.backups = append(s.backups, ctx)
	log, err := disk.List(s.disk, logPrefix)
	log = slices.DeleteFunc(log, func(r disk.Record) bool { return r.Key > logKey(c.applied) })
	at := jsonRecord(positionKey, position{Term: s.hard.GetTerm(), Commit: c.applied, Checkpoint: s.checkpoint})
	return moment{s.checkpoint, placeOfState(s.format), slices.Insert(log, 0, at)}, err
}

// check returns errOvertaken if the state is no longer that of the moment.
func (m moment) check(d disk.Disk) error {
	at, err := readPosition(d)
	if err == nil && at.Checkpoint != m.checkpoint {
		return errOvertaken
	}
	return err
}

func (m moment) read(d disk.Disk, keys []string) (page Page, err error) {
	for _, key := range keys {
		value, err := disk.Get(d, key)
		if value == nil {
			return page, cmp.Or[error](err, errOvertaken)
		}
		if strings.HasPrefix(key, m.place) {
			key = moved(key, m.place, statePrefix)
		}
		page.Records = append(page.Records, disk.Record{Key: key, Value: value})
	}
	if strings.HasPrefix(keys[0], m.place) {
		err = m.check(d)
	}
	return page, err
}

// Copy copies the file of a replica that is not running, if it has one, into a new folder. It only reads the first.
func Copy(from, to string) error {
	path := filepath.Join(from, FileName)
	if err := disk.Copy(path, filepath.Join(to, FileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return describe(path, err)
	}
	return nil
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
	} else if errors.Is(err, disk.ErrFull) {
		return fault.Unavailablef("%w", err).At(dir, 0).WithFix("free some space and try again")
	}
	return err
}

// ReadBackup checks a backup and brings a state machine to the state in it, without a cluster or a disk.
// Unless needs is nil, the backup must hold every blob that it lists.
func ReadBackup(backup io.Reader, machine StateMachine, needs Needs) (err error) {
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
	core, err := NewCore(CoreConfig{
		Identity: id, Disk: memory, Machine: machine, Needs: needs, Random: rand.New(rand.NewPCG(0, 0)),
	})
	if err == nil {
		err = core.checkBlobs()
	}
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
	if _, err := io.Copy(io.Discard, decompressor); err != nil { // The checksum comes last.
		return badBackup(err)
	}
	at, err := readPosition(d)
	if err != nil {
		return badBackup(err)
	}
	var origin Origin
	if at.Commit > 0 {
		origin = Origin{header.Cluster, at.Commit}
	}
	return d.Write([]disk.Record{identityRecord(formatVersion, id), jsonRecord(originKey, origin)})
}

func badBackup(cause error) error {
	return fault.BadInputf("this is not a whole, undamaged journal backup: %w", cause)
}
