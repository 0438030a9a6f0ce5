package folder

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/transport/pki"
)

// Authority names the key that issues certificates.
func (f *Folder) Authority() string { return f.authority.KeyID() }

// Rotate replaces the authority, and gives a new key to each member that is not revoked.
// While the authority before it is still trusted, it only completes that.
func (f *Folder) Rotate() error {
	revoked, err := f.revokedKeys()
	err = cmp.Or(err, f.checkHeard(revoked))
	if earlier := f.authority.Predecessor(); err == nil && (earlier == "" || slices.Contains(revoked, earlier)) {
		f.authority, err = f.authority.Successor()
	}
	if err == nil {
		err = f.authority.Save(f.Path("authority"))
	}
	if err != nil {
		return err
	}
	if err := f.issueUnrecorded(); err != nil {
		return err
	}
	names, err := f.Current()
	for _, name := range names {
		if f.holdsCurrent(name) { // A folder that was handed out is written anew.
			continue
		}
		latest, unknown := f.certificate(name)
		if err := cmp.Or(unknown, f.issue(latest.Peer)); err != nil {
			return err
		}
	}
	return err
}

// holdsCurrent reports whether a member's folder is here, with a certificate of the present authority.
func (f *Folder) holdsCurrent(name string) bool {
	text, _ := os.ReadFile(f.Path("members", name, "cert.pem"))
	cert, err := pki.ParseCertificate(text)
	return err == nil && f.authority.Issued(cert) && !f.has(issuingMark(name))
}

// Unrecorded lists the nodes on other machines whose keys the authority does not know, and so cannot revoke.
func (f *Folder) Unrecorded() ([]pki.Peer, error) {
	s, err := f.readState()
	if err != nil || !s.Remote {
		return nil, err
	}
	issued, err := f.IssuedTo()
	return slices.DeleteFunc(s.Peers(), func(peer pki.Peer) bool { return slices.Contains(issued, peer.Name) }), err
}

func (f *Folder) issueUnrecorded() error {
	peers, err := f.Unrecorded()
	for _, peer := range peers {
		if err == nil {
			err = f.issue(peer)
		}
	}
	return err
}

// Current lists the members who are not removed, and whose latest key is not revoked.
func (f *Folder) Current() ([]string, error) {
	names, err := f.IssuedTo()
	revoked, listErr := f.revokedKeys()
	layout, layoutErr := f.Layout()
	if err := cmp.Or(err, listErr, layoutErr); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(names, func(name string) bool {
		latest, _ := f.certificate(name)
		_, marked := f.Revoked(name)
		return marked || latest.isRevoked(revoked) || slices.Contains(layout.Removed, name)
	}), nil
}

// CheckCurrent refuses if the folder takes a member for current that the journal has revoked or removed.
func (f *Folder) CheckCurrent(revoked, removed []string) error {
	names, err := f.Current()
	for _, name := range names {
		switch latest, _ := f.certificate(name); {
		case slices.Contains(removed, name):
			return fault.Refusedf("this folder does not know that %s is removed", name).
				WithFix("first repeat `rollcall cluster remove` for it")
		case latest.isRevoked(revoked):
			return fault.Refusedf("this folder does not know that %s is revoked", name).
				WithFix("first repeat `rollcall cluster revoke` for it")
		}
	}
	return err
}

// CheckIssuers refuses if most replicas have their certificates from an authority of which the folder has not heard.
// Fewer are not enough, or a stolen key could hold up its own replacement.
func (f *Folder) CheckIssuers(voters []pki.Holder) error {
	known := func(h pki.Holder) bool { return h.Issuer == "" || f.authority.Knows(h.Issuer) }
	if later := slices.DeleteFunc(slices.Clone(voters), known); 2*len(later) <= len(voters) {
		return nil
	}
	return fault.Refusedf("this folder has missed a rotation, so no member would accept its keys").
		WithFix("use the folder that made that rotation; if it is lost, restore a backup into a new cluster")
}

// revokingMark, followed by a key, is in the authority's folder once that key's revocation has been sent.
const revokingMark = ".revoking-"

func revokingFile(key string) string { return filepath.Join("authority", revokingMark+key) }

// Revoking sends a revocation. It notes that first, since the folder may never hear of the outcome.
func (f *Folder) Revoking(revoke journal.ShutOut, send func() error) error {
	mark := f.Path(revokingFile(revoke.Keys[len(revoke.Keys)-1])) // Of a member, that one is new even in a repeat.
	if err := atomicfile.Write(mark, []byte(revoke.Member)); err != nil {
		return err
	}
	err := send()
	if kind := fault.KindOf(err); err == nil || kind == fault.Refused || kind == fault.BadInput {
		return cmp.Or(err, os.Remove(mark))
	}
	return err
}

// checkHeard refuses to go by the folder's list while the journal may have a revocation that it lacks.
func (f *Folder) checkHeard(revoked []string) error {
	entries, err := os.ReadDir(f.Path("authority"))
	for _, entry := range entries {
		key, marked := strings.CutPrefix(entry.Name(), revokingMark)
		if marked && !slices.Contains(revoked, key) {
			member, _ := os.ReadFile(f.Path("authority", entry.Name())) // It is only for the message.
			return cutShort(string(member))
		}
	}
	return err
}

func cutShort(member string) error {
	return fault.Refusedf("the revocation of %s was cut short, and may have been saved", member).
		WithFix("first repeat that `cluster revoke`, `remove` or `rotate --finish`")
}

// Retirement returns the command that shuts out the earlier authority, with all that it has issued.
func (f *Folder) Retirement() (journal.ShutOut, error) {
	earlier := f.authority.Predecessor()
	if earlier == "" {
		return journal.ShutOut{}, fault.Refusedf("the cluster still has its first authority").
			WithFix("leave out --finish to begin a rotation")
	}
	return journal.ShutOut{Member: "the earlier authority", Role: journal.RoleOfAuthority, Keys: []string{earlier}}, nil
}
