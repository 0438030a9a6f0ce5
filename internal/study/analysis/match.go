package analysis

import (
	"bytes"

	"halvard.example/rollcall/internal/population"
)

// A place is where a resolver stands in a population. Its shard is nil if the resolver is absent.
type place struct {
	shard    *population.Shard
	position int
}

func (p place) index() int { return p.shard.First + p.position }

// match finds each resolver of a shard in another population, by id.
//
// Populations are sorted, so an id nearly always follows the last one that was found,
// and a shard's resolvers lie in one or two shards of the other.
func match(shard *population.Shard, other *population.Roster) ([]place, error) {
	places := make([]place, shard.Len())
	var next place
	var id, expected []byte
	for i := range places {
		id, expected = shard.AppendID(id[:0], i), expected[:0]
		if next.shard != nil && next.position < next.shard.Len() {
			expected = next.shard.AppendID(expected, next.position)
		}
		if !bytes.Equal(id, expected) {
			index, ok, err := other.Find(string(id))
			if err != nil {
				return nil, err
			}
			if !ok {
				continue
			}
			next.shard, err = other.Shard(other.ShardOf(index))
			if err != nil {
				return nil, err
			}
			next.position = index - next.shard.First
		}
		places[i] = next
		next.position++
	}
	return places, nil
}
