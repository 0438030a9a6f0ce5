package config

import (
	"encoding/json"
	"path/filepath"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/input"
)

// revokedFile lists keys that are known to be revoked, in a member's folder or a replica's data folder.
const revokedFile = "revoked-keys.json"

// SaveRevoked keeps a list of revoked keys in dir.
func SaveRevoked(dir string, keys []string) error {
	return atomicfile.WriteJSON(filepath.Join(dir, revokedFile), keys)
}

// LoadRevoked returns the list that dir keeps. It is only a copy of the journal's, so a damaged one counts as none.
func LoadRevoked(dir string) (keys []string) {
	data, err := input.ReadFile(filepath.Join(dir, revokedFile), input.MaxFileBytes)
	if err != nil || json.Unmarshal(data, &keys) != nil {
		return nil
	}
	return keys
}
