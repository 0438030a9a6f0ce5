package rig

import (
	"context"
	"fmt"
	"net/netip"
)

// A Box is a trial's only resolver as a closed device. The rig serves no root and asks nothing: it runs a command
// beside the resolver, in the same namespaces, and sets the clock or restarts the resolver when that says so.
// The resolver is off until its first restart.
type Box struct {
	Command, Environment []string
	// SlowDisk makes replacing a file take longer than any reply of the root.
	SlowDisk bool
}

const boxOrders, boxDone = "/run/box-orders", "/run/box-done"

// BoxAddresses returns where a Box looks for the root, and where it answers.
func BoxAddresses() (root, box netip.AddrPort) {
	return netip.AddrPortFrom(rootAddress(0), dnsPort), netip.AddrPortFrom(resolverAddress(0), dnsPort)
}

// BoxOrder returns a shell command that has a Box do something, and waits for that: "restart", "clock SECONDS" to let
// time pass until a Unix time, or "date SECONDS" to move only its date, as date(1) would.
func BoxOrder(order string) string {
	return fmt.Sprintf("echo %s >%s; read -r _ <%s", order, boxOrders, boxDone)
}

// RunBox returns the log, with the command's output, once the command has ended.
func (r *Rig) RunBox(ctx context.Context, trial Trial, box Box) (log []byte, err error) {
	trial.Box = &box
	_, log, err = r.Run(ctx, trial)
	return log, err
}
