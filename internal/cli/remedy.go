package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/study/remedy"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/report"
)

// ownersShown is how many of an option's owners the terminal names.
const ownersShown = 5

func (a *app) remedyCommand() *cobra.Command {
	var query remedy.Query
	var dir string
	cmd := &cobra.Command{
		Use:   "remedy RUN --output DIR",
		Short: "Find the smallest changes that make a run a go",
		Long: `Find the smallest changes that make a run a go: the fewest owners to fix their resolvers, the
earliest later schedule, the least added capacity, a step moved clear of a large response, or a
fleet's restarts spread out. If none is enough, it mixes them. It never loosens a limit or drops a
resolver.

Each option is a folder in DIR, whose files have been rehearsed as they are, on the run's seeds,
and are a go in every phase. So they are with at least nine of ten other seeds, and with each
owner acting on the last day allowed. In a real rollover only the current phase and the forecast
count, and nothing is asked for a day before the record's latest step or observation. It warns
of a later day that has passed. It exits 3 if it finds none.

Each option is written as soon as it is found. At --timeout or an interrupt it shows those, or
else its best try and what still blocks that.`,
		Example: `  rollcall remedy first --output options
  rollcall remedy first --output options --letters --force`,
		Args:              arguments("RUN"),
		ValidArgsFunction: a.completeRuns(1),
		RunE:              func(cmd *cobra.Command, args []string) error { return a.remedy(cmd, args[0], dir, query) },
	}
	cmd.Flags().StringVarP(&dir, "output", "o", "", "write the options into this new `DIR`")
	cmd.Flags().BoolVar(&query.Letters, "letters", false, "also write a letter to each owner that an option names")
	writesFolder(cmd, "output")
	require(cmd, "output")
	return cmd
}

func (a *app) remedy(cmd *cobra.Command, name, dir string, query remedy.Query) error {
	find := func(ctx context.Context, scratch *sweep.Scratch, run journal.Run) (*remedy.Result, error) {
		guard := a.output
		write := func(result *remedy.Result) error {
			err := guard.Folder(dir, func(draft string) error { return result.Write(ctx, draft) })
			guard.Force = true // What is there now is this search's own.
			return err
		}
		query.Found, query.Now = write, time.Now()
		result, err := remedy.Find(ctx, scratch, run, query)
		if result == nil {
			return nil, err
		}
		result.Output = dir
		// Even no options replace those of an earlier search, which would pass for this one's.
		if err == nil && len(result.Options) == 0 {
			err = write(result)
		}
		return result, err
	}
	return study(a, cmd, remedy.Study, name, find, func(r *remedy.Result) error { return a.showRemedy(r, dir) })
}

func (a *app) showRemedy(result *remedy.Result, dir string) error {
	for _, o := range result.Options {
		o.Overdue = result.Overdue(o, time.Now())
	}
	err := a.print(result, func(s *screen) {
		drawRemedy(s, result, dir)
		a.suggest(s, afterRemedy(result)...)
	})
	if err == nil && result.Decision != report.Go && len(result.Options) == 0 && !result.Stopped {
		return fault.Refusedf("nothing that was tried makes run %s a go", result.Run)
	}
	return err
}

func drawRemedy(s *screen, result *remedy.Result, dir string) {
	s.line(strong("Run "+result.Run), ": ", decisionCell(result.Decision))
	s.textf("%s", result.Reason)
	for _, amendment := range result.Amendments {
		s.textf("On %s, %s %s.", display.Time(amendment.At), amendment.Actor, strings.Join(amendment.Changes, "; "))
	}
	s.textf("%s", result.Outcome())
	drawPremises(s, result.PremisesBeside(result.Reason))
	for _, o := range result.Options {
		s.heading(fmt.Sprintf("Option %s, in %s", o.Folder, filepath.Join(dir, o.Folder)))
		drawOption(s, o)
		if o.Overdue != "" {
			s.textf("  %s", o.Overdue)
		}
	}
	if result.Closest != nil {
		s.heading("The closest, which is still " + string(result.Closest.Decision))
		drawOption(s, result.Closest)
	}
	if len(result.TestFirst) > 0 {
		s.heading("Test first")
		s.textf("  %s", result.OnUnknowns())
		drawChosenOwners(s, result.TestFirst, "unknown resolvers")
	}
}

func drawOption(s *screen, o *remedy.Option) {
	s.textf("  %s", o.Summary)
	s.textf("  %s", o.Outcome())
	for _, ask := range o.Asks {
		if len(ask.Owners) == len(o.Owners) {
			s.textf("    %s", ask)
		} else {
			s.textf("    %s Asked of %s.", ask, someOwners(ask.Owners))
		}
	}
	if len(o.Owners) > 0 {
		drawChosenOwners(s, o.Owners, "resolvers in trouble")
	}
	var moves, capacity [][]any
	for _, m := range o.Moves {
		moves = append(moves, []any{m.Step, display.Time(m.From), display.Time(m.To)})
	}
	for _, c := range o.Capacity {
		capacity = append(capacity, []any{c.Site, c.Transport, c.From, c.To})
	}
	if moves != nil {
		s.line()
		s.table([]string{"step", "planned", "instead"}, moves)
	}
	if capacity != nil {
		s.line()
		s.table([]string{"site", "transport", ">a second now", ">raise to"}, capacity)
	}
}

func someOwners(names []string) string {
	if len(names) > 2 {
		return display.Plural(len(names), "owner")
	}
	return strings.Join(names, " and ")
}

func drawChosenOwners(s *screen, owners []remedy.Owner, counted string) {
	var rows [][]any
	for _, owner := range display.First(owners, ownersShown) {
		rows = append(rows, []any{owner.Name, owner.Resolvers, owner.Users})
	}
	s.line()
	s.table([]string{"owner", ">" + counted, ">their users"}, rows)
	if rest := len(owners) - len(rows); rest > 0 {
		s.line(faint("  and " + display.Plural(rest, "more owner") + ", whom --json lists"))
	}
}

func afterRemedy(result *remedy.Result) (next []suggestion) {
	for _, o := range result.Options {
		next = append(next, try("option "+o.Folder, result.Next(o)...))
	}
	return append(next, try("which guesses it rests on", "sensitivity", result.Run))
}
