package output

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	"halvard.example/rollcall/internal/base/atomicfile"
)

// A draft is a hidden file or folder that becomes an output once it is whole. Its writer holds
// a lock on it, which ends with the process, so an unlocked draft is one that a crash left behind.

const draftPrefix = ".rollcall-draft-"

var draftName = regexp.MustCompile(`^` + regexp.QuoteMeta(draftPrefix) + `[A-Z2-7]{10}$`)

func draftPath(dir string) string { return filepath.Join(dir, draftPrefix+rand.Text()[:10]) }

// newDraft clears dir of abandoned drafts, and returns a new one that is locked until it is closed.
func newDraft(dir string, create func(path string) (*os.File, error)) (*os.File, error) {
	if err := atomicfile.MakeFolder(dir, 0o750); err != nil {
		return nil, err
	}
	removeAbandonedDrafts(dir)
	for {
		draft, err := create(draftPath(dir))
		if err != nil {
			return nil, err
		}
		// Where there are no locks, nobody can take a draft for abandoned either.
		_ = syscall.Flock(int(draft.Fd()), syscall.LOCK_EX)
		if exists(draft.Name()) {
			return draft, nil
		}
		_ = draft.Close() // Another command removed it before it was locked.
	}
}

func createFolder(path string) (*os.File, error) {
	for {
		if err := os.Mkdir(path, 0o750); err != nil {
			return nil, err
		}
		if folder, err := os.Open(path); !errors.Is(err, fs.ErrNotExist) {
			return folder, err
		}
	}
}

// removeAbandonedDrafts does what it can: a draft that stays wastes only room.
func removeAbandonedDrafts(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if !draftName.MatchString(entry.Name()) || !entry.IsDir() && !entry.Type().IsRegular() {
			continue
		}
		draft, err := os.Open(filepath.Join(dir, entry.Name()))
		if err != nil {
			continue
		}
		if syscall.Flock(int(draft.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
			_ = os.RemoveAll(draft.Name())
		}
		_ = draft.Close()
	}
}
