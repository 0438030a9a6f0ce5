package worker

import (
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"strconv"
	"syscall"
	"time"
)

var ballast []byte

func probe() int {
	best := time.Hour
	a := make([]uint32, 1<<14)
	for range 9 {
		x := uint32(1)
		for i := range a {
			x = x*1664525 + 1013904223
			a[i] = x
		}
		t := time.Now()
		slices.Sort(a)
		best = min(best, time.Since(t))
	}
	if n, _ := strconv.Atoi(os.Getenv("BALLAST")); n > 0 {
		ballast = make([]byte, n<<20)
	}
	if n, _ := strconv.Atoi(os.Getenv("PREFAULT")); n > 0 {
		b := make([]byte, n<<20)
		for i := 0; i < len(b); i += 4096 {
			b[i] = 1
		}
		b = nil
		runtime.GC()
	}
	return int(best)
}

var laps = os.Getenv("LAPS") != ""

func gauges() (g [4]int64) {
	var u syscall.Rusage
	syscall.Getrusage(0, &u)
	s := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(s)
	return [4]int64{time.Now().UnixMicro(), (u.Utime.Nano() + u.Stime.Nano()) / 1000, u.Minflt, int64(s[0].Value.Uint64())}
}
