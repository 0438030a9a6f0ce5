package output

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
)

// CheckFolder returns the refusal that Folder would, so that a command can give it before any long work.
func (g Guard) CheckFolder(path string, own []string) error {
	_, err := g.locateFolder(path, own)
	return err
}

func (g Guard) locateFolder(path string, own []string) (string, error) {
	target, err := g.locate(path)
	if err != nil || !exists(target) {
		return target, err
	}
	entries, err := os.ReadDir(target)
	if err != nil {
		return "", cannotWrite(path, err)
	}
	if len(entries) > 0 && !g.Force {
		return "", fault.BadInputf("this is not an empty folder, and is left as it is").At(path, 0).
			WithFix("name a new one, or replace an earlier output with --force")
	}
	return target, fs.WalkDir(os.DirFS(target), ".", func(name string, entry fs.DirEntry, err error) error {
		matches := func(pattern string) bool {
			ok, _ := filepath.Match(pattern, name) // A bad pattern matches nothing.
			return ok
		}
		if err != nil {
			return cannotWrite(path, err)
		}
		if entry.IsDir() || slices.ContainsFunc(own, matches) {
			return nil
		}
		return fault.BadInputf("this folder holds %s, which this command does not write, and is left as it is", name).
			At(path, 0).WithFix("name a new one")
	})
}

// Folder has fill write files into an empty draft folder, and then puts them all at path, or none.
//
// The folder must be new or empty, so that old files never mix with new ones. Force replaces an
// earlier output, but no other folder: each of its files must match a pattern of own, such as "*/plan.yaml".
func (g Guard) Folder(path string, own []string, fill func(draft string) error) error {
	target, err := g.locateFolder(path, own)
	if err != nil {
		return err
	}
	// A folder that exists stays, since it may be a mount point or someone's working folder.
	home, publish := filepath.Dir(target), os.Rename
	if exists(target) {
		home, publish = target, exchangeContents
	}
	draft := draftIn(home)
	if err := os.MkdirAll(draft, 0o750); err != nil {
		return cannotWrite(path, err)
	}
	defer os.RemoveAll(draft) //nolint:errcheck // After a rename it is gone.
	if err := fill(draft); err != nil {
		if _, ok := errors.AsType[*fs.PathError](err); ok {
			return cannotWrite(path, err)
		}
		return err
	}
	if err := syncTree(draft); err != nil {
		return cannotWrite(path, err)
	}
	if err := publish(draft, target); err != nil {
		return cannotWrite(path, err)
	}
	return atomicfile.SyncFolder(home)
}

// exchangeContents replaces what target holds with what its subfolder draft does.
func exchangeContents(draft, target string) error {
	old, err := os.ReadDir(target)
	if err != nil {
		return err
	}
	fresh, err := os.ReadDir(draft)
	if err != nil {
		return err
	}
	for _, entry := range old {
		if entry.Name() != filepath.Base(draft) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(target, entry.Name())))
		}
	}
	for _, entry := range fresh {
		err = errors.Join(err, os.Rename(filepath.Join(draft, entry.Name()), filepath.Join(target, entry.Name())))
	}
	return err
}

// syncTree makes all that is under dir survive a loss of power. A disk serves many such requests at once.
func syncTree(dir string) error {
	var group errgroup.Group
	group.SetLimit(64)
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		group.Go(func() error {
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			return errors.Join(file.Sync(), file.Close())
		})
		return err
	})
	return errors.Join(err, group.Wait())
}
