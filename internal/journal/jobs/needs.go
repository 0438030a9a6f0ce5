package jobs

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/population"
)

// Needs lists every plan, manifest and inventory chunk that a ledger's runs have ever had.
func Needs(ledger *journal.Ledger) replica.Needs {
	return func(blob func([32]byte) ([]byte, error)) ([][32]byte, error) {
		plans, manifests := ledger.Inputs()
		needed := slices.Concat(plans, manifests)
		listed := map[[32]byte]bool{} // Populations share most of their chunks.
		for _, hash := range manifests {
			encoded, err := blob(hash)
			if errors.Is(err, replica.ErrNoBlob) {
				continue
			} else if err != nil {
				return nil, err
			}
			manifest, err := population.DecodeManifest(encoded)
			if err != nil {
				return nil, fmt.Errorf("the population %s: %w", hex.EncodeToString(hash[:]), err)
			}
			for _, chunk := range manifest.ChunkHashes() {
				if !listed[chunk] {
					needed, listed[chunk] = append(needed, chunk), true
				}
			}
		}
		return needed, nil
	}
}

// ReadBackup returns the ledger in a backup, which must hold unbroken histories and all that they name.
func ReadBackup(backup io.Reader) (*journal.Ledger, error) {
	ledger := journal.NewLedger()
	if err := replica.ReadBackup(backup, ledger, Needs(ledger)); err != nil {
		return nil, err
	}
	return ledger, ledger.Verify()
}
