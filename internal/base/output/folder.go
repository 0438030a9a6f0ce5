package output

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
)

// CheckFolder returns the refusal that Folder would, so that a command can give it before any long work.
func (g Guard) CheckFolder(path string) error {
	_, _, err := g.locateFolder(path)
	return err
}

// locateFolder also returns the earlier output that is to be replaced.
func (g Guard) locateFolder(path string) (target string, earlier []item, err error) {
	target, err = g.locate(path)
	if err != nil || !exists(target) {
		return target, nil, err
	}
	earlier, err = list(target)
	if err != nil {
		return "", nil, cannotWrite(path, err)
	}
	if len(earlier) == 0 {
		return target, nil, nil
	}
	if !g.Force {
		return "", nil, fault.BadInputf("this is not an empty folder, and is left as it is").At(path, 0).
			WithFix("name a new one, or replace an earlier output with --force")
	}
	foreign, err := g.firstForeign(target, earlier)
	if err != nil {
		return "", nil, cannotWrite(path, err)
	}
	if foreign != "" {
		return "", nil, fault.BadInputf(
			"this folder holds %s, which this command did not write or which has changed since, and is left as it is",
			foreign,
		).At(path, 0).WithFix("name a new one, or move that away")
	}
	return target, earlier, nil
}

// Folder has fill write files into an empty draft folder, and then puts them all at path, or none.
//
// The folder must be new or empty, so that old files never mix with new ones. Force replaces an
// earlier output of the same command, but only if its receipt vouches for all that the folder holds.
func (g Guard) Folder(path string, fill func(draft string) error) error {
	target, _, err := g.locateFolder(path)
	if err != nil {
		return err
	}
	home := target
	if !exists(target) {
		home = filepath.Dir(target)
	}
	draft, err := newDraft(home, createFolder)
	if err != nil {
		return cannotWrite(path, err)
	}
	defer draft.Close()
	defer os.RemoveAll(draft.Name()) //nolint:errcheck // After a rename it is gone.
	if err := fill(draft.Name()); err != nil {
		if _, ok := errors.AsType[*fs.PathError](err); ok {
			return cannotWrite(path, err)
		}
		return err
	}
	fresh, err := list(draft.Name())
	err = errors.Join(err, g.mark(draft.Name(), fresh), syncTree(draft.Name()))
	if err != nil {
		return cannotWrite(path, err)
	}
	// Somebody may have saved a file there meanwhile.
	_, earlier, err := g.locateFolder(path)
	if err != nil {
		return err
	}
	if err := writeReceipt(draft.Name(), draft.Name(), fresh); err != nil {
		return cannotWrite(path, err)
	}
	if exists(target) {
		err = g.replace(target, draft.Name(), fresh, earlier)
	} else {
		err = os.Rename(draft.Name(), target)
	}
	if err != nil {
		return cannotWrite(path, err)
	}
	return atomicfile.SyncFolder(home)
}

// syncTree makes all that is under dir survive a loss of power. A disk serves many such requests at once.
func syncTree(dir string) error {
	var group errgroup.Group
	group.SetLimit(64)
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		group.Go(func() error { return atomicfile.SyncFolder(path) }) // That syncs a file as well.
		return err
	})
	return errors.Join(err, group.Wait())
}
