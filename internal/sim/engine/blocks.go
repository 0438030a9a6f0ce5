package engine

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"

	"halvard.example/rollcall/verdict"
)

// BlockHash returns the hash of a verdict block.
func BlockHash(block []byte) [sha256.Size]byte { return sha256.Sum256(block) }

// Digest returns a phase's digest from the hashes of its blocks, in shard order.
func Digest(blockHashes [][sha256.Size]byte) string {
	digest := sha256.New()
	for _, hash := range blockHashes {
		digest.Write(hash[:])
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// Block computes one verdict block again, from the final cut-offs of its phase and all before.
func (j *Job) Block(ctx context.Context, cutoffs []Cutoffs, phase, shard int) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if phase < 0 || phase >= min(len(cutoffs), j.Phases()) {
		return nil, fmt.Errorf("phase %d has no cut-offs", phase)
	}
	scene, err := j.replay.scene(j, cutoffs[:phase+1])
	if err != nil {
		return nil, err
	}
	resolvers, err := j.roster.Shard(shard)
	if err != nil {
		return nil, err
	}
	var s sheet
	s.fill(&player{scene: scene}, resolvers, phase+1, ignore)
	return s.block(j, phase), scene.failure()
}

// Records decodes a shard's block. A nil block gives records that are not computed.
func (j *Job) Records(shard int, block []byte) ([]verdict.Record, error) {
	resolvers, err := j.roster.Shard(shard)
	if err != nil {
		return nil, err
	}
	records := slices.Repeat([]verdict.Record{{Cause: verdict.NotComputed}}, resolvers.Len())
	if block == nil {
		return records, nil
	}
	return records, verdict.ReadBlock(block, j.world.Keys, records)
}

// replayCache keeps the scene of the last sealed cut-offs asked for, and so its shared caches.
type replayCache struct {
	mutex   sync.Mutex
	cutoffs []Cutoffs
	last    *scene
}

// scene returns the scene that ends with the last of the phases whose cut-offs are given.
func (c *replayCache) scene(j *Job, cutoffs []Cutoffs) (*scene, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.last == nil || c.last.failure() != nil || !slices.EqualFunc(c.cutoffs, cutoffs, bytes.Equal) {
		scene, err := j.newScene(j.world.Phases[len(cutoffs)-1].To, cutoffs...)
		if err != nil {
			return nil, err
		}
		c.cutoffs, c.last = slices.Clone(cutoffs), scene
	}
	return c.last, nil
}
