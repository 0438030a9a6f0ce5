package population

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/population/inventory"
)

// An addressBook lists, in order, the ids that a source's plain name is not enough to find.
type addressBook struct {
	bySource map[string][]string
	byPrefix map[netip.Prefix][]string
	// newcomers has the first row of each id that an update adds, other than by a signal.
	newcomers map[string]inventory.Row
	// within has the roster's addresses in each prefix that may have missed their signals.
	within map[netip.Prefix][]string
}

func (r *Roster) addressBook(ctx context.Context, newcomers map[string]inventory.Row) (addressBook, error) {
	book := addressBook{map[string][]string{}, map[netip.Prefix][]string{}, newcomers, map[netip.Prefix][]string{}}
	var mutex sync.Mutex
	add := func(id string) {
		source, prefix := PlainID(id), PrefixIn(id)
		if source == id && !prefix.IsValid() {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		if source != id {
			book.bySource[source] = append(book.bySource[source], id)
		}
		if prefix.IsValid() {
			book.byPrefix[prefix] = append(book.byPrefix[prefix], id)
		}
	}
	for id := range newcomers {
		add(id)
	}
	for prefix := range book.byPrefix {
		book.within[prefix] = nil
	}
	err := r.eachID(ctx, func(id []byte) { add(string(id)) })
	sortEach(book.bySource)
	sortEach(book.byPrefix)
	return book, cmp.Or(err, book.findWithin(ctx, r))
}

// isEmpty reports whether every id is plain and no prefix, so that no row can have another's signals.
func (b addressBook) isEmpty() bool { return len(b.bySource)+len(b.byPrefix) == 0 }

// SharedSources returns the plain ids of those that several resolvers are.
func (r *Roster) SharedSources(ctx context.Context) (map[string]bool, error) {
	book, err := r.addressBook(ctx, nil)
	shared, known := map[string]bool{}, finder{roster: r, listed: true}
	for _, source := range slices.Sorted(maps.Keys(book.bySource)) {
		ids, rowsErr := book.rowsOf(&known, source)
		if len(ids) > 1 {
			shared[source] = true
		}
		err = cmp.Or(err, rowsErr)
	}
	return shared, err
}

func sortEach[K comparable](lists map[K][]string) {
	for _, ids := range lists {
		slices.Sort(ids)
	}
}

// findWithin fills in the prefixes that within has.
func (b addressBook) findWithin(ctx context.Context, r *Roster) error {
	if len(b.within) == 0 {
		return nil
	}
	defer sortEach(b.within)
	var mutex sync.Mutex
	return r.eachID(ctx, func(id []byte) {
		if address, err := netip.ParseAddr(PlainID(string(id))); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			if ids, isWanted := b.within[PrefixOf(address)]; isWanted {
				b.within[PrefixOf(address)] = append(ids, string(id))
			}
		}
	})
}

// rowsOf returns the ids of all the resolvers that an id's source is.
func (b addressBook) rowsOf(known *finder, id string) ([]string, error) {
	source := PlainID(id)
	_, found, err := known.find(source)
	if _, isNew := b.newcomers[source]; found || isNew {
		return append([]string{source}, b.bySource[source]...), err
	}
	return b.bySource[source], err
}

// around returns the ids of the prefix within which an id's address lies.
func (b addressBook) around(id string) []string {
	if len(b.byPrefix) == 0 {
		return nil
	}
	address, err := netip.ParseAddr(PlainID(id))
	if err != nil {
		return nil
	}
	return b.byPrefix[PrefixOf(address)]
}

// areOne reports whether some ids are all spellings of one.
func areOne(ids []string) bool {
	return !slices.ContainsFunc(ids, func(id string) bool { return NameOf(id) != NameOf(ids[0]) })
}
