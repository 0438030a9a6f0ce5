package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// An entry is a line of a node's log. What it tells of ended at its time.
type entry struct {
	Time                          time.Time
	Msg, Run, Task, Play, Slowest string
	Lottery, Shards               int
	Took, Half, Most              time.Duration
}

func (e entry) span() span { return span{e.Time.Add(-e.Took), e.Time} }

type span struct{ from, to time.Time }

func (s span) length() time.Duration { return s.to.Sub(s.from) }

// holds allows for clocks that differ a little.
func (s span) holds(t time.Time) bool {
	const slack = 60 * time.Millisecond
	return t.After(s.from.Add(-slack)) && t.Before(s.to.Add(slack))
}

func (s span) cut(by span) span {
	if by.from.After(s.from) {
		s.from = by.from
	}
	if by.to.Before(s.to) {
		s.to = by.to
	}
	return s
}

type interval struct {
	span
	use
}

type machine struct {
	name    string
	log     []entry
	samples []interval
}

type machines []*machine

func readMachines(folders []string) (all machines, _ error) {
	for _, folder := range folders {
		m := &machine{name: filepath.Base(folder)}
		if err := m.read(folder); err != nil {
			return nil, err
		}
		all = append(all, m)
	}
	return all, nil
}

// read passes over lines that are cut short, as a killed node's last may be.
func (m *machine) read(folder string) error {
	log, err := os.ReadFile(filepath.Join(folder, "log"))
	if err != nil {
		return err
	}
	for line := range bytes.Lines(log) {
		if e := new(entry); json.Unmarshal(line, e) == nil {
			m.log = append(m.log, *e)
		}
	}
	samples, err := os.ReadFile(filepath.Join(folder, "samples"))
	at := time.UnixMilli(0)
	for line := range bytes.Lines(samples) {
		var millis int64
		var u use
		_, err := fmt.Sscan(string(line), &millis, &u[computing], &u[kernel], &u[disk], &u[stolen], &u[idle])
		if err == nil {
			from := at
			at = at.Add(time.Duration(millis) * time.Millisecond)
			m.samples = append(m.samples, interval{span{from, at}, u})
		}
	}
	return err
}

func (m *machine) useIn(s span) (u use) {
	for _, sample := range m.samples {
		if common := sample.cut(s).length(); common > 0 {
			u.add(sample.use, float64(common)/float64(sample.length()))
		}
	}
	return u
}

func (m *machine) idleIn(s span) string {
	u := m.useIn(s)
	return fmt.Sprintf("%.0f%% idle", 100*u[idle]/max(u.total(), 1))
}

func (all machines) entries(wanted func(entry) bool) (found []entry) {
	for _, m := range all {
		for _, e := range m.log {
			if wanted(e) {
				found = append(found, e)
			}
		}
	}
	return found
}
