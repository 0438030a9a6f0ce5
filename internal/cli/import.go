package cli

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/fault"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/input"
	"halvard.example/rollcall/internal/plan"
)

func (a *app) importCommand() *cobra.Command {
	var base, at, output string
	cmd := &cobra.Command{
		Use:   "import FILE...",
		Short: "Turn keys, ceremony responses and resolvers' files into plans and inventories",
		Long: `Turn your own files into a plan's text. The kind of file is recognised by itself.

  DNSKEY or DS records, root-anchors.xml   become the keys section of a plan
  signed key responses (SKR)               become a whole plan, once their signatures verify

A private key is refused. The subcommands make inventories of resolvers.`,
		Example: `  rollcall import root-anchors.xml
  rollcall import skr-2027-q1.xml skr-2027-q2.xml --output plan.yaml`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			options, err := planOptions(base, at)
			if err != nil {
				return err
			}
			text, err := importer.ReadPlanText(paths, options)
			if err != nil {
				return err
			}
			return a.printPlanText(text, output)
		},
	}
	cmd.AddCommand(a.importStateCommand(), a.importSignalsCommand())
	cmd.Flags().StringVar(&base, "plan", "", "take the names of keys, and a ceremony's sites and limits, from this `PLAN`")
	cmd.Flags().StringVar(&at, "at", "", "keep the trust anchors that are valid at this `DATE` (default now)")
	cmd.Flags().StringVarP(&output, "output", "o", "", "write a new `FILE` instead of standard output")
	return cmd
}

func planOptions(base, at string) (options importer.PlanOptions, err error) {
	options.At = time.Now()
	if at != "" {
		if options.At, err = input.ParseDate(at); err != nil {
			return options, fault.BadInputf("--at: %w", err)
		}
	}
	if base != "" {
		options.Base, err = plan.Read(base)
	}
	return options, err
}

func (a *app) printPlanText(text *importer.PlanText, output string) error {
	for _, note := range text.Notes {
		a.notef("%s", note)
	}
	if output != "" {
		if err := createFile(output, []byte(text.YAML)); err != nil {
			return err
		}
		return a.print(text, func(s *screen) { s.line("Wrote ", output) })
	}
	if a.json {
		return a.printJSON(text)
	}
	_, err := io.WriteString(a.stdout, text.YAML)
	return err
}

// createFile writes a file that people will edit, so it never replaces one.
func createFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644) //nolint:gosec // Plans are public.
	if errors.Is(err, fs.ErrExist) {
		return alreadyExists(path)
	}
	if err != nil {
		return fault.BadInputf("%w", err).WithFix("check that the folder exists and can be written")
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func alreadyExists(path string) error {
	return fault.BadInputf("the file already exists, and is left as it is").At(path, 0).WithFix("move it away, or write somewhere else")
}
