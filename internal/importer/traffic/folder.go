package traffic

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sort"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/keyset"
)

// A Folder is one into which captures keep coming. It reads a file again only if that has changed, and what it
// reports depends only on the files that are there now.
type Folder struct {
	Path  string
	Ports []uint16

	// changes is that with which the files were counted.
	changes []int64
	files   []*counted
}

// A stamp tells whether a file has changed.
type stamp struct {
	path     string
	size     int64
	modified time.Time
}

// counted is the key queries of one file.
type counted struct {
	stamp
	capture.Summary
	// folder is the subfolder that it lies in, without dates and with a slash at its end.
	folder string
	// steady is the time that it covers without stray dates.
	steady capture.Coverage
	// sources counts those that asked for the keys or signalled.
	sources int
	// parts has the counts of each part of the sources. It is nil until the file has been read.
	parts [][]count
	// unread says why it could not be read, which is tried again each time.
	unread error
}

// A slot is one source in a short time, which lies within one era. An era is the time between two changes of the zone.
type slot struct {
	source capture.Address
	number uint32
	era    uint8
}

const slotSeconds = 300

type count struct {
	slot
	queries [keyset.Transports]uint32
	// signal is the label of its last key-tag signal, or nil.
	signal *string
	// signalled is the second of that, and last that of its last query.
	signalled, last uint32
}

func (c *count) add(m *capture.Message) {
	if m.ForKeys {
		c.queries[m.Transport]++
	}
	if m.Signals != nil && m.At >= c.signalled {
		c.signal, c.signalled = &m.Signals[0], m.At
	}
	c.last = max(c.last, m.At)
}

// follow takes what is later of another count of the same source.
func (c *count) follow(other *count) {
	if other.signal != nil && other.signalled >= c.signalled {
		c.signal, c.signalled = other.signal, other.signalled
	}
	c.last = max(c.last, other.last)
}

// refresh brings the files up to date.
func (f *Folder) refresh(ctx context.Context, changes []int64) error {
	known := map[stamp]*counted{}
	for _, file := range f.files {
		known[file.stamp] = file
	}
	var files, fresh []*counted
	err := eachFileIn(f.Path, func(path string, info fs.FileInfo) {
		now := stamp{path, info.Size(), info.ModTime()}
		file := known[now]
		if file == nil || file.unread != nil || !file.hasSameEras(f.changes, changes) {
			file = &counted{stamp: now, folder: folderOf(f.Path, path)}
			fresh = append(fresh, file)
		}
		files = append(files, file)
	})
	if err != nil && files == nil {
		return err
	} else if err != nil { // A subfolder counts as one more file that cannot be read.
		files = append(files, &counted{parts: make([][]count, parts()), unread: err})
	}
	err = parallel.Limited(ctx, len(fresh), readers(), func(ctx context.Context, i int) error {
		fresh[i].unread = fresh[i].read(ctx, f.Ports, changes)
		return ctx.Err()
	})
	if err == nil {
		f.files, f.changes = files, changes
	}
	return err
}

func eraOf(changes []int64, at int64) int {
	return sort.Search(len(changes), func(i int) bool { return changes[i] > at })
}

func (c *counted) hasSameEras(was, is []int64) bool {
	end := c.Covered.End()
	return slices.Equal(was[:eraOf(was, end)], is[:eraOf(is, end)])
}

func (c *counted) read(ctx context.Context, ports []uint16, changes []int64) (err error) {
	c.parts = make([][]count, parts())
	visitors := make([]capture.Visitor, len(c.parts))
	// Packets come nearly in order, so each source needs only its latest count at hand.
	latestIn := make([]map[capture.Address]int, len(c.parts))
	for part := range visitors {
		latest := map[capture.Address]int{}
		latestIn[part] = latest
		visitors[part] = func(messages []capture.Message) {
			counts := c.parts[part]
			for _, m := range messages {
				if !m.ForKeys && m.Signals == nil || m.Truncated {
					continue
				}
				at := slot{m.Client, m.At / slotSeconds, uint8(eraOf(changes, int64(m.At)))}
				i, known := latest[m.Client]
				if !known || counts[i].slot != at {
					i, counts = len(counts), append(counts, count{slot: at})
					latest[m.Client] = i
				}
				counts[i].add(&m)
			}
			c.parts[part] = counts
		}
	}
	c.Summary, err = capture.Read(ctx, c.path, ports, visitors...)
	for _, latest := range latestIn {
		c.sources += len(latest)
	}
	c.steady = withoutStrays(c)
	c.Prints = nil // They would be kept for as long as the file.
	if _, gone := os.Stat(c.path); errors.Is(err, capture.ErrNoCapture) || errors.Is(gone, fs.ErrNotExist) {
		return nil
	}
	return err
}
