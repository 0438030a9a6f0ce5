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
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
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
			take := func(ctx context.Context, svc service.Service) error { return a.takeBackup(ctx, svc, args[0]) }
			if err := a.withService(cmd, take); !errors.Is(err, folder.ErrNoAuthority) {
				return err
			}
			home, err := folder.Salvage(a.data)
			if err != nil {
				return err
			}
			ctx, cancel := a.bounded(cmd.Context())
			defer cancel()
			return embedded.With(ctx, home, take)
		},
	}
	cmd.Flags().BoolVar(&verify, "verify", false, "check FILE and every hash chain in it, without a cluster")
	writesFiles(cmd)
	return cmd
}

func (a *app) takeBackup(ctx context.Context, svc service.Service, path string) error {
	var backup bytes.Buffer
	if err := svc.Backup(ctx, &backup); err != nil {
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

func (a *app) verifyBackup(path string) error {
	backup, err := os.Open(path)
	if err != nil {
		return fault.BadInputf("%w", err)
	}
	defer backup.Close()
	runs, err := readBackup(backup)
	if err != nil {
		return fault.From(err).At(path, 0)
	}
	return a.printBackup(path, runs)
}

// readBackup verifies a backup and returns its runs.
func readBackup(backup io.Reader) ([]journal.Run, error) {
	ledger := journal.NewLedger()
	if err := replica.ReadBackup(backup, ledger); err != nil {
		return nil, err
	}
	if err := ledger.Verify(); err != nil {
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
