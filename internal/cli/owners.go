package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/export"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

// examplesPerOwner is how many of an owner's resolvers the JSON document names.
const examplesPerOwner = 5

type ownersOptions struct {
	analysis.OwnersQuery
	// top limits the answer, and shown only the terminal's table. Zero is all.
	top, shown    int
	letters, seed string
	out           tableOutput
}

func (a *app) ownersCommand() *cobra.Command {
	var options ownersOptions
	cmd := &cobra.Command{
		Use:   "owners RUN",
		Short: "Rank the owners of failing and at-risk resolvers, and write to them",
		Long: `Rank the owners of failing and at-risk resolvers by the time that their users lose.

Each resolver counts once, under the worst that happens to it: broken (failing for a day or more
in a phase, or at its end), at risk, or interrupted (it is known to fail for less). One that fails
behind a failing cache counts for that cache's owner, and for its own if it trusts a stolen key
that decides the run. A real rollover includes its forecast.

Each owner has a status: open, promised, overdue, contradicted or confirmed. One who has promised
a fix stays on the list, and so does one whose saved signals lack a key against the forecast.`,
		Example: `  rollcall owners first --lasting --top 3
  rollcall owners first --phase publish --letters outbox
  rollcall owners first --output owners.csv`,
		Args:              arguments("RUN"),
		ValidArgsFunction: a.completeRuns(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			options.shown = options.top
			if !cmd.Flags().Changed("top") && (a.json || options.letters != "" || options.out.wanted()) {
				options.top = 0
			}
			seed := func(ctx context.Context, svc service.Service, run journal.Run) (records.Choice, error) {
				return options.Choose(ctx, svc, run, options.seed)
			}
			return a.withRecords(cmd, args[0], seed, func(ctx context.Context, run *records.Run) error {
				return a.owners(ctx, run, options)
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Phase, "phase", "", "look only at the phase of this `STEP`")
	flags.StringVar(&options.Cause, "cause", "", "count only the resolvers whose main `CAUSE` this is")
	offer(cmd, "cause", export.CauseNames())
	flags.BoolVar(&options.Lasting, "lasting", false, "leave out the resolvers that are only interrupted")
	flags.Var(parsed(&options.top, parseNatural[int]).or("10"), "top",
		"only the first `N` owners; 0, as in files and JSON, is all")
	flags.StringVar(&options.letters, "letters", "", "write one letter for each owner into this new `DIR`")
	seedFlag(cmd, &options.seed, "the worst")
	writesFolder(cmd, "letters")
	options.out.addFlags(cmd)
	return cmd
}

func (a *app) owners(ctx context.Context, run *records.Run, options ownersOptions) error {
	options.Examples = examplesPerOwner
	if options.letters != "" {
		options.Examples = analysis.All
	}
	result, err := analysis.FindOwners(ctx, run, options.OwnersQuery)
	if err != nil {
		return err
	}
	if !result.PlayedUntil.IsZero() {
		a.notef("%s", report.PlayEnded(result.PlayedUntil))
	}
	if options.top > 0 {
		result.Owners = display.First(result.Owners, options.top)
	}
	if options.letters != "" {
		letters := analysis.Letters{
			Run: run.Run, Plan: run.Job.Plan(), Owners: analysis.WorthALetter(result.Owners),
			PlayedUntil: result.PlayedUntil,
		}
		write := func(dir string) error { return letters.Write(ctx, dir) }
		if err := a.output.Folder(options.letters, write); err != nil {
			return err
		}
		a.notef("Wrote %s into %s.", display.Plural(len(letters.Owners), "letter"), options.letters)
	}
	return printWithRows(a, options.out, result.Rows, result, func(s *screen) {
		drawOwners(s, result, display.First(result.Owners, cmp.Or(options.shown, result.Count)))
		a.suggest(s, keepingSeed(run.Whole, run.Seed, afterOwners(result, options))...)
	})
}

func drawOwners(s *screen, result *analysis.Owners, shown []*analysis.Owner) {
	phases := strings.Join(result.Phases, ", ")
	if len(result.Forecast) > 0 {
		phases += ", of which " + result.Forecast[0] + " and what follows are a forecast"
	}
	if result.Count == 0 {
		s.textf("Run %s has no resolver to list in %s.", result.Run, phases)
		drawUnknownOwners(s, result.Unknown)
		return
	}
	s.line(strong("Run "+result.Run), fmt.Sprintf(": %s of %s, with %s",
		display.Plural(result.Resolvers, "resolver"), display.Plural(result.Count, "owner"),
		display.Plural(result.Users, "user")))
	s.textf("Failing or at risk in %s.", phases)
	if result.ByExposure {
		s.textf("The stolen key decides, so those with the most users who trust it come first.")
	}
	s.line()
	var rows [][]any
	causes, failing := map[string]float64{}, map[string]int64{}
	for i, owner := range shown {
		cause := owner.Typical.Cause
		if cause != "" {
			causes[cause] += owner.UserDays
			failing[cause] += owner.Typical.SecondsFailing
		} else if owner.Typical.Trouble == analysis.AtRisk {
			cause = "its signals"
		}
		if owner.Typical.Forecast {
			cause += " (forecast)"
		}
		rows = append(rows, []any{
			i + 1, cmp.Or(owner.Name, "(no owner)"), display.Whole(owner.UserDays), owner.Users,
			alarming(owner.Broken.Resolvers, bad), alarming(owner.AtRisk.Resolvers, warning),
			owner.Interrupted.Resolvers, cause,
		})
	}
	header := []string{">", "owner", ">user-days", ">users", ">broken", ">at risk", ">interrupted", "main cause"}
	if slices.ContainsFunc(shown, func(o *analysis.Owner) bool { return o.Status != analysis.Open }) {
		header = append(header, "status")
		for i, owner := range shown {
			rows[i] = append(rows[i], statusCell(owner.Standing))
		}
	}
	s.table(header, rows)
	if rest := result.Count - len(shown); rest > 0 {
		s.line(faint("  and " + display.Plural(rest, "more owner")))
	}
	for _, pair := range display.First(result.LookAlikes, len(shown)) {
		s.textf("  %q and %q are counted apart. If they are one owner, spell them alike.", pair[0], pair[1])
	}
	if slices.ContainsFunc(shown, func(o *analysis.Owner) bool { return o.Behind.Resolvers > 0 }) {
		s.textf("  Resolvers that fail behind a failing cache count for the cache's owner.")
	}
	drawUnknownOwners(s, result.Unknown)
	drawRemedies(s, report.Ranked(causes), failing)
}

func statusCell(s analysis.Standing) any {
	text := s.Status.String()
	if !s.PromisedBy.IsZero() {
		text += " (" + s.PromisedBy.Format(time.DateOnly) + ")"
	}
	if s.Status >= analysis.Overdue {
		return bad(text)
	}
	return text
}

func drawUnknownOwners(s *screen, unknown analysis.Tally) {
	if unknown.Resolvers > 0 {
		s.textf("Not listed, but unknown in some phase: %s.", describeTally(unknown))
	}
}

func afterOwners(result *analysis.Owners, options ownersOptions) []suggestion {
	if result.Count == 0 {
		return nil
	}
	worst := result.Owners[0]
	next := []suggestion{try("typical of the first owner", "explain", result.Run, worst.Typical.ID)}
	if options.letters != "" {
		return next
	}
	letters := try("a letter for each owner", "owners", result.Run, "--letters", "outbox")
	if options.Phase != "" {
		letters.words = append(letters.words, "--phase", options.Phase)
	}
	if options.Cause != "" {
		letters.words = append(letters.words, "--cause", options.Cause)
	}
	if options.Lasting {
		letters.words = append(letters.words, "--lasting")
	}
	return append(next, letters)
}
