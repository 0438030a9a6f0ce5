package population

import (
	"cmp"
	"context"
	"net/netip"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/store"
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

// checkSpellings refuses a newcomer that is a known resolver in another spelling, whose facts it would take away.
func (v *reviser) checkSpellings(ctx context.Context, changes []Change) error {
	newcomers := map[string]string{}
	for _, c := range changes {
		if c.Added && strings.ContainsFunc(c.ID, hasSpellings) {
			newcomers[PlainID(c.ID)] = c.ID
		}
	}
	if len(newcomers) == 0 {
		return nil
	}
	refusals := make([]error, v.from.inventoryShards())
	err := parallel.Each(ctx, len(refusals), func(i int) error {
		known, err := v.from.Listing(v.from.generatedShards() + i)
		if err != nil {
			return err
		}
		for _, id := range known.table.ids {
			if newcomer, found := newcomers[PlainID(id)]; found {
				row := rowsWithin(v.news, store.Range{From: newcomer})[0]
				refusals[i] = fault.BadInputf("%s is new, but the run has %s", input.Quote(newcomer), input.Quote(id)).
					At(v.files[row.file], int(row.line)).WithFix("write the id as the run has it")
				break
			}
		}
		return nil
	})
	return cmp.Or(err, cmp.Or(refusals...))
}

func hasSpellings(r rune) bool { return r == '.' || r == ':' || r > unicode.MaxASCII }
