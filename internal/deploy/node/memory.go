package node

import (
	"fmt"
	"os"
	"runtime/debug"
)

// limitMemory has garbage collected sooner once the process fills most of its machine. Left alone,
// the heap grows to twice what is in use, and a worker whose shards fit could still be killed.
func limitMemory() {
	info, _ := os.ReadFile("/proc/meminfo") // Only Linux tells.
	var kilobytes int64
	if _, err := fmt.Sscanf(string(info), "MemTotal: %d kB", &kilobytes); err == nil && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(kilobytes << 10 / 5 * 4)
	}
}
