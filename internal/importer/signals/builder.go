package signals

import (
	"cmp"
	"strings"
)

// Sent is a signal as it came in a query.
type Sent struct {
	Day Day
	// Label is like "_ta-4a5c-4f66".
	Label string
}

// Compare orders signals by day, and then from the fewest keys.
func (s Sent) Compare(other Sent) int {
	return cmp.Or(int(s.Day-other.Day), len(s.Label)-len(other.Label), strings.Compare(s.Label, other.Label))
}

// A Builder makes one log of files and of signals that were read elsewhere.
type Builder struct{ reader *reader }

// NewBuilder returns an empty one.
func NewBuilder() *Builder { return &Builder{newReader()} }

// ReadFile adds the lines of a log.
func (b *Builder) ReadFile(path string) error { return b.reader.readFile(path) }

// Add adds some signals of one source.
func (b *Builder) Add(name string, all []Sent) error {
	r := b.reader
	source, err := r.source([]byte(name))
	if err != nil {
		return err
	}
	if len(r.lines)+len(all) > maxLines {
		return overLimit(maxLines, "lines")
	}
	for _, sent := range all {
		set, err := r.set([]byte(sent.Label))
		if err != nil {
			return err
		}
		r.lines = append(r.lines, line{Signal{sent.Day, set}, source})
	}
	return nil
}

// Log returns all that was added.
func (b *Builder) Log() *Log { return b.reader.finish() }
