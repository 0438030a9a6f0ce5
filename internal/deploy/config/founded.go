package config

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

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

// The mark of a journal that was restored has one of these endings, by whether it has run since.
const restored, resumed = " restored", " resumed"

var wholeMark = regexp.MustCompile(`^[a-z2-7]{16}( alone)?(` + restored + `|` + resumed + `)?$`)

// markIn returns the ending of the mark in a folder. Any mark counts that is not plainly another journal's.
func (m *Member) markIn(dir string) (ending string, marked bool) {
	path := filepath.Join(dir, foundedFile)
	mark, _ := os.ReadFile(path)
	_, missing := os.Lstat(path)
	ending, own := strings.CutPrefix(string(mark), m.mark())
	own = own && slices.Contains([]string{"", restored, resumed}, ending)
	return ending, dir != "" && missing == nil && (own || !wholeMark.Match(mark))
}

// Founded reports whether the member's folder has a mark.
func (m *Member) Founded() bool {
	_, marked := m.markIn(m.Home)
	return marked
}

// hasRunBy reports whether the mark in a folder says that the journal has run.
func (m *Member) hasRunBy(dir string) bool {
	ending, marked := m.markIn(dir)
	return marked && ending != restored
}

// RanSinceRestore reports whether [Member.NoteFounded] has followed [Member.NoteRestored].
func (m *Member) RanSinceRestore() bool {
	ending, marked := m.markIn(m.Home)
	return marked && ending == resumed
}

// NoteFounded leaves a mark that outlasts the data folder.
func (m *Member) NoteFounded() error { return m.noteRunIn(m.Home) }

func (m *Member) noteRunIn(dir string) error {
	switch ending, marked := m.markIn(dir); {
	case !marked:
		return m.leaveMark(dir, "")
	case ending == restored:
		return m.leaveMark(dir, resumed)
	}
	return nil
}

// NoteRestored is NoteFounded for a journal that has not run yet, so that the restore can be repeated.
func (m *Member) NoteRestored() error { return m.leaveMark(m.Home, restored) }

func (m *Member) leaveMark(dir, ending string) error {
	if dir == "" {
		return nil
	}
	return atomicfile.Write(filepath.Join(dir, foundedFile), []byte(m.mark()+ending))
}

// KeepMemory reads the member's [pki.Memory] from the marks in its own folder and any others, and keeps it there.
func (m *Member) KeepMemory(others ...string) {
	dirs := append([]string{m.Home}, others...)
	if slices.ContainsFunc(dirs, m.hasRunBy) {
		m.Identity.Memory.Learn("")
	}
	m.Identity.Memory.KeepBy(func() {
		for _, dir := range dirs {
			_ = m.noteRunIn(dir) // It still remembers for as long as it runs.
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
