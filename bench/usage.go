package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"
)

var (
	peakKilobytes = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)
	// The 14th and 15th fields of a process's stat are its user and system time, in hundredths of a second.
	busyHundredths = regexp.MustCompile(`\) (?:\S+ ){11}(\d+) (\d+)`)
	phasesComputed = regexp.MustCompile(`phases_computed\W+(\d+)`)
)

// usage is the sum of what a cluster's nodes have used.
type usage struct {
	kilobytes int64 // of each node at its peak
	busy      time.Duration
}

func (c *cluster) usage(ctx context.Context) (u usage, _ error) {
	nodes, err := c.nodes(ctx)
	for _, node := range nodes {
		u.kilobytes += sumIn(fmt.Sprintf("/proc/%d/status", node.PID), peakKilobytes)
		u.busy += time.Duration(sumIn(fmt.Sprintf("/proc/%d/stat", node.PID), busyHundredths)) * time.Second / 100
	}
	return u, err
}

func (u usage) memory() string { return fmt.Sprintf("%.2f GiB", float64(u.kilobytes)/(1<<20)) }

// computed counts the phases that the coordinators could not reuse, by their logs.
func (c *cluster) computed() (phases int64) {
	logs, _ := filepath.Glob(filepath.Join(c.data, "logs", "coordinator*")) // The pattern is well formed.
	for _, log := range logs {
		phases += sumIn(log, phasesComputed)
	}
	return phases
}

// disk returns the size of a running cluster's files, which come and go while it looks.
func (c *cluster) disk() string {
	var bytes int64
	_ = filepath.Walk(c.data, func(_ string, file fs.FileInfo, err error) error {
		if err == nil {
			bytes += file.Size()
		}
		return nil
	})
	return fmt.Sprintf("%d MiB on disk", bytes>>20)
}

// sumIn adds up the numbers that a pattern captures in a file.
func sumIn(file string, pattern *regexp.Regexp) (sum int64) {
	text, _ := os.ReadFile(file) // A node that is down has none.
	for _, match := range pattern.FindAllSubmatch(text, -1) {
		for _, digits := range match[1:] {
			n, _ := strconv.ParseInt(string(digits), 10, 64)
			sum += n
		}
	}
	return sum
}
