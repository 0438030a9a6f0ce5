package population

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// joinGroups gives one name to the groups of rows whose names differ only in their Unicode form: that of a stored or a
// generated group, or else the composed one. It refuses a generated group that repeats another in that way.
func (r *reader) joinGroups() error {
	spellings, renamed := map[string]string{}, map[string]string{}
	for name := range r.gathered.Counts {
		composed := norm.NFC.String(name)
		if _, taken := spellings[composed]; taken {
			name = composed
		}
		spellings[composed] = name
	}
	named := map[string]string{}
	for _, name := range r.storedGroups {
		named[norm.NFC.String(name)] = name
	}
	for _, name := range slices.Sorted(maps.Keys(r.groups)) {
		_, isStored := slices.BinarySearch(r.storedGroups, name)
		if _, taken := named[norm.NFC.String(name)]; taken && !isStored {
			return fault.BadInputf("there is already a group %s, in another Unicode form", input.Quote(name)).
				At(r.groups[name].file, r.groups[name].line).WithFix("rename this one, or leave it out")
		}
		named[norm.NFC.String(name)] = name
	}
	maps.Copy(spellings, named)
	for name := range r.gathered.Counts {
		_, isStored := slices.BinarySearch(r.storedGroups, name)
		if to := spellings[norm.NFC.String(name)]; to != name && !isStored {
			renamed[name] = to
		}
	}
	if len(renamed) == 0 {
		return nil
	}
	for name, to := range renamed {
		r.gathered.Counts[to] += r.gathered.Counts[name]
		delete(r.gathered.Counts, name)
	}
	for _, rows := range r.gathered.Batches {
		for i := range rows {
			rows[i].Group = cmp.Or(renamed[rows[i].Group], rows[i].Group)
		}
	}
	return nil
}

// An addressBook lists, in order, those of a roster's ids that a source's plain name is not enough to find.
type addressBook struct {
	bySource map[string][]string
	byPrefix map[netip.Prefix][]string
}

func (r *Roster) addressBook(ctx context.Context) (addressBook, error) {
	book := addressBook{map[string][]string{}, map[netip.Prefix][]string{}}
	var mutex sync.Mutex
	err := r.eachID(ctx, func(_ *Shard, _ int, text []byte) {
		id := string(text)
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
	})
	for _, ids := range book.bySource {
		slices.Sort(ids)
	}
	for _, ids := range book.byPrefix {
		slices.Sort(ids)
	}
	return book, err
}

// rowsOf returns the ids of all the resolvers that an id's source is.
func (b addressBook) rowsOf(known *finder, id string) ([]string, error) {
	source := PlainID(id)
	_, found, err := known.find(source)
	if found {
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

// matchSignals hands each dated signal to all the resolvers that its source is, or else to its prefix.
func (v *reviser) matchSignals(ctx context.Context) error {
	if !slices.ContainsFunc(v.news, func(r inventory.Row) bool { return r.HasDatedSignal() }) {
		return nil
	}
	book, err := v.from.addressBook(ctx)
	if err != nil || len(book.bySource)+len(book.byPrefix) == 0 && !slices.ContainsFunc(v.news, isRespelt) {
		return err
	}
	known, records, moved := finder{roster: v.from, listed: true}, recordReader{roster: v.from}, false
	var copies []inventory.Row
	for i := range v.news {
		r := &v.news[i]
		if !r.HasDatedSignal() {
			continue
		}
		ids, err := book.rowsOf(&known, r.ID)
		if err != nil {
			return err
		}
		if r.IsDatedSignal() {
			was := r.ID
			if err := v.address(r, ids, book.around(r.ID), &records); err != nil {
				return err
			}
			moved = moved || r.ID != was
		}
		for _, id := range ids {
			if id == r.ID {
				continue
			}
			if seen := r.SignalFor(id); !v.retracts(r) || records.canRetract(id, &seen) {
				copies = append(copies, seen)
			}
		}
	}
	if moved || len(copies) > 0 {
		v.news = append(v.news, copies...)
		slices.SortStableFunc(v.news, inventory.Compare)
	}
	return records.err
}

func isRespelt(r inventory.Row) bool { return PlainID(r.ID) != r.ID }

// address gives a signal's row the id of the one resolver that takes all its fields, such as the users. It refuses one
// that fits two prefixes. A retraction goes to the prefix if the signal went there before its address had a row.
func (v *reviser) address(r *inventory.Row, own, prefixes []string, records *recordReader) error {
	if len(own) > 0 && !slices.Contains(own, r.ID) {
		name := NameOf(r.ID)
		r.ID = own[max(slices.IndexFunc(own, func(id string) bool { return NameOf(id) == name }), 0)]
	}
	switch {
	case len(prefixes) == 0 || r.Given&(1<<value.Users) != 0: // A prefix keeps its users.
	case len(own) == 0 && len(prefixes) > 1:
		return fault.BadInputf("the signal of %s fits both %s and %s", input.Quote(r.ID), input.Quote(prefixes[0]),
			input.Quote(prefixes[1])).
			At(v.files[r.File], int(r.Line)).WithFix("give it the id of the resolver that sent it")
	case len(own) == 0:
		r.ID = prefixes[0]
	case v.retracts(r) && !records.canRetract(r.ID, r):
		if i := slices.IndexFunc(prefixes, func(id string) bool { return records.canRetract(id, r) }); i >= 0 {
			r.ID = prefixes[i]
		}
	}
	return nil
}

// shareSignals gives the resolvers of one source each other's signals, which an earlier release may have kept apart.
func (r *Roster) shareSignals(ctx context.Context, carried map[string]facts.Set) error {
	book, err := r.addressBook(ctx)
	if err != nil {
		return err
	}
	known := finder{roster: r, listed: true}
	for _, source := range slices.Sorted(maps.Keys(book.bySource)) {
		ids, err := book.rowsOf(&known, source)
		if err != nil {
			return err
		}
		var all facts.Set
		for _, id := range ids {
			all = all.WithSignalsOf(carried[id])
		}
		for i := 0; i < len(ids) && len(all) > 0; i++ {
			carried[ids[i]] = carried[ids[i]].WithSignalsOf(all)
		}
	}
	return nil
}

// checkSources refuses a signal's row if another file has its source under another id, which would not hear of it.
// It also refuses a new id that cannot be read. The rows are sorted.
func (r *reader) checkSources(rows []inventory.Row) error {
	respelt := make([][]*inventory.Row, (len(rows)+ShardSize-1)/ShardSize)
	err := parallel.Try(len(respelt), func(shard int) error {
		for i := shard * ShardSize; i < min((shard+1)*ShardSize, len(rows)); i++ {
			row := &rows[i]
			if err := CheckID(row.ID); err != nil && r.files[row.File] != storedName {
				return err.At(r.files[row.File], int(row.Line))
			}
			if isRespelt(*row) {
				respelt[shard] = append(respelt[shard], row)
			}
		}
		return nil
	})
	if err != nil || len(r.files) == 1 {
		return err
	}
	bySource := map[string][]*inventory.Row{}
	for _, row := range slices.Concat(respelt...) {
		source := PlainID(row.ID)
		if plain := rowsWithin(rows, store.Range{From: source, To: source + "\x00"}); bySource[source] == nil {
			for i := range plain {
				bySource[source] = append(bySource[source], &plain[i])
			}
		}
		for _, other := range bySource[source] {
			if other.File != row.File && (other.HasDatedSignal() || row.HasDatedSignal()) {
				return fault.BadInputf("%s and %s are one source", input.Quote(row.ID), input.Quote(other.ID)).
					At(r.files[row.File], int(row.Line)).
					WithFix("register the resolvers first, and add the signals with `rollcall amend --update`")
			}
		}
		bySource[source] = append(bySource[source], row)
	}
	return nil
}

// A recordReader keeps a chunk open for as long as it is asked about ids in order.
type recordReader struct {
	roster *Roster
	part   *part
	chunk  int
	id     string
	record facts.Record
	err    error
}

// canRetract reports whether the resolver with an id has, or had, the facts of a row.
func (c *recordReader) canRetract(id string, r *inventory.Row) bool {
	chunk := c.roster.chunkWith(id)
	if chunk < 0 || c.err != nil {
		return false
	}
	if c.part == nil || chunk != c.chunk || id < c.id {
		c.part, c.err = c.roster.openWithColumns(c.roster.manifest.Inventory, chunk)
		if c.err != nil {
			return false
		}
	}
	if id != c.id {
		c.record = c.part.record(id)
	}
	c.chunk, c.id = chunk, id
	given := facts.Row{Partial: true}
	r.Fill(&given)
	_, refusal := c.roster.world.Retract(c.record, &given)
	return refusal == nil
}

// checkSpellings refuses a newcomer that cannot be read, or is a known resolver in another spelling.
// One that is carried over is no newcomer, even if its release knew fewer spellings.
func (v *reviser) checkSpellings(ctx context.Context, changes []Change) error {
	var newcomers []string
	for _, c := range changes {
		if _, isCarried := v.carried[c.ID]; c.Added && !isCarried {
			if err := CheckID(c.ID); err != nil {
				row := rowsWithin(v.news, store.Range{From: c.ID})[0]
				return err.At(v.files[row.File], int(row.Line))
			}
			newcomers = append(newcomers, c.ID)
		}
	}
	id, known, err := v.from.respelled(ctx, newcomers)
	if err != nil || known == "" {
		return err
	}
	row := rowsWithin(v.news, store.Range{From: id})[0]
	return fault.BadInputf("%s is new, but the run has %s", input.Quote(row.ID), input.Quote(known)).
		At(v.files[row.File], int(row.Line)).WithFix("write the id as the run has it")
}

// respelled finds the first of some ids that the roster has only in another spelling. It overwrites the list.
func (r *Roster) respelled(ctx context.Context, ids []string) (id, spelling string, _ error) {
	ids = slices.DeleteFunc(ids, func(id string) bool { return !strings.ContainsFunc(id, hasSpellings) })
	if len(ids) == 0 {
		return "", "", nil
	}
	book, err := r.addressBook(ctx)
	known := finder{roster: r, listed: true}
	for i := 0; i < len(ids) && err == nil; i++ {
		var rows []string
		rows, err = book.rowsOf(&known, ids[i])
		for _, own := range rows {
			if NameOf(own) == NameOf(ids[i]) {
				return ids[i], own, nil
			}
		}
	}
	return "", "", err
}

func hasSpellings(r rune) bool { return r == '.' || r == ':' || isBeyondASCII(r) }
