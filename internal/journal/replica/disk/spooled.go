package disk

import (
	"cmp"
	"encoding/binary"
	"slices"

	"halvard.example/rollcall/internal/base/spool"
)

// Spooled is a Disk for reading a backup of any size. Its values are in a spool, and only where they lie is in memory.
// It is for one goroutine.
type Spooled struct {
	*Memory
	values *spool.Spool
}

// NewSpooled returns an empty disk that appends its values to a spool.
func NewSpooled(values *spool.Spool) Spooled { return Spooled{NewMemory(), values} }

// Write implements Disk.
func (s Spooled) Write(batch []Record) error {
	places := slices.Clone(batch)
	for i, r := range batch {
		if r.Value == nil {
			continue
		}
		offset := binary.AppendVarint(nil, s.values.Size())
		places[i].Value = binary.AppendVarint(offset, int64(len(r.Value)))
		if _, err := s.values.Write(r.Value); err != nil {
			return err
		}
	}
	return s.Memory.Write(places)
}

// Scan implements Disk.
func (s Spooled) Scan(from string, visit func(key string, value []byte) bool) error {
	var unread error
	err := s.Memory.Scan(from, func(key string, place []byte) bool {
		offset, n := binary.Varint(place)
		size, _ := binary.Varint(place[n:])
		value := make([]byte, size)
		if size > 0 {
			_, unread = s.values.Reader().ReadAt(value, offset)
		}
		return unread == nil && visit(key, value)
	})
	return cmp.Or(err, unread)
}
