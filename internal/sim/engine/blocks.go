package engine

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/sim/verdictblock"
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

// Block computes one verdict block again, from the shares of its phase and all before.
func (j *Job) Block(ctx context.Context, shares []Shares, phase, shard int) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if phase < 0 || phase >= min(len(shares), j.Phases()) {
		return nil, fmt.Errorf("phase %d has no shares", phase)
	}
	scene, err := j.scene(ctx, shares[:phase+1])
	if err != nil {
		return nil, err
	}
	resolvers, err := j.roster.Shard(shard)
	if err != nil {
		return nil, err
	}
	s := shardRecords{job: j, player: newPlayer(ctx, scene)}
	if err := s.fill(resolvers, phase, phase+1, func(int) {}); err != nil {
		return nil, err
	}
	return s.block(phase), nil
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
	return records, verdictblock.Read(block, j.root.Keys, records)
}
