package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/console"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

func (a *app) observeCommand() *cobra.Command {
	var given observe.Signals
	var captures captureFlags
	var html, note, totals string
	var all, save bool
	cmd := &cobra.Command{
		Use:   "observe RUN FILE...",
		Short: "Compare real key-tag signals with a run's forecast",
		Long: `Compare logs of RFC 8145 key-tag signals with a run's forecast of who holds each key, day by day.

It says when the two part by more than chance explains, and which registered resolvers contradict
their own forecast. A source is registered if its name is a resolver's id. The logs are those that
"rollcall import signals" reads.

A file may also be a capture, as for "rollcall import traffic". Each site's real key queries are then
compared with the simulated ones too. A capture that is not given by --site stands for the whole root.

--save enters the finding in the run's journal. While saved signals lag the forecast by more than
chance, an irreversible step of a real rollover needs --reason.

--totals takes published shares in place of logs, and saves nothing. Its rows have the columns
date,key,unit,with,of, and the unit is sources (RFC 8145) or users (RFC 8509).`,
		Example: `  rollcall observe first 2027-04-*.dat
  rollcall observe first signals.dat --key 20326=K1 --key 38696=K2 --html first.html
  rollcall observe first --totals published.csv`,
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("totals") {
				return onlyTotals(cmd, args)
			}
			if len(args) == 0 || len(args)+len(captures.sites) < 2 {
				return errors.New([]string{"RUN", "FILE"}[len(args)] + " is missing")
			}
			if note != "" && !save {
				return errors.New("--note needs --save")
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("totals") {
				return a.observeTotals(cmd, args[0], totals, given.Tags, all)
			}
			if err := a.readSignals(cmd.Context(), args[1:], captures, &given); err != nil {
				return err
			}
			if odd := given.Log.Oddities(); odd != "" {
				a.notef("%s", odd)
			}
			return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
				result, err := a.compareSignals(ctx, svc, args[0], observation{given, save, note})
				if err == nil && !result.PlayedUntil.IsZero() {
					a.notef("%s", report.PlayEnded(result.PlayedUntil))
				}
				if err == nil && html != "" {
					err = a.writeSignals(ctx, svc, result, html)
					// That exit code says that nothing was saved.
					if save && fault.KindOf(err) == fault.BadInput {
						err = fault.Unavailablef("the finding is saved, but %v", err)
					}
				}
				if err != nil {
					return err
				}
				return a.print(result, func(s *screen) {
					drawComparison(s, result, all)
					a.suggest(s, afterObserve(result)...)
				})
			})
		},
	}
	captures.addTo(cmd)
	addKeyFlag(cmd, &given.Tags)
	cmd.Flags().StringVar(&totals, "totals", "", "compare the published shares in this `FILE`, in place of logs")
	cmd.Flags().BoolVar(&save, "save", false, "enter the finding in the run's journal")
	cmd.Flags().StringVar(&note, "note", "", "with --save, keep this `TEXT` in the journal")
	cmd.Flags().BoolVar(&all, "all", false, "list every day and every contradiction")
	cmd.Flags().StringVar(&html, "html", "", "also write the run's record, with a chart of the signals, to this `FILE`")
	writesFiles(cmd, "html")
	return cmd
}

// An observation is the signals to compare, and the note to save with the finding.
type observation struct {
	observe.Signals
	save bool
	note string
}

// compareSignals waits for reports that are being computed, and starts again if an amendment replaces them.
// A refusal would be wrong then, since this may be the repeat of a command that was saved.
func (a *app) compareSignals(
	ctx context.Context, svc service.Service, name string, o observation,
) (*observe.Comparison, error) {
	run, err := a.currentRun(ctx, svc, name)
	for err == nil {
		result, refusal := a.compareOnce(ctx, svc, run, o)
		if fault.KindOf(refusal) != fault.Refused && !errors.Is(refusal, records.ErrChanged) {
			return result, refusal
		}
		was := run
		run, err = svc.Run(ctx, name)
		raced := run.Head != was.Head || fault.CodeOf(refusal) == journal.ErrWithdrawn.Code
		if err == nil && (run.Created != was.Created || !raced) {
			err = refusal
		}
	}
	return nil, err
}

func (a *app) compareOnce(
	ctx context.Context, svc service.Service, run journal.Run, o observation,
) (*observe.Comparison, error) {
	opened, err := a.openReported(ctx, svc, run)
	if err != nil {
		return nil, err
	}
	if o.save {
		o.SaveIn = svc
	}
	result, err := observe.Compare(ctx, opened, o.Signals)
	if err != nil || !o.save {
		return result, err
	}
	return result, a.saveSignals(ctx, svc, result, o.note)
}

// openReported waits for the reports that are being computed.
func (a *app) openReported(ctx context.Context, svc service.Service, run journal.Run) (_ *records.Run, err error) {
	if run.Pending() {
		run, err = a.await(ctx, svc, run, patience(ctx))
		if err != nil && (!errors.Is(err, service.ErrStalled) || run.Reported() == 0) {
			return nil, err
		}
	}
	return records.Open(ctx, svc, run)
}

func (a *app) saveSignals(ctx context.Context, svc service.Service, result *observe.Comparison, note string) error {
	if result.Signals == nil {
		return fault.BadInputf("there is no finding to save, since no day has both signals and a forecast").
			WithFix("leave out --save to see the days")
	}
	saved, err := result.Save(ctx, svc, note)
	if err != nil {
		return err
	}
	a.notef("It is saved that %s.", result.Signals)
	if saved.Signals.Lags() && !result.Signals.Lags() {
		a.notef("But %s. Only conclusive signals that are as recent and not from the future, "+
			"for the same keys and from half as many sources, can lift that.", saved.Signals)
	}
	if result.Unreached != nil { // Exit codes 2 and 3 would say that nothing was saved.
		why := fault.From(result.Unreached)
		return fault.Unavailablef("the lag is saved, but not the later days: %s", why.Message).WithFix("%s", why.Fix)
	}
	return nil
}

func (a *app) writeSignals(ctx context.Context, svc service.Service, result *observe.Comparison, html string) error {
	page, err := console.RecordWithSignals(ctx, svc, result.Run, buildVersion(), result)
	if err == nil {
		err = a.writeBytes(html, page)
	}
	if err == nil {
		a.notef("Wrote %s.", html)
	}
	return err
}

func drawComparison(s *screen, result *observe.Comparison, all bool) {
	mostDays, mostListed := 15, 10
	if all {
		mostDays, mostListed = len(result.Days), len(result.Gaps)+len(result.Contradictions)
	}
	if result.Sources == 0 {
		s.line(strong("Run "+result.Run), ": the captures hold no key-tag signals")
		drawLoad(s, result.Load)
		return
	}
	s.line(strong("Run "+result.Run),
		fmt.Sprintf(": %s on %s", display.Plural(result.Sources, "source"), display.Plural(len(result.Days), "day")))
	s.textf("%s", result.Finding())
	for _, gap := range display.First(result.Gaps, mostListed) {
		s.textf("  %s", gap)
	}
	drawRest(s, len(result.Gaps)-mostListed, "more gap")
	if result.DaysOutside > 0 {
		s.textf("Left out %s outside the time that the run has computed.", display.Plural(result.DaysOutside, "day"))
	}

	s.heading("Who holds each key")
	var rows [][]any
	days := spread(result.Days, mostDays)
	for _, day := range days {
		for k, share := range day.Keys {
			row := []any{
				"", "", share.Key, display.Percent(share.Sources, day.Sources), day.Forecast(share),
				warning(share.Parts),
			}
			if k == 0 {
				row[0], row[1] = display.Time(day.Date), day.Sources
			}
			rows = append(rows, row)
		}
	}
	s.table([]string{"day", ">sources", "key", ">signalled", ">forecast", ""}, rows)
	drawRest(s, len(result.Days)-len(days), "more day")

	s.heading("Registered resolvers")
	s.textf("  Among the sources: %s. Contradicting their own forecast: %s.",
		display.Count(result.Registered), display.Count(len(result.Contradictions)))
	rows = nil
	for _, c := range display.First(result.Contradictions, mostListed) {
		rows = append(rows, []any{c.ID, c.Owner, c.Users, c.Claim()})
	}
	if len(rows) > 0 {
		s.table([]string{"resolver", "owner", ">users", "against its forecast, it"}, rows)
	}
	drawRest(s, len(result.Contradictions)-mostListed, "more resolver")
	drawLoad(s, result.Load)
	s.line()
	s.textf("%s", result.Caveat)
}

func drawRest(s *screen, count int, noun string) {
	if count > 0 {
		s.line(faint("  and " + display.Plural(count, noun) + ", which --all lists"))
	}
}

// spread returns at most n of the items, evenly spaced from the first to the last.
func spread[T any](items []T, n int) (some []T) {
	if len(items) <= n {
		return items
	}
	for i := range n {
		some = append(some, items[i*(len(items)-1)/(n-1)])
	}
	return some
}

func afterObserve(result *observe.Comparison) []suggestion {
	if len(result.Contradictions) == 0 {
		return nil
	}
	return []suggestion{try("what was forecast for it", "explain", result.Run, result.Contradictions[0].ID)}
}
