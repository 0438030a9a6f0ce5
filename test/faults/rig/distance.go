//go:build linux

package rig

import (
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Distance puts each replica in a region of its own. The coordinators, the workers and operator-a are in the first,
// and each other operator in one of the next.
type Distance struct {
	RoundTrip time.Duration
	// Loss is the share of packets that are lost between regions.
	Loss float64
}

func regionOf(name string) string {
	if region, ok := strings.CutPrefix(name, "replica-"); ok {
		return region
	}
	return string(rune('1' + max(slices.Index(operatorNames, name), 0)))
}

// between returns the round trip. The monitor is everywhere.
func (d Distance) between(a, b string) time.Duration {
	if regionOf(a) == regionOf(b) || a == "viewer" || b == "viewer" {
		return 0
	}
	return d.RoundTrip
}

// retransmission is what lost packets add to so many bytes. Each waits for TCP's timer, which doubles.
func (d Distance) retransmission(bytes int) (wait time.Duration) {
	const packetBytes, leastTimer = 1400, 200 * time.Millisecond
	for range 1 + bytes/packetBytes {
		var own time.Duration
		for timer := d.RoundTrip + leastTimer; rand.Float64() < d.Loss; timer *= 2 {
			own += timer
		}
		wait = max(wait, own)
	}
	return wait
}

// delay returns what src gives, in the same pieces and order, but each as late as its way makes it.
func (d Distance) delay(from, to string, src io.Reader) (late io.Reader, stop func()) {
	trip := d.between(from, to)
	if trip == 0 {
		return src, func() {}
	}
	type piece struct {
		data []byte
		due  time.Time
	}
	underWay := make(chan piece, 1024)
	go func() {
		defer close(underWay)
		for buffer := make([]byte, 32<<10); ; {
			n, err := src.Read(buffer)
			if n > 0 {
				underWay <- piece{slices.Clone(buffer[:n]), time.Now().Add(trip/2 + d.retransmission(n))}
			}
			if err != nil {
				return
			}
		}
	}()
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		for p := range underWay {
			time.Sleep(time.Until(p.due))
			_, _ = writer.Write(p.data) // Once nobody reads, the rest is lost.
		}
	}()
	return reader, func() { _ = reader.Close() }
}

// SlowSyncs restarts it under strace, which holds each sync up for so long.
func (r Replica) SlowSyncs(by time.Duration) {
	r.restart(func(n *node) {
		n.command = append([]string{
			"strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync",
			"-e", "inject=fsync,fdatasync:delay_enter=" + strconv.FormatInt(by.Microseconds(), 10),
		}, n.command...)
	})
}
