// Package config reads and writes cluster files.
//
// A cluster file tells one member who it is and where the others are. Clients
// and nodes use the same format; the certificate it names decides the role.
// Paths are relative to the file, so a folder can be copied to another machine.
package config

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/transport/pki"
)

// Version is the format of the cluster files that this release reads and writes.
const Version = 1

const maxFileBytes = 1 << 20

// A Member is what a cluster file says: one identity, and the cluster's layout.
type Member struct {
	Identity *pki.Identity
	Layout
	// Home is the member's own folder, if it has one.
	Home string
	// Reissue stands in for the files of a member that has none. It returns nil unless there is a new authority.
	Reissue func() *pki.Identity

	files     pki.Files // empty unless it was loaded
	once      sync.Once
	directory *Directory
}

// Renew reads the member's certificates again, and reports whether it has taken on those of a new authority.
func (m *Member) Renew() bool {
	if m.Reissue != nil {
		next := m.Reissue()
		return next != nil && m.Identity.Renew(next)
	}
	if cert, err := os.ReadFile(m.files.Cert); err != nil || bytes.HasPrefix(cert, m.Identity.CertificatePEM()) {
		return false
	}
	next, err := loadIdentity(m.files)
	return err == nil && m.Identity.Renew(next) // The files may be half copied.
}

// file is the JSON form of a Member.
type file struct {
	Version int `json:"version"`
	pki.Files
	Layout
}

// Load reads the cluster file at path and the certificates it names.
func Load(path string) (*Member, error) {
	member, err := load(path)
	if placed, ok := errors.AsType[*fault.Error](err); ok && placed.File != "" {
		return nil, err
	} else if err != nil {
		return nil, fault.BadInputf("not a usable cluster file: %w", err).At(path, 0).
			WithFix("name a cluster.json written by `rollcall up` or `rollcall cluster`")
	}
	return member, nil
}

func load(path string) (*Member, error) {
	f, err := read(path)
	if err != nil {
		return nil, err
	}
	if err := f.Validate(); err != nil {
		return nil, err
	}
	files := resolve(filepath.Dir(path), f.Files)
	id, err := loadIdentity(files)
	if err != nil {
		return nil, err
	}
	return &Member{Identity: id, Layout: f.Layout, Home: filepath.Dir(files.Cert), files: files}, nil
}

func loadIdentity(files pki.Files) (*pki.Identity, error) {
	revoked, revokedErr := LoadRevoked(filepath.Dir(files.CA))
	retired, _, retiredErr := LoadRetired(filepath.Dir(files.CA))
	id, err := pki.LoadIdentity(files, retired...)
	if err := cmp.Or(err, revokedErr, retiredErr); err != nil {
		return nil, err
	}
	id.Revoked.Add(revoked...)
	return id, nil
}

func read(path string) (f file, err error) {
	data, err := input.ReadFile(path, maxFileBytes)
	if err != nil {
		return f, err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&f)
	if errors.Is(err, io.EOF) {
		return f, fault.BadInputf("it is empty")
	}
	// A newer format is the likeliest reason for a field that is not known.
	if f.Version > Version || err == nil && f.Version != Version {
		return f, fault.BadInputf("it has format version %d, and this release reads version %d", f.Version, Version)
	}
	if err != nil {
		return f, err
	}
	if decoder.More() {
		return f, fault.BadInputf("it holds a second document, or other text after the first")
	}
	return f, nil
}

// Save writes the cluster file at path, and the member's certificates to the
// folder certs, which is relative to the file. The cluster file appears last
// and at once.
func (m *Member) Save(path, certs string) error {
	if err := m.Identity.Save(resolve(filepath.Dir(path), filesIn(certs))); err != nil {
		return err
	}
	return Refer(path, certs, m.Layout)
}

// Refer writes a cluster file for the certificates that are in the folder certs already.
func Refer(path, certs string, layout Layout) error {
	return atomicfile.WriteJSON(path, file{Version, filesIn(certs), layout})
}

func filesIn(dir string) pki.Files {
	return resolve(dir, pki.Files{CA: "ca.pem", Cert: "cert.pem", Key: "key.pem"})
}

// CertsOf returns the folder that was given to [Member.Save] for the file at path, or nothing if it is no cluster file.
func CertsOf(path string) string {
	f, err := read(path)
	if err != nil {
		return ""
	}
	return filepath.Dir(f.Cert)
}

// SetLayout changes the layout in the cluster file at path. The old one need not be usable.
func SetLayout(path string, layout Layout) error {
	f, err := read(path)
	if err != nil {
		return fault.BadInputf("not a usable cluster file: %w", err).At(path, 0)
	}
	f.Layout = layout
	return atomicfile.WriteJSON(path, f)
}

func resolve(dir string, files pki.Files) pki.Files {
	for _, path := range []*string{&files.CA, &files.Cert, &files.Key} {
		if !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
	return files
}
