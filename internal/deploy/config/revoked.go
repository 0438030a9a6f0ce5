package config

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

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

// LoadRevoked returns the list that dir keeps. It is only a copy of the journal's, so a damaged one counts as none.
func LoadRevoked(dir string) []string {
	keys, _ := readRevoked(dir)
	return keys
}

// readRevoked is for a list that was handed out, which may be all that protects a member from the keys in it.
func readRevoked(dir string) (keys []string, _ error) {
	path := filepath.Join(dir, revokedFile)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	data, err := input.ReadFile(path, input.MaxFileBytes)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, &keys); err != nil {
		return nil, fault.BadInputf("not a usable list of revoked keys: %w", err).At(path, 0).
			WithFix("copy it again from the cluster's authority/")
	}
	return keys, nil
}
