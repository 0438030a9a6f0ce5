package engine

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

// sheet holds one shard's records by phase, and the hash of what identifies its resolvers.
type sheet struct {
	byPhase  [][]verdict.Record
	identity [sha256.Size]byte

	row            []verdict.Record
	names, scratch []byte
}

// A witness sees each resolver of a shard in turn. The records are nil for one that is not judged now.
type witness func(i int, records []verdict.Record)

func ignore(int, []verdict.Record) {}

func (s *sheet) resize(phases, resolvers int) {
	s.row, s.byPhase = resized(s.row, phases), resized(s.byPhase, phases)
	for phase := range s.byPhase {
		s.byPhase[phase] = resized(s.byPhase[phase], resolvers)
	}
}

func resized[T any](list []T, n int) []T { return slices.Grow(list[:0], n)[:n] }

// fill judges a shard's resolvers through the first phases.
func (s *sheet) fill(p *player, shard *population.Shard, phases int, see witness) {
	s.resize(phases, shard.Len())
	s.names = s.names[:0]
	groups := p.job.roster.Groups()
	for i := range shard.Len() {
		see(i, s.judge(p, shard, i))
		s.scratch = shard.AppendID(s.scratch[:0], i)
		s.names = appendField(s.names, s.scratch)
		s.names = appendField(s.names, groups[shard.Group(i)])
		s.scratch = shard.AppendOwner(s.scratch[:0], i, p.drawn.Key)
		s.names = appendField(s.names, s.scratch)
		s.names = binary.AppendVarint(s.names, p.drawn.Users)
	}
	s.identity = sha256.Sum256(s.names)
}

func appendField[T string | []byte](data []byte, field T) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

// complete takes up what a first half left of a shard, and judges the touched.
func (s *sheet) complete(p *player, shard *population.Shard, first *halfJudged, see witness) error {
	phases := p.job.Phases()
	s.resize(phases, shard.Len())
	s.identity = first.identity
	for k, kept := range first.blocks {
		if err := verdict.ReadBlock(kept.block, p.job.world.Keys, s.byPhase[phases-len(first.blocks)+k]); err != nil {
			return err
		}
	}
	for i := range shard.Len() {
		if first.touched.Has(i) {
			p.paused = first.state(i)
			see(i, s.judge(p, shard, i))
		} else {
			see(i, nil)
		}
	}
	return nil
}

// judge enters one resolver's records and returns them, or enters blanks and returns nil.
func (s *sheet) judge(p *player, shard *population.Shard, i int) (records []verdict.Record) {
	shard.Draw(i, &p.drawn)
	if p.judge(s.row) {
		records = s.row
	} else {
		clear(s.row)
	}
	for phase, record := range s.row {
		s.byPhase[phase][i] = record
	}
	return records
}

// blocks returns the blocks of the phases from the given one on.
func (s *sheet) blocks(j *Job, firstPhase int) (blocks []keptBlock) {
	for phase := firstPhase; phase < j.Phases(); phase++ {
		blocks = append(blocks, keptBlock{j.keys[phase], s.block(j, phase)})
	}
	return blocks
}

// block returns a phase's block. Its heading covers the columns of an export that the records leave out.
func (s *sheet) block(j *Job, phase int) []byte {
	heading := binary.AppendVarint(slices.Clone(s.identity[:]), j.plan.Start.Unix())
	heading = append(heading, j.world.Phases[phase].Step...)
	s.scratch = verdict.AppendBlock(s.scratch[:0], heading, j.world.Keys, s.byPhase[phase])
	return slices.Clone(s.scratch)
}
