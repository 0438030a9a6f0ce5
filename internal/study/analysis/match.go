package analysis

import (
	"bytes"

	"halvard.example/rollcall/internal/population"
)

// absent stands for the index of a resolver that a population lacks.
const absent = -1

// match returns the index of each resolver of a shard in another population, by id.
//
// Populations are sorted, so an id nearly always follows the last one that was found,
// and a shard's resolvers lie in one or two shards of the other.
func match(shard *population.Shard, other *population.Roster) (indexes []int, err error) {
	var listing *population.Shard
	var id, expected []byte
	next := shard.First
	for i := range shard.Len() {
		id, expected = shard.AppendID(id[:0], i), expected[:0]
		if next < other.Len() {
			if listing == nil || next < listing.First || next >= listing.First+listing.Len() {
				listing, err = other.Listing(other.ShardOf(next))
				if err != nil {
					return nil, err
				}
			}
			expected = listing.AppendID(expected, next-listing.First)
		}
		index, found := next, bytes.Equal(id, expected)
		if !found {
			index, found, err = other.Find(string(id))
		}
		switch {
		case err != nil:
			return nil, err
		case found:
			indexes, next = append(indexes, index), index+1
		default:
			indexes = append(indexes, absent)
		}
	}
	return indexes, nil
}
