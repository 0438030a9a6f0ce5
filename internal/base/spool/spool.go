// Package spool holds bytes that may be too many for the memory budget.
package spool

import (
	"bytes"
	"errors"
	"io"
	"os"
	"sync"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
)

// A Spool keeps what is written to it in memory up to a limit, and from then on in a temporary file without a name.
// So it needs no disk while it is small, and leaves nothing behind if its process is killed.
type Spool struct {
	limit, size  int64
	held         []byte
	file         *os.File
	fileIsMemory bool
	err          error
}

// New returns an empty spool that keeps so many bytes in memory.
func New(limit int64) *Spool { return &Spool{limit: limit} }

// InBudget returns an empty spool that takes only a small part of the memory budget.
func InBudget() *Spool { return New(memory.Budget() / 16) }

// usualBytes is the most that a spool keeps in memory if it can have a file.
const usualBytes = 16 << 20

// mostInMemory bounds a file that is memory after all, to half of what the budget leaves over.
var mostInMemory = sync.OnceValue(func() int64 { return memory.Available() / 8 })

// Write appends. After an error, it takes nothing more.
func (s *Spool) Write(data []byte) (int, error) {
	if s.err != nil {
		return 0, s.err
	}
	size := s.size + int64(len(data))
	if s.file == nil && s.size <= usualBytes && size > usualBytes {
		_ = s.open() // Without room on the disk, it uses its whole limit.
	}
	if s.file == nil && size <= s.limit {
		s.held = append(s.held, data...)
	} else if err := s.spill(data); err != nil {
		s.err = fault.Unavailablef("there is no room for a temporary file: %w", err).
			WithFix("set TMPDIR to a folder with room, or raise GOMEMLIMIT")
		return 0, s.err
	}
	s.size += int64(len(data))
	return len(data), nil
}

// open moves what is held into a file.
func (s *Spool) open() error {
	folder := Folder()
	file, err := os.CreateTemp(folder, "rollcall-spool-")
	if err != nil {
		return err
	}
	err = os.Remove(file.Name())
	if err == nil {
		_, err = file.Write(s.held)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	s.file, s.held = file, nil
	s.fileIsMemory = inMemory(folder)
	return nil
}

func (s *Spool) spill(data []byte) error {
	if s.file == nil {
		if err := s.open(); err != nil {
			return err
		}
	}
	if s.fileIsMemory && s.size+int64(len(data)) > mostInMemory() {
		return errors.New("its folder is in memory")
	}
	_, err := s.file.Write(data)
	if most := mostInMemory(); err == nil && s.size/most < (s.size+int64(len(data)))/most {
		err = s.file.Sync() // Pages that wait for a busy disk are memory too.
	}
	return err
}

// Err returns the error of a write that has failed.
func (s *Spool) Err() error { return s.err }

// Size returns how many bytes it has.
func (s *Spool) Size() int64 { return s.size }

// Reader reads what has been written so far.
func (s *Spool) Reader() *io.SectionReader {
	if s.file != nil {
		return io.NewSectionReader(s.file, 0, s.size)
	}
	return io.NewSectionReader(bytes.NewReader(s.held), 0, s.size)
}

// Reset empties it, and gives its room back.
func (s *Spool) Reset() {
	if s.file != nil {
		_ = s.file.Close() // Nobody will read it.
	}
	*s = Spool{limit: s.limit}
}
