package folder

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"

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
	switch earlier := f.authority.Predecessor(); {
	case err != nil:
	case earlier == "" || slices.Contains(revoked, earlier):
		f.authority, err = f.authority.Successor()
	case f.has(retiringMark(earlier)):
		err = fault.Refusedf("the end of the last rotation was cut short, and may have been saved").
			WithFix("repeat the command with --finish, and then begin the next rotation")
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
		peer, _, unknown := f.certificate(name)
		if err := cmp.Or(unknown, f.issue(peer)); err != nil {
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
		_, key, _ := f.certificate(name)
		_, marked := f.Revoked(name)
		return marked || slices.Contains(revoked, key) || slices.Contains(layout.Removed, name)
	}), nil
}

func retiringMark(authority string) string { return filepath.Join("authority", ".retiring-"+authority) }

// NoteRetiring comes before a Retirement is sent, since the folder may never hear of its outcome.
func (f *Folder) NoteRetiring() error {
	return atomicfile.Write(f.Path(retiringMark(f.authority.Predecessor())), nil)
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
