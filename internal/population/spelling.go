package population

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/net/idna"
	"golang.org/x/text/unicode/norm"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// PlainID returns the spelling that all ways to write one address, prefix, host name or accented name share.
func PlainID(id string) string {
	id = norm.NFC.String(id)
	if last := len(id) - 1; last > 0 && id[0] == '[' && id[last] == ']' {
		if address, err := netip.ParseAddr(id[1:last]); err == nil {
			return address.Unmap().String()
		}
	}
	if strings.Contains(id, "/") {
		if prefix, err := netip.ParsePrefix(id); err == nil {
			return prefix.String() // A host's bits stay, since they may tell two hosts of one network apart.
		}
	}
	if strings.Contains(id, ":") {
		address, err := netip.ParseAddr(id)
		if plain := address.Unmap().AppendTo(make([]byte, 0, 64)); err == nil && string(plain) != id {
			return string(plain)
		}
	} else if strings.Contains(id, ".") {
		return plainHostName(strings.ToLower(strings.TrimSuffix(id, ".")))
	}
	return id
}

// hostNames maps as a lookup does (UTS 46), but lets labels such as _dns pass.
var hostNames = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false))

func plainHostName(name string) string {
	if !strings.Contains(name, "xn--") && !strings.ContainsFunc(name, isBeyondASCII) {
		return name
	}
	if mapped, err := hostNames.ToUnicode(name); err == nil {
		return mapped
	}
	return name
}

func isBeyondASCII(r rune) bool { return r > unicode.MaxASCII }

// joinGroups gives one name to the groups of rows whose names differ only in their Unicode form: that of a stored or a
// generated group, or else the composed one.
func (r *reader) joinGroups() {
	spellings, renamed := map[string]string{}, map[string]string{}
	for name := range r.gathered.Counts {
		composed := norm.NFC.String(name)
		if _, taken := spellings[composed]; taken {
			name = composed
		}
		spellings[composed] = name
	}
	for _, name := range slices.Concat(r.storedGroups, slices.Sorted(maps.Keys(r.groups))) {
		spellings[norm.NFC.String(name)] = name
	}
	for name := range r.gathered.Counts {
		_, isStored := slices.BinarySearch(r.storedGroups, name)
		if to := spellings[norm.NFC.String(name)]; to != name && !isStored {
			renamed[name] = to
		}
	}
	if len(renamed) == 0 {
		return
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
}

// matchSignals gives each dated signal the id of the resolver that its source is. It refuses one that fits two, since
// the other would not hear of it.
func (v *reviser) matchSignals(ctx context.Context) error {
	known, strangers := finder{roster: v.from, listed: true}, map[string][]*inventory.Row{}
	for i := range v.news {
		r := &v.news[i]
		if !r.IsDatedSignal() {
			continue
		}
		if _, found, err := known.find(r.ID); err != nil {
			return err
		} else if !found {
			strangers[PlainID(r.ID)] = append(strangers[PlainID(r.ID)], r)
		}
	}
	names, matched := slices.Collect(maps.Keys(strangers)), false
	isTaken := make([]bool, len(names))
	var refusal error
	err := v.from.Sources(ctx, names, nil).Each(ctx, func(source int, listing *Shard, i int) {
		id := string(listing.AppendID(nil, i))
		for _, r := range strangers[names[source]] {
			if r.Given&(1<<value.Users) == 0 || PlainID(id) == names[source] { // A prefix keeps its users.
				if isTaken[source] && r.ID != id && refusal == nil {
					refusal = fault.BadInputf("the signal of %s fits both %s and %s", input.Quote(names[source]),
						input.Quote(min(r.ID, id)), input.Quote(max(r.ID, id))).
						At(v.files[r.File], int(r.Line)).WithFix("give it the id of the resolver that sent it")
				}
				r.ID, matched = id, true
			}
		}
		isTaken[source] = true
	})
	if matched {
		slices.SortStableFunc(v.news, inventory.Compare)
	}
	return cmp.Or(err, refusal)
}

// matchRetractions gives a retracted signal the id of its prefix, if it went there before its address had a row.
func (v *reviser) matchRetractions(ctx context.Context) error {
	signals := map[string][]*inventory.Row{}
	for i := range v.news {
		if r := &v.news[i]; v.retracts(r) && r.IsDatedSignal() && r.Given&(1<<value.Users) == 0 {
			signals[r.ID] = append(signals[r.ID], r)
		}
	}
	names := slices.Sorted(maps.Keys(signals))
	prefixes := make([]string, len(names))
	hasNoRow := func([]byte) (int, bool) { return 0, false }
	err := v.from.Sources(ctx, names, hasNoRow).Each(ctx, func(source int, listing *Shard, i int) {
		prefixes[source] = string(listing.AppendID(nil, i))
	})
	own, shared := recordReader{roster: v.from}, recordReader{roster: v.from}
	for i, prefix := range prefixes {
		for _, r := range signals[names[i]] {
			if prefix != "" && !own.canRetract(r.ID, r) && shared.canRetract(prefix, r) {
				r.ID = prefix
			}
		}
	}
	if len(signals) > 0 {
		slices.SortStableFunc(v.news, inventory.Compare)
	}
	return cmp.Or(err, own.err, shared.err)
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

// checkSpellings refuses a newcomer that is a known resolver in another spelling, whose facts it would take away.
// One that is carried over is no newcomer, even if its release knew fewer spellings.
func (v *reviser) checkSpellings(ctx context.Context, changes []Change) error {
	var newcomers []string
	for _, c := range changes {
		if _, isCarried := v.carried[c.ID]; c.Added && !isCarried {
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
	first := len(ids)
	err := r.Sources(ctx, ids, nil).Each(ctx, func(source int, listing *Shard, i int) {
		// Any row but a signal may give an address within a prefix a row of its own.
		if own := string(listing.AppendID(nil, i)); source < first && PlainID(own) == PlainID(ids[source]) {
			first = source
			id, spelling = ids[source], own
		}
	})
	return id, spelling, err
}

func hasSpellings(r rune) bool { return r == '.' || r == ':' || isBeyondASCII(r) }
