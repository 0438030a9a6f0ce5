package cli

import (
	"cmp"
	"context"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
)

// A previewer only tries the amendment that it is given, so a dry run takes the same way as every form of amend.
type previewer struct {
	service.Service
	preview service.Preview
}

func (p *previewer) Amend(ctx context.Context, request service.AmendRequest) (_ journal.Run, err error) {
	p.preview, err = p.TryAmend(ctx, request)
	return journal.Run{Inputs: p.preview.Inputs}, err
}

func (a *app) drawPreview(s *screen, p service.Preview) {
	drawEntries(s, p.Run, p.Entries)
	drawList(s, "Changed values", p.Values, func(e population.Edit) string {
		switch {
		case e.Resolver == "":
			return e.String()
		case e.Path == "id" && e.Is == "":
			return e.Resolver + " leaves"
		case e.Path == "id":
			return e.Resolver + " is new"
		}
		return e.Resolver + ", " + e.String()
	})
	drawList(s, "Lost facts", p.Lost, func(f population.LostFact) string {
		text := strings.TrimSuffix(f.Resolver+", "+f.Field+": "+f.Value, ": ")
		if !f.Last.IsZero() {
			text += " on " + display.Time(f.Last)
		}
		return text
	})
	decisions := population.List[service.Redecision]{Count: len(p.Decisions), First: p.Decisions}
	drawList(s, "Changed decisions", decisions, func(r service.Redecision) string {
		return r.Step + ": " + string(cmp.Or(r.Was, "no report")+" -> "+cmp.Or(r.Is, "no report"))
	})
	if p.NeedsReason {
		s.line()
		s.textf("The step %s would need --reason, because %s.", p.Irreversible, p.Objections)
	} else if p.Irreversible != "" {
		s.line()
		s.textf("The step %s would need no reason, if the steps keep their planned dates.", p.Irreversible)
	}
	if p.Forecast != "" {
		a.suggest(s, try("the amended run in full", "report", p.Forecast),
			try("who would fare otherwise", "diff", p.Run, p.Forecast),
			try("when you are done with that branch", "delete", p.Forecast))
	}
}

func drawList[T any](s *screen, heading string, list population.List[T], word func(T) string) {
	const mostListed = 20
	s.line()
	s.line(strong(heading+": "), display.Count(list.Count))
	for _, item := range display.First(list.First, mostListed) {
		s.textf("  %s", word(item))
	}
	if list.Count > mostListed {
		s.line(faint("  and " + display.Count(list.Count-mostListed) + " more; --json lists up to " +
			display.Count(population.MaxListed)))
	}
}
