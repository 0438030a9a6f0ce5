package storm

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

func endsWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} }

// runnableTime is how long a process and its descendants have run or waited for a processor.
// Waiting counts, so that a server on a busy machine is not taken for an idle one.
func runnableTime(pid int) time.Duration {
	// A process that has gone reads as zero.
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", pid))
	var running, waiting time.Duration
	_, _ = fmt.Sscan(string(stat), &running, &waiting)

	total := running + waiting
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
	for field := range strings.FieldsSeq(string(children)) {
		child, _ := strconv.Atoi(field)
		total += runnableTime(child)
	}
	return total
}
