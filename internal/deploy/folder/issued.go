package folder

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/transport/pki"
)

// A member's folder is handed out, and may be gone when its key must be revoked. So the authority keeps its own record:
//
//	authority/issued/NAME       the member's latest certificate
//	authority/earlier/NAME/KEY  an empty file for each key that it had before
//	authority/signers/KEY       the same for each key that a command made in memory, and signed an export with

func (f *Folder) issuedFile(name string) string  { return f.Path("authority", "issued", name) }
func (f *Folder) earlierKeys(name string) string { return f.Path("authority", "earlier", name) }

// noteIssued records a member's certificate, and keeps the key of the one before, since copies of that stay valid.
func (f *Folder) noteIssued(name string, certificate []byte) error {
	if was, err := f.certificate(name); err == nil {
		if err := atomicfile.Write(filepath.Join(f.earlierKeys(name), was.key), nil); err != nil {
			return err
		}
	}
	return atomicfile.Write(f.issuedFile(name), certificate)
}

// NoteSigner records the key of a replica that a command has run, so that its exports verify after a rotation.
func (f *Folder) NoteSigner(key string) error {
	return atomicfile.Write(f.Path("authority", "signers", key), nil)
}

// IssuedTo lists all who were ever issued a certificate. It first records any that only members/ shows.
func (f *Folder) IssuedTo() ([]string, error) {
	members, err := f.Members()
	if err != nil {
		return nil, err
	}
	// A folder that has been renamed or copied comes last, since its key is not the member's latest.
	for _, renamed := range []bool{false, true} {
		for _, name := range members {
			path := f.Path("members", name, "cert.pem")
			found, unreadable := readCertificate(path)
			if unreadable != nil || renamed != (found.Name != name) {
				continue
			}
			if err := f.noteFound(path, found.Name, found.key, renamed); err != nil {
				return nil, err
			}
		}
	}
	return fileNames(f.Path("authority", "issued"))
}

// noteFound records a certificate from members/ under the name that it bears, unless its key is on record.
func (f *Folder) noteFound(path, name, key string, renamed bool) error {
	keys, _ := f.keysOf(name)
	switch {
	case slices.Contains(keys, key):
		return nil
	case renamed && len(keys) > 0:
		return atomicfile.Write(filepath.Join(f.earlierKeys(name), key), nil)
	}
	certificate, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return f.noteIssued(name, certificate)
}

// keysOf returns every key that a member has had, the latest first.
func (f *Folder) keysOf(name string) ([]string, error) {
	latest, err := f.certificate(name)
	if err != nil {
		return nil, err
	}
	earlier, err := fileNames(f.earlierKeys(name))
	return append([]string{latest.key}, earlier...), err
}

// Role returns that of a member whose certificate is on record.
func (f *Folder) Role(name string) (pki.Role, error) {
	latest, err := f.certificate(name)
	return latest.Role, err
}

// issued is what a member's certificate says.
type issued struct {
	pki.Peer
	key        string
	generation pki.Generation
}

// isRevoked leaves its authority aside, since a rotation renews the members that only that has shut out.
func (c issued) isRevoked(revoked []string) bool {
	return pki.Holder{Key: c.key, Generation: c.generation.ID()}.FallsWith(revoked)
}

// certificate reads a member's latest. It needs no private key.
func (f *Folder) certificate(name string) (issued, error) { return readCertificate(f.issuedFile(name)) }

func readCertificate(path string) (c issued, _ error) {
	text, err := input.ReadFile(path, input.MaxFileBytes)
	if err != nil {
		return c, err
	}
	cert, err := pki.ParseCertificate(text)
	if err == nil {
		c.Peer, err = pki.PeerOf(cert)
	}
	if err != nil {
		return c, fault.BadInputf("not a member's certificate: %w", err).At(path, 0)
	}
	c.key, c.generation = pki.KeyID(cert), pki.GenerationOf(cert)
	return c, nil
}

// generation returns a member's first that is not revoked, counting from a number.
func (f *Folder) generation(name string, from int, revoked []string) pki.Generation {
	g := pki.Generation{Cluster: f.Cluster(), Name: name, Number: max(from, 0)}
	for slices.Contains(revoked, g.ID()) {
		g.Number++
	}
	return g
}

// allKeysOf returns what shuts out a member's certificates, whichever copy of the folder issued them: the keys that are
// on record, and then each generation in which one may have been issued. See [Folder.Revoking].
func (f *Folder) allKeysOf(name string, revoked []string) ([]string, error) {
	keys, err := f.keysOf(name)
	latest, unknown := f.certificate(name)
	ahead := 0
	if latest.Role == pki.Replica || unknown != nil {
		ahead = 1
	}
	g := f.generation(name, latest.generation.Number-ahead, revoked)
	for number := range g.Number + ahead + 1 {
		g.Number = number
		keys = append(keys, g.ID())
	}
	return keys, err
}

// fileNames lists a folder that may not exist, without the hidden drafts of interrupted writes.
func fileNames(dir string) (names []string, err error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if file.Name()[0] != '.' {
			names = append(names, file.Name())
		}
	}
	return names, nil
}
