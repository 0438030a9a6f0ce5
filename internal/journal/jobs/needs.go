package jobs

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/population"
)

type blobReader = func(hash [32]byte) ([]byte, error)

// Needs lists every plan, manifest and inventory chunk that a ledger's runs have ever had.
func Needs(ledger *journal.Ledger) replica.Needs {
	return func(blob blobReader) (needed [][32]byte, _ error) {
		listed := map[[32]byte]bool{} // Runs share their inputs, and populations most of their chunks.
		list := func(hashes ...[32]byte) {
			for _, hash := range hashes {
				if !listed[hash] {
					needed, listed[hash] = append(needed, hash), true
				}
			}
		}
		for _, run := range ledger.Summaries() {
			plans, manifests := run.Inputs()
			list(plans...)
			for _, manifest := range slices.DeleteFunc(manifests, func(hash [32]byte) bool { return listed[hash] }) {
				parts, err := partsOf(manifest, blob)
				if err != nil {
					return nil, err
				}
				list(parts...)
			}
		}
		return needed, nil
	}
}

// partsOf lists a population's manifest and, if that is there, its chunks.
func partsOf(hash [32]byte, blob blobReader) ([][32]byte, error) {
	encoded, err := blob(hash)
	if errors.Is(err, replica.ErrNoBlob) {
		return [][32]byte{hash}, nil
	} else if err != nil {
		return nil, err
	}
	manifest, err := population.DecodeManifest(encoded)
	if err != nil {
		return nil, fmt.Errorf("the population %x: %w", hash, err)
	}
	return slices.Concat([][32]byte{hash}, manifest.ChunkHashes()), nil
}

// A Backup is what a backup holds.
type Backup struct {
	*journal.Ledger
	blob blobReader
}

// Continues is [journal.Ledger.Continues], and also looks for inputs that only the earlier backup has.
func (b *Backup) Continues(earlier *Backup) error {
	needed, err := Needs(b.Ledger)(b.blob)
	for _, hash := range needed {
		if _, lacking := b.blob(hash); lacking == nil {
			continue
		}
		if _, lacking := earlier.blob(hash); lacking == nil {
			return errors.New("it holds a plan or a population that the journal has lost")
		}
	}
	return cmp.Or(err, b.Ledger.Continues(earlier.Ledger))
}

// ReadBackup reads a backup, which must hold unbroken histories and all that they name.
// If it does not, the error is a refusal. The contents come with it if the histories are unbroken.
func ReadBackup(backup io.Reader) (*Backup, error) {
	ledger := journal.NewLedger()
	blob, err := replica.ReadBackup(backup, ledger)
	if err != nil {
		return nil, err
	}
	flaw := ledger.Verify()
	if flaw != nil && !errors.Is(flaw, journal.ErrLostReport) {
		return nil, flaw
	}
	lacking, err := incompleteRuns(ledger, blob)
	if err != nil {
		return nil, err
	}
	const shown = 20
	if len(lacking) > shown {
		lacking = append(lacking[:shown], fmt.Sprint("and ", len(lacking)-shown, " more"))
	}
	if len(lacking) > 0 {
		flaw = fault.Refusedf("%w: %s", replica.ErrIncomplete, strings.Join(lacking, ", "))
	}
	return &Backup{ledger, blob}, flaw
}

func incompleteRuns(ledger *journal.Ledger, blob blobReader) (names []string, _ error) {
	missing := map[[32]byte]bool{}
	isMissing := func(hash [32]byte) bool {
		if _, known := missing[hash]; !known {
			_, err := blob(hash)
			missing[hash] = err != nil
		}
		return missing[hash]
	}
	incomplete := map[[32]byte]bool{} // by manifest
	for _, run := range ledger.Summaries() {
		plans, manifests := run.Inputs()
		lacks := slices.ContainsFunc(plans, isMissing)
		for _, manifest := range manifests {
			if _, known := incomplete[manifest]; !known {
				parts, err := partsOf(manifest, blob)
				if err != nil {
					return nil, err
				}
				incomplete[manifest] = slices.ContainsFunc(parts, isMissing)
			}
			lacks = lacks || incomplete[manifest]
		}
		if lacks {
			names = append(names, run.Name)
		}
	}
	return names, nil
}
