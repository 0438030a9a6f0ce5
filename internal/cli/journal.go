package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/audit"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

type journalOptions struct {
	export, verify, ca, head, inputs string
	rehearse                         bool
	report                           int
}

func (a *app) journalCommand() *cobra.Command {
	var options journalOptions
	cmd := &cobra.Command{
		Use:   "journal [RUN]",
		Short: "List who saved what, and export or verify that record",
		Long: `Lists a run's entries in order, with its last safe point and its head: the hash that covers them all.

An export is the run's audit record: its entries, plans, populations and reports, signed by the cluster.
Verifying one needs no cluster, only the cluster's public certificate. That is ca.pem, in any
member's folder and in authority/ of the data folder.`,
		Example: `  rollcall journal first
  rollcall journal first --export first.journal.json
  rollcall journal --verify first.journal.json --ca .rollcall/authority/ca.pem --rehearse
  rollcall journal first --inputs first-inputs`,
		Args: arguments("[RUN]"),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case options.verify != "" && len(args) == 0:
				return a.verifyJournal(cmd.Context(), options)
			case options.verify != "" || len(args) == 0:
				return fault.BadInputf("name either a run, or an exported file with --verify")
			case options.ca != "" || options.rehearse:
				return fault.BadInputf("--ca and --rehearse go with --verify")
			case options.export != "":
				if err := a.checkRecordFile(options.export); err != nil {
					return err
				}
			}
			return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
				return a.showJournal(ctx, svc, args[0], options)
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.export, "export", "", "also write the signed record to this JSON `FILE`")
	flags.StringVar(&options.verify, "verify", "", "check an exported `FILE` against its hashes and its signature")
	flags.StringVar(&options.ca, "ca", "",
		"require the signature of the cluster whose public certificate is this `FILE`")
	// Rehearsing shows that the reports follow from the inputs, where hashes show only that nobody changed them. It is
	// off because it is a whole rehearsal: 3.5 s with --inputs against 0.1 s, for 2 million rows. Turn it on to audit
	// a cluster that you do not trust to compute. See journal/audit-signature.md.
	flags.BoolVar(&options.rehearse, "rehearse", false,
		"compute the export's reports again, and require the same digests")
	flags.StringVar(&options.inputs, "inputs", "", "also write the run's latest plan and population into this `DIR`")
	flags.StringVar(&options.head, "head", "", "require that the chain passes through this `HASH`")
	flags.IntVar(&options.report, "report", 0, "print the report sealed by entry `N`, even a superseded one")
	writesFolder(cmd, "inputs")
	cmd.MarkFlagsMutuallyExclusive("inputs", "report")
	cmd.MarkFlagsMutuallyExclusive("export", "verify", "report")
	return cmd
}

func (a *app) showJournal(ctx context.Context, svc service.Service, run string, options journalOptions) (err error) {
	var record service.SignedHistory
	if options.export != "" {
		record, err = audit.Sign(ctx, svc, run)
	} else {
		record.History, err = svc.Journal(ctx, run)
	}
	if err != nil {
		return err
	}
	history := record.History
	if err := checkHead(history, options.head); err != nil {
		return err
	}
	if options.report != 0 {
		return a.showSealedReport(ctx, svc, history, options.report)
	}
	if options.export != "" {
		guard := a.output
		guard.Spare = successor{export: &history}.spare
		write := func(w io.Writer) error { return audit.Write(ctx, w, record, svc) }
		if err := guard.File(options.export, 0o600, write); err != nil {
			return err
		}
	}
	load := func(inputs journal.Inputs) (*engine.Job, error) { return records.LoadJob(ctx, svc, inputs) }
	if err := a.writeInputs(ctx, options.inputs, history, load); err != nil {
		return err
	}
	return a.print(history, func(s *screen) { drawJournal(s, history) })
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
	s.table([]string{">validates", ">fails", ">unknown", ">at risk", ">users affected", "decision"},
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
	case journal.KindAmend, journal.KindModelChange, journal.KindCorrection, journal.KindTurn:
		return warning(string(kind))
	case journal.KindAlarm:
		return bad(string(kind))
	default:
		return kind
	}
}
