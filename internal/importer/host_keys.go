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

// describeState is for a resolver whose own record of its keys is at hand. It says why that is no
// proof that it tracks them, if it is not.
func (im *inventoryImport) describeState(row *hostRow, r *host.Resolver) (reason string, candidates []string) {
	var trusted []string
	pending := map[string]time.Time{}
	for _, key := range r.State.Keys {
		if name := im.name(row, key.Key); key.Pending {
			pending[name] = key.Since
		} else {
			trusted = append(trusted, name)
		}
	}
	trusted = sortedSet(trusted)
	maps.DeleteFunc(pending, func(name string, _ time.Time) bool { return slices.Contains(trusted, name) })
	saved := im.savedAt(r.State)
	held := slices.AppendSeq(slices.Clone(trusted), maps.Keys(pending))
	reason = im.stuck(r.State, im.copied(), held)
	row.late = im.Observed.IsZero() && im.stuck(r.State, im.Now, held) != ""

	image := im.guessImage(r, trusted, latest(saved, im.Observed))
	switch {
	case reason != "":
		im.disprove(row)
		candidates = eitherWay
		if !strings.EqualFold(row.given["updates"], host.Automatic) {
			if !within(trusted, image) && row.given["anchors"] == "" {
				candidates = []string{"{updates: automatic, anchors: " + jsonText(image) + "}", "{updates: manual}"}
			}
			image = trusted // One that is stuck has no use for its state, and keeps what it trusts today.
		}
		reason += ", so it may be stuck"
	case (len(r.Anchors) > 0 || r.BuiltIn) && !im.cameWithKeys(r):
		image = im.ownAnchors(row, r)
	default:
		row.guessedImage = true
	}
	if len(trusted) == 0 && len(image) > 0 { // Without an accepted key, the row would trust its image.
		trusted = []string{population.OtherKey}
	}
	row.cells["anchors"], row.cells["learned"] = nameList(image), learnedList(trusted, pending)
	im.date(row, latest(saved, im.Observed, lastChange(r.State)))
	return reason, candidates
}

func learnedList(trusted []string, pending map[string]time.Time) string {
	words, items := slices.Clone(trusted), []map[string]string{}
	for _, name := range trusted {
		items = append(items, map[string]string{"key": name})
	}
	for _, name := range slices.Sorted(maps.Keys(pending)) {
		since := input.FormatDate(pending[name])
		words = append(words, name+"@"+since)
		items = append(items, map[string]string{"key": name, "pending_since": since})
	}
	if short := nameList(words); short[0] != '[' && strings.Count(short, "@") == len(pending) {
		return short
	}
	return jsonText(items)
}
