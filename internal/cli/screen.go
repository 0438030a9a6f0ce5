package cli

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/jedib0t/go-pretty/v6/table"
	"github.com/jedib0t/go-pretty/v6/text"
	"golang.org/x/term"

	"halvard.example/rollcall/internal/base/display"
)

// screenWidth is the number of columns that every view fits.
const screenWidth = 100

// A screen collects a view for people. Its methods make all text safe for a
// terminal, so callers pass users' text as it is.
type screen struct {
	out    strings.Builder
	colour bool
}

// A tinted is a table cell or a line in colour, where the terminal has colour.
type tinted struct {
	text   string
	colour text.Color
}

func good(s string) tinted    { return tinted{s, text.FgGreen} }
func bad(s string) tinted     { return tinted{s, text.FgRed} }
func warning(s string) tinted { return tinted{s, text.FgYellow} }
func faint(s string) tinted   { return tinted{s, text.Faint} }
func strong(s string) tinted  { return tinted{s, text.Bold} }

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd())) && os.Getenv("TERM") != "dumb"
}

// render words one value: whole numbers get separators, and text is made safe.
func (s *screen) render(value any) string {
	switch v := value.(type) {
	case int:
		return display.Count(v)
	case int64:
		return display.Count(v)
	case tinted:
		if s.colour {
			return v.colour.Sprint(display.Safe(v.text))
		}
		return display.Safe(v.text)
	}
	return display.Safe(fmt.Sprint(value))
}

// line writes its parts one after another, without wrapping.
func (s *screen) line(parts ...any) {
	for _, part := range parts {
		s.out.WriteString(s.render(part))
	}
	s.out.WriteByte('\n')
}

// textf writes a paragraph, wrapped to the screen. Leading spaces indent all its lines.
func (s *screen) textf(format string, args ...any) {
	paragraph := display.Safe(fmt.Sprintf(format, args...))
	words := strings.TrimLeft(paragraph, " ")
	indent := paragraph[:len(paragraph)-len(words)]
	for line := range strings.SplitSeq(text.WrapSoft(words, screenWidth-len(indent)), "\n") {
		s.out.WriteString(indent + strings.TrimRight(line, " ") + "\n")
	}
}

// heading starts a section.
func (s *screen) heading(title string) {
	if s.out.Len() > 0 {
		s.line()
	}
	s.line(strong(title))
}

// table writes rows under a header. A title that starts with ">" aligns its
// column to the right. The widest columns wrap when the screen is too narrow,
// but under a title that starts with "=" no word is broken, since it may be copied.
func (s *screen) table(header []string, rows [][]any) {
	t := table.NewWriter()
	t.SetStyle(table.Style{Box: table.BoxStyle{PaddingLeft: "  "}})
	t.SuppressTrailingSpaces()
	columns := make([]table.ColumnConfig, len(header))
	widths, least := make([]int, len(header)), make([]int, len(header))
	cells := func(values []any) table.Row {
		row := make(table.Row, len(values))
		for i, value := range values {
			cell := s.render(value)
			row[i], widths[i] = cell, max(widths[i], text.StringWidthWithoutEscSequences(cell))
			if strings.HasPrefix(header[i], "=") {
				least[i] = max(least[i], longestWord(cell))
			}
		}
		return row
	}
	titles := make([]any, len(header))
	for i, title := range header {
		title, right := strings.CutPrefix(strings.TrimPrefix(title, "="), ">")
		titles[i], columns[i].Number = faint(title), i+1
		if right {
			columns[i].Align, columns[i].AlignHeader = text.AlignRight, text.AlignRight
		}
	}
	t.AppendHeader(cells(titles))
	for _, row := range rows {
		t.AppendRow(cells(row))
	}
	for i, width := range fit(widths) {
		columns[i].WidthMax, columns[i].WidthMaxEnforcer = max(width, least[i]), text.WrapSoft
	}
	t.SetColumnConfigs(columns)
	s.out.WriteString(t.Render() + "\n")
}

func longestWord(cell string) (width int) {
	for word := range strings.FieldsSeq(cell) {
		width = max(width, text.StringWidthWithoutEscSequences(word))
	}
	return width
}

// fit narrows the widest columns until a table fits the screen. It leaves room for any number or date.
func fit(widths []int) []int {
	const padding, narrowest = 2, 20
	excess := -screenWidth
	for _, width := range widths {
		excess += padding + width
	}
	for ; excess > 0 && slices.Max(widths) > narrowest; excess-- {
		widths[slices.Index(widths, slices.Max(widths))]--
	}
	return widths
}
