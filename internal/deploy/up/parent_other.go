//go:build !linux

package up

import "syscall"

// dieWithParent has no equivalent here: nodes outlive an `up` that gets SIGKILL.
func dieWithParent() *syscall.SysProcAttr { return nil }
