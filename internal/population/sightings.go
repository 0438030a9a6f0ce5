package population

import (
	"encoding/binary"
	"slices"
)

// A row has one observation, and seen_before keeps the anchors of earlier ones. Without them, a second look at a
// resolver with fixed anchors would put in doubt all that the first had settled. They are stored like installs.

// A sighting is the stored values of a date and of the anchors seen on it.
type sighting struct{ at, anchors string }

// planStart is the stored value of the date of a row that has no observed_at.
var planStart = string(binary.AppendVarint([]byte{byte(opNumber)}, 0))

// sightingsAfter returns the seen_before of a row whose observation an update has replaced.
// start is the plan's, in seconds since 1970.
func sightingsAfter(was, is *fieldValues, start int64) string {
	now, dated := secondsOf(is[fieldObservedAt], start)
	seen, plain := sightingsIn(was[fieldSeenBefore])
	if !dated || !plain {
		return was[fieldSeenBefore]
	}
	if last, ok := was.sighting(); ok && is[fieldLearned] == "" {
		seen = append(seen, last)
	}
	// An observation that is dated no later than another corrects it.
	seen = slices.DeleteFunc(seen, func(s sighting) bool {
		at, ok := secondsOf(s.at, start)
		return !ok || at >= now
	})
	// One between two that are the same adds nothing, so monthly updates do not make the list grow.
	if n := len(seen); n > 1 && seen[n-2].anchors == seen[n-1].anchors && seen[n-1].anchors == is[fieldAnchors] {
		seen = seen[:n-1]
	}
	return encodeSightings(seen[max(len(seen)-maxItems, 0):])
}

// sighting returns a row's own observation, if that is one of anchors alone.
func (v *fieldValues) sighting() (s sighting, ok bool) {
	s = sighting{at: v[fieldObservedAt], anchors: v[fieldAnchors]}
	if s.at == "" {
		s.at = planStart
	}
	if s.anchors == "" || v[fieldLearned] != "" || v[fieldCandidates] != "" {
		return s, false
	}
	// A draw would come out otherwise in another field.
	anchors, err := decodeCell(fieldAnchors, s.anchors)
	drawn := func(n node) bool { return n.shape != scalar }
	return s, err == nil && anchors.shape == sequence && !slices.ContainsFunc(anchors.children, drawn)
}

// secondsOf reads a stored time that is not drawn.
func secondsOf(stored string, start int64) (seconds int64, ok bool) {
	in := cursorAt(stored)
	switch op(in.Byte()) {
	case opNumber:
		return in.Int(), true
	case opDate:
		return in.Int() - start, true
	default:
		return 0, false
	}
}

// sightingsIn reads a stored seen_before. plain is false if it is more than a list of dates and anchors.
func sightingsIn(stored string) (seen []sighting, plain bool) {
	if stored == "" {
		return nil, true
	}
	in := cursorAt(stored)
	if op(in.Byte()) != opList {
		return nil, false
	}
	next := func(field int) string {
		before := in.Rest
		decodeValue(&in, install.fields[field].kind, 0)
		return before[:len(before)-len(in.Rest)]
	}
	for range in.upTo(maxItems) {
		if op(in.Byte()) != opRecord || in.upTo(len(install.fields)) != len(install.fields) {
			return nil, false
		}
		seen = append(seen, sighting{at: next(installAt), anchors: next(installAnchors)})
		if op(in.Byte()) != opAbsent {
			return nil, false
		}
	}
	return seen, in.Done()
}

func encodeSightings(seen []sighting) string {
	if len(seen) == 0 {
		return ""
	}
	var e encoder
	e.number(opList, int64(len(seen)))
	for _, s := range seen {
		e.number(opRecord, int64(len(install.fields)))
		e.out = append(append(e.out, s.at...), s.anchors...)
		e.out = append(e.out, byte(opAbsent))
	}
	return string(e.out)
}
