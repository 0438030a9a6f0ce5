package population

import (
	"bytes"
	"context"
	"net/netip"
	"sync"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/parallel"
)

// PrefixOf returns the one within which an address is taken to move.
func PrefixOf(address netip.Addr) netip.Prefix {
	if address.Is4() {
		return netip.PrefixFrom(address, 24).Masked()
	}
	return netip.PrefixFrom(address, 64).Masked()
}

// Sources matches the names under which the root has seen resolvers to those of a roster. A source is each resolver
// that has its name in any spelling, or else each that has its prefix. It is safe for concurrent use.
type Sources struct {
	roster *Roster
	names  []string
	find   func(id []byte) (source int, found bool)
	// EachID visits the roster's ids, on all cores. A caller that has them at hand may replace it at once.
	EachID func(ctx context.Context, visit func(id []byte)) error
	// inPrefix lists those that have no row of their own. It sets err.
	inPrefix func() map[netip.Prefix][]int
	err      error
}

// Sources takes distinct names. A caller that can find one in any spelling says how, and others give nil.
func (r *Roster) Sources(ctx context.Context, names []string, find func(id []byte) (int, bool)) *Sources {
	if find == nil {
		places := make(map[string]int, len(names))
		for i, name := range names {
			places[PlainID(name)] = i
		}
		find = func(id []byte) (int, bool) {
			i, found := places[PlainID(string(id))]
			return i, found
		}
	}
	s := &Sources{roster: r, names: names, find: find}
	s.EachID = r.eachID
	s.inPrefix = sync.OnceValue(func() map[netip.Prefix][]int { return s.groupByPrefix(ctx) })
	return s
}

// Append adds the place among the names of each source that is the resolver with an id.
func (s *Sources) Append(sources []int, id []byte) []int {
	if source, found := s.find(id); found {
		sources = append(sources, source)
	}
	if bytes.IndexByte(id, '/') >= 0 {
		if prefix := PrefixIn(string(id)); prefix.IsValid() {
			sources = append(sources, s.inPrefix()[prefix]...)
		}
	}
	return sources
}

// Err says why the calls of Append so far, which must have returned, cannot be trusted.
func (s *Sources) Err() error { return s.err }

// Each visits the sources that are resolvers of the roster, one at a time and in any order.
func (s *Sources) Each(ctx context.Context, visit func(source int, listing *Shard, i int)) error {
	if len(s.names) == 0 {
		return nil
	}
	var mutex sync.Mutex
	err := s.roster.eachListed(ctx, s.roster.Shards(), func(listing *Shard, i int, id []byte) {
		for _, source := range s.Append(nil, id) {
			mutex.Lock()
			visit(source, listing, i)
			mutex.Unlock()
		}
	})
	if err != nil {
		return err
	}
	return s.err
}

func (s *Sources) groupByPrefix(ctx context.Context) map[netip.Prefix][]int {
	hasRow := make([]atomic.Bool, len(s.names))
	s.err = s.EachID(ctx, func(id []byte) {
		if source, found := s.find(id); found {
			hasRow[source].Store(true)
		}
	})
	groups := map[netip.Prefix][]int{}
	for source, name := range s.names {
		if hasRow[source].Load() {
			continue
		}
		if address, err := netip.ParseAddr(PlainID(name)); err == nil {
			prefix := PrefixOf(address.Unmap())
			groups[prefix] = append(groups[prefix], source)
		}
	}
	return groups
}

// eachID visits that of every resolver, on all cores. It derives no row.
func (r *Roster) eachID(ctx context.Context, visit func(id []byte)) error {
	if err := r.eachListed(ctx, r.GeneratedShards(), func(_ *Shard, _ int, id []byte) { visit(id) }); err != nil {
		return err
	}
	return parallel.Each(ctx, len(r.manifest.Inventory), func(i int) error {
		p, err := r.openIDs(r.manifest.Inventory, i)
		if err != nil {
			return err
		}
		var room []byte
		for id := p.nextID(); id != ""; id = p.nextID() {
			if p.has(id) {
				room = append(room[:0], id...)
				visit(room)
			}
		}
		return nil
	})
}

// eachListed visits every resolver of the first so many shards, on all cores.
func (r *Roster) eachListed(ctx context.Context, shards int, visit func(listing *Shard, i int, id []byte)) error {
	return parallel.Each(ctx, shards, func(number int) error {
		listing, err := r.Listing(number)
		var id []byte
		for i := 0; err == nil && i < listing.Len(); i++ {
			id = listing.AppendID(id[:0], i)
			visit(listing, i, id)
		}
		return err
	})
}
