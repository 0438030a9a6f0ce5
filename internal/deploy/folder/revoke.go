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
// journal has revoked. It leaves the cluster one operator, and a majority of its voters.
func (f *Folder) Revocation(name string, saved ...string) (journal.ShutOut, error) {
	names, err := f.IssuedTo()
	revoked, listErr := f.revokedKeys()
	if err := cmp.Or(err, listErr); err != nil {
		return journal.ShutOut{}, err
	}
	if !slices.Contains(names, name) {
		return journal.ShutOut{}, input.Unknown("member", name, names)
	}
	peer, err := f.certificate(name)
	if err != nil {
		return journal.ShutOut{}, err
	}
	revoke := journal.ShutOut{Member: name, Role: string(peer.Role)}
	revoked = append(revoked, saved...)
	revoke.Keys, err = f.allKeysOf(name, revoked)
	if err != nil {
		return revoke, err
	}
	layout, err := f.Layout()
	role := peer.Role
	if role != pki.Replica && role != pki.Coordinator && peer.isRevoked(revoked) {
		role = pki.Operator // Another copy may have given the name that role since.
	}
	revoke.Needed = map[pki.Role]int{pki.Operator: 1, pki.Replica: len(layout.Voters())/2 + 1}[role]
	if role == pki.Replica {
		names = config.Names(layout.Voters())
	}
	for _, other := range names {
		theirs, err := f.certificate(other)
		if err == nil && other != name && theirs.Role == role && !theirs.isRevoked(revoked) {
			revoke.Others = append(revoke.Others, theirs.key)
		}
	}
	return revoke, err
}

// ReplicasRevocation is Revocation, but also counts on each voter that shows a valid key which another copy has issued.
func (f *Folder) ReplicasRevocation(name string, saved []string, shown []pki.Holder) (journal.ShutOut, error) {
	revoke, err := f.Revocation(name, saved...)
	revoked, listErr := f.revokedKeys()
	layout, layoutErr := f.Layout()
	revoked = append(revoked, saved...)
	for _, other := range config.Names(layout.Voters()) {
		present := f.generation(other, revoked).ID()
		holds := func(h pki.Holder) bool { return h.Generation == present && !h.FallsWith(revoked) }
		known, _ := f.certificate(other)
		if other != name && known.isRevoked(revoked) && slices.ContainsFunc(shown, holds) {
			revoke.Others = append(revoke.Others, present) // Any revocation of it lists that.
		}
	}
	return revoke, cmp.Or(err, listErr, layoutErr)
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

// Revoked returns who a member was, if it is marked as revoked.
func (f *Folder) Revoked(name string) (pki.Peer, bool) {
	if _, err := os.Stat(f.revokedMark(name)); err != nil {
		return pki.Peer{}, false
	}
	if _, err := f.IssuedTo(); err != nil {
		return pki.Peer{}, false
	}
	latest, err := f.certificate(name)
	return latest.Peer, err == nil
}

// Remote reports whether the cluster's nodes run on other machines.
func (f *Folder) Remote() bool {
	s, err := f.readState()
	return err == nil && s.Remote
}
