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
	"halvard.example/rollcall/internal/journal/replica"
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
	names, err := f.IssuedTo()
	heard, listErr := f.revokedKeys()
	layout, layoutErr := f.Layout()
	if err := cmp.Or(err, listErr, layoutErr); err != nil {
		return err
	}
	news := func(key string) bool { return slices.Contains(revoked, key) && !slices.Contains(heard, key) }
	sent := func(key string) bool { return f.has(revokingFile(key)) }
	for _, name := range names {
		keys, _ := f.keysOf(name)
		missed := slices.ContainsFunc(keys, news) && !slices.ContainsFunc(keys, sent)
		if missed && !slices.Contains(layout.Removed, name) {
			err = cmp.Or(err, f.noteMissed(name))
		}
	}
	return err
}

// CheckEra refuses if the journal's roster comes from a recovery that the folder has missed.
func (f *Folder) CheckEra(roster replica.Roster) error {
	layout, err := f.Layout()
	if err == nil && roster.RecoveredSince(layout.ReplicaIdentity(f.Cluster(), "")) {
		return missedRecovery()
	}
	return err
}

func missedRecovery() error {
	return fault.Refusedf("this folder has missed a recovery, so it knows neither the replicas' era nor their keys").
		WithFix("use the folder that made that recovery; if it is lost, restore a backup into a new cluster")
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
	return fault.Unavailablef("the earlier keys of %s that this folder knows are revoked, "+
		"but it has missed a change, so a later copy of it may have issued another", name).
		WithFix("shut that key out with `rollcall cluster rotate` and `--finish`")
}
