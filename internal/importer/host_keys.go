package importer

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/host"
	"halvard.example/rollcall/internal/population"
)

// name returns a key's name, or population.OtherKey.
func (im *inventoryImport) name(row *hostRow, key dnskey.Key) string {
	if name := im.OfKey(key); name != "" {
		row.named = true
		return name
	}
	if name := im.contradicted(key); name != "" {
		row.named = true
		row.notes = append(row.notes, "an anchor has the tag of "+name+", but its digest or key differs")
	} else {
		row.otherTags = append(row.otherTags, key.Tag())
	}
	return population.OtherKey
}

func (im *inventoryImport) anchorNames(row *hostRow, keys []dnskey.Key) (names []string) {
	var unsure []string
	for _, key := range keys {
		name := im.name(row, key)
		if im.byTagAlone(key, name) {
			unsure = append(unsure, name)
		} else {
			names = append(names, name)
		}
		if key.PublicKey == "" {
			row.cells["anchor_form"] = "ds"
		}
	}
	row.unsure = slices.DeleteFunc(sortedSet(unsure), func(name string) bool { return slices.Contains(names, name) })
	return sortedSet(names, unsure)
}

func sortedSet(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// ownAnchors names all its anchors but the keys of this root that came with its program.
func (im *inventoryImport) ownAnchors(row *hostRow, r *host.Resolver) []string {
	names := im.anchorNames(row, r.Anchors)
	if r.BuiltIn && !im.cameWithKeys(r) {
		return sortedSet(names, []string{population.OtherKey})
	}
	return names
}

const stateless = "no state came with it, so it may be stuck (if you know that it is not, use --set updates=automatic)"

func (row *hostRow) setAnchors(names []string) {
	if len(names) > 0 {
		row.cells["anchors"] = nameList(names)
	}
}

// describeAnchors is for a resolver without stored state. It says why the row is opaque, if it is.
func (im *inventoryImport) describeAnchors(row *hostRow, r *host.Resolver) (reason string, candidates []string) {
	anchors := im.ownAnchors(row, r)
	if im.cameWithKeys(r) {
		return im.describeBuiltIn(row, r, anchors)
	}
	row.setAnchors(anchors)
	switch {
	case r.Updates == host.Automatic && im.needsState(r, anchors):
		return stateless, eitherWay
	case r.Updates == host.Automatic:
		return "", nil
	}
	im.date(row, im.Observed)
	if r.Updates == "" {
		return "its records do not show how they are updated (if you know, use --set updates=automatic or manual)",
			eitherWay
	}
	return "", nil
}

// needsState reports whether only its state could show that a resolver with tracked anchors follows the rollover.
// That is not so if it starts out with every key. Nor is it asked of a lone file that leaves the anchors to the
// program, while it is too early for any resolver to have missed a key.
func (im *inventoryImport) needsState(r *host.Resolver, anchors []string) bool {
	if im.Plan == nil {
		return true
	}
	published := im.publishedAt(cmp.Or(im.Observed, im.Now).Add(-longestSilence))
	early := within(published, im.Plan.Initial.Established())
	return !within(im.Plan.KeyNames(), anchors) && (!r.Lone || !im.cameWithKeys(r) || !early)
}

// within reports whether all the names are among the others.
func within(names, others []string) bool { return len(without(names, others)) == 0 }

// learnedList writes a cell, in its short form if that can hold the names.
func learnedList(trusted []string, pending map[string]time.Time) string {
	words := slices.Clone(trusted)
	for _, name := range slices.Sorted(maps.Keys(pending)) {
		words = append(words, name+"@"+input.FormatDate(pending[name]))
	}
	if short := nameList(words); short[0] != '[' && strings.Count(short, "@") == len(pending) {
		return short
	}
	return learnedRecords(trusted, pending)
}

func learnedRecords(trusted []string, pending map[string]time.Time) string {
	items := []map[string]string{}
	for _, name := range trusted {
		items = append(items, map[string]string{"key": name})
	}
	for _, name := range slices.Sorted(maps.Keys(pending)) {
		items = append(items, map[string]string{"key": name, "pending_since": input.FormatDate(pending[name])})
	}
	return jsonText(items)
}
