package fastforward

import (
	"hash/maphash"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"halvard.example/rollcall/internal/sim/resolver"
)

// automaton holds what stand-ins have found out, for all threads and both passes. Its nodes are shapes, and its edges
// are events. It only grows, and is read without a lock. Each edge is exact, so results never depend on which it has.
type automaton struct {
	mutex   sync.Mutex
	classes map[resolver.Class]*class
	views   map[view]uint16
	// conditions holds the edges of crossings. They say only what the caches' sets must be like, and so are few.
	conditions sync.Map
	// nodes holds those of all classes, by their hash. It is nil until a class has its quorum.
	nodes atomic.Pointer[buckets]
	// numbered holds those that a Runner has been at, from place one on. It only grows.
	numbered atomic.Pointer[[]*node]
	// room is how many of size bytes it may still take. Once they are gone, the rules play whatever it lacks.
	size int64
	room atomic.Int64
	// quorum is how many members a class must have had before anything is learned for it.
	quorum int64
}

const (
	usualBytes, mostBytes = 64 << 20, 256 << 20
	// usualQuorum is about where learning begins to pay.
	usualQuorum = 32
	// These keep classes without a quorum, one class, and one cue of a node from taking all the room or time.
	mostClasses = 1 << 14
	mostNodes   = 2048
	mostLulls   = 4096
	mostLessons = 2048
)

func newAutomaton() *automaton {
	a := &automaton{classes: map[resolver.Class]*class{}, views: map[view]uint16{}, quorum: usualQuorum}
	a.size = usualBytes
	a.room.Store(a.size)
	a.numbered.Store(&[]*node{nil})
	return a
}

// take reports whether there is room for so many bytes.
func (a *automaton) take(bytes uintptr) bool {
	return a.room.Load() > 0 && a.room.Add(-int64(bytes)) > 0
}

type class struct {
	resolver.Class
	members atomic.Int64
	// seed makes the hashes of its nodes its own.
	seed uint64
	// usual holds the first Plain nodes at which its members were found. Most of them begin at those.
	// dormant holds those before a prelude.
	usual, dormant usualNodes
	// images holds one more than the anchors of each install that has a turn.
	images [mostImages]atomic.Uint64
	// sights holds those that have a turn.
	sights [mostSights]atomic.Pointer[resolver.Sight]

	mutex        sync.Mutex
	nodes, lulls int
}

// buckets has two for each node of the usual room, since each step along a chain is a wait for memory.
type buckets [1 << 16]atomic.Pointer[node]

// class returns nil if there is no room for another.
func (a *automaton) class(key resolver.Class) *class {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	c := a.classes[key]
	if c == nil && len(a.classes) < mostClasses && a.take(2*unsafe.Sizeof(*c)) {
		c = &class{Class: key, seed: uint64(len(a.classes))}
		a.classes[key] = c
	}
	return c
}

// join counts a member, and reports whether the class has its quorum, or need not.
func (a *automaton) join(c *class, eager bool) bool {
	if !eager && c.members.Load() < a.quorum && c.members.Add(1) < a.quorum {
		return false
	}
	if a.nodes.Load() == nil {
		a.nodes.CompareAndSwap(nil, new(buckets))
	}
	return true
}

type node struct {
	// edges holds those of each cue, sorted by view and then by their end. A list is replaced, never changed.
	edges [resolver.Cues]atomic.Pointer[edges]
	// entrances holds the lulls that have no other member, and lulls all whose first member is at this node.
	entrances [resolver.Timings]atomic.Pointer[lull]
	lulls     []*lull
	openings  atomic.Pointer[opening]
	// aged is the last node that a resolver has come to from here, as one of its timers ran out.
	aged atomic.Pointer[node]
	// number is its place among the numbered, or zero.
	number atomic.Int32
	hash   uint64
	next   *node
	class  *class
	shape  resolver.Shape
}

var hashSeed = maphash.MakeSeed()

// node returns that of a shape, or nil if there is no room for it.
func (a *automaton) node(c *class, shape *resolver.Shape) *node {
	hash := maphash.Bytes(hashSeed, bytesOf(shape)) + c.seed
	bucket := &a.nodes.Load()[hash%uint64(len(buckets{}))]
	if n := bucket.Load().find(hash, c, shape); n != nil {
		return n
	} else if a.room.Load() <= 0 {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	n := bucket.Load().find(hash, c, shape)
	if n == nil && c.nodes < mostNodes && a.take(unsafe.Sizeof(*n)) {
		n = &node{hash: hash, next: bucket.Load(), class: c, shape: *shape}
		for !bucket.CompareAndSwap(n.next, n) { // Another class may add to the same bucket.
			n.next = bucket.Load()
		}
		c.nodes++
	}
	return n
}

// numberOf lets a Runner name a node without a pointer, so that the collector need not read millions of those.
func (a *automaton) numberOf(n *node) int32 {
	if number := n.number.Load(); number != 0 {
		return number
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if n.number.Load() == 0 {
		all := append(*a.numbered.Load(), n)
		a.numbered.Store(&all)
		n.number.Store(int32(len(all) - 1))
	}
	return n.number.Load()
}

type usualNodes [4]atomic.Pointer[node]

// find returns the one that has a State, if any does.
func (u *usualNodes) find(state *resolver.State) *node {
	for i := range u {
		if n := u[i].Load(); n == nil || string(bytesOf(state)) == string(bytesOf(n.shape.State())) {
			return n
		}
	}
	return nil
}

func (u *usualNodes) note(n *node) {
	for i := 0; i < len(u) && n != nil && n.shape.Plain(); i++ {
		if known := u[i].Load(); known == n || known == nil && u[i].CompareAndSwap(nil, n) {
			return
		}
	}
}

func (n *node) find(hash uint64, c *class, shape *resolver.Shape) *node {
	for n != nil && (n.hash != hash || n.class != c || !identical(&n.shape, shape)) {
		n = n.next
	}
	return n
}

// An edge is how an event goes from some second until another, while a resolver's caches give it a certain view.
type edge struct {
	// to is nil if the rules must play the event, or if it has forks.
	to     *node
	forks  *fork
	isFork bool
	// repeats is set if it can be a proof. Then a fetch has a period, and a restart sets some timers.
	// It holds until lead seconds before the resolver's shape changes.
	repeats bool
	sets    [resolver.Fetches]bool
	// steady is set if it ends a fetch, and does nothing but set that timer. One that only begins a fetch repeats if
	// the edge of the cue ending is steady.
	steady bool
	ending resolver.Cue
	// asks is set if it depends on the caches' sets being within ranges.
	// exact is set if no ranges say so, and it depends on those very sets.
	asks, exact  bool
	period, lead int32
	resolver.Effect
	ranges ranges
}

// shared returns the one among the conditions that is like an edge. Each of its own would be a wait for memory.
func (a *automaton) shared(e *edge) *edge {
	known, _ := a.conditions.LoadOrStore(*e, e)
	return known.(*edge)
}

// A fork is how an event goes for those who ask some sites first, where that makes a difference.
type fork struct {
	homes uint64
	next  *fork
	edge
}

// with returns the forks of an edge, given how the event goes from some more homes.
func (f *fork) with(homes uint64, played *edge) *fork {
	for known := f; known != nil; known = known.next {
		if known.edge == *played {
			known.homes |= homes
			return f
		}
	}
	return &fork{homes, f, *played}
}

// forHome returns the fork of those who ask a site first, or else the edge.
func (e *edge) forHome(site uint8) *edge {
	for f := e.forks; f != nil; f = f.next {
		if f.homes>>site&1 == 1 {
			return &f.edge
		}
	}
	return e
}

// branches returns the edge's forks, or else the edge.
func (e *edge) branches() (all []*edge) {
	if e.forks == nil {
		return []*edge{e}
	}
	for f := e.forks; f != nil; f = f.next {
		all = append(all, &f.edge)
	}
	return all
}

type edges struct {
	list []placed
	// lessons counts the stand-ins that were played for them.
	lessons int
	// few holds a short list, which is then found without another wait for memory.
	few [3]placed
}

// showing is what a resolver's caches must show for an edge to hold.
type showing struct {
	// The views are undated and copies is zero, unless the edge is exact. That then numbers the set of each.
	views  views
	copies uint64
}

func (c showing) less(other showing) bool {
	return c.views < other.views || c.views == other.views && c.copies < other.copies
}

type placed struct {
	showing
	from, until int64
	// crossing is nil, unless it leads from one lull to another.
	crossing *crossing
	*edge
}

// search returns the place of the first edge for a showing that ends after a second.
func (es *edges) search(c showing, now int64) int {
	low, high := 0, len(es.list)
	for low < high {
		middle := int(uint(low+high) / 2)
		if e := &es.list[middle]; e.less(c) || e.showing == c && e.until <= now {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// at returns the edge that holds at a second for a resolver without caches, or nil.
func (es *edges) at(now int64) *placed {
	if es == nil {
		return nil
	}
	const worthHalving = 8
	list := es.list // All its showings are zero.
	if len(list) > worthHalving {
		list = list[sort.Search(len(list), func(i int) bool { return list[i].until > now }):]
	}
	for i := range list {
		if e := &list[i]; now < e.until && e.from <= now {
			return e
		}
	}
	return nil
}

// add puts an edge among those of a cue, in place of any that it spans and that is the same, or forked like it.
// A nil one only counts as a lesson.
func (a *automaton) add(c *class, slot *atomic.Pointer[edges], e placed) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var grown edges
	if known := slot.Load(); known != nil {
		grown = *known
	}
	grown.lessons++
	if e.edge != nil {
		size := len(grown.list)
		grown.list = slices.DeleteFunc(slices.Clone(grown.list), func(old placed) bool {
			return old.showing == e.showing && old.from >= e.from && old.until <= e.until &&
				(*old.edge == *e.edge || old.forks != nil && e.forks != nil)
		})
		grown.list = slices.Insert(grown.list, grown.search(e.showing, e.until), e)
		a.room.Add(int64(size-len(grown.list)) * int64(unsafe.Sizeof(e)+unsafe.Sizeof(*e.edge)))
	}
	if len(grown.list) <= len(grown.few) {
		grown.list = append(grown.few[:0], grown.list...)
	}
	slot.Store(&grown)
}

// A view is all that an edge may take for granted of a shared cache. Its number is never zero,
// which stands for an opaque cache.
type view struct {
	resolver.UpstreamState
	// keys is the first set with the same keys as the one that it hands out.
	keys int32
}

// views holds the number of each of a resolver's views.
type views uint64

// unknownView is the number of all for which there was no room.
const (
	unknownView        = 1<<16 - 1
	unknownViews views = unknownView
)

func (a *automaton) number(v view) uint16 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	n, known := a.views[v]
	if !known {
		n = uint16(len(a.views) + 1)
		if n < unknownView {
			a.views[v] = n
		}
	}
	return n
}

func bytesOf[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value)) //nolint:gosec // They are only read.
}

// identical is ==. Most equal values are the same to the byte, which is four times as quick to find out.
func identical[T comparable](a, b *T) bool {
	return string(bytesOf(a)) == string(bytesOf(b)) || *a == *b
}
