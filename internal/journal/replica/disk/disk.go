// Package disk stores a replica's records, in a checksummed bbolt file or in memory.
package disk

import (
	"errors"
	"strings"
)

// Errors that a caller can act on.
var (
	ErrFull    = errors.New("the disk is full")
	ErrDamaged = errors.New("the journal file is damaged")
	ErrLocked  = errors.New("another process is using the journal")
)

// Record is a value under a key.
type Record struct {
	Key   string
	Value []byte
}

// Disk is an ordered map that survives a crash. It is safe for concurrent use.
type Disk interface {
	// Write stores all the records durably, or none of them. A nil value deletes its key.
	// After ErrFull nothing has changed. After any other error the disk must not be used again.
	Write(batch []Record) error
	// Scan visits, in order and as of one moment, the records from the given key on,
	// until visit returns false. A value is only valid during its visit.
	Scan(from string, visit func(key string, value []byte) bool) error
	// Keys lists, in order, the keys that start with prefix. It does not read large values.
	Keys(prefix string) ([]string, error)
	// Room returns how many bytes may be written, so that all records can still be changed or deleted afterwards.
	Room() int
	// Shrink gives the space of deleted records back, if that is worth it. Writes go on meanwhile.
	Shrink() error
	// Verify reads every record, and returns ErrDamaged if one has changed or is missing.
	Verify() error
}

// Get returns a copy of the value under key, or nil if there is none.
func Get(d Disk, key string) (value []byte, err error) {
	err = d.Scan(key, func(k string, v []byte) bool {
		if k == key {
			value = append([]byte{}, v...)
		}
		return false
	})
	return value, err
}

// List returns a copy of the records whose keys start with prefix.
func List(d Disk, prefix string) (records []Record, err error) {
	err = d.Scan(prefix, func(key string, value []byte) bool {
		if !strings.HasPrefix(key, prefix) {
			return false
		}
		records = append(records, Record{key, append([]byte{}, value...)})
		return true
	})
	return records, err
}
