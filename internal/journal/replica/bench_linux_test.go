package replica_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica"
)

// BenchmarkStartWithNothingCached also reports how long it takes to read the same file of 300 MB in order.
func BenchmarkStartWithNothingCached(b *testing.B) {
	c := startCluster(b, "bench", 1)
	check(b, c.members[0].node().PutBlobs(b.Context(), randomBlobs(3000, 100_000)))
	var inOrder time.Duration
	for b.Loop() {
		b.StopTimer()
		c.stop(0)
		file := must.Have(os.Open(filepath.Join(c.members[0].dir, replica.FileName)))
		forget := func() { check(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)) }
		forget()
		began := time.Now()
		must.Have(io.Copy(io.Discard, file))
		inOrder += time.Since(began)
		forget()
		check(b, file.Close())
		b.StartTimer()
		c.start(0)
	}
	b.ReportMetric(float64(inOrder)/float64(b.N), "in-order-ns/op")
}
