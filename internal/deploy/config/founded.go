package config

import (
	"os"
	"path/filepath"

	"halvard.example/rollcall/internal/base/atomicfile"
)

// foundedFile, beside a replica's certificate, names the cluster once that has a history.
const foundedFile = "founded"

func (m *Member) foundedPath() string { return filepath.Join(m.Home, foundedFile) }

// Founded reports whether [Member.NoteFounded] has left its mark. One that is there but cannot be read counts.
func (m *Member) Founded() bool {
	cluster, unreadable := os.ReadFile(m.foundedPath())
	_, missing := os.Lstat(m.foundedPath())
	return m.Home != "" && missing == nil && (unreadable != nil || string(cluster) == m.Identity.Cluster())
}

// NoteFounded leaves a mark that outlasts the data folder.
func (m *Member) NoteFounded() error {
	if m.Home == "" || m.Founded() {
		return nil
	}
	return atomicfile.Write(m.foundedPath(), []byte(m.Identity.Cluster()))
}

// CanNoteFounded returns the error that [Member.NoteFounded] would, and leaves no mark.
func (m *Member) CanNoteFounded() error {
	if m.Home == "" {
		return nil
	}
	trial := filepath.Join(m.Home, "."+foundedFile+"-trial")
	if err := atomicfile.Write(trial, []byte(m.Identity.Cluster())); err != nil {
		return err
	}
	return os.RemoveAll(trial)
}
