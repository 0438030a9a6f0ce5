package config

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"halvard.example/rollcall/internal/base/atomicfile"
)

// foundedFile, beside a member's certificate or its data, names the cluster once that has a history.
const foundedFile = "founded"

// mark names the journal. That of a lone replica is never that of several, since a cluster cannot pass from one kind to
// the other, and their replicas never talk.
func (m *Member) mark() string {
	if len(m.founders()) == 1 {
		return m.Identity.Cluster() + " alone"
	}
	return m.Identity.Cluster()
}

// restoredOnly ends the mark of a journal that has been restored, and has yet to run.
const restoredOnly = " restored"

var wholeMark = regexp.MustCompile(`^[a-z2-7]{16}( alone)?(` + restoredOnly + `)?$`)

// Founded reports whether the member's folder has a mark. Any counts that is not plainly another journal's.
func (m *Member) Founded() bool {
	mark, _ := os.ReadFile(filepath.Join(m.Home, foundedFile))
	return m.hasRunBy(m.Home) || m.Home != "" && string(mark) == m.mark()+restoredOnly
}

// hasRunBy reports whether the mark in a folder says that the journal has run.
func (m *Member) hasRunBy(dir string) bool {
	path := filepath.Join(dir, foundedFile)
	mark, _ := os.ReadFile(path)
	_, missing := os.Lstat(path)
	return dir != "" && missing == nil && (string(mark) == m.mark() || !wholeMark.Match(mark))
}

// NoteFounded leaves a mark that outlasts the data folder.
func (m *Member) NoteFounded() error { return m.leaveMark(m.Home, m.mark()) }

// NoteRestored is NoteFounded for a journal that has not run yet, so that the restore can be repeated.
func (m *Member) NoteRestored() error { return m.leaveMark(m.Home, m.mark()+restoredOnly) }

func (m *Member) leaveMark(dir, mark string) error {
	if dir == "" || m.hasRunBy(dir) {
		return nil
	}
	return atomicfile.Write(filepath.Join(dir, foundedFile), []byte(mark))
}

// KeepMemory reads the member's [pki.Memory] from the marks in its own folder and any others, and keeps it there.
func (m *Member) KeepMemory(others ...string) {
	dirs := append([]string{m.Home}, others...)
	if slices.ContainsFunc(dirs, m.hasRunBy) {
		m.Identity.Memory.Learn("")
	}
	m.Identity.Memory.KeepBy(func() {
		for _, dir := range dirs {
			_ = m.leaveMark(dir, m.mark()) // It still remembers for as long as it runs.
		}
	})
}

// CanNoteFounded returns the error that [Member.NoteFounded] would, and leaves no mark.
func (m *Member) CanNoteFounded() error {
	if m.Home == "" {
		return nil
	}
	trial := filepath.Join(m.Home, "."+foundedFile+"-trial")
	if err := atomicfile.Write(trial, []byte(m.mark())); err != nil {
		return err
	}
	return os.RemoveAll(trial)
}
