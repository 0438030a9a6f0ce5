package population

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/store"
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

func isRespelt(r inventory.Row) bool { return PlainID(r.ID) != r.ID }

// checkSources refuses a signal's row if another file has its source under another id, or its prefix, which would not
// hear of it. It also refuses a new id that cannot be read. The rows are sorted.
func (r *reader) checkSources(rows []inventory.Row) error {
	respelt := make([][]*inventory.Row, (len(rows)+ShardSize-1)/ShardSize)
	err := parallel.Try(len(respelt), func(shard int) error {
		for i := shard * ShardSize; i < min((shard+1)*ShardSize, len(rows)); i++ {
			row := &rows[i]
			source, err := checkedSource(row.ID)
			if err != nil && r.files[row.File] != storedName {
				return err.At(r.files[row.File], int(row.Line))
			}
			if source != row.ID || PrefixIn(row.ID).IsValid() {
				respelt[shard] = append(respelt[shard], row)
			}
		}
		return nil
	})
	if err != nil || len(r.files) == 1 {
		return err
	}
	return r.checkHeard(rows, slices.Concat(respelt...))
}

// checkHeard takes all rows, and those that are prefixes or not in their plain form.
func (r *reader) checkHeard(rows []inventory.Row, respelt []*inventory.Row) error {
	unheard := func(a, b *inventory.Row, are string) error {
		return fault.BadInputf("%s %s %s", input.Quote(a.ID), are, input.Quote(b.ID)).At(r.files[a.File], int(a.Line)).
			WithFix("register the resolvers first, and add the signals with `rollcall amend --update`")
	}
	bySource, byPrefix := map[string][]*inventory.Row{}, map[netip.Prefix]*inventory.Row{}
	for _, row := range respelt {
		source := PlainID(row.ID)
		if plain := rowsWithin(rows, store.Range{From: source, To: source + "\x00"}); bySource[source] == nil {
			for i := range plain {
				bySource[source] = append(bySource[source], &plain[i])
			}
		}
		for _, other := range bySource[source] {
			if other.File != row.File && (other.HasDatedSignal() || row.HasDatedSignal()) {
				return unheard(row, other, "is one source with")
			}
		}
		bySource[source] = append(bySource[source], row)
		if prefix := PrefixIn(row.ID); prefix.IsValid() {
			byPrefix[prefix] = row
		}
	}
	for i := 0; len(byPrefix) > 0 && i < len(rows); i++ {
		if address, err := netip.ParseAddr(PlainID(rows[i].ID)); err == nil && rows[i].HasDatedSignal() {
			if prefix := byPrefix[PrefixOf(address)]; prefix != nil && prefix.File != rows[i].File {
				return unheard(&rows[i], prefix, "has signalled from")
			}
		}
	}
	return nil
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
	book, err := r.addressBook(ctx, nil)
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
