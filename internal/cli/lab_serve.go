package cli

import (
	"net/netip"
	"strings"
	"time"

	"github.com/miekg/dns"
	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// servedRoot is what a device needs to know about `lab serve`.
type servedRoot struct {
	Address string `json:"address"`
	// Start is the real time of the plan's first second.
	Start time.Time    `json:"start"`
	Probe string       `json:"probe"`
	Keys  []servedKey  `json:"keys"`
	Steps []servedStep `json:"steps"`
}

type servedKey struct {
	Name string `json:"name"`
	// Anchor is set for a key that signs when the server starts.
	Anchor   bool   `json:"anchor"`
	DS       string `json:"ds"`
	DNSKEY   string `json:"dnskey"`
	Sentinel string `json:"sentinel"`
}

type servedStep struct {
	Step string    `json:"step"`
	At   time.Time `json:"at"`
}

func (a *app) labServeCommand(f *labFlags) *cobra.Command {
	var listen, at string
	cmd := &cobra.Command{
		Use:   "serve PLAN",
		Short: "Serve a plan's root to a device of your own",
		Long: `Serves a plan's root over UDP and TCP, signed with throwaway keys, until it is stopped.
The plan is moved so that the moment given by --at is now, and runs on from there in real time.
The keys stay the same from one start to the next. To find whether a device survives the rollover,
use "rollcall lab device".`,
		Example: `  rollcall lab serve plan.yaml
  rollcall lab serve plan.yaml --listen 192.0.2.10:53 --at switch`,
		Args: arguments("PLAN"),
		RunE: func(cmd *cobra.Command, args []string) error {
			address, err := parseServedAddress(listen)
			if err != nil {
				return err
			}
			timeline, err := timelineFromNow(args[0], at)
			if err != nil {
				return err
			}
			return a.serveRoot(cmd, f, timeline, address)
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:5300", "serve on this `ADDRESS:PORT`")
	cmd.Flags().StringVar(&at, "at", "0s", "begin at this step or `TIME` of the plan")
	return cmd
}

func parseServedAddress(text string) (netip.AddrPort, error) {
	address, err := netip.ParseAddrPort(text)
	if err != nil || address.Addr().IsUnspecified() {
		return address, fault.BadInputf("cannot serve on %s", input.Quote(text)).
			WithFix("name one address and its port, such as 192.0.2.10:53; the root gives out that address as its own")
	}
	return address, nil
}

// timelineFromNow reads a plan and moves it so that one of its steps or times is now.
func timelineFromNow(path, at string) (*keyset.Timeline, error) {
	p, err := plan.Read(path)
	if err != nil {
		return nil, err
	}
	timeline, err := keyset.Build(p)
	if err != nil {
		return nil, err
	}
	moment, err := momentOf(timeline, at)
	timeline.Start = time.Unix(time.Now().Unix()-moment, 0).UTC()
	return timeline, err
}

func momentOf(timeline *keyset.Timeline, text string) (int64, error) {
	for _, phase := range timeline.Phases {
		if phase.Step == text {
			return phase.From, nil
		}
	}
	t, err := input.ParseTime(text)
	if moment := t.After(timeline.Start); err == nil && moment >= 0 && moment < timeline.End {
		return moment, nil
	}
	return 0, fault.BadInputf("%s is not a moment of the plan", input.Quote(text)).
		WithFix("give a step's id, a date within the plan, or a duration below %s", input.FormatDuration(timeline.End))
}

func (a *app) serveRoot(cmd *cobra.Command, f *labFlags, timeline *keyset.Timeline, address netip.AddrPort) error {
	keyring, err := f.keyring()
	if err != nil {
		return err
	}
	z, err := zone.New(timeline, []netip.Addr{address.Addr()}, keyring)
	if err != nil {
		return err
	}
	listener, err := zone.Listen(address)
	if err != nil {
		return err
	}
	defer listener.Close()
	now := func() int64 { return time.Now().Unix() - timeline.Start.Unix() }
	served := describeRoot(z, timeline, listener.Address(), now())
	if err := a.print(served, served.draw); err != nil {
		return err
	}
	return z.Serve(cmd.Context(), listener, now)
}

func describeRoot(z *zone.Zone, timeline *keyset.Timeline, address netip.AddrPort, now int64) servedRoot {
	served := servedRoot{Address: address.String(), Start: timeline.Start, Probe: zone.Probe(0)}
	set := timeline.Sets[timeline.SetAt(now)]
	for i, key := range timeline.Keys {
		record := z.Anchors(1 << i)[0]
		served.Keys = append(served.Keys, servedKey{
			Name: key.Name, Anchor: set.Signers&^set.Revoked&(1<<i) != 0,
			DS: oneLine(record.ToDS(dns.SHA256)), DNSKEY: oneLine(record), Sentinel: zone.Sentinel(record),
		})
	}
	for _, phase := range timeline.Phases {
		served.Steps = append(served.Steps, servedStep{
			phase.Step, timeline.Start.Add(time.Duration(phase.From) * time.Second),
		})
	}
	return served
}

func oneLine(record dns.RR) string { return strings.ReplaceAll(record.String(), "\t", " ") }

func (r servedRoot) draw(s *screen) {
	s.heading("Serving the root on " + r.Address)
	s.textf("Make this the device's only root server or forwarder. It validates if %s resolves with the AD bit.",
		r.Probe)
	s.heading("Trust anchor (throwaway)")
	var keys, steps [][]any
	for _, key := range r.Keys {
		if key.Anchor {
			s.line(key.DS)
			s.line(key.DNSKEY)
		}
		keys = append(keys, []any{key.Name, key.Sentinel})
	}
	s.heading("Keys")
	s.table([]string{"key", "resolves only while the device trusts it (RFC 8509)"}, keys)
	for _, step := range r.Steps {
		steps = append(steps, []any{step.Step, display.Time(step.At)})
	}
	s.heading("Steps")
	s.table([]string{"step", "at"}, steps)
}
