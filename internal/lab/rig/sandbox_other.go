//go:build !linux

package rig

import (
	"context"
	"os/exec"

	"halvard.example/rollcall/internal/fault"
)

func sandboxCommand(context.Context) (*exec.Cmd, error) {
	return nil, fault.BadInputf("real resolvers run only in Linux network namespaces").WithFix("run the lab on Debian")
}
