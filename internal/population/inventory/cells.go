package inventory

import (
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/population/value"
)

func isFlow(column int, text string) bool {
	if text == "null" && column != value.Owner {
		return true
	}
	if column == value.Upstream && text[0] == '[' && strings.HasSuffix(text, "]") &&
		(strings.ContainsAny(text, `,"{`) || text == "[]" || text == "[null]") {
		return true
	}
	if column == value.Owner || column == value.Upstream {
		// A name may have brackets of its own.
		name, _, _ := strings.Cut(text, ":")
		return text[0] == '{' && value.DrawOps[strings.Trim(name, `{ "`)] != value.OpAbsent
	}
	return text[0] == '{' || text[0] == '['
}

// Guarded marks a cell as text, as spreadsheets do, if one would run it or if it would pass for a heading.
func Guarded(cell string) string {
	if needsGuard(cell) {
		return "'" + cell
	}
	return cell
}

// unguarded undoes guarded.
func unguarded(cell string) string {
	if cell[0] == '\'' && needsGuard(cell) {
		return strings.TrimSpace(cell[1:])
	}
	return cell
}

// GuardedValue also marks the name null, which would otherwise be read as the default.
func GuardedValue(column int, n *value.Node) string {
	if n.Shape == value.Scalar && isNullName(column, n.Text) {
		return "'" + n.Text
	}
	return Guarded(CellText(n))
}

// setCell undoes guardedValue.
func (b *batch) setCell(column int, cell string) *fault.Error {
	if cell[0] == '\'' && isNullName(column, cell) {
		return b.set(column, &value.Node{Shape: value.Scalar, Text: cell[1:]})
	}
	return b.setText(column, unguarded(cell))
}

// isNullName reports whether some text is null, after any apostrophes, in a column of keys, sites or resolvers.
func isNullName(column int, text string) bool {
	return strings.TrimLeft(text, "'") == "null" &&
		slices.Contains([]int{value.Anchors, value.Learned, value.Upstream, value.Site}, column)
}

func needsGuard(cell string) bool {
	cell = strings.TrimLeft(cell, "'")
	return display.IsFormula(cell) || isIDHeading(cell)
}

// CellText writes a name as it is, a list of names with spaces between them, and all else in brackets.
func CellText(n *value.Node) string {
	var words []string
	for _, item := range n.Children {
		if item.Shape == value.Scalar && value.PlainWord.MatchString(item.Text) && !value.IsNone(item.Text) &&
			item.Text != "null" {
			words = append(words, item.Text)
		}
	}
	switch {
	case n.Shape == value.Scalar:
		return n.Text
	case n.Shape != value.Sequence || len(n.Children) == 0:
	case n.Name == value.FieldNames[value.Upstream]:
		if !isFlow(value.Upstream, n.Flow()) { // A name may have brackets of its own, but not quotes inside them.
			return `["` + n.Children[0].Text + `"]`
		}
	case len(words) == len(n.Children):
		return strings.Join(words, " ")
	}
	return n.Flow()
}
