package cli

import (
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/plan"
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
			return a.printImported(imported{text, []byte(text.YAML), text.Notes, "Wrote "}, output)
		},
	}
	cmd.AddCommand(a.importStateCommand(), a.importSignalsCommand(), a.importTrafficCommand())
	cmd.Flags().StringVar(&base, "plan", "",
		"take the names of keys, and a ceremony's sites and limits, from this `PLAN`")
	cmd.Flags().StringVar(&at, "at", "", "keep the trust anchors that are valid at this `DATE` (default now)")
	cmd.Flags().StringVarP(&output, "output", "o", "", "write a new `FILE` instead of standard output")
	writesFiles(cmd, "output")
	return cmd
}

func planOptions(base, at string) (options importer.PlanOptions, err error) {
	options.At = time.Now()
	if at != "" {
		options.At, err = input.ParseDate(at)
		if err != nil {
			return options, fault.BadInputf("--at: %w", err)
		}
	}
	if base != "" {
		options.Base, err = plan.Read(base)
	}
	return options, err
}

// An imported is the result of an import.
type imported struct {
	// document is printed under --json, and file is what the operator keeps.
	document any
	file     []byte
	notes    []string
	// wrote says what the file holds, up to its name.
	wrote string
}

// printImported writes the file to output or, if that is empty, to standard output.
func (a *app) printImported(result imported, output string) error {
	for _, note := range result.notes {
		a.notef("%s", display.Safe(note))
	}
	if output != "" {
		if err := a.writeBytes(output, result.file); err != nil {
			return err
		}
		return a.print(result.document, func(s *screen) { s.line(result.wrote, output) })
	}
	if a.json {
		return a.printJSON(result.document)
	}
	_, err := a.stdout.Write(result.file)
	return err
}
