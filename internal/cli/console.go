package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/console"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
)

func (a *app) consoleCommand() *cobra.Command {
	var cfg console.Config
	var logs []string
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Show the runs in a browser, and try changes there",
		Long: `Serves a console on this machine's loopback until it is stopped, and prints its address. The
address holds a new secret each time. Whoever has it, and can reach this machine's loopback, can
read, make and delete rehearsals as your certificate can. It never writes to a real rollover.`,
		Example: `  rollcall console
  rollcall console --cluster demo/viewer.json --port 8053`,
		Args: arguments(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(logs) > 0 {
				read := func(ctx context.Context) error {
					return a.readSignals(ctx, logs, captureFlags{}, &cfg.Signals)
				}
				if err := a.limited(cmd.Context(), read); err != nil {
					return err
				}
			}
			cfg.Patience = cmp.Or(a.timeout, service.Patience)
			cfg.Release = buildVersion()
			cfg.Ready = a.announceConsole
			return a.serveConsole(cmd.Context(), cfg)
		},
	}
	cmd.Flags().Uint16Var(&cfg.Port, "port", 0, "listen on this `PORT` of 127.0.0.1 (default a free one)")
	cmd.Flags().StringArrayVar(&logs, "signals", nil,
		"compare the key-tag signals in this `FILE` with each run; may be repeated")
	addKeyFlag(cmd, &cfg.Signals.Tags)
	return cmd
}

// serveConsole keeps the embedded nodes up until the console has ended, so that its searches can tidy up.
func (a *app) serveConsole(ctx context.Context, cfg console.Config) error {
	if a.cluster != "" {
		member, err := config.Load(a.cluster)
		if err != nil {
			return err
		}
		cfg.ReadOnly = member.Identity.Role == pki.Viewer
	}
	lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	detach := context.AfterFunc(ctx, cancel)
	return a.connect(lasting, func(nodes context.Context, svc service.Service) error {
		detach()
		serving, stop := context.WithCancel(nodes)
		defer stop()
		defer context.AfterFunc(ctx, stop)()
		if err := console.Serve(serving, svc, cfg); err != nil || ctx.Err() != nil {
			return err
		}
		return context.Cause(nodes) // An embedded node has failed.
	})
}

func (a *app) announceConsole(address string) error {
	return a.print(map[string]any{"url": address}, func(s *screen) {
		s.line(good("The console is ready"), ". Ctrl-C stops it. Open this address, and keep it to yourself:")
		s.line("  ", address)
	})
}

// writeRecord saves a run as one HTML file.
func (a *app) writeRecord(ctx context.Context, svc service.Service, run, path string, brief bool) error {
	write := console.Record
	if brief {
		write = console.Brief
	}
	html, err := write(ctx, svc, run, buildVersion())
	if err != nil {
		return err
	}
	if err := a.writeBytes(path, html); err != nil {
		return err
	}
	a.notef("Wrote %s.", path)
	return nil
}
