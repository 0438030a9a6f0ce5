package inventory

import (
	"cmp"
	"iter"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"unicode"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
)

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

// eachRow visits the rows of a file in no particular order.
func eachRow(batches [][]Row) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		for _, rows := range batches {
			for i := range rows {
				if !yield(&rows[i]) {
					return
				}
			}
		}
	}
}

// anyRow reports whether a row of a file passes a test. It looks on all cores.
func anyRow(batches [][]Row, test func(*Row) bool) bool {
	var found atomic.Bool
	parallel.For(len(batches), func(b int) {
		for r := range eachRow(batches[b : b+1]) {
			if test(r) {
				found.Store(true)
				return
			}
		}
	})
	return found.Load()
}

func (r *Row) isPhrase() bool { return strings.Contains(r.ID, " ") }

// checkCaptions refuses a row that has only an id of several words, if most others have a field and a one-word id.
func checkCaptions(batches [][]Row) *fault.Error {
	if !anyRow(batches, func(r *Row) bool { return r.Given == 0 && r.isPhrase() }) {
		return nil
	}
	var first *Row
	lead := 0
	for r := range eachRow(batches) {
		switch {
		case r.Given != 0 && !r.isPhrase():
			lead++
		case r.Given != 0 || !r.isPhrase():
			lead--
		case first == nil || r.Line < first.Line:
			first = r
		}
	}
	if first == nil || lead <= 0 {
		return nil
	}
	return caption(first.ID).At("", int(first.Line))
}

func caption(text string) *fault.Error {
	return fault.BadInputf("%s looks like a caption, not a resolver", input.Quote(text)).
		WithFix("remove the row, or give it an id of one word")
}

func totalsRow(label string) *fault.Error {
	return fault.BadInputf("%s looks like a row of totals", input.Quote(label)).
		WithFix("remove it, or give the resolver an id like the others'")
}

// NoTotals heads a note with which Rollcall vouches for its rows, where some might pass for a sum.
const NoTotals = "# no totals"

// checkTotals finds a row of totals whatever its label.
func checkTotals(batches [][]Row) *fault.Error {
	if found := cmp.Or(lastIfTotal(batches), labelledSum(batches)); found != nil {
		return totalsRow(found.ID).At("", int(found.Line))
	}
	return nil
}

// lastIfTotal returns the last row that has users, if its id is unlike those above it and it has their sum.
func lastIfTotal(batches [][]Row) *Row {
	var last *Row
	for r := range eachRow(batches) {
		if r.Given&(1<<value.Users) != 0 && (last == nil || r.Line > last.Line) {
			last = r
		}
	}
	if last == nil {
		return nil
	}
	shape := ShapeOf(last.ID)
	var above tally
	for r := range eachRow(batches) {
		switch {
		case r.Line >= last.Line, r.Given == 0 && r.isPhrase():
		case ShapeOf(r.ID) == shape:
			return nil
		default:
			above.add(r)
		}
	}
	if !above.isSummedBy(last) {
		return nil
	}
	return last
}

// labelledSum returns the first row whose id has several words, which says nothing but its users and its owner,
// and which has the sum of the rows of one word: of all, or of those right above or below it.
func labelledSum(batches [][]Row) *Row {
	suspect := func(r *Row) bool { return r.isPhrase() && r.Given&^(1<<value.Owner|facts.GroupBit) == 1<<value.Users }
	if !anyRow(batches, suspect) {
		return nil
	}
	var all tally
	for r := range eachRow(batches) {
		if !r.isPhrase() {
			all.add(r)
		}
	}
	if all.rows == 0 {
		return nil
	}
	rows := slices.SortedFunc(eachRow(batches), func(a, b *Row) int { return cmp.Compare(a.Line, b.Line) })
	sumsBlock := func(at, step int) bool {
		var block tally
		for i := at + step; i >= 0 && i < len(rows) && !rows[i].isPhrase(); i += step {
			block.add(rows[i])
		}
		return block.isSummedBy(rows[at])
	}
	for i, r := range rows {
		if suspect(r) && (all.isSummedBy(r) || sumsBlock(i, -1) || sumsBlock(i, 1)) {
			return r
		}
	}
	return nil
}

// A tally adds up some rows as a spreadsheet would.
type tally struct{ rows, users int64 }

func (t *tally) add(r *Row) { t.rows, t.users = t.rows+1, t.users+r.statedUsers() }

func (t *tally) isSummedBy(r *Row) bool {
	return t.rows > 1 && t.users > 0 && t.users == r.statedUsers()
}

// ShapeOf says whether an id has letters, digits and spaces. A row of totals is unlike the others in that.
func ShapeOf(id string) [3]bool {
	return [3]bool{
		strings.ContainsFunc(id, unicode.IsLetter), strings.ContainsAny(id, "0123456789."), strings.Contains(id, " "),
	}
}

// statedUsers is what a spreadsheet would add up: 0 unless the row has a plain number.
func (r *Row) statedUsers() int64 {
	for field, stored := range value.Cells(r.Cells) {
		if in := value.CursorAt(stored); field == value.Users && value.Op(in.Byte()) == value.OpNumber {
			return in.Int()
		}
	}
	return 0
}
