// Package config reads and writes cluster files.
//
// A cluster file tells one member who it is and where the others are. Clients
// and nodes use the same format; the certificate it names decides the role.
// Paths are relative to the file, so a folder can be copied to another machine.
package config

import (
	"bytes"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"slices"

	"halvard.example/rollcall/internal/atomicfile"
	"halvard.example/rollcall/internal/cluster/pki"
	"halvard.example/rollcall/internal/fault"
)

// Version is the format of the cluster files that this release reads and writes.
const Version = 1

// An Endpoint is a node's name and its host:port.
type Endpoint struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// A Layout lists the nodes whose addresses are fixed. Workers come and go, and
// announce themselves to the coordinators.
type Layout struct {
	Replicas     []Endpoint `json:"replicas"`
	Coordinators []Endpoint `json:"coordinators"`
}

// Addresses returns the address of each endpoint.
func Addresses(endpoints []Endpoint) []string {
	addresses := make([]string, len(endpoints))
	for i, endpoint := range endpoints {
		addresses[i] = endpoint.Address
	}
	return addresses
}

// A Member is what a cluster file says: one identity, and the cluster's layout.
type Member struct {
	Identity *pki.Identity
	Layout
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
	if err != nil {
		return nil, fault.BadInputf("not a usable cluster file: %w", err).At(path, 0).
			WithFix("name a cluster.json written by `rollcall up` or `rollcall cluster`")
	}
	return member, nil
}

func load(path string) (*Member, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	f, err := parse(data)
	if err != nil {
		return nil, err
	}
	id, err := pki.LoadIdentity(resolve(filepath.Dir(path), f.Files))
	return &Member{Identity: id, Layout: f.Layout}, err
}

func parse(data []byte) (f file, err error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&f)
	// A newer format is the likeliest reason for a field that is not known.
	if f.Version > Version || err == nil && f.Version != Version {
		return f, fault.BadInputf("it has format version %d, and this release reads version %d", f.Version, Version)
	}
	if err != nil {
		return f, err
	}
	return f, f.Validate()
}

// Validate checks that the layout can describe a working cluster.
func (l Layout) Validate() error {
	if len(l.Replicas) == 0 || len(l.Coordinators) == 0 {
		return fault.BadInputf("a cluster needs at least one replica and one coordinator")
	}
	seen := map[string]bool{}
	for _, node := range slices.Concat(l.Replicas, l.Coordinators) {
		if host, port, err := net.SplitHostPort(node.Address); err != nil || host == "" || port == "" {
			return fault.BadInputf("the address %q of %s is not HOST:PORT", node.Address, node.Name)
		}
		if seen[node.Name] || seen[node.Address] {
			return fault.BadInputf("%s at %s repeats another node's name or address", node.Name, node.Address)
		}
		seen[node.Name], seen[node.Address] = true, true
	}
	return nil
}

// Save writes the cluster file at path, and the member's certificates to the
// folder certs, which is relative to the file. The cluster file appears last
// and at once.
func (m *Member) Save(path, certs string) error {
	files := resolve(certs, pki.Files{CA: "ca.pem", Cert: "cert.pem", Key: "key.pem"})
	if err := m.Identity.Save(resolve(filepath.Dir(path), files)); err != nil {
		return err
	}
	data, err := json.MarshalIndent(file{Version, files, m.Layout}, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(path, append(data, '\n'))
}

func resolve(dir string, files pki.Files) pki.Files {
	for _, path := range []*string{&files.CA, &files.Cert, &files.Key} {
		if !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
	return files
}
