package replica

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/spool"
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
// The replica goes on working meanwhile. The copy is made first, so that w may be as slow as it likes.
func (n *Node) Backup(ctx context.Context, w io.Writer) error {
	whole := spool.InBudget()
	defer whole.Reset()
	err := n.streamBackup(ctx, whole)
	if whole.Err() != nil { // A full disk must not prevent a backup.
		whole.Reset()
		return n.streamBackup(ctx, w)
	}
	if err == nil {
		_, err = io.Copy(w, whole.Reader())
	}
	return err
}

// streamBackup fails if the next checkpoint cannot wait for it.
func (n *Node) streamBackup(ctx context.Context, w io.Writer) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	if err := n.Barrier(ctx); err != nil {
		return err
	}
	if err := n.checkBlobs(ctx); err != nil {
		return err
	}
	turn, giveUp := context.WithCancel(ctx)
	defer giveUp()
	if !n.core.alone() { // Another replica's disk may answer.
		defer time.AfterFunc(stuckAfter, giveUp).Stop()
	}
	taken, err := n.call(turn, func(c *Core, done func(any, error)) { c.whenIdle(func() { done(c.moment(ctx)) }) })
	if taken == nil { // It got no turn.
		return cmp.Or(ctx.Err(), error(fault.Unavailablef("its disk has no time for a backup: %v", err)))
	}
	m := taken.(moment)
	state, stateErr := n.file.Keys(m.place)
	blobs, blobsErr := n.file.Keys(blobPrefix)
	if err := cmp.Or(err, stateErr, blobsErr, m.check(n.file)); err != nil {
		return n.backupFailed(err)
	}
	return n.writeBackup(ctx, w, m, slices.Concat(state, blobs))
}

type incompleteKey struct{}

// AllowIncomplete returns a context under which a backup holds what is there, even if blobs are missing.
func AllowIncomplete(ctx context.Context) context.Context {
	return context.WithValue(ctx, incompleteKey{}, true)
}

// AllowsIncomplete reports whether ctx comes from AllowIncomplete.
func AllowsIncomplete(ctx context.Context) bool { return ctx.Value(incompleteKey{}) != nil }

// IncompleteBackup is the code of a backup that was refused because blobs are missing.
const IncompleteBackup fault.Code = "incomplete-backup"

// checkBlobs refuses a backup that would lack a blob.
func (n *Node) checkBlobs(ctx context.Context) error {
	if n.core.cfg.Needs == nil || AllowsIncomplete(ctx) {
		return nil
	}
	_, missing, err := n.core.store.blobs.survey(n.core.cfg.Needs)
	if errors.Is(err, disk.ErrDamaged) {
		return n.unreadable(err)
	} else if err != nil || len(missing) == 0 {
		return err
	}
	kind := fault.Unavailable // A peer may have them, and then soon this replica.
	if n.core.alone() {
		kind = fault.Refused
	}
	return fault.New(kind, "%w", ErrIncomplete).WithCode(IncompleteBackup).
		WithFix("`rollcall backup` names those runs, and with --incomplete saves all that is there")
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

// moment puts the next checkpoint off while ctx lasts. The disk must be idle.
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
