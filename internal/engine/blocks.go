package engine

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/verdict"
)

// sheet holds one shard's records by phase, and what identifies its resolvers.
type sheet struct {
	byPhase  [][]verdict.Record
	identity []byte
	hash     [sha256.Size]byte
	scratch  []byte
}

// fill judges a shard's resolvers through the first phases, and shows each one's records to seen.
func (s *sheet) fill(p *player, shard *population.Shard, phases int, seen func(int, []verdict.Record)) {
	s.byPhase = slices.Grow(s.byPhase[:0], phases)[:phases]
	for phase := range s.byPhase {
		s.byPhase[phase] = s.byPhase[phase][:0]
	}
	s.identity = s.identity[:0]
	groups, records := p.job.roster.Groups(), make([]verdict.Record, phases)
	for i := range shard.Len() {
		shard.Draw(i, &p.drawn)
		p.judge(records)
		for phase, record := range records {
			s.byPhase[phase] = append(s.byPhase[phase], record)
		}
		s.scratch = shard.AppendID(s.scratch[:0], i)
		s.identity = appendField(s.identity, s.scratch)
		s.identity = appendField(s.identity, groups[shard.Group(i)])
		s.identity = appendField(s.identity, shard.Owner(i))
		s.identity = binary.AppendVarint(s.identity, p.drawn.Users)
		seen(i, records)
	}
	s.hash = sha256.Sum256(s.identity)
}

func appendField[T string | []byte](data []byte, field T) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

// block returns a phase's block. Its heading covers the columns of an export that the records leave out.
func (s *sheet) block(j *Job, phase int) []byte {
	heading := binary.AppendVarint(slices.Clone(s.hash[:]), j.plan.Start.Unix())
	heading = append(heading, j.world.Phases[phase].Step...)
	s.scratch = verdict.AppendBlock(s.scratch[:0], heading, j.world.Keys, s.byPhase[phase])
	return slices.Clone(s.scratch)
}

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
	s.fill(&player{scene: scene}, resolvers, phase+1, func(int, []verdict.Record) {})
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
