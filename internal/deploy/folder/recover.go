package folder

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
)

// A Recovery is the way on from a lost majority. The replica that got furthest begins a new era, in which the others
// start empty. No disk and no key of an earlier era has a part in it.
type Recovery struct {
	// Survivors are the data folders that are left. A local cluster finds its own.
	Survivors   []string
	Actor, Note string
	// DryRun changes nothing.
	DryRun bool
}

// Recovered says what a Recovery has kept.
type Recovered struct {
	// From is the replica whose journal goes on, and Data its folder.
	From string        `json:"from"`
	Data string        `json:"data"`
	Runs []journal.Gap `json:"runs"`
}

// A survivor is a replica's data folder, and a copy to work on.
type survivor struct {
	replica.Survivor
	dir, draft string
}

// journalIn returns the file in a data folder, which a link may have put on another volume.
func journalIn(dir string) string { return atomicfile.Target(filepath.Join(dir, replica.FileName)) }

// draftFor returns a folder that lies beside a survivor's file during a recovery.
func draftFor(dir string) string {
	folder, name := filepath.Split(journalIn(dir))
	return filepath.Join(folder, ".recovering-"+name)
}

// Recover carries out a Recovery. No survivor may be running. One that was interrupted can be repeated.
func (f *Folder) Recover(r Recovery) (result Recovered, err error) {
	s, err := f.readState()
	if err != nil {
		return result, err
	}
	dirs := slices.Clone(r.Survivors)
	for _, node := range s.Replicas {
		if !s.Remote {
			dirs = append(dirs, f.Data(node.Name))
		}
	}
	for _, dir := range dirs {
		defer os.RemoveAll(draftFor(dir)) //nolint:errcheck // The next recovery removes it too.
	}
	survivors, err := f.survivors(s, dirs)
	if err != nil {
		return result, err
	}
	best, layout, err := f.heir(survivors, s.Layout, r.DryRun)
	if err != nil {
		return result, err
	}
	s.Layout = nextEra(layout)
	result = Recovered{From: best.Name, Data: best.dir}
	ledger := journal.NewLedger()
	err = replica.Refound(best.draft, s.ReplicaIdentity(f.Cluster(), best.Name), ledger, func() ([][]byte, error) {
		result.Runs, err = ledger.Gaps()
		if err != nil {
			return nil, err
		}
		return f.beginEra(r, s.Layout, ledger)
	})
	if err != nil || r.DryRun {
		return result, err
	}
	mark := f.Path(recoveringMark(s.Era))
	if err := atomicfile.Write(mark, nil); err != nil {
		return result, err
	}
	if err := f.install(best, dirs, s.Layout); err != nil {
		return result, err
	}
	if err := f.reissueReplicas(s, journal.KeysOf(ledger.Revocations())); err != nil {
		return result, err
	}
	return result, os.Remove(mark)
}

// recoveringMark is in the folder while a survivor may be in an era that the folder's record has yet to reach.
func recoveringMark(era int) string { return fmt.Sprint(".recovering-era-", era) }

// heir returns the survivor whose draft has the longest log. Its layout adds the changes of members in that log of
// which the folder has not heard. If those remove the log's owner, another survivor takes the log, or else it stays.
func (f *Folder) heir(all []survivor, known config.Layout, dryRun bool) (survivor, config.Layout, error) {
	best := slices.MaxFunc(all, func(a, b survivor) int { return a.Compare(b.Survivor) })
	roster, err := replica.RosterIn(best.draft, journal.NewLedger())
	members := slices.DeleteFunc(append([]survivor{best}, all...), func(s survivor) bool {
		return slices.Contains(roster.Former, s.Name)
	})
	if err != nil || best.Era != known.Era || roster.Version <= known.Changes || len(members) == 0 {
		return best, known, err
	}
	heir := members[0]
	if heir.dir != best.dir {
		// The folder must not adopt the removal yet, or a repeat would pass over the longest log.
		return heir, known.With(roster), cmp.Or(os.RemoveAll(heir.draft), replica.Copy(best.dir, heir.draft))
	}
	if !dryRun {
		_, err = f.Adopt(roster)
	}
	return heir, known.With(roster), err
}

// survivors copies each survivor, and returns those that have a log.
func (f *Folder) survivors(s state, dirs []string) (sound []survivor, _ error) {
	for _, dir := range dirs {
		found, err := copySurvivor(dir)
		_, listed := s.Find(found.Name)
		switch {
		case !s.Remote && (isUnusable(dir, err) || fault.KindOf(err) == fault.NotFound):
		case fault.KindOf(err) == fault.NotFound && setAside(dir): // An interrupted recovery found a better one.
		case err != nil:
			return nil, err
		case found.Cluster != f.Cluster() || found.Era < s.Era || !listed:
			return nil, fault.BadInputf("%s is not the folder of a replica that this cluster has now", dir)
		case found.Era > s.Era && !f.has(recoveringMark(found.Era)):
			return nil, missedRecovery()
		case !found.Empty():
			sound = append(sound, found)
		}
	}
	switch {
	case len(sound) == 0:
		return nil, fault.Refusedf("no replica's journal is left").WithFix("use `rollcall restore` with a backup")
	case !s.Remote && 2*len(sound) > len(s.Replicas):
		return nil, fault.Refusedf("%d of the %d replicas have their journals, so no majority is lost",
			len(sound), len(s.Replicas)).WithFix("empty the data folders of the others, which then catch up")
	}
	return sound, nil
}

// asideSuffix and the new era are what a recovery adds to the name of each old file.
const asideSuffix = ".before-recovery-"

func setAside(dir string) bool {
	names, _ := fileNames(dir)
	return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, asideSuffix) })
}

func copySurvivor(dir string) (found survivor, err error) {
	found = survivor{dir: dir, draft: draftFor(dir)}
	if _, err := os.Stat(filepath.Join(dir, replica.FileName)); err != nil {
		return found, fault.NotFoundf("%s holds no journal", dir)
	}
	err = cmp.Or(os.RemoveAll(found.draft), replica.Copy(dir, found.draft))
	if err == nil {
		found.Survivor, err = replica.Inspect(found.draft)
	}
	return found, err
}

func nextEra(layout config.Layout) config.Layout {
	founding := func(nodes []config.Endpoint) (all []config.Endpoint) {
		for _, node := range nodes {
			all = append(all, config.Endpoint{Name: node.Name, Address: node.Address})
		}
		return all
	}
	return config.Layout{
		Replicas: founding(layout.Replicas), Coordinators: founding(layout.Coordinators),
		Era: layout.Era + 1, Removed: layout.Removed,
	}
}

// beginEra applies and returns the commands that note the recovery, and shut out the replicas' keys.
// They also repeat any revocation that the authority knows of and the survivor has missed.
func (f *Folder) beginEra(r Recovery, layout config.Layout, ledger *journal.Ledger) (encoded [][]byte, _ error) {
	format := max(ledger.Format(), journal.CommandFormat-1) // The replicas may be in the middle of an upgrade.
	commands := []journal.Command{journal.Recovery(layout.Era, format)}
	if _, err := f.IssuedTo(); err != nil {
		return nil, err
	}
	revoked, err := f.revokedKeys()
	if err != nil {
		return nil, err
	}
	known := slices.Concat(revoked, journal.KeysOf(ledger.Revocations()))
	for _, node := range layout.Replicas {
		keys, _ := f.allKeysOf(node.Name, known) // One that has only run inside commands has none on record.
		shutOut := &journal.ShutOut{Member: node.Name, Role: string(pki.Replica), Keys: keys}
		commands = append(commands, journal.Command{ShutOut: shutOut})
	}
	for _, name := range layout.Removed { // A removal may have been cut short before its revocation.
		keys, _ := f.allKeysOf(name, known)
		revoked = append(revoked, keys...)
	}
	missed := &journal.ShutOut{Member: "a former member", Keys: revoked}
	for _, c := range append(commands, journal.Command{ShutOut: missed}) {
		c.Actor, c.Note = r.Actor, r.Note
		c.Format, c.At = format, time.Now().UTC().Truncate(time.Millisecond)
		data, err := json.Marshal(c)
		if err != nil {
			return nil, err
		}
		if outcome, _ := ledger.Apply(data).(journal.Outcome); outcome.Err != nil {
			return nil, outcome.Err
		}
		encoded = append(encoded, data)
	}
	return encoded, nil
}

// install sets the other survivors' files aside, and then puts the draft in the place of its original.
// Where a link leads to one of those, an empty file takes its place, so that the replica stays on its volume.
func (f *Folder) install(best survivor, dirs []string, layout config.Layout) error {
	suffix := fmt.Sprint(asideSuffix, layout.Era)
	chosen, err := os.Stat(journalIn(best.dir))
	if err != nil {
		return err
	}
	for _, dir := range dirs {
		path, draft := filepath.Join(dir, replica.FileName), draftFor(dir)
		if file, err := os.Stat(path); err == nil && os.SameFile(file, chosen) {
			continue
		}
		owner, err := replica.Inspect(draft)
		if err != nil { // Only a local cluster does without a damaged file, and it names each folder for its replica.
			owner.Name = filepath.Base(dir)
		}
		_, unlinked := os.Readlink(path)
		_, missing := os.Stat(path)
		if _, stays := layout.Find(owner.Name); unlinked == nil && missing == nil && stays {
			id := layout.ReplicaIdentity(f.Cluster(), owner.Name)
			if err := cmp.Or(os.RemoveAll(draft), replica.Create(draft, id)); err != nil {
				return err
			}
			err = replaceJournal(dir, suffix)
		} else {
			err = os.Rename(path, path+suffix)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return replaceJournal(best.dir, suffix)
}

// replaceJournal puts a folder's draft in the place of its file, which it keeps under another name.
// A repeat finds one of the two there.
func replaceJournal(dir, suffix string) error {
	path := journalIn(dir)
	if err := atomicfile.Keep(path, path+suffix); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	err := os.Rename(filepath.Join(draftFor(dir), replica.FileName), path)
	return cmp.Or(err, atomicfile.SyncFolder(filepath.Dir(path)))
}

func (f *Folder) reissueReplicas(s state, revoked []string) error {
	if err := f.NoteRevoked(revoked); err != nil {
		return err
	}
	admin, err := f.authority.Issue(pki.Peer{Name: string(pki.Admin), Role: pki.Admin})
	if err != nil {
		return err
	}
	for _, node := range s.Replicas {
		if err := f.issue(pki.Peer{Name: node.Name, Role: pki.Replica}); err != nil {
			return err
		}
		if err := s.SaveEraWarrant(admin, f.Path("members", node.Name)); err != nil {
			return err
		}
	}
	return f.publish(s)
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
