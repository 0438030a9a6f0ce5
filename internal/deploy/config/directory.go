package config

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/input"
)

// learnedFile holds the newest layout that a member has heard of, beside its certificate or its data.
const learnedFile = "members.json"

// learned is the content of that file.
type learned struct {
	Layout
	// Sum covers the layout and the cluster's name.
	Sum string `json:"sum"`
}

func (d *Directory) sum(layout Layout) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(d.cluster+layout.Announcement(""))))
}

// A Directory is a member's cluster file, brought up to date with what it has learned from the journal.
// It is safe for concurrent use.
type Directory struct {
	cluster string

	mu      sync.Mutex
	layout  Layout
	byName  bool
	dirs    []string // where it is kept
	changed chan struct{}
}

// Directory returns the member's one directory. The first call reads its Layout.
func (m *Member) Directory() *Directory {
	m.once.Do(func() {
		m.directory = &Directory{cluster: m.Identity.Cluster(), layout: m.Layout, changed: make(chan struct{})}
		if m.files.Cert != "" {
			m.directory.KeepIn(filepath.Dir(m.files.Cert))
		}
	})
	return m.directory
}

// KeepIn takes what was learned earlier from a folder, and keeps all later news there. That is only a copy of the
// journal's, so a damaged one counts as none, and a folder that cannot be written to does without.
func (d *Directory) KeepIn(dir string) {
	var kept learned
	data, err := input.ReadFile(filepath.Join(dir, learnedFile), maxFileBytes)
	if err == nil && json.Unmarshal(data, &kept) == nil && kept.Sum == d.sum(kept.Layout) {
		d.Learn(kept.Layout)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.dirs = append(d.dirs, dir)
}

// Leave ends the keeping in a folder. Nothing is written there once it has returned.
func (d *Directory) Leave(dir string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.dirs = slices.DeleteFunc(d.dirs, func(kept string) bool { return kept == dir })
}

// Forget removes what a Directory has kept in a folder.
func Forget(dir string) error { return os.RemoveAll(filepath.Join(dir, learnedFile)) }

// DialByName makes each node's name its address, for a client with a wire.Locator.
func (d *Directory) DialByName() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.byName = true
	d.layout = d.dialable(d.layout)
}

// Supposing returns the layout that Learn would leave.
func (d *Directory) Supposing(next Layout) Layout {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.dialable(d.layout.Updated(next))
}

func (d *Directory) dialable(layout Layout) Layout {
	layout = layout.Clone()
	for _, peer := range layout.Peers() {
		if node, _ := layout.Find(peer.Name); d.byName {
			node.Address = node.Name
		}
	}
	return layout
}

// Learn takes a layout that the journal has had, if it is newer.
func (d *Directory) Learn(next Layout) { d.update(Layout.Updated, next) }

// LearnMoves takes only the later addresses from a layout.
func (d *Directory) LearnMoves(told Layout) { d.update(Layout.withMovesOf, told) }

func (d *Directory) update(merge func(own, told Layout) Layout, told Layout) {
	d.mu.Lock()
	defer d.mu.Unlock()
	next := d.dialable(merge(d.layout, told))
	if !next.Newer(d.layout) && next.Equal(d.layout) {
		return
	}
	d.layout = next
	for _, dir := range d.dirs {
		_ = atomicfile.WriteJSON(filepath.Join(dir, learnedFile), learned{d.layout, d.sum(d.layout)}) // See KeepIn.
	}
	close(d.changed)
	d.changed = make(chan struct{})
}

// Layout returns the newest. The caller must not change it.
func (d *Directory) Layout() Layout {
	layout, _ := d.watch()
	return layout
}

func (d *Directory) watch() (_ Layout, changed <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.layout, d.changed
}

// Voters returns the addresses of the replicas that have a vote.
func (d *Directory) Voters() []string { return Addresses(d.Layout().Voters()) }

// Coordinators returns their addresses.
func (d *Directory) Coordinators() []string { return Addresses(d.Layout().Coordinators) }

// AwaitOtherCoordinators returns once their addresses are not these, and reports false if ctx ends first.
func (d *Directory) AwaitOtherCoordinators(ctx context.Context, addresses []string) bool {
	for {
		layout, changed := d.watch()
		if !slices.Equal(Addresses(layout.Coordinators), addresses) {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
