package output

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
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
		if isNamed(draft) {
			return draft, nil
		}
		_ = draft.Close() // Another command removed it before it was locked.
	}
}

// takeTurn waits until no other command is replacing a file, and returns the end of this one's turn. The lock is on an
// empty draft that is named for the file, since the user's own programs may lock the file itself, or its folder.
func takeTurn(target string) (end func()) {
	sum := sha256.Sum256([]byte(filepath.Base(target)))
	path := filepath.Join(filepath.Dir(target), draftPrefix+base32.StdEncoding.EncodeToString(sum[:])[:10])
	for {
		lock, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o666) //nolint:gosec // It is empty.
		if err != nil {
			return func() {} // It goes without a turn, as where there are no locks.
		}
		_ = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX)
		if isNamed(lock) {
			return func() { _, _ = os.Remove(path), lock.Close() } // What stays is an abandoned draft.
		}
		_ = lock.Close()
	}
}

// isNamed reports whether an open draft still has its name, which another command may have taken away meanwhile.
func isNamed(draft *os.File) bool {
	open, err := draft.Stat()
	named, _ := os.Stat(draft.Name())
	return err != nil || os.SameFile(open, named)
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
		if syscall.Flock(int(draft.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil && isNamed(draft) {
			_ = os.RemoveAll(draft.Name())
		}
		_ = draft.Close()
	}
}
