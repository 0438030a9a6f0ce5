package config

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// pulseFile, beside a replica's certificate, tells a mere restart from a return out of an image.
// A copy of it is another file, or was written later than it says. A snapshot of its disk is too old.
const pulseFile = ".pulse"

const (
	pulseLasts = 10 * time.Second
	// pulseSlack is how long its writing may take.
	pulseSlack = 250 * time.Millisecond
)

func (m *Member) pulsePath() string { return filepath.Join(m.Home, pulseFile) }

func (m *Member) pulseSubject(inode uint64) string {
	known := m.Directory().Layout()
	return fmt.Sprintf("%d/%d/%d", inode, known.Era, known.Changes)
}

// NotePulse notes that the replica has listened for later members than its folder names, and heard of none.
func (m *Member) NotePulse() error {
	if m.Home == "" {
		return nil
	}
	file, err := os.OpenFile(m.pulsePath(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	inode, _ := identify(file)
	_, err = fmt.Fprintln(file, m.pulseSubject(inode), time.Now().UnixNano())
	return cmp.Or(err, file.Close())
}

// EndPulse takes that back.
func (m *Member) EndPulse() error {
	if m.Home == "" {
		return nil
	}
	return os.RemoveAll(m.pulsePath())
}

// HasPulse reports whether [Member.NotePulse] wrote to this very folder a moment ago, and it has lost nothing since.
func (m *Member) HasPulse(now time.Time) bool {
	if !m.Founded() {
		return false
	}
	file, err := os.Open(m.pulsePath())
	if err != nil {
		return false
	}
	defer file.Close()
	var subject string
	var nanoseconds int64
	_, err = fmt.Fscan(file, &subject, &nanoseconds)
	noted := time.Unix(0, nanoseconds)
	inode, changed := identify(file)
	return err == nil && subject == m.pulseSubject(inode) && changed.Sub(noted).Abs() < pulseSlack &&
		!now.Before(noted) && now.Sub(noted) < pulseLasts
}
