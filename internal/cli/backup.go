package cli

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
)

func (a *app) backupCommand() *cobra.Command {
	var verify bool
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy the whole journal to a file, or verify such a copy",
		Long: `Copies every run with its plans, populations and sealed reports, while the cluster goes on working.
The copy is verified before it is written. "rollcall restore" starts a new cluster from it.`,
		Example: `  rollcall backup journal.backup
  rollcall backup journal.backup --verify`,
		Args: arguments("FILE"),
		RunE: func(cmd *cobra.Command, args []string) error {
			if verify {
				return a.verifyBackup(args[0])
			}
			if err := a.output.CheckFile(args[0]); err != nil {
				return err
			}
			return a.takeBackup(cmd, args[0])
		},
	}
	cmd.Flags().BoolVar(&verify, "verify", false, "check FILE and all that its runs name, without a cluster")
	writesFiles(cmd)
	return cmd
}

func (a *app) takeBackup(cmd *cobra.Command, path string) error {
	var backup bytes.Buffer
	take := func(ctx context.Context, svc service.Service) error {
		backup.Reset()
		return svc.Backup(ctx, &backup)
	}
	err := a.withService(cmd, take)
	if a.cluster == "" && (errors.Is(err, folder.ErrNoAuthority) || isReadOnly(err)) {
		err = a.withSalvaged(cmd, take)
	}
	if err != nil {
		return err
	}
	runs, err := readBackup(bytes.NewReader(backup.Bytes()))
	if err != nil {
		return err
	}
	if err := a.writePrivate(path, backup.Bytes()); err != nil {
		return err
	}
	return a.printBackup(path, runs)
}

// withSalvaged calls use with a copy of the journal in a data folder that cannot be run as it is.
func (a *app) withSalvaged(cmd *cobra.Command, use func(context.Context, service.Service) error) error {
	scratch, err := os.MkdirTemp("", "rollcall-backup-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch) //nolint:errcheck // The backup is none the worse for it.
	home, err := folder.Salvage(a.data, scratch)
	if err != nil {
		return err
	}
	ctx, cancel := a.bounded(cmd.Context())
	defer cancel()
	return embedded.With(ctx, home, use)
}

func (a *app) verifyBackup(path string) error {
	runs, err := readBackupFile(path, io.Discard)
	if err != nil {
		return err
	}
	return a.printBackup(path, runs)
}

// readBackupFile is readBackup for a file, all of which it also gives to keep.
func readBackupFile(path string, keep io.Writer) ([]journal.Run, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, input.Unreadable(path, err)
	}
	defer file.Close()
	runs, err := readBackup(io.TeeReader(file, keep))
	if err != nil {
		return nil, fault.From(err).At(path, 0)
	}
	return runs, nil
}

// readBackup verifies a backup and returns its runs.
func readBackup(backup io.Reader) ([]journal.Run, error) {
	ledger, err := jobs.ReadBackup(backup)
	if err != nil {
		return nil, err
	}
	return ledger.Runs()
}

func (a *app) printBackup(path string, runs []journal.Run) error {
	heads := map[string]string{}
	for _, run := range runs {
		heads[run.Name] = run.Head
	}
	return a.print(map[string]any{"ok": true, "file": path, "heads": heads}, func(s *screen) {
		s.line(good("Intact: "), path, " holds ", display.Plural(len(runs), "run"), ".")
	})
}
