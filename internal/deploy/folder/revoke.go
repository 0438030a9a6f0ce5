package folder

import (
	"cmp"
	"os"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/transport/pki"
)

// Revocation returns the command that shuts out every certificate that a member has had, given the keys that the
// journal has revoked, and those that the voters show. It leaves one operator, and a majority of the voters.
func (f *Folder) Revocation(name string, saved []string, shown ...pki.Holder) (journal.ShutOut, error) {
	names, err := f.IssuedTo()
	revoked, listErr := f.revokedKeys()
	layout, layoutErr := f.Layout()
	if err := cmp.Or(err, listErr, layoutErr); err != nil {
		return journal.ShutOut{}, err
	}
	if !slices.Contains(names, name) {
		return journal.ShutOut{}, input.Unknown("member", name, names)
	}
	role, err := f.Role(name)
	if err != nil {
		return journal.ShutOut{}, err
	}
	revoke, revoked := journal.ShutOut{Member: name, Role: string(role)}, append(revoked, saved...)
	switch role {
	case pki.Replica:
		names, revoke.Needed = config.Names(layout.Voters()), len(layout.Voters())/2+1
	case pki.Coordinator:
		names = nil
	default: // Another copy may have made any such name an operator's.
		names = slices.DeleteFunc(names, func(other string) bool {
			theirs, _ := f.Role(other)
			return theirs != pki.Operator
		})
		revoke.Needed = min(len(names), 1)
	}
	for _, other := range names {
		theirs, unknown := f.certificate(other)
		keys, _ := f.allKeysOf(other, revoked)
		holds := func(h pki.Holder) bool { return slices.Contains(keys, h.Generation) && !h.FallsWith(revoked) }
		if other != name && (unknown == nil && !theirs.isRevoked(revoked) || slices.ContainsFunc(shown, holds)) {
			// A rival revocation may not know the key, but it lists the generation.
			revoke.Others = append(revoke.Others, f.generation(other, theirs.generation.Number, revoked).ID())
		}
	}
	revoke.Keys, err = f.allKeysOf(name, revoked)
	return revoke, err
}

// Removal is Revocation for a node that has been removed, of which the folder need know nothing.
func (f *Folder) Removal(name string, saved []string) (journal.ShutOut, error) {
	issued, err := f.IssuedTo()
	revoked, listErr := f.revokedKeys()
	keys, unreadable := f.allKeysOf(name, append(revoked, saved...))
	if !slices.Contains(issued, name) {
		unreadable = nil
	}
	role, _, _ := strings.Cut(name, "-")
	return journal.ShutOut{Member: name, Role: role, Keys: keys}, cmp.Or(err, listErr, unreadable)
}

func (f *Folder) revokedMark(name string) string { return f.Path("members", name, "revoked") }

// MarkRevoked notes that the journal has shut a member out, after which [Folder.Enroll] takes its name again.
// It also puts all the journal's revoked keys into the folder of each other member, and of any later one.
func (f *Folder) MarkRevoked(name string, keys []string) error {
	return cmp.Or(f.NoteRevoked(keys, name), atomicfile.Write(f.revokedMark(name), nil))
}

// NoteRevoked puts all the journal's revoked keys into the members' folders, except for some.
func (f *Folder) NoteRevoked(keys []string, except ...string) error {
	names, err := f.Members()
	err = cmp.Or(err, f.tell(f.Path("authority"), keys))
	trusted, retired, unreadable := f.authority.Divide(keys)
	for _, name := range names {
		if slices.Contains(except, name) {
			continue
		}
		failure := f.tell(f.Path("members", name), keys)
		if failure == nil && len(retired) > 0 && f.holdsCurrent(name) {
			failure = atomicfile.Write(f.Path("members", name, "ca.pem"), trusted)
		}
		err = cmp.Or(err, failure)
	}
	return cmp.Or(err, unreadable)
}

// tell puts the revoked keys into a folder, and what is kept of the authorities among them.
func (f *Folder) tell(dir string, revoked []string) error {
	if len(revoked) == 0 {
		return nil
	}
	_, authorities, err := f.authority.Divide(revoked)
	if err := cmp.Or(err, config.SaveRevoked(dir, revoked)); err != nil || len(authorities) == 0 {
		return err
	}
	retired := config.Retired{Authorities: authorities}
	retired.Signers, err = fileNames(f.Path("authority", "signers"))
	if err != nil {
		return err
	}
	names, err := f.IssuedTo()
	for _, name := range names {
		if role, _ := f.Role(name); role == pki.Replica {
			keys, unreadable := f.keysOf(name)
			retired.Signers, err = append(retired.Signers, keys...), cmp.Or(err, unreadable)
		}
	}
	if err != nil {
		return err
	}
	return retired.Save(dir)
}

// revokedKeys returns all that the folder knows of. The members' copies make up for a list that has gone.
func (f *Folder) revokedKeys() ([]string, error) {
	keys, unreadable := config.LoadRevoked(f.Path("authority"))
	names, err := f.Members()
	for _, name := range names {
		if copied, damaged := config.LoadRevoked(f.Path("members", name)); damaged == nil {
			keys = append(keys, copied...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(keys))), cmp.Or(unreadable, err)
}

// Revoked returns who a member was, if this folder has revoked it, and has issued it no key since.
func (f *Folder) Revoked(name string) (pki.Peer, bool) {
	_, unmarked := os.Stat(f.revokedMark(name))
	sent := f.afterSent(name)
	if unmarked != nil && sent == 0 {
		return pki.Peer{}, false
	}
	_, err := f.IssuedTo()
	latest, unknown := f.certificate(name)
	return latest.Peer, cmp.Or(err, unknown) == nil && (unmarked == nil || sent > latest.generation.Number)
}

// Remote reports whether the cluster's nodes run on other machines.
func (f *Folder) Remote() bool {
	s, err := f.readState()
	return err == nil && s.Remote
}
