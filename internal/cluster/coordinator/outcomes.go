package coordinator

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"log/slog"
	"path/filepath"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/store"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
)

const (
	outcomeDiskBudget = 512 << 20
	recentOutcomes    = 128
)

// outcomes keeps each computed phase's report and shares by its key, sealed or not.
// The disk also holds the verdict blocks that the coordinator has rebuilt or revised, under the workers' keys.
type outcomes struct {
	disk   *store.Store
	recent *memo.Memo[string, journal.Seal]
}

func openOutcomes(dir string, log *slog.Logger) (*outcomes, error) {
	disk, err := store.Open(filepath.Join(dir, "outcomes"), outcomeDiskBudget, log)
	if err != nil {
		return nil, err
	}
	weigh := func(seal journal.Seal) int { return cap(seal.Shares) + memo.AsJSON(seal.Report) }
	return &outcomes{disk, memo.NewShared[string](recentOutcomes, weigh)}, nil
}

func (o *outcomes) get(key string) (journal.Seal, bool) {
	seal, err := o.recent.Get(key, func() (seal journal.Seal, err error) {
		err = json.Unmarshal(o.disk.Read(diskKey(key))[sealItem], &seal)
		if err != nil || seal.Key != key || journal.Hash(seal.Shares) != seal.SharesHash {
			return journal.Seal{}, errors.New("the outcome is missing or damaged")
		}
		return seal, nil
	})
	return seal, err == nil
}

// outcome asks the peers for one that this coordinator lacks.
func (c *Coordinator) outcome(ctx context.Context, key string) (journal.Seal, bool) {
	if seal, found := c.outcomes.get(key); found {
		return seal, true
	}
	for _, data := range c.askPeers(ctx, []engine.Key{diskKey(key)}) {
		c.outcomes.learn(data)
	}
	return c.outcomes.get(key)
}

// put keeps an outcome, and returns it in the form that learn takes.
func (o *outcomes) put(seal journal.Seal) ([]byte, error) {
	data, err := json.Marshal(seal)
	if err == nil {
		o.recent.Forget(seal.Key)
		o.recent.Put(seal.Key, seal)
		o.disk.Put(diskKey(seal.Key), sealItem, data)
	}
	return data, err
}

func (o *outcomes) discard(key string) {
	o.recent.Forget(key)
	o.disk.Remove(diskKey(key))
	o.disk.Remove(censusKey(key))
	if blocks, ok := parseKey(key); ok {
		o.disk.Remove(blocks)
	}
}

// learn keeps a peer's outcome.
func (o *outcomes) learn(data []byte) {
	var seal struct{ Key string }
	if json.Unmarshal(data, &seal) == nil {
		o.disk.Put(diskKey(seal.Key), sealItem, data)
	}
}

// restore reads a sealed phase back from the journal, which has its shares only if they are small.
func (o *outcomes) restore(
	ctx context.Context, j journal.Journal, index int, phase journal.Phase,
) (journal.Seal, bool) {
	ctx, cancel := parallel.WithStallTimeout(ctx, journalTimeout)
	defer cancel()
	seal := journal.Seal{Phase: index, Key: phase.Key, SharesHash: phase.Seal.SharesHash}
	report, err := j.Blob(ctx, phase.Seal.Report)
	if err != nil || json.Unmarshal(report, &seal.Report) != nil {
		return seal, false
	}
	shares, found := storedShares(ctx, j, seal.SharesHash)
	if !found {
		return seal, false
	}
	seal.Shares = shares
	_, err = o.put(seal)
	return seal, err == nil
}

// storedShares returns the shares with a hash, if the journal has them.
func storedShares(ctx context.Context, j journal.Journal, hash string) (_ []byte, found bool) {
	if hash == journal.Hash(nil) {
		return nil, true
	}
	ctx, cancel := parallel.WithStallTimeout(ctx, journalTimeout)
	defer cancel()
	shares, err := j.Blob(ctx, hash)
	return shares, err == nil
}

func diskKey(key string) store.Key { return sha256.Sum256([]byte(key)) }

func parseKey(key string) (_ store.Key, ok bool) {
	sum, err := hex.DecodeString(key)
	if err != nil || len(sum) != len(store.Key{}) {
		return store.Key{}, false
	}
	return store.Key(sum), true
}
