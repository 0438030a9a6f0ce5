package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/service/audit"
)

// A successor is what a new file holds of a journal. Most outputs hold nothing of one.
type successor struct {
	backup *backupContents
	export *journal.History
}

// checkRecordFile is CheckFile for a backup or an export, whose contents decide later what it may replace.
func (a *app) checkRecordFile(path string) error {
	guard := a.output
	guard.Spare = nil
	return guard.CheckFile(path)
}

// spare is the guard of every --force. A backup, or the export of a real rollover, gives way only to a file that is
// known to hold all of it.
func (s successor) spare(path string, file *os.File) error {
	if err := s.holdsAllOf(file); err != nil {
		return fault.Refusedf("this file is left as it is: %v", err).At(path, 0).
			WithFix("write to another file; if the journal has lost data, restore a backup")
	}
	return nil
}

func (s successor) holdsAllOf(file io.ReaderAt) error {
	whole := func() io.Reader { return io.NewSectionReader(file, 0, math.MaxInt64) }
	head, err := io.ReadAll(io.LimitReader(input.Text(whole()), 1<<20))
	switch {
	case err != nil:
		return fmt.Errorf("it cannot be read: %w", err)
	case bytes.HasPrefix(head, make([]byte, 16)):
		return errors.New("it begins with zeros, so it may be a damaged backup or export")
	case replica.MayBeBackup(whole()):
		return s.holdsBackup(whole())
	case audit.MayBeRecord(head):
		return s.holdsExport(input.Text(whole()))
	}
	return nil
}

func (s successor) holdsBackup(file io.Reader) error {
	if s.backup == nil {
		return errors.New("it is a backup")
	}
	earlier, flaw := jobs.ReadBackup(file)
	switch {
	case earlier == nil:
		return flaw
	case flaw == nil && !s.backup.whole:
		return errors.New("it is a whole backup, and the new one is not")
	}
	return s.backup.ledger.Continues(earlier)
}

func (s successor) holdsExport(file io.Reader) error {
	earlier, err := audit.Read(context.Background(), file, nil)
	switch {
	case err != nil:
		return err
	case !earlier.Entries[0].Actual:
		return nil
	case s.export == nil || s.export.Run != earlier.Run:
		return fmt.Errorf("it is the export of the real rollover %s", earlier.Run)
	case !s.export.Holds(earlier.Head):
		return fmt.Errorf("it holds entries of run %s that the journal lacks", earlier.Run)
	}
	return nil
}
