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
	if phase < 0 || phase >= len(shares) {
		return nil, fmt.Errorf("phase %d has no shares", phase)
	}
	blocks, err := j.Blocks(ctx, shares[:phase+1], shard)
	if err != nil {
		return nil, err
	}
	return blocks[phase], nil
}

// Blocks computes a shard's verdict blocks again in one pass, one for each phase that has shares.
func (j *Job) Blocks(ctx context.Context, shares []Shares, shard int) ([][]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if len(shares) == 0 || len(shares) > j.Phases() {
		return nil, fmt.Errorf("%d phases have shares, and the plan has %d", len(shares), j.Phases())
	}
	scene, err := j.scene(ctx, shares)
	if err != nil {
		return nil, err
	}
	resolvers, err := j.roster.Shard(shard)
	if err != nil {
		return nil, err
	}
	s := shardRecords{job: j, player: newPlayer(ctx, scene)}
	if err := s.fill(resolvers, 0, len(shares), func(int) {}); err != nil {
		return nil, err
	}
	blocks := make([][]byte, len(shares))
	for phase := range blocks {
		blocks[phase] = s.block(phase)
	}
	return blocks, nil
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
