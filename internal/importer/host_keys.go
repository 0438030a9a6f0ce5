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

// publicTags are those of the public root's keys, which are the only ones that come with a program.
var publicTags = []uint16{19036, 20326, 38696}

// cameWithKeys reports whether a resolver has keys of this root from its program. Private servers may serve a copy of
// the public root.
func (im *inventoryImport) cameWithKeys(r *host.Resolver) bool {
	isNamed := func(tag uint16) bool {
		name, err := im.OfTag(tag)
		return err == nil && name != ""
	}
	// A stored state shows that it has got hold of the keys somehow, perhaps from a build of its own.
	hasOwnKeys := r.State == nil && im.Plan != nil &&
		!slices.ContainsFunc(im.Plan.Initial.Established(), func(name string) bool {
			return !im.Plan.Keys[name].Real()
		})
	private := hasOwnKeys || host.Surroundings{Root: im.Root}.HasPrivateRoot()
	return r.BuiltIn && (!private || slices.ContainsFunc(publicTags, isNamed))
}

// ownAnchors names all its anchors but the keys of this root that came with its program.
func (im *inventoryImport) ownAnchors(row *hostRow, r *host.Resolver) []string {
	names := im.anchorNames(row, r.Anchors)
	if r.BuiltIn && !im.cameWithKeys(r) {
		return sortedSet(names, []string{population.OtherKey})
	}
	return names
}

// describeAnchors is for a resolver without stored state. It says why the row is opaque, if it is.
func (im *inventoryImport) describeAnchors(row *hostRow, r *host.Resolver) (reason string, candidates []string) {
	anchors := im.ownAnchors(row, r)
	row.guessedImage = im.cameWithKeys(r)
	if im.cameWithKeys(r) && im.Plan != nil {
		// Those that came with the program have the keys that sign today, or it would be failing already.
		anchors = sortedSet(im.Plan.Initial.Established(), anchors)
	}
	if len(anchors) > 0 {
		row.cells["anchors"] = nameList(anchors)
	}
	switch {
	case r.Updates == host.Automatic && im.needsState(r, anchors):
		return "no state came with it, so it may be stuck (if you know that it is not, use --set updates=automatic)",
			eitherWay
	case r.Updates == host.Automatic:
		return "", nil
	case im.cameWithKeys(r):
		return im.describeBuiltIn(r, anchors)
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
func within(names, others []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(others, name) })
}

// describeBuiltIn is for anchors that came with the program. Whether they have the later keys depends on its version.
func (im *inventoryImport) describeBuiltIn(r *host.Resolver, known []string) (reason string, candidates []string) {
	const depends = "it trusts the keys that came with its program, which depend on the version"
	switch {
	case im.Plan == nil && len(known) > 0:
		return depends + " (give --plan)", nil
	case im.Plan == nil:
		return depends, []string{"{updates: package}", "{software: rfc5011, updates: automatic}"}
	case within(im.Plan.KeyNames(), known) && r.Updates != "":
		return "", nil
	}
	every := jsonText(sortedSet(known, im.Plan.KeyNames()))
	candidates = []string{"{updates: package}", "{updates: package, anchors: " + every + "}"}
	if r.Updates == "" {
		candidates = append(candidates, "{updates: automatic}")
	}
	return depends, candidates
}

// describeState is for a resolver whose own record of its keys is at hand. It says why that is no
// proof that it tracks them, if it is not.
func (im *inventoryImport) describeState(row *hostRow, r *host.Resolver) (reason string) {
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

	image := im.image(trusted, latest(saved, im.Observed))
	switch {
	case reason != "":
		im.disprove(row)
		if !strings.EqualFold(row.given["updates"], host.Automatic) {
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
	return reason
}

// image guesses what lost state would go back to: not the keys that the resolver may have learned.
func (im *inventoryImport) image(trusted []string, date time.Time) []string {
	if im.Plan == nil || !slices.ContainsFunc(im.Plan.KeyNames(), func(name string) bool {
		return slices.Contains(trusted, name)
	}) {
		return trusted
	}
	// It has dropped a key that is revoked by now, but its image has not.
	signers := slices.DeleteFunc(sortedSet(im.Plan.Initial.Established()), func(name string) bool {
		return !slices.Contains(trusted, name) && slices.Contains(im.stateAt(date).Published, name)
	})
	if len(signers) == 0 {
		return trusted
	}
	return signers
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
