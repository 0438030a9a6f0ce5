package cli

import (
	"context"
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/population/value"
)

func (a *app) importTrafficCommand() *cobra.Command {
	var given captureFlags
	var owners string
	var users int64
	read := func(ctx context.Context, more []string, options importer.InventoryOptions) (*importer.Inventory, error) {
		files, err := traffic.Named(append(given.sites, more...))
		captures := importer.TrafficOptions{Files: files, Ports: given.allPorts(), Users: users}
		if err == nil && owners != "" {
			captures.Owners, err = traffic.ReadOwners(owners)
		}
		if err != nil {
			return nil, err
		}
		return importer.ReadTraffic(ctx, captures, options)
	}
	cmd := a.inventoryCommand(read, &cobra.Command{
		Use:   "traffic --site NAME=FILE... --plan PLAN",
		Short: "Turn captures of the root's traffic into an inventory",
		Long: `Turn captures of the root's traffic into one row for each source: its site, buffer, address family,
keys and refetch period, and whether TCP followed a truncation. Sources that fetch in step become
a fleet, and short-lived addresses are merged by prefix. What traffic cannot show stays open.

A capture is pcap, pcapng or dnstap, and may be compressed. Capture the replies too: only they
show a truncation. FILE may be a folder, or have wildcards.`,
		Example: `  rollcall import traffic --site north=north.pcap.gz --site south=south/ --plan plan.yaml \
    --owners prefixes.csv --users 40000000 --output traffic.csv`,
	})
	given.addTo(cmd)
	cmd.Flags().StringVar(&owners, "owners", "", "take owners from this `FILE` with the columns prefix,owner")
	cmd.Flags().Var(parsed(&users, parseUsers), "users", "share out this `TOTAL` of users by query volume")
	require(cmd, "site", "plan")
	return cmd
}

func parseUsers(text string) (int64, error) {
	users, err := input.ParseInt(text)
	if err == nil && (users < 1 || users > value.MaxUsers) {
		err = errors.New("give a number from 1 to 100 billion")
	}
	return users, err
}

// captureFlags name captures of the root's traffic.
type captureFlags struct {
	sites []string
	ports []uint16
}

func (f *captureFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.sites, "site", nil, "read a site's capture, as `NAME=FILE`; may be repeated")
	f.addPortTo(cmd)
}

func (f *captureFlags) addPortTo(cmd *cobra.Command) {
	cmd.Flags().Var(repeated(&f.ports, parsePort), "port",
		"take this `PORT` for the server's, beside 53; may be repeated")
}

func (f *captureFlags) allPorts() []uint16 { return append([]uint16{capture.Port}, f.ports...) }

func parsePort(text string) (uint16, error) {
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil || port == 0 {
		return 0, errors.New("give a port from 1 to 65535")
	}
	return uint16(port), nil
}
