package memory

import (
	"strings"
	"testing"
)

func TestExpectedBytesMayGetHugePagesAndTakeNoMemoryYet(t *testing.T) {
	const bytes = 256 << 20
	if !strings.Contains(readText("/sys/kernel/mm/transparent_hugepage/enabled"), "[madvise]") || Budget() < 4*bytes {
		t.Skip("this system needs no such wish, or has no room for it")
	}
	before := liveHeap(true)
	Expect(bytes)
	if grown := liveHeap(false) - before; grown > bytes/8 {
		t.Errorf("%d more bytes are in use", grown)
	}
	if !strings.Contains(readText("/proc/self/smaps"), " hg") {
		t.Error("no range of the process wishes for huge pages")
	}
}
