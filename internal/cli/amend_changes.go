package cli

import (
	"context"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

// printUpdate prints who changed, and then the report.
func (a *app) printUpdate(
	ctx context.Context, svc service.Service, run journal.Run, changes []population.Change,
) error {
	result, err := service.ReportOf(ctx, svc, run)
	if err == nil {
		run, result, err = a.asShown(ctx, svc, run, result, "")
	}
	if err != nil {
		return err
	}
	document := struct {
		report.Report
		Changed []population.Change `json:"changed"`
	}{result, changes}
	if changes == nil {
		document.Changed = []population.Change{}
	}
	return a.print(document, func(s *screen) {
		drawChanges(s, changes)
		s.line()
		a.drawReport(run, reportView{screen: s, Report: result, whole: result})
	})
}

// drawChanges lists newcomers apart, since a mistyped id must not hide among the others.
func drawChanges(s *screen, changes []population.Change) {
	var altered, added, left, outranked changeList
	for _, c := range changes {
		altered.add(len(c.Fields) > 0, c.ID, c.Fields...)
		added.add(c.Added, c.ID, "added")
		left.add(c.Left, c.ID, "left")
		outranked.add(len(c.Outranked) > 0, c.ID, c.Outranked...)
	}
	if altered.count == 0 {
		s.textf("The update changes 0 resolvers.")
	}
	altered.draw(s, "The update changes %s.")
	added.draw(s, "It adds %s that the run did not know.")
	left.draw(s, "It takes out %s of which no fact is left.")
	outranked.draw(s, "For %s, a later or worse fact outranks it. If that fact is wrong, take it back with --retract.")
}

// A changeList counts some changes, and has a line for the first few.
type changeList struct {
	count int
	lines []string
}

func (l *changeList) add(applies bool, id string, words ...string) {
	const mostListed = 8
	if !applies {
		return
	}
	l.count++
	if l.count <= mostListed {
		l.lines = append(l.lines, id+": "+strings.Join(words, ", "))
	}
}

func (l *changeList) draw(s *screen, heading string) {
	if l.count > 0 {
		s.textf(heading, display.Plural(l.count, "resolver"))
	}
	for _, line := range l.lines {
		s.textf("  %s", line)
	}
	if more := l.count - len(l.lines); more > 0 {
		s.line(faint("  and " + display.Count(more) + " more, which --json lists"))
	}
}
