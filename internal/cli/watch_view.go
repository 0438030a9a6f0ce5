package cli

import (
	"cmp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/study/watch"
	"halvard.example/rollcall/internal/study/watch/conform"
)

func drawRound(s *screen, round *watch.Round, all bool) {
	outcome := good("no departure")
	if !round.OK {
		outcome = bad("the root departs from the record")
	}
	s.line(strong("Run "+round.Run), " in ", round.Step, ", on ", display.Time(round.At), ": ", outcome)
	var rows [][]any
	for _, a := range round.Answers {
		cells := keySetCells(a.Result)
		if a.Truncated {
			cells[0] = faint("truncated")
		}
		rows = append(rows, append([]any{a.Site, a.Address, a.Transport}, cells...))
	}
	if rows != nil {
		s.heading("Servers")
		s.table(append([]string{"site", "server", "over"}, keySetHeadings...), rows)
	}
	if round.Traffic != nil {
		drawJumps(s, round, all)
	}
	if !round.OK {
		s.heading("Departures")
	}
	for _, look := range round.Looks {
		for _, d := range look.Departures {
			s.textf("  %s: %s.", cmp.Or(look.Site, "traffic"), d.Message)
		}
	}
	most := 10
	if all {
		most = len(round.Notes)
	}
	if len(round.Notes) > 0 {
		s.line()
	}
	for _, note := range display.First(round.Notes, most) {
		s.textf("%s", note)
	}
	drawRest(s, len(round.Notes)-most, "more note")
}

var keySetHeadings = []string{"keys", "signers", ">bytes", "expires", ""}

func keySetCells(r *conform.Result) []any {
	keys := slices.Clone(r.Published)
	for _, name := range r.Revoked {
		keys = append(keys, name+"(revoked)")
	}
	cells := []any{strings.Join(keys, " "), strings.Join(r.Signers, " "), "", "", good("ok")}
	if r.Bytes > 0 {
		cells[2] = r.Bytes
	}
	if !r.Expires.IsZero() {
		cells[3] = display.Time(r.Expires)
	}
	if len(r.Departures) > 0 {
		cells[4] = bad(r.Departures[0].Kind)
	}
	return cells
}

func drawJumps(s *screen, round *watch.Round, all bool) {
	t, most := round.Traffic, 10
	if all {
		most = len(t.Jumps)
	}
	s.heading("Key queries, up to " + display.Time(t.Until))
	grace := "No grace is running."
	if round.GraceLeft > 0 {
		grace = "The grace has " + display.Duration(round.GraceLeft) + " left."
	}
	s.textf("  Jumped: %s of %s, with %s. The limit allows %s. %s", display.Count(len(t.Jumps)),
		display.Plural(t.Sources, "source"), display.Plural(t.Users, "user"), display.Count(t.UsersAllowed), grace)
	if len(t.Jumps) == 0 {
		return
	}
	var owners, sources [][]any
	for _, o := range display.First(t.Owners, most) {
		owners = append(owners, []any{cmp.Or(o.Owner, "(none)"), o.Sources, o.Users})
	}
	s.line()
	s.table([]string{"owner", ">sources", ">users"}, owners)
	drawRest(s, len(t.Owners)-most, "more owner")
	for _, j := range display.First(t.Jumps, most) {
		var owner any = j.Owner
		if !j.Registered {
			owner = faint("not registered; users assumed")
		}
		row := []any{j.Address, owner, j.Users, j.Queries, display.Duration(j.Seconds), display.Whole(j.UsualPerDay)}
		why := bad("")
		if j.LacksSigner {
			why = bad("signals no signer")
		}
		sources = append(sources, append(row, why))
	}
	s.line()
	s.table([]string{"source", "owner", ">users", ">queries", ">within", ">usual a day", ""}, sources)
	drawRest(s, len(t.Jumps)-most, "more source")
}
