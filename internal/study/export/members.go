package export

import (
	"sync/atomic"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/records"
)

// A member is a resolver of the wanted group and owner, with its position in its shard.
type member struct {
	records.Resolver
	position int
}

// A memberIndex remembers each shard's members for the next phase, for as long as they take little memory.
// Different shards may be asked for at once.
type memberIndex struct {
	byShard [][]member
	room    atomic.Int64
}

func newMemberIndex(shards int) *memberIndex {
	const memberBytes, most = 128, 500_000
	index := &memberIndex{byShard: make([][]member, shards)}
	index.room.Store(int64(parallel.Affordable(memberBytes, most)))
	return index
}

// members returns those of a shard's resolvers that pass the filters on group and owner. Without such a filter,
// only the wanted positions are spelled out.
func (s *Selection) members(number int, wanted func(position int) bool) ([]member, error) {
	if known := s.index.byShard[number]; known != nil {
		return known, nil
	}
	shard, err := s.run.Job.Roster().Listing(number)
	if err != nil {
		return nil, err
	}
	f, found := &s.filter, []member{}
	isNarrow := f.Group != "" || f.Owner != ""
	for i := range shard.Len() {
		if (isNarrow || wanted(i)) && (f.Group == "" || s.group == shard.Group(i)) &&
			(f.Owner == "" || population.SameLabel(f.Owner, shard.Owner(i))) {
			found = append(found, member{s.run.Describe(shard, i), i})
		}
	}
	if isNarrow && s.index.room.Add(-int64(len(found))) >= 0 {
		s.index.byShard[number] = found
	}
	return found, nil
}
