package export

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"io"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/parallel"
)

// A textWriter writes a format whose batches can be encoded apart and then joined.
type textWriter[T Row] struct {
	w      io.Writer
	encode func(*bytes.Buffer, []T) error
	// opening is given the first row, or a zero row if the table is empty.
	opening          func(T) string
	between, closing string
	opened           bool
}

func (t *textWriter[T]) Prepare(rows []T) (parallel.Commit, error) {
	if len(rows) == 0 {
		return func() error { return nil }, nil
	}
	const typicalRowBytes = 128
	batch := bytes.NewBuffer(make([]byte, 0, len(rows)*typicalRowBytes))
	if err := t.encode(batch, rows); err != nil {
		return nil, err
	}
	opening := t.opening(rows[0])
	return func() error { return t.write(opening, batch) }, nil
}

func (t *textWriter[T]) write(opening string, batch *bytes.Buffer) error {
	lead := t.between
	if !t.opened {
		lead, t.opened = opening, true
	}
	_, err := io.Copy(t.w, io.MultiReader(strings.NewReader(lead), batch))
	return err
}

func (t *textWriter[T]) Close() error {
	rest := t.closing
	if !t.opened {
		rest = t.opening(*new(T)) + rest
	}
	_, err := io.WriteString(t.w, rest)
	return err
}

func always[T any](text string) func(T) string { return func(T) string { return text } }

func csvHeader[T Row](row T) string {
	var line strings.Builder
	_ = csv.NewWriter(&line).WriteAll([][]string{inert(row.Header())}) // A Builder cannot fail.
	return line.String()
}

func encodeCSV[T Row](out *bytes.Buffer, rows []T) error {
	table := csv.NewWriter(out)
	var cells []string
	for i := range rows {
		cells = rows[i].AppendCells(cells[:0])
		if err := table.Write(inert(cells)); err != nil {
			return err
		}
	}
	table.Flush()
	return table.Error()
}

// inert keeps a spreadsheet from running cells as formulas, by the leading
// apostrophe that spreadsheets themselves use to mark text. For the sake of a
// terminal at the end of a pipe, it also spells out control characters.
func inert(cells []string) []string {
	for i, cell := range cells {
		if display.HasCommand(cell) {
			cell = display.SafeLines(cell)
		}
		cells[i] = markText(cell)
	}
	return cells
}

// markText also marks what follows a semicolon, where the spreadsheets of many countries begin a new cell.
func markText(cell string) string {
	if !strings.Contains(cell, ";") && !display.IsFormula(cell) {
		return cell
	}
	parts := strings.Split(cell, ";")
	for i, part := range parts {
		if display.IsFormula(part) {
			parts[i] = "'" + part
		}
	}
	return strings.Join(parts, ";")
}

func encodeJSONLines[T Row](out *bytes.Buffer, rows []T) error {
	encoder := json.NewEncoder(out)
	for i := range rows {
		if err := encoder.Encode(&rows[i]); err != nil {
			return err
		}
	}
	return nil
}

func encodeJSONElements[T Row](out *bytes.Buffer, rows []T) error {
	var lines bytes.Buffer
	if err := encodeJSONLines(&lines, rows); err != nil {
		return err
	}
	// A line break within a JSON string is escaped, so every one here ends a row.
	_, err := out.Write(bytes.ReplaceAll(bytes.TrimSpace(lines.Bytes()), []byte("\n"), []byte(",\n")))
	return err
}
