package cli

import (
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/plan"
)

func (a *app) importStateCommand() *cobra.Command {
	return a.inventoryCommand(importer.ReadStates, &cobra.Command{
		Use:   "state [ID=]FILE...",
		Short: "Turn resolvers' anchor files into an inventory",
		Long: `Turn each resolver's anchor file into a row of an inventory, with its hold-down timers.

  Unbound   root.key
  BIND      managed-keys.bind, bind.keys, or a named.conf with trust anchors
  Knot      root.keys
  dnsmasq   trust-anchors.conf

A row's id is its file's name or, if the file has one of these names, its folder's.`,
		Example: `  rollcall import state hosts/*/root.key --plan plan.yaml --output hosts.csv
  rollcall import state ns1=managed-keys.bind --key 20326=K1 --set owner=Campus --set users=4000`,
	})
}

func (a *app) importSignalsCommand() *cobra.Command {
	return a.inventoryCommand(importer.ReadSignals, &cobra.Command{
		Use:   "signals FILE...",
		Short: "Turn RFC 8145 key-tag signals into an inventory",
		Long: `Turn logs of RFC 8145 key-tag signals into one row for each source. A line is

  2027-08-10 192.0.2.1 19036,20326 2     date, source, key tags, and an optional count

A signal does not show whether a resolver is learning the new key or is stuck, so each row is opaque, with a candidate for either.`,
		Example: `  rollcall import signals 2027-08-*.dat --plan plan.yaml --output signals.csv`,
	})
}

type inventoryReader func([]string, importer.InventoryOptions) (*importer.Inventory, error)

// inventoryCommand completes a command that makes an inventory.
func (a *app) inventoryCommand(read inventoryReader, cmd *cobra.Command) *cobra.Command {
	var options importer.InventoryOptions
	var planPath, output string
	var fields []string
	cmd.Args = cobra.MinimumNArgs(1)
	cmd.RunE = func(_ *cobra.Command, paths []string) (err error) {
		if output != "" && !strings.EqualFold(filepath.Ext(output), ".csv") {
			return fault.BadInputf("--output: the inventory is written as CSV").WithFix("end the name with .csv")
		}
		if options.Fields, err = fieldSettings(fields); err != nil {
			return err
		}
		if planPath != "" {
			if options.Plan, err = plan.Read(planPath); err != nil {
				return err
			}
		}
		inventory, err := read(paths, options)
		if err != nil {
			return err
		}
		wrote := "Wrote " + display.Plural(len(inventory.Rows), "resolver") + " to "
		return a.printImported(imported{inventory, inventory.CSV(), inventory.Notes, wrote}, output)
	}
	cmd.Flags().StringVar(&planPath, "plan", "", "name keys as this `PLAN` does, and leave out those that it does not have")
	cmd.Flags().StringToStringVar(&options.Names, "key", nil, "name a key by its tag, as `TAG=NAME`; may be repeated")
	cmd.Flags().StringArrayVar(&fields, "set", nil, "give every row a field, as `FIELD=VALUE`; may be repeated")
	cmd.Flags().StringVarP(&output, "output", "o", "", "write a new `FILE` instead of standard output")
	writesFiles(cmd, "output")
	return cmd
}

func fieldSettings(settings []string) (map[string]string, error) {
	fields := map[string]string{}
	for _, setting := range settings {
		name, value, ok := strings.Cut(setting, "=")
		if !ok {
			return nil, fault.BadInputf("--set: %s has no value", input.Quote(setting)).
				WithFix("write it like --set owner=Campus")
		}
		fields[name] = value
	}
	return fields, nil
}
