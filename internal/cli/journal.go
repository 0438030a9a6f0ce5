package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

// maxExportBytes bounds an exported journal. An entry takes about one kilobyte.
const maxExportBytes = 64 << 20

type journalOptions struct {
	export, verify, head string
	report               int
}

func (a *app) journalCommand() *cobra.Command {
	var options journalOptions
	cmd := &cobra.Command{
		Use:   "journal [RUN]",
		Short: "List who saved what, and export or verify that record",
		Long: `Lists a run's entries in order, with its last safe point and its head: the hash that covers them all.

An export can be verified without a cluster, which finds any entry that was edited, removed or moved.
To rule out that the whole record was written anew, give --head a head that you noted earlier.`,
		Example: `  rollcall journal first
  rollcall journal first --export first.journal.json
  rollcall journal --verify first.journal.json`,
		Args: arguments("[RUN]"),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case options.verify != "" && len(args) == 0:
				return a.verifyJournal(options)
			case options.verify != "" || len(args) == 0:
				return fault.BadInputf("name either a run, or an exported file with --verify")
			}
			return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
				return a.showJournal(ctx, svc, args[0], options)
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.export, "export", "", "also write the entries to this JSON `FILE`")
	flags.StringVar(&options.verify, "verify", "", "check an exported `FILE` against its hash chain")
	flags.StringVar(&options.head, "head", "", "require that the chain passes through this `HASH`")
	flags.IntVar(&options.report, "report", 0, "print the report sealed by entry `N`, even a superseded one")
	writesFiles(cmd, "export")
	cmd.MarkFlagsMutuallyExclusive("export", "verify", "report")
	return cmd
}

func (a *app) showJournal(ctx context.Context, svc service.Service, run string, options journalOptions) error {
	history, err := svc.Journal(ctx, run)
	if err != nil {
		return err
	}
	if err := checkHead(history, options.head); err != nil {
		return err
	}
	if options.report != 0 {
		return a.showSealedReport(ctx, svc, history, options.report)
	}
	if options.export != "" {
		exported, err := json.MarshalIndent(history, "", "  ")
		if err != nil {
			return err
		}
		if err := a.writePrivate(options.export, append(exported, '\n')); err != nil {
			return err
		}
	}
	return a.print(history, func(s *screen) { drawJournal(s, history) })
}

func (a *app) verifyJournal(options journalOptions) error {
	exported, err := input.ReadFile(options.verify, maxExportBytes)
	if err != nil {
		return err
	}
	history, err := journal.ReadHistory(exported)
	if err == nil {
		err = checkHead(history, options.head)
	}
	if err != nil {
		return fault.From(err).At(options.verify, 0)
	}
	result := map[string]any{"ok": true, "run": history.Run, "entries": len(history.Entries), "head": history.Head}
	return a.print(result, func(s *screen) {
		s.line(good("Intact: "), "run ", history.Run, ", up to entry ", len(history.Entries), ".")
		s.line("Head: ", history.Head)
	})
}

func checkHead(history journal.History, head string) error {
	if head != "" && !history.Holds(strings.ToLower(head)) {
		return fault.Refusedf("no entry of run %s has the hash %.64q", history.Run, head).
			WithFix("give the whole hash; if it is right, this is not the record that you saw")
	}
	return nil
}

func (a *app) showSealedReport(ctx context.Context, svc service.Service, history journal.History, seq int) error {
	if seq < 1 || seq > len(history.Entries) || history.Entries[seq-1].Seal == nil {
		return fault.BadInputf("run %s has no report in entry %d", history.Run, seq).
			WithFix("list the entries without --report")
	}
	phase, err := svc.SealedReport(ctx, history.Entries[seq-1].Seal.Report)
	if err != nil {
		return err
	}
	return a.print(phase, func(s *screen) { drawSealedReport(s, phase) })
}

func drawSealedReport(s *screen, phase report.Phase) {
	s.heading(fmt.Sprintf("%s, %s to %s", phase.Step, display.Time(phase.From), display.Time(phase.To)))
	s.table([]string{">validates", ">fails", ">unknown", ">at risk", ">users failing", "decision"},
		[][]any{{phase.Validates, phase.Fails, phase.Unknown, phase.AtRisk, phase.UsersFailing, phaseDecision(phase)}})
	s.line()
	if phase.Fails > 0 {
		s.textf("Causes: %s", listCounts(phase.Causes))
	}
	s.line("Digest: ", phase.Digest)
}

func drawJournal(s *screen, history journal.History) {
	supersededBy := history.SupersededBy()
	var rows [][]any
	for i, entry := range history.Entries {
		details := entry.Details(history.Entries[max(i-1, 0)])
		var cell any = details
		if by, ok := supersededBy[entry.Seq]; ok {
			cell = faint(fmt.Sprint("superseded by ", by))
		}
		rows = append(rows, []any{
			entry.Seq, entry.SavedAt.Format(time.DateTime), kindCell(entry.Kind), entry.Step, entry.Actor, cell,
		})
	}
	s.heading("Journal of " + history.Run)
	s.table([]string{">seq", "saved (UTC)", "kind", "step", "actor", "details"}, rows)
	s.line()
	if history.LastSafePoint == nil {
		s.line("Last safe point: none")
	} else {
		s.line("Last safe point: before ", strong(*history.LastSafePoint))
	}
	s.line("Head: ", history.Head)
}

func kindCell(kind journal.Kind) any {
	switch kind {
	case journal.KindStep:
		return strong(string(kind))
	case journal.KindSafePoint:
		return good(string(kind))
	case journal.KindAmend, journal.KindModelChange:
		return warning(string(kind))
	case journal.KindAlarm:
		return bad(string(kind))
	default:
		return kind
	}
}
