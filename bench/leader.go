package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

// leaderWork is the part of a rehearsal that more machines do not share.
type leaderWork struct {
	// serial is the longest time for which it awaited no worker.
	serial time.Duration
	// bytesRead is all that the busiest coordinator read, from its own workers, its peers and the journal.
	bytesRead int64
}

var bytesRead = regexp.MustCompile(`rchar: (\d+)`)

// watchLeader measures a new cluster's first rehearsal, and what its leader did.
func (c cluster) watchLeader(ctx context.Context, r rehearsal) (figure, error) {
	f, err := c.measure(ctx, r.args())
	for _, n := range c.started {
		if n.Role != "coordinator" {
			continue
		}
		log, logErr := os.ReadFile(filepath.Join(filepath.Dir(c.clientFile), "logs", n.Name+".log"))
		err = errors.Join(err, logErr)
		f.leader.serial = max(f.leader.serial, longestAlone(log))
		f.leader.bytesRead = max(f.leader.bytesRead, sumIn(fmt.Sprintf("/proc/%d/io", n.PID), bytesRead))
	}
	return f, err
}

// longestAlone reads a coordinator's log. If a run was claimed and has not ended, all its time may have been alone.
func longestAlone(log []byte) (longest time.Duration) {
	for line := range bytes.Lines(log) {
		var entry struct {
			Time  time.Time
			Msg   string
			Alone time.Duration `json:"longest_alone"`
		}
		if json.Unmarshal(line, &entry) != nil {
			continue
		}
		switch entry.Msg {
		case "claiming a run":
			longest = time.Since(entry.Time)
		case "rehearsed":
			longest = entry.Alone
		}
	}
	return longest
}

func summariseLeaders(figures []figure) string {
	var serial []time.Duration
	var most int64
	for _, f := range figures {
		serial, most = append(serial, f.leader.serial), max(most, f.leader.bytesRead)
	}
	if most == 0 {
		return ""
	}
	slices.Sort(serial)
	median, worst := percentile(serial, 50), percentile(serial, 100)
	return fmt.Sprintf(" serial %.2f/%.2fs %.1fMB", median.Seconds(), worst.Seconds(), float64(most)/1e6)
}
