package folder

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
)

// A folder that is to start with data is made inside itself, since it may be a mount point.
// Whatever has these names is removed, so they must be none that anybody would give a folder.
const (
	fillingFolder = ".rollcall-unfinished-restore"
	filledFolder  = ".rollcall-unmoved-restore" // It is whole, and its parts are being moved out.
)

// parts are what a filled folder holds. The layout comes last, since it makes the folder a cluster.
var parts = []string{"authority", "nodes", layoutFile}

// CreateFilled makes dir a new local cluster whose nodes start with the data that fill gives them.
// The cluster appears whole or not at all, and after a failure or a crash the call can be repeated.
func CreateFilled(dir string, replicas, coordinators int, fill func(*Folder) error) (*Folder, error) {
	f, err := at(dir)
	if err != nil {
		return nil, err
	}
	isNew := !f.has("")
	if err := atomicfile.MakeFolder(f.dir, 0o700); err != nil {
		return nil, fault.BadInputf("%s cannot be used as a folder: %v", dir, err)
	}
	guard, err := lockDir(f.dir, 0)
	if err != nil {
		return nil, err
	}
	defer guard.Close()
	if Exists(dir) {
		return nil, fault.Refusedf("%s already holds a journal", dir).WithFix("name a new folder with --data")
	}
	if err := f.clearDrafts(); err != nil {
		return nil, err
	}
	if err := f.checkUnused(dir); err != nil {
		return nil, err
	}
	if err := f.fillAndMove(replicas, coordinators, fill); err != nil {
		if !Exists(dir) && f.clearDrafts() == nil && isNew {
			_ = os.Remove(f.dir) // It stays if somebody has put something into it.
		}
		return nil, err
	}
	return Open(dir)
}

func (f *Folder) fillAndMove(replicas, coordinators int, fill func(*Folder) error) error {
	draft, err := OpenOrCreate(f.Path(fillingFolder), replicas, coordinators)
	if err != nil {
		return err
	}
	if err := fill(draft); err != nil {
		return err
	}
	if err := draft.place(); err != nil { // See [Lease.begin].
		return err
	}
	if f.has(draftFile) { // What a crash left of another cluster has issued nothing.
		if err := errors.Join(os.RemoveAll(f.Path("authority")), os.Remove(f.Path(draftFile))); err != nil {
			return err
		}
	}
	if err := f.move(draft.dir, f.Path(filledFolder)); err != nil {
		return err
	}
	for _, part := range parts {
		if err := f.move(f.Path(filledFolder, part), f.Path(part)); err != nil {
			return err
		}
	}
	return os.RemoveAll(f.Path(filledFolder))
}

func (f *Folder) move(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return atomicfile.SyncFolder(f.dir)
}

// checkNotHalfFilled keeps an empty cluster from taking the place of one that CreateFilled did not finish.
func (f *Folder) checkNotHalfFilled(dir string) error {
	if f.has(fillingFolder) || f.has(filledFolder+"/"+layoutFile) {
		return fault.BadInputf("a restore into %s has not finished", dir).WithFix("repeat it, or choose another folder")
	}
	return nil
}

// clearDrafts undoes a CreateFilled that did not finish.
func (f *Folder) clearDrafts() error {
	if err := os.RemoveAll(f.Path(fillingFolder)); err != nil || !f.has(filledFolder) {
		return err
	}
	// Once the layout has been moved, the parts are those of a cluster that may have been used.
	unfinished := f.has(filledFolder + "/" + layoutFile)
	for _, part := range slices.Backward(parts) {
		if unfinished && !f.has(filledFolder+"/"+part) {
			if err := f.move(f.Path(part), f.Path(filledFolder, part)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	if err := f.move(f.Path(filledFolder), f.Path(fillingFolder)); err != nil {
		return err
	}
	return os.RemoveAll(f.Path(fillingFolder))
}
