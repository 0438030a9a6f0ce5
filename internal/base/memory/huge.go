package memory

import (
	"runtime"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// Threads that fill gigabytes in step keep waiting for whichever of them meets the most page faults. Many systems give
// huge pages only to those who ask, and Go does not ask. But a range of the heap keeps that wish after its value has
// been collected, and takes no memory until it is written. See journal/one-pass.md.

// asked counts the bytes for which the process has done so.
var asked struct {
	sync.Mutex
	bytes int64
}

// Expect says that the heap may soon grow to so many bytes. If the budget has ample room for them, they get huge pages.
func Expect(bytes int64) {
	// A piece that has been used before is cleared whole, so none is large.
	const piece, least, adviseHugePages = 32 << 20, 256 << 20, 14
	asked.Lock()
	defer asked.Unlock()
	bytes = min(bytes, Budget()/2-allocated())
	if bytes < max(least, 2*asked.bytes) ||
		!strings.Contains(readText("/sys/kernel/mm/transparent_hugepage/enabled"), "[madvise]") {
		return
	}
	pieces := make([][]byte, bytes/piece)
	for i := range pieces {
		pieces[i] = make([]byte, piece)
		_ = unix.Madvise(pieces[i], adviseHugePages) // Small pages are only slower.
	}
	clear(pieces)
	asked.bytes = bytes
	runtime.GC()
}
