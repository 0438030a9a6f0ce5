package folder

import (
	"cmp"
	"os"
	"slices"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/transport/pki"
)

// Revocation returns the command that shuts out every certificate that a member has had.
// It leaves the cluster one operator, and a majority of its replicas.
func (f *Folder) Revocation(name string) (journal.ShutOut, error) {
	names, err := f.IssuedTo()
	if err != nil {
		return journal.ShutOut{}, err
	}
	if !slices.Contains(names, name) {
		return journal.ShutOut{}, input.Unknown("member", name, names)
	}
	peer, _, err := f.certificate(name)
	if err != nil {
		return journal.ShutOut{}, err
	}
	revoke := journal.ShutOut{Member: name, Role: string(peer.Role)}
	revoke.Keys, err = f.keysOf(name)
	if err != nil {
		return revoke, err
	}
	layout, err := f.Layout()
	revoke.Needed = map[pki.Role]int{pki.Operator: 1, pki.Replica: len(layout.Replicas)/2 + 1}[peer.Role]
	for _, other := range names {
		if theirs, key, err := f.certificate(other); err == nil && other != name && theirs.Role == peer.Role {
			revoke.Others = append(revoke.Others, key)
		}
	}
	return revoke, err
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
	err = cmp.Or(err, config.SaveRevoked(f.Path("authority"), keys))
	for _, other := range names {
		if !slices.Contains(except, other) {
			err = cmp.Or(err, f.handOutRevoked(other))
		}
	}
	return err
}

func (f *Folder) handOutRevoked(name string) error {
	keys := config.LoadRevoked(f.Path("authority"))
	if len(keys) == 0 {
		return nil
	}
	return config.SaveRevoked(f.Path("members", name), keys)
}

// Revoked returns who a member was, if it is marked as revoked.
func (f *Folder) Revoked(name string) (pki.Peer, bool) {
	if _, err := os.Stat(f.revokedMark(name)); err != nil {
		return pki.Peer{}, false
	}
	if _, err := f.IssuedTo(); err != nil {
		return pki.Peer{}, false
	}
	peer, _, err := f.certificate(name)
	return peer, err == nil
}

// Remote reports whether the cluster's nodes run on other machines.
func (f *Folder) Remote() bool {
	s, err := f.readState()
	return err == nil && s.Remote
}
