package folder

import (
	"cmp"
	"os"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/transport/pki"
)

// Authority names the key that issues certificates.
func (f *Folder) Authority() string { return f.authority.KeyID() }

// Overlaps reports whether the authority before that is still trusted.
func (f *Folder) Overlaps() bool {
	earlier := f.authority.Predecessor()
	return earlier != "" && !slices.Contains(config.LoadRevoked(f.Path("authority")), earlier)
}

// Rotate replaces the authority, and gives a new key to each member that is not revoked.
// During an overlap it only completes that.
func (f *Folder) Rotate() (err error) {
	if !f.Overlaps() {
		f.authority, err = f.authority.Successor()
	}
	if err == nil {
		err = f.authority.Save(f.Path("authority"))
	}
	if err != nil {
		return err
	}
	names, err := f.Current()
	for _, name := range names {
		text, _ := os.ReadFile(f.Path("members", name, "cert.pem")) // One that was handed out is written anew.
		if cert, unreadable := pki.ParseCertificate(text); unreadable == nil && f.authority.Issued(cert) {
			continue
		}
		peer, _, unknown := f.certificate(name)
		if err := cmp.Or(unknown, f.issue(peer)); err != nil {
			return err
		}
	}
	return err
}

// Current lists the members whose latest key is not revoked.
func (f *Folder) Current() ([]string, error) {
	names, err := f.IssuedTo()
	revoked := config.LoadRevoked(f.Path("authority"))
	return slices.DeleteFunc(names, func(name string) bool {
		_, key, _ := f.certificate(name)
		_, marked := f.Revoked(name)
		return marked || slices.Contains(revoked, key)
	}), err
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
