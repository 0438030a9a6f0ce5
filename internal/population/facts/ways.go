package facts

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
)

// A way is one thing that a resolver may be: the values of a candidate, which replace those of its row.

// waysIn reads stored candidates. plain is false if the list or one of them is drawn.
func waysIn(stored string) (ways []value.Row, plain bool) {
	if stored == "" {
		return nil, true
	}
	items, plain := value.Split(make([]string, 0, value.MaxCandidates), value.OpList, stored)
	ways = make([]value.Row, len(items))
	for i, item := range items {
		if _, isRecord := value.Split(ways[i][:value.Software], value.OpRecord, item); !isRecord {
			return nil, false
		}
	}
	return ways, plain
}

// storedWays returns the distinct ones as candidates. Too many are none, which leaves every verdict open.
func storedWays(ways []value.Row) string {
	items := make([]string, 0, value.MaxCandidates)
	for i := range ways {
		fields := ways[i][:]
		for len(fields) > value.ObservedAt && fields[len(fields)-1] == "" {
			fields = fields[:len(fields)-1]
		}
		if item := value.Join(value.OpRecord, fields[value.Software:]...); !slices.Contains(items, item) {
			items = append(items, item)
		}
	}
	if len(items) == 0 || len(items) > value.MaxCandidates {
		return ""
	}
	return value.Join(value.OpList, items...)
}

func saysOnlyUpdates(way *value.Row) bool {
	size := 0
	for f := range way {
		size += len(way[f])
	}
	return size == len(way[value.Updates])
}

// standsForForwarder reports whether a way is a fault of an unknown forwarder, of which no fact about the resolver
// itself says anything.
func standsForForwarder(way *value.Row) bool {
	return listedIn(way[value.Assumed])&AssumedUpstream != 0
}

// lookFields are those that say what was seen of the keys, and when.
var lookFields = [...]int{value.ObservedAt, value.Anchors, value.Learned, value.SeenBefore}

func givesLook(way *value.Row) bool {
	return slices.ContainsFunc(lookFields[:], func(f int) bool { return way[f] != "" })
}

func mayGiveLooks(candidates string) bool {
	ways, plain := waysIn(candidates)
	return !plain || slices.ContainsFunc(ways, func(way value.Row) bool { return givesLook(&way) })
}

func clearLook(way *value.Row) {
	for _, f := range lookFields {
		way[f] = ""
	}
}

// overlaid returns what a way, or else its row, has for a field.
func overlaid(row, way *value.Row, field int) string {
	if way[field] != "" {
		return given(way[field])
	}
	return row[field]
}
