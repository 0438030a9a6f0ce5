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
	// serial runs from the merged census to the start of the verdicts.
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
		f.leader.serial = max(f.leader.serial, serialStep(log, time.Now()))
		f.leader.bytesRead = max(f.leader.bytesRead, sumIn(fmt.Sprintf("/proc/%d/io", n.PID), bytesRead))
	}
	return f, err
}

// serialStep reads a coordinator's log, which leaves out short rounds. Where one is missing, the answer is too long
// rather than too short: it counts from the claim, or until the run's end, or until now if that has not come.
// Where a run was given up during its verdicts, it counts until the census was solved.
func serialStep(log []byte, now time.Time) time.Duration {
	from, until := now, now
	for line := range bytes.Lines(log) {
		var entry struct {
			Time      time.Time
			Msg, Task string
			Took      time.Duration
		}
		if json.Unmarshal(line, &entry) != nil {
			continue
		}
		switch {
		case entry.Msg == "accepted a round":
			until = entry.Time
		case entry.Msg == "claiming a run", entry.Task == "census":
			from = entry.Time
		case entry.Task == "verdicts":
			return entry.Time.Sub(from) - entry.Took
		case entry.Msg == "rehearsed":
			return entry.Time.Sub(from)
		}
	}
	return until.Sub(from)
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
