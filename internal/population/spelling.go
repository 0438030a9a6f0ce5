package population

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// PlainID returns the spelling that all ways to write one address, host name or accented name share.
func PlainID(id string) string {
	id = norm.NFC.String(id)
	if strings.Contains(id, ":") {
		address, err := netip.ParseAddr(id)
		if plain := address.Unmap().AppendTo(make([]byte, 0, 64)); err == nil && string(plain) != id {
			return string(plain)
		}
	} else if strings.Contains(id, ".") {
		return strings.ToLower(strings.TrimSuffix(id, "."))
	}
	return id
}

// matchSignals gives each dated signal the id of the resolver that its source is.
func (v *reviser) matchSignals(ctx context.Context) error {
	known, strangers := finder{roster: v.from, listed: true}, map[string][]*row{}
	for i := range v.news {
		r := &v.news[i]
		const needed = 1<<value.ObservedAt | 1<<value.Source
		if r.given&needed != needed || !facts.IsOnlySignal(value.RowOf(r.cells)[value.Source]) {
			continue
		}
		if _, found, err := known.find(r.id); err != nil {
			return err
		} else if !found {
			strangers[PlainID(r.id)] = append(strangers[PlainID(r.id)], r)
		}
	}
	names, matched := slices.Collect(maps.Keys(strangers)), false
	err := v.from.Sources(ctx, names, nil).Each(ctx, func(source int, listing *Shard, i int) {
		id := string(listing.AppendID(nil, i))
		for _, r := range strangers[names[source]] {
			if r.given&(1<<value.Users) == 0 || PlainID(id) == names[source] { // A prefix keeps its users.
				r.id, matched = id, true
			}
		}
	})
	if matched {
		slices.SortStableFunc(v.news, compareRows)
	}
	return err
}

// checkSpellings refuses a newcomer that is a known resolver in another spelling, whose facts it would take away.
func (v *reviser) checkSpellings(ctx context.Context, changes []Change) error {
	var newcomers []string
	for _, c := range changes {
		if c.Added && strings.ContainsFunc(c.ID, hasSpellings) {
			newcomers = append(newcomers, c.ID)
		}
	}
	first, known := len(newcomers), ""
	err := v.from.Sources(ctx, newcomers, nil).Each(ctx, func(source int, listing *Shard, i int) {
		// Any row but a signal may give an address within a prefix a row of its own.
		if id := string(listing.AppendID(nil, i)); source < first && PlainID(id) == PlainID(newcomers[source]) {
			first, known = source, id
		}
	})
	if err != nil || known == "" {
		return err
	}
	row := rowsWithin(v.news, store.Range{From: newcomers[first]})[0]
	return fault.BadInputf("%s is new, but the run has %s", input.Quote(row.id), input.Quote(known)).
		At(v.files[row.file], int(row.line)).WithFix("write the id as the run has it")
}

func hasSpellings(r rune) bool { return r == '.' || r == ':' || r > unicode.MaxASCII }
