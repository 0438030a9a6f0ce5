package node

import (
	"slices"

	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/transport/pki"
)

// keptKeys are the revoked keys that a replica has seen in its own ledger. It keeps them in
// a file too, since after a start the ledger lacks the last entries until it has caught up.
type keptKeys struct {
	dir    string
	ledger *journal.Ledger
	id     *pki.Identity
	seen   pki.Revoked
	saved  []string
}

func keepKeys(f *frame, ledger *journal.Ledger) *keptKeys {
	k := &keptKeys{dir: f.Dir, ledger: ledger, id: f.Identity}
	k.saved, _ = config.LoadRevoked(f.Dir) // As with a lost disk, the peers tell it the list before it trusts anybody.
	k.seen.Add(k.saved...)
	k.id.Revoked.Add(k.keys()...)
	return k
}

func (k *keptKeys) keys() []string {
	k.seen.Add(journal.KeysOf(k.ledger.Revocations())...)
	return k.seen.Keys()
}

// save brings the file up to date. If the disk is full, a later call does. Only one goroutine may call it.
func (k *keptKeys) save() {
	keys := k.keys()
	if !slices.Equal(keys, k.saved) && config.SaveRevoked(k.dir, keys) == nil {
		k.saved = keys
	}
	k.id.Revoked.Add(keys...)
}
