package cli

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"time"

	"github.com/miekg/dns"
	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/lab/device"
	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/plan"
)

type deviceFlags struct {
	device.Options
	listen, address, restart, setClock, output string
	ntpPort                                    uint16
	anchor                                     bool
}

func (a *app) labDeviceCommand(lab *labFlags) *cobra.Command {
	var f deviceFlags
	cmd := &cobra.Command{
		Use:   "device PLAN",
		Short: "Take a closed device through a plan, and describe it",
		Long: `Acts as the root for a device, and moves its clock through a trial rollover and then the plan.
It finds whether the device learns a key, keeps it over a restart and has TCP, and writes a population.

First give the device the anchor that --anchor prints, and --listen as its only root server or forwarder.
It gets the time from --set-clock, or else by SNTP from the same address. Reset it afterwards.
An inconclusive trial writes an opaque resolver, and exits 3.`,
		Example: `  rollcall lab device plan.yaml --anchor
  rollcall lab device plan.yaml --listen 192.0.2.10:53 --device 192.0.2.20:53 --output box.yaml`,
		Args: arguments("PLAN"),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := plan.Read(args[0])
			if err != nil {
				return err
			}
			f.Keyring, err = lab.keyring()
			switch {
			case err != nil:
				return err
			case f.anchor:
				return a.printDeviceAnchors(p, &f)
			}
			return a.tryDevice(cmd.Context(), p, &f)
		},
	}
	flags := cmd.Flags()
	flags.BoolVar(&f.anchor, "anchor", false, "only print the throwaway anchor that the device must begin with")
	flags.StringVar(&f.listen, "listen", "", "serve the root on this `ADDRESS:PORT`")
	flags.StringVar(&f.address, "device", "", "ask the device at this `ADDRESS:PORT`")
	flags.StringVar(&f.restart, "restart", "", "restart the device with this shell `COMMAND`")
	flags.StringVar(&f.setClock, "set-clock", "",
		"set its clock with this shell `COMMAND`, which gets $ROLLCALL_TIME and $ROLLCALL_UNIX")
	flags.Uint16Var(&f.ntpPort, "ntp-port", 123, "without --set-clock, serve the time on this `PORT`")
	flags.DurationVar(&f.Wait, "wait", 90*time.Second,
		"how long the device may take to come up, or to ask for the time")
	flags.DurationVar(&f.Pause, "pause", 200*time.Millisecond, "how long it must be quiet before its clock moves on")
	flags.StringVar(&f.output, "output", "", "write the population to this `FILE`")
	writesFiles(cmd, "output")
	cmd.MarkFlagsRequiredTogether("listen", "device", "output")
	cmd.MarkFlagsOneRequired("anchor", "device")
	cmd.MarkFlagsMutuallyExclusive("anchor", "device")
	cmd.MarkFlagsMutuallyExclusive("set-clock", "ntp-port")
	return cmd
}

func (a *app) printDeviceAnchors(p *plan.Plan, f *deviceFlags) error {
	records, err := device.Anchors(p, f.Keyring)
	if err != nil {
		return err
	}
	var anchors []map[string]string
	for _, record := range records {
		anchors = append(anchors, map[string]string{"ds": oneLine(record.ToDS(dns.SHA256)), "dnskey": oneLine(record)})
	}
	return a.print(map[string]any{"anchors": anchors}, func(s *screen) {
		for _, anchor := range anchors {
			s.line(anchor["ds"])
			s.line(anchor["dnskey"])
		}
	})
}

// complete fills in the options that are given as text.
func (f *deviceFlags) complete() (err error) {
	f.Listen, err = parseServedAddress(f.listen)
	if err != nil {
		return err
	}
	f.Device, err = netip.ParseAddrPort(f.address)
	switch {
	case err != nil || f.Device == f.Listen || f.Device.Addr().IsUnspecified():
		return fault.BadInputf("%s cannot be the device", input.Quote(f.address)).
			WithFix("name the address and port at which it answers its clients, such as 192.0.2.20:53")
	case f.Listen.Port() == 0 || f.Device.Port() == 0:
		return fault.BadInputf("port 0 cannot be reached").WithFix("give --listen and --device a port, such as 53")
	case f.Wait <= 0 || f.Pause <= 0:
		return fault.BadInputf("--wait and --pause must be more than zero").WithFix("give a duration, such as 2s")
	}
	return nil
}

func (a *app) tryDevice(ctx context.Context, p *plan.Plan, f *deviceFlags) error {
	if err := f.complete(); err != nil {
		return err
	}
	f.Notef = a.notef
	if f.restart != "" {
		f.Restart = func(ctx context.Context) error { return operate(ctx, "--restart", f.restart) }
	}
	f.SetClock = func(ctx context.Context, to time.Time) error {
		return operate(ctx, "--set-clock", f.setClock,
			"ROLLCALL_TIME="+to.Format(time.RFC3339), fmt.Sprint("ROLLCALL_UNIX=", to.Unix()))
	}
	if f.setClock == "" {
		server, err := device.ServeTime(netip.AddrPortFrom(f.Listen.Addr(), f.ntpPort), f.Options)
		if err != nil {
			return err
		}
		defer server.Close()
		f.SetClock = server.SetClock
	}
	a.allow(tidyGrace)
	result, err := device.Try(ctx, p, f.Options)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fault.Unavailablef("the trial had not ended, so reset the device before another")
	}
	if err != nil {
		return err
	}
	if err := a.writeBytes(f.output, result.Population()); err != nil {
		return err
	}
	if err := a.print(result, func(s *screen) { f.draw(s, result) }); err != nil || result.Inconclusive == "" {
		return err
	}
	return fault.Refusedf("the trial is inconclusive")
}

// operate runs one of the operator's commands. That may leave a daemon behind, which must not keep a pipe of ours open.
func operate(ctx context.Context, flag, line string, environment ...string) error {
	said, err := os.CreateTemp("", "rollcall-lab")
	if err != nil {
		return err
	}
	defer func() { _ = errors.Join(said.Close(), os.Remove(said.Name())) }()
	command := exec.CommandContext(ctx, "/bin/sh", "-c", line)
	command.Env = append(os.Environ(), environment...)
	command.Stdout, command.Stderr = said, said
	if err := command.Run(); err != nil && ctx.Err() == nil {
		text, _ := os.ReadFile(said.Name()) // The failure is what matters.
		return fault.BadInputf("the command of %s failed (%w): %.300q", flag, err, text).
			WithFix("try it by hand, reset the device, and begin again")
	}
	return ctx.Err()
}

func (f *deviceFlags) draw(s *screen, r *device.Result) {
	s.heading("The device at " + f.Device.String())
	facts := [][]any{{"rejects a forged key set", string(r.Enforces)}, {"learns a new key", string(r.Learns)}}
	if r.Learns == device.Yes {
		facts = append(facts, []any{"keeps it over a restart", string(r.KeepsState)})
	}
	s.table([]string{"it", "found"}, append(facts, []any{"asks again over TCP", string(r.TCP)}))
	if len(r.Phases) > 0 {
		var rows [][]any
		for _, phase := range r.Phases {
			row := []any{phase.Step, good("validates"), ""}
			if phase.Status != rig.Secure {
				row = []any{phase.Step, bad(fmt.Sprintf("fails (%s)", phase.Status)), display.Time(phase.FirstFailure)}
			}
			rows = append(rows, row)
		}
		s.heading("In the plan, without restarts")
		s.table([]string{"phase", "it", "from"}, rows)
	}
	s.line()
	switch {
	case r.Inconclusive != "":
		s.textf("Inconclusive. %s", r.Inconclusive)
	case f.Restart == nil && r.Learns == device.No:
		s.textf("Probes that go by its uptime would look the same. Give --restart to tell those from fixed anchors.")
	case f.Restart == nil:
		s.textf("Give --restart to find whether it keeps its state.")
	}
	s.textf("Wrote %s.", f.output)
}
