package config

import (
	"os"
	"path/filepath"
	"regexp"

	"halvard.example/rollcall/internal/base/atomicfile"
)

// foundedFile, beside a replica's certificate, names the cluster once that has a history.
const foundedFile = "founded"

func (m *Member) foundedPath() string { return filepath.Join(m.Home, foundedFile) }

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
func (m *Member) Founded() bool {
	mark, _ := os.ReadFile(m.foundedPath())
	_, missing := os.Lstat(m.foundedPath())
	return m.Home != "" && missing == nil && (string(mark) == m.mark() || !wholeMark.Match(mark))
}

// NoteFounded leaves a mark that outlasts the data folder.
func (m *Member) NoteFounded() error {
	if m.Home == "" || m.Founded() {
		return nil
	}
	return atomicfile.Write(m.foundedPath(), []byte(m.mark()))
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
