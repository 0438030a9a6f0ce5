package folder

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
)

// A folder from a backup may have missed changes that a later copy made. That copy may have issued keys, which this one
// can shut out only by retiring their authority. So for each member that such a change concerned,
//
//	authority/missed/NAME
//
// names the authority of that time.

func missedMark(name string) string { return filepath.Join("authority", "missed", name) }

func (f *Folder) noteMissed(name string) error {
	return atomicfile.Write(f.Path(missedMark(name)), []byte(f.Authority()))
}

// NoteMissed takes the journal's revoked keys, and notes each member whose revocation the folder never sent.
func (f *Folder) NoteMissed(revoked []string) error {
	names, err := f.Current()
	for _, name := range names {
		if _, key, _ := f.certificate(name); slices.Contains(revoked, key) && !f.has(revokingFile(key)) {
			err = cmp.Or(err, f.noteMissed(name))
		}
	}
	return err
}

// CheckShutOut is for a member whose recorded keys have been revoked. It fails if the member may have another.
func (f *Folder) CheckShutOut(name string) error {
	authority, err := os.ReadFile(f.Path(missedMark(name)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	revoked, unreadable := f.revokedKeys()
	if err := cmp.Or(err, unreadable); err != nil || slices.Contains(revoked, string(authority)) {
		return err
	}
	return fault.Unavailablef("the keys that this folder has issued to %s are revoked, "+
		"but it has missed a change, so a later copy of it may have issued another", name).
		WithFix("use the latest copy of the folder, or shut that key out with `rollcall cluster rotate` and `--finish`")
}
