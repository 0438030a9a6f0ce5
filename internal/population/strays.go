package population

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// A saved sheet often has rows that are no resolvers: totals, comments, a footer. Each would
// pass for a healthy resolver, and a row of totals would halve the share of users that fail.

var totalWords = []string{"total", "totals", "subtotal", "sum", "summe", "gesamt", "totale", "totaal"}

func isTotalWord(word string) bool {
	word = strings.TrimSuffix(word, ":")
	return slices.ContainsFunc(totalWords, func(w string) bool {
		return len(w) == len(word) && strings.EqualFold(w, word)
	})
}

func hasTotalWord(text string) bool {
	if !strings.Contains(text, " ") {
		return isTotalWord(text)
	}
	return slices.ContainsFunc(strings.Fields(text), isTotalWord)
}

// rowCount matches the last line that database clients print.
var rowCount = regexp.MustCompile(`^\(?[0-9,]+ (rows?|records?|resolvers?)\b`)

// checkStray refuses a row by its id.
func checkStray(id string) *fault.Error {
	switch {
	case hasTotalWord(id), strings.Contains(id, " ") && rowCount.MatchString(id):
		return totalsRow(id)
	case id[0] == '#' && !strings.ContainsAny(id[1:min(2, len(id))], "0123456789"), strings.HasPrefix(id, "//"):
		return fault.BadInputf("%s looks like a comment", input.Quote(id)).
			WithFix("remove the row, and keep notes in a column whose heading starts with #")
	case strings.Contains(id, ": "), strings.TrimLeft(id, "-=_*.+ ") == "":
		return caption(id)
	}
	return nil
}

// checkCaptions refuses rows that have only an id of several words, if every other row has a field and a one-word id.
func checkCaptions(batches [][]row) *fault.Error {
	var first *row
	others := false
	for _, rows := range batches {
		for i := range rows {
			r := &rows[i]
			switch bare := r.cells == "" && r.group == DefaultGroup; {
			case bare != strings.Contains(r.id, " "):
				return nil
			case !bare:
				others = true
			case first == nil || r.line < first.line:
				first = r
			}
		}
	}
	if first == nil || !others {
		return nil
	}
	return caption(first.id).At("", int(first.line))
}

func caption(text string) *fault.Error {
	return fault.BadInputf("%s looks like a caption, not a resolver", input.Quote(text)).
		WithFix("remove the row, or give it an id of one word")
}

func totalsRow(label string) *fault.Error {
	return fault.BadInputf("%s looks like a row of totals", input.Quote(label)).
		WithFix("remove it, or give the resolver an id like the others'")
}

// checkLastRow finds a row of totals whatever its label: it comes last, its id is
// unlike all the others, and it has exactly as many users as they have together.
func checkLastRow(batches [][]row) *fault.Error {
	var last *row
	for _, rows := range batches {
		for i := range rows {
			if last == nil || rows[i].line > last.line {
				last = &rows[i]
			}
		}
	}
	shape := shapeOf(last.id)
	others := 0
	sum := int64(0)
	for _, rows := range batches {
		for i := range rows {
			if &rows[i] == last {
				continue
			}
			if shapeOf(rows[i].id) == shape {
				return nil
			}
			others, sum = others+1, sum+rows[i].statedUsers()
		}
	}
	if others < 2 || sum == 0 || sum != last.statedUsers() {
		return nil
	}
	return totalsRow(last.id).At("", int(last.line))
}

func shapeOf(id string) [3]bool {
	return [3]bool{
		strings.ContainsFunc(id, unicode.IsLetter), strings.ContainsAny(id, "0123456789."), strings.Contains(id, " "),
	}
}

// statedUsers is what a spreadsheet would add up: 0 unless the row has a plain number.
func (r *row) statedUsers() int64 {
	for field, value := range cells(r.cells) {
		if in := cursorAt(value); field == fieldUsers && op(in.Byte()) == opNumber {
			return in.Int()
		}
	}
	return 0
}
