package up

import "syscall"

// dieWithParent has the kernel end a node when `up` ends, even by SIGKILL and
// even if the node is paused.
func dieWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
