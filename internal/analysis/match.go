package analysis

import (
	"bytes"
	"context"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/records"
)

const absent = -1

// A matching pairs the resolvers of two populations by id.
type matching struct {
	// earlier holds, for each resolver of the later population, its index in the earlier one, or absent.
	earlier []int32
	// kept marks the resolvers of the earlier population that the later one has too.
	kept []bool
}

func match(ctx context.Context, before, after *population.Roster) (*matching, error) {
	m := &matching{earlier: make([]int32, after.Len()), kept: make([]bool, before.Len())}
	return m, records.Each(ctx, after.Shards(), func(shard int) error { return m.matchShard(before, after, shard) })
}

// matchShard looks an id up only when it is not next in line, which it
// nearly always is: a newer inventory keeps most of the order of the older.
func (m *matching) matchShard(before, after *population.Roster, number int) error {
	shard, err := after.Shard(number)
	if err != nil {
		return err
	}
	var near *population.Shard
	var id, expected []byte
	index := absent
	for i := range shard.Len() {
		id, expected = shard.AppendID(id[:0], i), expected[:0]
		if near != nil && index+1 < near.First+near.Len() {
			expected = near.AppendID(expected, index+1-near.First)
		}
		if bytes.Equal(id, expected) {
			index++
		} else {
			found, ok, err := before.Find(string(id))
			if err != nil {
				return err
			}
			if !ok {
				m.earlier[shard.First+i] = absent
				continue
			}
			index = found
			if near, err = before.Shard(before.ShardOf(index)); err != nil {
				return err
			}
		}
		m.earlier[shard.First+i], m.kept[index] = int32(index), true
	}
	return nil
}
