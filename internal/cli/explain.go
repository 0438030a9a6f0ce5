package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/sim/story"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/verdict"
)

func (a *app) explainCommand() *cobra.Command {
	var all bool
	var seed string
	cmd := &cobra.Command{
		Use:               "explain RUN RESOLVER",
		Short:             "Tell one resolver's story, and what would have saved it",
		Example:           "  rollcall explain first enterprise-17",
		Args:              arguments("RUN", "RESOLVER"),
		ValidArgsFunction: a.completeRuns(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			choose := func(ctx context.Context, svc service.Service, run journal.Run) (records.Choice, error) {
				return records.Choose(ctx, svc, run, seed, "")
			}
			tell := func(ctx context.Context, svc service.Service, chosen records.Choice) error {
				told, err := analysis.Explain(ctx, svc, chosen, args[1])
				if err != nil {
					return err
				}
				return a.print(told, func(s *screen) {
					drawStory(s, told.Story, all)
					a.suggest(s, keepingSeed(chosen.Whole, told.Seed, afterStory(chosen.Whole.Name, told.Story))...)
				})
			}
			return a.withChoice(cmd, args[0], choose, tell)
		},
	}
	cmd.Flags().BoolVar(&all, "all", false, "do not fold the middle of a long phase")
	seedFlag(cmd, &seed, "the worst")
	return cmd
}

func drawStory(s *screen, told *story.Story, all bool) {
	s.line(strong(told.Resolver), fmt.Sprintf(": group %s, owner %s, %s",
		told.Group, cmp.Or(told.Owner, "not given"), display.Plural(told.Users, "user")))
	s.textf("%s", told.Summary)
	s.line()
	var rows [][]any
	for _, p := range told.Phases {
		failingFor := ""
		if p.FirstFailure != nil {
			failingFor = display.Duration(p.SecondsFailing)
		}
		if p.OpenAtEnd {
			failingFor = "at least " + failingFor
		}
		step := p.Step
		if p.Forecast {
			step += " (forecast)"
		}
		rows = append(rows, []any{
			step, verdictCell(p), strings.Join(p.Why(), ", "), failingFor, strings.Join(p.Trusts, " "),
		})
	}
	s.table([]string{"phase", "verdict", "cause", ">failing for", "trusts at its end"}, rows)
	for i, behaviour := range told.Behaviours {
		if len(told.Behaviours) == 1 {
			s.heading("Timeline")
		} else {
			s.heading(fmt.Sprintf("Timeline of candidate %d", i+1))
		}
		s.textf("  %s", behaviour.Description)
		s.line()
		s.table([]string{"UTC", "event"}, timelineRows(behaviour.Events, all))
	}
	if len(told.Remedies) > 0 {
		s.heading(told.RemedyTitle())
	}
	for _, remedy := range told.Remedies {
		s.textf("  %s", remedy)
	}
}

func verdictCell(p story.Phase) tinted {
	switch {
	case p.Verdict == verdict.Fails.String() && p.FailingAtEnd:
		return bad(p.Verdict)
	case p.Verdict == verdict.Fails.String() && p.Risk != "":
		return warning("fails, " + p.Afterwards() + ", at risk")
	case p.Verdict == verdict.Fails.String():
		return warning("fails, " + p.Afterwards())
	case p.Risk != "":
		return warning(p.Verdict + ", at risk")
	case p.Verdict == verdict.Validates.String():
		return good(p.Verdict)
	}
	return faint(p.Verdict)
}

func timelineRows(events []story.Event, all bool) [][]any {
	var rows [][]any
	for _, passage := range story.Abridge(events) {
		if passage.Folded && !all {
			rows = append(rows, []any{
				"", faint(fmt.Sprintf("(%s, which --all shows)", display.Plural(len(passage.Events), "more event"))),
			})
			continue
		}
		for _, event := range passage.Events {
			rows = append(rows, []any{event.At.Format(time.DateTime), eventCell(event)})
		}
	}
	return rows
}

func eventCell(event story.Event) any {
	switch event.Kind {
	case story.Step:
		return strong(event.Text)
	case story.Failure:
		return bad(event.Text)
	case story.Recovery:
		return good(event.Text)
	}
	return event.Text
}

func afterStory(run string, told *story.Story) []suggestion {
	var next []suggestion
	if len(told.Remedies) > 0 && len(told.Behaviours) > 0 && told.Behaviours[0].Upstream != "" {
		next = append(next, try("its shared cache", "explain", run, told.Behaviours[0].Upstream))
	}
	if told.Owner != "" && len(told.Remedies) > 0 {
		next = append(next,
			try("its owner's other failures", "verdicts", run, "--owner", told.Owner, "--verdict", "fails"))
	}
	return next
}
