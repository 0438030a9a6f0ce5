package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/spool"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
	"halvard.example/rollcall/internal/service"
)

const incompleteUsage = "go on even if some runs lack an input or a report"

func (a *app) backupCommand() *cobra.Command {
	var verify, incomplete bool
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy the whole journal to a file, or verify such a copy",
		Long: `Copies every run with its plans, populations and sealed reports, while the cluster goes on working.
The copy is verified before it is written. "rollcall restore" starts a new cluster from it.

--force replaces an earlier backup of this journal, but never one that holds anything which the new one would lack.`,
		Example: `  rollcall backup journal.backup
  rollcall backup journal.backup --verify`,
		Args: arguments("FILE"),
		RunE: func(cmd *cobra.Command, args []string) error {
			if verify {
				return a.verifyBackup(args[0], incomplete)
			}
			if err := a.checkRecordFile(args[0]); err != nil {
				return err
			}
			return a.takeBackup(cmd, args[0], incomplete)
		},
	}
	cmd.Flags().BoolVar(&verify, "verify", false, "check FILE and all that its runs name, without a cluster")
	// This saves all that is there when a run's inputs are lost for good; there is no gain to measure. It is off so
	// that a loss is noticed. Turn it on only once no replica can mend the loss. See
	// journal/bugs/nothing-checks-blobs.md.
	cmd.Flags().BoolVar(&incomplete, "incomplete", false, incompleteUsage)
	writesFiles(cmd)
	return cmd
}

func (a *app) takeBackup(cmd *cobra.Command, path string, incomplete bool) error {
	backup := spool.InBudget()
	defer backup.Reset()
	err := a.withAnyJournal(cmd, func(ctx context.Context, svc service.Service) error {
		backup.Reset()
		err := svc.Backup(ctx, backup)
		if fault.CodeOf(err) == replica.IncompleteBackup { // Reading what is there names the runs.
			return svc.Backup(replica.AllowIncomplete(ctx), backup)
		}
		return err
	})
	if err != nil {
		return cmp.Or(backup.Err(), err)
	}
	return a.writeBackup(path, backup, incomplete)
}

// writeBackup keeps even a later release's backup, since clients are upgraded last. Only its checksum can be checked.
func (a *app) writeBackup(path string, backup *spool.Spool, incomplete bool) error {
	found, err := a.readBackup(backup.Reader(), incomplete)
	next := successor{backup: &found}
	if fault.CodeOf(err) == journal.NewerLog {
		next.backup = nil
	} else if err != nil {
		return err
	}
	guard := a.output
	guard.Spare = next.spare
	err = guard.File(path, 0o600, func(w io.Writer) error {
		_, err := io.Copy(w, backup.Reader())
		return err
	})
	switch {
	case err != nil:
		return err
	case next.backup == nil:
		return a.print(map[string]any{"ok": false, "file": path}, func(s *screen) {
			s.line(strong("Unchecked: "), path, " is saved, but only the cluster's newer release can verify it.")
		})
	}
	return a.printBackup(path, found)
}

// withAnyJournal is withService for a command that only reads, and must work on a data folder in distress.
func (a *app) withAnyJournal(cmd *cobra.Command, use func(context.Context, service.Service) error) error {
	if a.cluster == "" && folder.Exists(a.data) && errors.Is(disk.Room(a.data, 0), disk.ErrFull) {
		// Replicas cannot start without writing. If they are running, or the copy finds no room, they are asked.
		if a.withSalvaged(cmd, use) == nil {
			return nil
		}
	}
	err := a.withService(cmd, use)
	if a.cluster == "" && (errors.Is(err, folder.ErrNoAuthority) || isReadOnly(err)) {
		return a.withSalvaged(cmd, use)
	}
	return err
}

// withSalvaged calls use with a copy of the journal in a data folder that cannot be run as it is.
func (a *app) withSalvaged(cmd *cobra.Command, use func(context.Context, service.Service) error) error {
	scratch, err := os.MkdirTemp(spool.Folder(), "rollcall-backup-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch) //nolint:errcheck // The backup is none the worse for it.
	home, err := folder.Salvage(a.data, scratch, func(damage error) {
		a.notef("The backup does without one replica: %v", damage)
	})
	if err != nil {
		return err
	}
	a.allow(tidyGrace)
	return embedded.With(cmd.Context(), home, use)
}

func (a *app) verifyBackup(path string, incomplete bool) error {
	found, err := a.readBackupFile(path, io.Discard, incomplete)
	if err != nil {
		return err
	}
	return a.printBackup(path, found)
}

// backupContents is what reading a backup has found.
type backupContents struct {
	ledger *jobs.Backup
	runs   []journal.Run
	whole  bool
}

// readBackupFile is readBackup for a file, all of which it also gives to keep.
func (a *app) readBackupFile(path string, keep io.Writer, incomplete bool) (backupContents, error) {
	file, err := os.Open(path)
	if err != nil {
		return backupContents{}, input.Unreadable(path, err)
	}
	defer file.Close()
	found, err := a.readBackup(io.TeeReader(file, keep), incomplete)
	if err != nil {
		return found, fault.From(err).At(path, 0)
	}
	return found, nil
}

// readBackup verifies a backup. If incomplete is set, it only warns of what the runs lack.
func (a *app) readBackup(backup io.Reader, incomplete bool) (found backupContents, err error) {
	ledger, err := jobs.ReadBackup(backup)
	found.ledger, found.whole = ledger, err == nil
	switch lacks := ledger != nil && fault.KindOf(err) == fault.Refused; {
	case lacks && incomplete:
		a.notef("rollcall: warning: %v", err)
	case lacks:
		return found, fault.Refusedf("%w", err).WithFix("to put them back, rehearse their files again " +
			"under any name and repeat each amendment there, --update too; or delete the runs; " +
			"--incomplete goes on with all that is there")
	case err != nil:
		return found, err
	}
	found.runs, err = ledger.Runs()
	return found, err
}

func (a *app) printBackup(path string, found backupContents) error {
	heads := map[string]string{}
	for _, run := range found.runs {
		heads[run.Name] = run.Head
	}
	return a.print(map[string]any{"ok": found.whole, "file": path, "heads": heads}, func(s *screen) {
		verdict := good("Intact: ")
		if !found.whole {
			verdict = strong("Incomplete: ")
		}
		s.line(verdict, path, " holds ", display.Plural(len(found.runs), "run"), ".")
	})
}
