// Package export writes tables of any size as CSV, JSON or Parquet.
//
// Rows arrive in batches. A Writer formats many batches at once and then
// writes them in order, so an export is as fast as the cores allow and holds
// only a few batches in memory.
package export

import (
	"io"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
)

// Format names a file format.
type Format string

// The formats. JSON is a single array, and JSONLines has one object on each line.
const (
	CSV       Format = "csv"
	JSONLines Format = "jsonl"
	JSON      Format = "json"
	Parquet   Format = "parquet"
)

// Formats lists the names that ParseFormat accepts.
var Formats = []string{string(CSV), string(JSONLines), string(JSON), string(Parquet)}

// ParseFormat reads the name of a format.
func ParseFormat(name string) (Format, error) {
	match, ok := input.Match(name, Formats)
	if !ok {
		return "", input.Unknown("format", name, Formats)
	}
	return Format(match), nil
}

// A Row is a struct with tags for JSON and Parquet that also knows its CSV form.
type Row interface {
	// Header names the CSV columns. It is called on the first row, or on a zero row.
	Header() []string
	// AppendCells appends one cell for each column.
	AppendCells(cells []string) []string
}

// A Writer writes one table.
type Writer[T Row] interface {
	// Prepare formats a batch, and may be called from many goroutines at once.
	// The rows are the caller's again when it returns. The commit writes the batch. Commits must run one at a time.
	Prepare(rows []T) (parallel.Commit, error)
	// Close completes the table. It does not close the destination.
	Close() error
}

// NewWriter returns a Writer that writes to w. Nothing is written before the first commit or Close.
func NewWriter[T Row](w io.Writer, format Format) Writer[T] {
	switch format {
	case Parquet:
		return newParquetWriter[T](w)
	case JSON:
		return &textWriter[T]{
			w: w, encode: encodeJSONElements[T], opening: always[T]("[\n"), between: ",\n", closing: "\n]\n",
		}
	case JSONLines:
		return &textWriter[T]{w: w, encode: encodeJSONLines[T], opening: always[T]("")}
	default:
		return &textWriter[T]{w: w, encode: encodeCSV[T], opening: csvHeader[T]}
	}
}

// WriteAll writes a small table in one go.
func WriteAll[T Row](w io.Writer, format Format, rows []T) error {
	table := NewWriter[T](w, format)
	commit, err := table.Prepare(rows)
	if err != nil {
		return err
	}
	if err := commit(); err != nil {
		return err
	}
	return table.Close()
}
