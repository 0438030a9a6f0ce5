package engine

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/verdictblock"
	"halvard.example/rollcall/verdict"
)

// shardRecords judges one shard after another. It holds the last one's records by phase, and the hash of
// what identifies its resolvers.
type shardRecords struct {
	job      *Job
	player   fastforward.Player
	lineup   lineup
	byPhase  [][]verdict.Record
	identity [sha256.Size]byte

	// candidate changes places with the first of an opaque resolver. One that has too few gives its last.
	candidate int
	// drawn is the resolver at hand, accounts those of its behaviours, and row its records.
	drawn    *population.Resolver
	accounts [population.MaxCandidates]resolver.Account
	row      []verdict.Record

	names, scratch []byte
}

func resized[T any](list []T, n int) []T { return slices.Grow(list[:0], n)[:n] }

// behaviour returns one of the resolver at hand.
func (s *shardRecords) behaviour(k int) *population.Behaviour {
	first := min(s.candidate, len(s.drawn.Behaviours)-1)
	switch k {
	case 0:
		k = first
	case first:
		k = 0
	}
	return &s.drawn.Behaviours[k]
}

// fill judges a shard's resolvers through the first phases, and calls judged after each.
func (s *shardRecords) fill(shard *population.Shard, phases int, judged func(i int)) error {
	s.row = resized(s.row, phases)
	s.byPhase = resized(s.byPhase, phases)
	s.names = s.names[:0]
	for phase := range s.byPhase {
		s.byPhase[phase] = resized(s.byPhase[phase], shard.Len())
	}
	s.lineup.draw(shard, nil)
	for i, drawn := range s.lineup.all {
		s.drawn = drawn
		for k := range s.drawn.Behaviours {
			s.player.Account = &s.accounts[k]
			s.player.Candidate, s.player.Candidates = k, len(s.drawn.Behaviours)
			if err := s.player.Play(s.drawn.Key, s.behaviour(k)); err != nil {
				return err
			}
		}
		resolver.Judge(s.row, s.accounts[:len(s.drawn.Behaviours)])
		for phase, record := range s.row {
			s.byPhase[phase][i] = record
		}
		judged(i)
	}
	groups := s.job.roster.Groups()
	for i := range shard.Len() {
		s.drawn = &s.lineup.drawn[i]
		s.scratch = shard.AppendID(s.scratch[:0], i)
		s.names = appendField(appendField(s.names, s.scratch), groups[shard.Group(i)])
		s.scratch = shard.AppendOwner(s.scratch[:0], i, s.drawn.Key)
		s.names = binary.AppendVarint(appendField(s.names, s.scratch), s.drawn.Users)
	}
	s.identity = sha256.Sum256(s.names)
	return nil
}

// block returns a phase's block. Its heading covers the columns of an export that the records leave out.
func (s *shardRecords) block(phase int) []byte {
	heading := binary.AppendVarint(slices.Clone(s.identity[:]), s.job.plan.Start.Unix())
	heading = append(heading, s.job.root.Phases[phase].Step...)
	s.scratch = verdictblock.Append(s.scratch[:0], heading, s.job.root.Keys, s.byPhase[phase])
	return slices.Clone(s.scratch)
}
