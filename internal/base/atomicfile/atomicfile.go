// Package atomicfile writes files so that a reader, or a machine that
// loses power, sees the old contents or the new and never a mixture.
package atomicfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Write replaces the file at path with data, readable only by its owner.
// Missing folders are created, also private.
func Write(path string, data []byte) error {
	if holds(path, data) { // So a full disk refuses only what would change something.
		return SyncFolder(filepath.Dir(path))
	}
	return put(path, "."+filepath.Base(path)+"-", os.Rename, func(draft *os.File) error {
		_, err := draft.Write(data)
		return err
	})
}

// Create is Write for a file that fill makes, and that replaces no other, not even one that appears meanwhile.
// The error then matches fs.ErrExist.
func Create(path string, fill func(draft *os.File) error) error {
	return put(path, draftPrefix(path), Claim, fill)
}

// link is os.Link, except in tests.
var link = os.Link

// Claim gives a draft a name that no file has, or fails with fs.ErrExist. A hard link does that in one step. Some file
// systems, such as a memory stick's, have none, and there the callers take turns by a lock on the folder.
func Claim(draft, path string) error {
	if err := link(draft, path); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	if _, err := os.Lstat(path); err == nil {
		return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	}
	return os.Rename(draft, path)
}

// Keep gives a file's content a second name, or fails with fs.ErrExist. Without hard links, that takes a copy.
func Keep(path, name string) error {
	if err := link(path, name); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return Create(name, func(draft *os.File) error {
		_, err := draft.ReadFrom(file)
		return err
	})
}

// Target returns the file that a path leads to, or the path if there is none. A rename to a symbolic link would
// replace the link, and leave that file behind.
func Target(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}

func put(path, prefix string, publish func(draft, path string) error, fill func(draft *os.File) error) error {
	if err := MakeFolder(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	draft, err := os.CreateTemp(filepath.Dir(path), prefix+"*")
	if err != nil {
		return err
	}
	return Finish(draft, path, publish, fill)
}

// Finish fills a new file in the folder of path. Once that draft is on the disk, publish gives it its name.
// Whatever happens, the draft is closed and its own name removed.
func Finish(draft *os.File, path string, publish func(draft, path string) error, fill func(*os.File) error) error {
	defer os.Remove(draft.Name()) //nolint:errcheck // After a rename it is gone.
	defer draft.Close()
	if err := fill(draft); err != nil {
		return err
	}
	if err := draft.Sync(); err != nil {
		return err
	}
	if err := publish(draft.Name(), path); err != nil {
		return err
	}
	return SyncFolder(filepath.Dir(path))
}

// draftPrefix is that of Create, whose drafts are not hidden: one that a crash has left may fill much of a disk.
func draftPrefix(path string) string { return filepath.Base(path) + ".new-" }

// RemoveDrafts removes what crashes during Create have left. A draft that stays wastes only room.
func RemoveDrafts(path string) {
	dir := filepath.Dir(path)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), draftPrefix(path)) {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
}

func holds(path string, data []byte) bool {
	info, err := os.Lstat(path)
	if err != nil || info.Mode() != 0o600 || info.Size() != int64(len(data)) {
		return false
	}
	old, err := os.ReadFile(path)
	return err == nil && bytes.Equal(old, data)
}

// WriteJSON is [Write] for v, indented for people to read.
func WriteJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return Write(path, append(data, '\n'))
}

// MakeFolder is os.MkdirAll for folders that must survive a loss of power.
func MakeFolder(dir string, perm fs.FileMode) error { return makeFolder(dir, perm, SyncFolder) }

func makeFolder(dir string, perm fs.FileMode, sync func(dir string) error) error {
	var parents []string
	for at := filepath.Clean(dir); at != filepath.Dir(at); at = filepath.Dir(at) {
		if _, err := os.Stat(at); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		parents = append(parents, filepath.Dir(at))
	}
	if err := os.MkdirAll(dir, perm); err != nil {
		return err
	}
	for _, parent := range parents {
		// A folder that may be written but not read cannot be synced.
		if err := sync(parent); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}

// SyncFolder makes the names in a folder survive a loss of power.
func SyncFolder(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
