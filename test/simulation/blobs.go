package simulation

import (
	"crypto/sha256"
	"slices"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
)

// A fate is what the audit knows of one blob. It does not see where in the log a blob was put.
type fate struct {
	unanswered int  // puts that may yet take effect
	dropped    bool // by some deletion
	gone       bool // for certain: every put had been acknowledged before that deletion
}

func (a *audit) blobOffered(blob []byte) {
	hash := sha256.Sum256(blob)
	f := a.fates[hash]
	a.fates[hash] = fate{unanswered: f.unanswered + 1, dropped: f.dropped}
}

func (a *audit) blobSaved(blob []byte) {
	hash := sha256.Sum256(blob)
	f := a.fates[hash]
	f.unanswered--
	a.fates[hash], a.blobs = f, append(a.blobs, hash)
}

func (a *audit) blobsFreed(outcome journal.Outcome) {
	hashes, _ := outcome.Freed()
	for _, hash := range hashes {
		_, needed := a.ledger.Populations(nil)
		if slices.ContainsFunc(needed, func(name string) bool { return sha256.Sum256([]byte(name)) == hash }) {
			a.violate("promise 1: a deletion freed a chunk that a run still has")
		}
		f := a.fates[hash]
		f.dropped, f.gone = true, f.unanswered == 0
		a.fates[hash] = f
		a.counts["chunk dropped"]++
	}
}

func (a *audit) checkBlob(r *replicaNode, hash [32]byte) {
	if blob, err := r.core.Blob(hash); !a.fates[hash].dropped && (err != nil || sha256.Sum256(blob) != hash) {
		a.violate("promise 1: %s lacks an acknowledged blob: %v", r.name, err)
	}
}

// compareBlobs demands that replicas which are equally far hold the same blobs, and none that was deleted.
func (a *audit) compareBlobs(replicas []*replicaNode) {
	if a.violation != nil {
		return
	}
	byEntry := map[uint64][][32]byte{}
	for _, r := range replicas {
		held, entry := must.Have(r.core.Blobs()), r.core.Status().Applied
		if other, ok := byEntry[entry]; ok && !slices.Equal(held, other) {
			a.violate("promise 1: %s ends with other blobs than its peers", r.name)
		}
		byEntry[entry] = held
		if slices.ContainsFunc(held, func(hash [32]byte) bool { return a.fates[hash].gone }) {
			a.violate("promise 1: %s ends with a chunk that was deleted", r.name)
		}
	}
}
