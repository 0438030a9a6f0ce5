package cli

import (
	"context"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/importer/host"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

func (a *app) importStateCommand() *cobra.Command {
	var observed string
	var fleets, root []string
	var upstreams map[string]string
	read := func(arguments []string, options importer.InventoryOptions) (_ *importer.Inventory, err error) {
		options.Now, options.Upstreams = time.Now(), upstreams
		if observed != "" {
			options.Observed, err = input.ParseDate(observed)
			if err != nil {
				return nil, fault.BadInputf("--observed: %w", err)
			}
		}
		options.Root, err = host.RootNamed(root)
		if err != nil {
			return nil, err
		}
		var hosts []importer.Host
		for _, fleet := range fleets {
			more, err := importer.HostsIn(fleet)
			if err != nil {
				return nil, err
			}
			hosts = append(hosts, more...)
		}
		for _, argument := range arguments {
			hosts = append(hosts, importer.HostNamed(argument))
		}
		if len(hosts) == 0 {
			return nil, fault.BadInputf("there is nothing to import").
				WithFix("name a host's file or folder, or use --hosts")
		}
		return importer.ReadHosts(hosts, options)
	}
	cmd := a.inventoryCommandWithTable(read, &cobra.Command{
		Use:   "state [ID=]PATH...",
		Short: "Turn resolvers' configurations and anchor files into an inventory",
		Long: `Turn each host's folder, or single file, into a row of an inventory.

  Unbound            unbound.conf, root.key
  BIND               named.conf, managed-keys.bind, the output of rndc managed-keys status
  Knot Resolver      kresd.conf, config.yaml, root.keys
  PowerDNS Recursor  recursor.conf, recursor.yml, recursor.lua
  dnsmasq            dnsmasq.conf, trust-anchors.conf
  systemd-resolved   resolved.conf, *.positive

In a folder, files are known by these names. A resolver that forwards to another on the
same host gets a row of its own.

Nothing is executed, and nothing outside a host's folder is read. If something that could change
a verdict is missing or computed, such as the state or a forwarder, the row is opaque and a note says why.

A row's id is its folder's name, or its file's unless that is one of these.`,
		Example: `  rollcall import state --hosts hosts --plan plan.yaml --owners owners.csv --output hosts.csv
  rollcall import state ns1=named.conf --observed 2027-04-01 --set owner=Campus --set users=4000`,
	})
	cmd.Flags().StringArrayVar(&fleets, "hosts", nil,
		"take each folder or file in this `DIR` as one host; may be repeated")
	cmd.Flags().StringVar(&observed, "observed", "",
		"the `DATE` on which the files were copied (default their own timers, or the plan's start)")
	cmd.Flags().StringArrayVar(&root, "root", nil,
		"name a private root's servers by their `HINTS` file, or one by its address; may be repeated")
	cmd.Flags().Var(pairsFlag(&upstreams), "upstream",
		"name a forwarder in another inventory as `ADDRESS=ID`, or vouch for it as ADDRESS=sound; may be repeated")
	return cmd
}

func (a *app) importSignalsCommand() *cobra.Command {
	return a.inventoryCommandWithTable(importer.ReadSignals, &cobra.Command{
		Use:   "signals FILE...",
		Short: "Turn RFC 8145 key-tag signals into an inventory",
		Long: `Turn logs of RFC 8145 key-tag signals into one row for each source. A line is

  2027-08-10 192.0.2.1 19036,20326 2     date, source, key tags, and an optional count

A signal does not show whether a resolver is learning the new key or is stuck, so it gets a verdict
only where both would agree. A row has the keys of each day on which its source signalled.`,
		Example: `  rollcall import signals 2027-08-*.dat --plan plan.yaml --output signals.csv`,
		Args:    cobra.MinimumNArgs(1),
	})
}

// inventoryCommandWithTable is inventoryCommand for one whose --owners gives fields by id.
func (a *app) inventoryCommandWithTable(
	read func([]string, importer.InventoryOptions) (*importer.Inventory, error), cmd *cobra.Command,
) *cobra.Command {
	table := cmd.Flags().String("owners", "", "take each id's owner, users and other fields from this `TABLE`")
	both := func(_ context.Context, paths []string, o importer.InventoryOptions) (_ *importer.Inventory, err error) {
		if *table != "" {
			o.Table, err = population.ReadTable(*table)
			if err != nil {
				return nil, err
			}
		}
		return read(paths, o)
	}
	return a.inventoryCommand(both, cmd)
}

type inventoryReader func(context.Context, []string, importer.InventoryOptions) (*importer.Inventory, error)

// inventoryCommand completes a command that makes an inventory.
func (a *app) inventoryCommand(read inventoryReader, cmd *cobra.Command) *cobra.Command {
	var options importer.InventoryOptions
	var planPath, output string
	var fields []string
	cmd.RunE = func(cmd *cobra.Command, paths []string) (err error) {
		if output != "" && !strings.EqualFold(filepath.Ext(output), ".csv") {
			return fault.BadInputf("--output: the inventory is written as CSV").WithFix("end the name with .csv")
		}
		options.Fields, err = fieldSettings(fields)
		if err != nil {
			return err
		}
		if planPath != "" {
			options.Plan, err = plan.Read(planPath)
			if err != nil {
				return err
			}
		}
		inventory, err := read(cmd.Context(), paths, options)
		if err != nil {
			return err
		}
		wrote := "Wrote " + display.Plural(len(inventory.Rows), "resolver") + " to "
		return a.printImported(imported{inventory, inventory.CSV(), inventory.Notes, wrote}, output)
	}
	cmd.Flags().StringVar(&planPath, "plan", "", "name keys as this `PLAN` does")
	addKeyFlag(cmd, &options.Tags)
	cmd.Flags().StringArrayVar(&fields, "set", nil, "give every row a field, as `FIELD=VALUE`; may be repeated")
	cmd.Flags().StringVarP(&output, "output", "o", "", "write a new `FILE` instead of standard output")
	writesFiles(cmd, "output")
	return cmd
}

func fieldSettings(settings []string) (map[string]string, error) {
	fields := map[string]string{}
	for _, setting := range settings {
		if !strings.Contains(setting, "=") {
			return nil, fault.BadInputf("--set: %s has no value", input.Quote(setting)).
				WithFix("write it like --set owner=Campus")
		}
		if err := addPair(fields, setting); err != nil {
			return nil, fault.BadInputf("--set: %w", err).WithFix("give each field once, and a list as one value")
		}
	}
	return fields, nil
}

func addKeyFlag(cmd *cobra.Command, tags *map[string]string) {
	cmd.Flags().Var(pairsFlag(tags), "key", "name a key by its tag, as `TAG=NAME`; may be repeated")
}
