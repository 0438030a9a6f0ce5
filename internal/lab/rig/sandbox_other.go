//go:build !linux

package rig

import (
	"context"
	"os/exec"

	"halvard.example/rollcall/internal/base/fault"
)

// sandboxCommand is never reached, because New fails first.
func sandboxCommand(context.Context) *exec.Cmd { return nil }

func processors() ([]int, error) {
	return nil, fault.BadInputf("real resolvers run only in Linux network namespaces").WithFix("run the lab on Debian")
}
