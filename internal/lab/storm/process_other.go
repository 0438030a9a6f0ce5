//go:build !linux

package storm

import (
	"syscall"
	"time"
)

func endsWithParent() *syscall.SysProcAttr { return nil }

// runnableTime is unknown here, so every capacity is reported as a lower bound.
func runnableTime(int) time.Duration { return 0 }
