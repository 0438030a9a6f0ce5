package folder

import (
	"cmp"
	"os"
	"slices"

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

// kept lists the members that this folder has neither revoked nor removed.
func (f *Folder) kept() ([]string, error) {
	names, err := f.IssuedTo()
	layout, layoutErr := f.Layout()
	return slices.DeleteFunc(names, func(name string) bool {
		_, revoked := f.Revoked(name)
		return revoked || slices.Contains(layout.Removed, name)
	}), cmp.Or(err, layoutErr)
}

// Current lists the members who are not removed, and whose latest key is not revoked.
func (f *Folder) Current() ([]string, error) {
	names, err := f.kept()
	revoked, listErr := f.revokedKeys()
	if err := cmp.Or(err, listErr); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(names, func(name string) bool {
		latest, _ := f.certificate(name)
		return latest.isRevoked(revoked)
	}), nil
}

// CheckCurrent refuses if the journal has revoked or removed a member that this folder has not. Another copy has done
// that, and may have given it the only key that works. It makes no difference whether the folder has the list by now.
func (f *Folder) CheckCurrent(revoked, removed []string) error {
	names, err := f.kept()
	heard, listErr := f.revokedKeys()
	for _, name := range names {
		switch latest, _ := f.certificate(name); {
		case slices.Contains(removed, name):
			return fault.Refusedf("this folder does not know that %s is removed", name).
				WithFix("first repeat `rollcall cluster remove` for it")
		case latest.isRevoked(revoked) || latest.isRevoked(heard):
			return fault.Refusedf("this folder does not know that %s is revoked", name).
				WithFix("first repeat `rollcall cluster revoke` for it")
		}
	}
	return cmp.Or(err, listErr)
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

// Retirement returns the command that shuts out the earlier authority, with all that it has issued.
func (f *Folder) Retirement() (journal.ShutOut, error) {
	earlier := f.authority.Predecessor()
	if earlier == "" {
		return journal.ShutOut{}, fault.Refusedf("the cluster still has its first authority").
			WithFix("leave out --finish to begin a rotation")
	}
	return journal.ShutOut{Member: "the earlier authority", Role: journal.RoleOfAuthority, Keys: []string{earlier}}, nil
}
