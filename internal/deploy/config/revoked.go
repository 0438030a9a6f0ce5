package config

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// revokedFile lists keys that are known to be revoked, in a member's folder or a replica's data folder.
const revokedFile = "revoked-keys.json"

// SaveRevoked keeps a list of revoked keys in dir.
func SaveRevoked(dir string, keys []string) error {
	return atomicfile.WriteJSON(filepath.Join(dir, revokedFile), keys)
}

// LoadRevoked returns the list that dir keeps, if any. It may be all that protects a member from the keys in it.
func LoadRevoked(dir string) (keys []string, err error) {
	err = loadList(filepath.Join(dir, revokedFile), &keys)
	return keys, err
}

// retiredFile holds a Retired, beside a ca.pem.
const retiredFile = "retired.json"

// Retired is what is kept of the authorities that rotations have shut out, to verify the exports of their time.
type Retired struct {
	// Authorities holds their certificates in DER, the latest first.
	Authorities [][]byte `json:"authorities"`
	// Signers are the keys that replicas were really given. Whoever has stolen an authority can certify others.
	Signers []string `json:"signers"`
}

// Save keeps it in dir.
func (r Retired) Save(dir string) error {
	return atomicfile.WriteJSON(filepath.Join(dir, retiredFile), r)
}

// LoadRetired reads what [Retired.Save] wrote, if anything.
func LoadRetired(dir string) (authorities []*x509.Certificate, signers []string, err error) {
	var r Retired
	path := filepath.Join(dir, retiredFile)
	if err := loadList(path, &r); err != nil {
		return nil, nil, err
	}
	authorities, err = x509.ParseCertificates(slices.Concat(r.Authorities...))
	return authorities, r.Signers, unusableList(path, err)
}

func loadList(path string, list any) error {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	data, err := input.ReadFile(path, input.MaxFileBytes)
	if err != nil {
		return err
	}
	return unusableList(path, json.Unmarshal(data, list))
}

func unusableList(path string, cause error) error {
	if cause == nil {
		return nil
	}
	return fault.BadInputf("not a usable list of revoked keys: %w", cause).At(path, 0).
		WithFix("copy it again from the cluster's authority/, or from a member's folder that is up to date")
}
