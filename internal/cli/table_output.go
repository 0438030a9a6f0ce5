package cli

import (
	"cmp"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/study/export"
)

// tableOutput says where a command's full list goes, and in which format.
type tableOutput struct {
	format export.Format
	file   string
}

func (o *tableOutput) addFlags(cmd *cobra.Command) {
	cmd.Flags().Var(parsed(&o.format, export.ParseFormat), "format",
		"write the full list in this `FORMAT`: csv, jsonl, json or parquet")
	cmd.Flags().StringVarP(&o.file, "output", "o", "",
		"write the full list to this `FILE`, whose ending gives the format")
	writesFiles(cmd, "output")
	offer(cmd, "format", export.Formats)
}

// wanted reports whether the operator asked for the list.
func (o tableOutput) wanted() bool { return o.format != "" || o.file != "" }

// replacesView reports whether the list takes up standard output.
func (o tableOutput) replacesView() bool { return o.format != "" && o.file == "" }

// writeTable calls write with the destination and format that the flags name.
func (a *app) writeTable(out tableOutput, write func(io.Writer, export.Format) error) error {
	if out.file != "" {
		byEnding, _ := export.ParseFormat(strings.TrimPrefix(filepath.Ext(out.file), ".")) // Any other ending gets CSV.
		return a.writeFile(out.file, func(w io.Writer) error {
			return write(w, cmp.Or(out.format, byEnding, export.CSV))
		})
	}
	format := cmp.Or(out.format, export.CSV)
	if a.json && out.format == "" {
		format = export.JSON
	}
	stdout := resultWriter{a}
	switch {
	case !isTerminal(a.stdout):
		return write(stdout, format)
	case format == export.Parquet:
		return fault.BadInputf("Parquet is not for terminals").WithFix("name a file with --output")
	}
	return write(safeWriter{stdout}, format)
}

// printWithRows writes the rows if the operator asked for the list, and prints the result unless they replace it.
func printWithRows[T export.Row](a *app, out tableOutput, rows func() []T, document any, view func(*screen)) error {
	if out.wanted() {
		err := a.writeTable(out, func(w io.Writer, format export.Format) error {
			return export.WriteAll(w, format, rows())
		})
		if err != nil || out.replacesView() {
			return err
		}
	}
	return a.print(document, view)
}

// A resultWriter notes when the result has begun. Until then, an error can be printed in its place.
type resultWriter struct{ app *app }

func (r resultWriter) Write(data []byte) (int, error) {
	if len(data) > 0 {
		r.app.printed.Store(true)
	}
	return r.app.stdout.Write(data)
}

// A prefixWriter holds its prefix back until something follows.
type prefixWriter struct {
	io.Writer
	prefix []byte
}

func (p *prefixWriter) Write(data []byte) (int, error) {
	if len(data) > 0 && p.prefix != nil {
		if _, err := p.Writer.Write(p.prefix); err != nil {
			return 0, err
		}
		p.prefix = nil
	}
	return p.Writer.Write(data)
}

// A safeWriter passes whole lines of an export on to a terminal.
type safeWriter struct{ terminal io.Writer }

func (s safeWriter) Write(lines []byte) (int, error) {
	_, err := io.WriteString(s.terminal, display.SafeLines(string(lines)))
	return len(lines), err
}
