package facts

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
)

// Assumed is a set of the names that the field "assumed" takes.
type Assumed uint32

// The names, in the order of that field's words.
const (
	AssumedUsers Assumed = 1 << iota
	AssumedUpdates
	AssumedUpstream
	AssumedLearned
	AssumedDropIns
	format2Undated
	format2Logged
	format2Signal
	AssumedVolume
	assumedTCP
	assumedEDNS
	AssumedPath
	assumedSoftware
	AssumedNoTCP
	AssumedRefresh
)

func listedIn(stored string) Assumed { return Assumed(wordsIn(value.Assumed, stored)) }

// MarksHelper reports whether a stored list of assumptions says that a helper wrote the anchors.
func MarksHelper(assumed string) bool { return listedIn(assumed)&AssumedRefresh != 0 }

// StatedFields returns those of an importer's row that the user gave it. The bit value.FieldCount is the group's.
func StatedFields(row *value.Row) value.FieldSet {
	words := value.FieldSet(wordsIn(value.Stated, row[value.Stated]))
	return words>>1 | words&1<<value.FieldCount
}

// wordsIn has a bit for the position of each word that a field lists.
func wordsIn(field int, stored string) (words uint64) {
	if stored == "" {
		return 0
	}
	items, _ := value.Split(make([]string, 0, 8), value.OpList, stored)
	for _, item := range items {
		if in := value.CursorAt(item); value.Op(in.Byte()) == value.OpNumber {
			words |= 1 << in.Small(int(value.Fields[field].Kind.Item.Max))
		}
	}
	return words
}

func (names Assumed) stored() string {
	var items []string
	for i := 0; names>>i != 0; i++ {
		if names>>i&1 != 0 {
			items = append(items, number(int64(i)))
		}
	}
	if items == nil {
		return ""
	}
	return value.Join(value.OpList, items...)
}

// answeredBy holds the field that settles each of the first names.
var answeredBy = [...]uint8{value.Users, value.Updates, value.Upstream, value.Learned}

// AssumedIn returns what a row lists as assumed, and does not give.
func AssumedIn(row *value.Row) Assumed { return listedIn(row[value.Assumed]).openIn(row) }

// openIn returns those of the names that a row does not answer.
func (names Assumed) openIn(row *value.Row) Assumed {
	for i, field := range answeredBy {
		if names&(1<<i) != 0 && row[field] != "" && (field != value.Updates || !leavesUpdatesUnsaid(row)) {
			names &^= 1 << i
		}
	}
	if row[value.AnchorRefresh] != "" {
		names &^= AssumedRefresh
	}
	return names &^ (format2Undated | format2Logged | format2Signal |
		assumedTCP | assumedEDNS | assumedSoftware)
}

// leavesUpdatesUnsaid reports whether a row is opaque only for other reasons than how it updates.
func leavesUpdatesUnsaid(row *value.Row) bool {
	ways, _ := waysIn(row[value.Candidates])
	return len(ways) > 0 && !slices.ContainsFunc(ways, func(way value.Row) bool {
		return given(way[value.Updates]) != "" && !standsForForwarder(&way)
	})
}
