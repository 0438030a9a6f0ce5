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

var wholeMark = regexp.MustCompile(`^[a-z2-7]{16}( alone)?$`)

// Founded reports whether [Member.NoteFounded] has left its mark. Any counts that is not plainly another journal's.
func (m *Member) Founded() bool { return m.foundedIn(m.Home) }

func (m *Member) foundedIn(dir string) bool {
	path := filepath.Join(dir, foundedFile)
	mark, _ := os.ReadFile(path)
	_, missing := os.Lstat(path)
	return dir != "" && missing == nil && (string(mark) == m.mark() || !wholeMark.Match(mark))
}

// NoteFounded leaves a mark that outlasts the data folder.
func (m *Member) NoteFounded() error { return m.noteFoundedIn(m.Home) }

func (m *Member) noteFoundedIn(dir string) error {
	if dir == "" || m.foundedIn(dir) {
		return nil
	}
	return atomicfile.Write(filepath.Join(dir, foundedFile), []byte(m.mark()))
}

// KeepMemory reads the member's [pki.Memory] from the marks in its own folder and any others, and keeps it there.
func (m *Member) KeepMemory(others ...string) {
	dirs := append([]string{m.Home}, others...)
	if slices.ContainsFunc(dirs, m.foundedIn) {
		m.Identity.Memory.Learn("")
	}
	m.Identity.Memory.KeepBy(func() {
		for _, dir := range dirs {
			_ = m.noteFoundedIn(dir) // It still remembers for as long as it runs.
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
