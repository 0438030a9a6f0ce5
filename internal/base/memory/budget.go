// Package memory keeps a process within a budget.
//
// Garbage is collected sooner as the budget comes near, and the caches share a part of it. If what is really
// in use still outgrows it, a Guard empties the caches, has jobs take turns or use fewer threads, or stops one.
package memory

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"halvard.example/rollcall/internal/base/memo"
)

// Budget returns the bytes that this process may use, tells the garbage collector, and gives the caches a quarter
// at most. The budget is GOMEMLIMIT if it is set, and otherwise three quarters of the machine or container.
func Budget() int64 {
	budget := debug.SetMemoryLimit(-1)
	if budget == math.MaxInt64 {
		budget = Available() / 4 * 3
		debug.SetMemoryLimit(budget)
	}
	memo.Shared.Resize(min(budget/4, memo.MostShared))
	memo.Spare.Resize(max(budget/4-memo.MostShared, 0))
	return budget
}

// Settle leaves the process with about so many bytes, if garbage, the caches and what drop lets go of are the rest.
func Settle(bytes int64, drop func()) {
	over := func() bool {
		return measure("/memory/classes/total:bytes")-measure("/memory/classes/heap/released:bytes") > bytes
	}
	if over() {
		debug.FreeOSMemory()
	}
	if over() {
		drop()
		memo.Shared.Empty()
		debug.FreeOSMemory()
	}
}

// Process returns the guard that all the nodes of this process share.
func Process() *Guard {
	others.hasNodes.Store(true)
	return process()
}

var process = sync.OnceValue(func() *Guard { return NewGuard(Budget()) })

// Available is the least of the limits that the system tells of. Only Linux tells of the first two.
func Available() int64 {
	least := containerLimit("/sys/fs/cgroup", readText("/proc/self/cgroup"))
	var kilobytes int64
	if _, err := fmt.Sscanf(readText("/proc/meminfo"), "MemTotal: %d kB", &kilobytes); err == nil {
		least = min(least, kilobytes<<10)
	}
	var addresses syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_AS, &addresses) == nil {
		least = min(least, int64(addresses.Cur/2)) // The runtime reserves many more addresses than it uses.
	}
	return least
}

// containerLimit returns the least limit of a process's control groups and of those above them.
func containerLimit(root, groups string) int64 {
	least := int64(math.MaxInt64)
	for line := range strings.Lines(groups) {
		_, group, _ := strings.Cut(strings.TrimSpace(line), ":/")
		for dir := "/" + group; ; dir = filepath.Dir(dir) {
			// Above memory.high a process is throttled, and above the others it is killed.
			files := []string{dir + "/memory.high", dir + "/memory.max", "memory" + dir + "/memory.limit_in_bytes"}
			for _, file := range files {
				if limit, err := strconv.ParseInt(readText(filepath.Join(root, file)), 10, 64); err == nil {
					least = min(least, limit)
				}
			}
			if dir == "/" {
				break
			}
		}
	}
	return least
}

// readText takes a file that cannot be read for an empty one.
func readText(path string) string {
	data, _ := os.ReadFile(path)
	return strings.TrimSpace(string(data))
}
