package importer

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/host"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/profile"
)

// hostRow is a row in the making.
type hostRow struct {
	id    string
	cells Cells
	// given is what the user says about it, which outranks the files.
	given Cells
	// candidates are those of an opaque row, each as a record.
	candidates []string
	notes      []string
	// named is set if any of its keys has a name, and otherTags are those of the rest.
	named     bool
	otherTags []uint16

	resolver *host.Resolver
	// next is the id of the resolver on the same machine that it forwards to, if any.
	next string
}

// opaque says that the files leave open how it updates, unless the user has said so.
func (row *hostRow) opaque(reason string, candidates []string) {
	if row.given["updates"] != "" {
		row.notes = append(row.notes, "taken as you set it, although "+reason)
		return
	}
	row.cells["updates"], row.candidates = "opaque", candidates
	row.explain(reason)
}

// unread leaves every verdict open. Knowing how the resolver updates would not settle that.
func (row *hostRow) unread(reason string) {
	delete(row.given, "updates")
	row.opaque(reason, nil)
}

// setForAll returns what the user says of a field in every row, unless they say more about this one.
func (im *inventoryImport) setForAll(row *hostRow, field string) string {
	if im.Table[row.id][field] != "" {
		return ""
	}
	return row.given[field]
}

// disprove withdraws the word that all hosts follow RFC 5011 from one whose own files show otherwise.
func (im *inventoryImport) disprove(row *hostRow) {
	if strings.EqualFold(im.setForAll(row, "updates"), host.Automatic) {
		delete(row.given, "updates")
		row.notes = append(row.notes, "its files contradict --set updates=automatic (to overrule them, use --owners)")
	}
}

func (row *hostRow) explain(reason string) {
	if row.cells[noteColumn] == "" {
		row.cells[noteColumn] = "Opaque: " + reason
	} else {
		row.cells[noteColumn] += "; " + reason
	}
	row.notes = append(row.notes, "opaque, because "+reason)
}

// describeChain makes a row of each of a machine's resolvers. The first has its id and its users.
func (im *inventoryImport) describeChain(id string, chain []*host.Resolver) (rows []*hostRow) {
	for i, r := range chain {
		row := &hostRow{id: id, given: im.given(id), resolver: r}
		if i > 0 {
			row.id = id + "/" + r.Software
			row.given["users"] = "0"
			maps.Copy(row.given, im.Table[row.id])
			rows[i-1].next = row.id
			delete(rows[i-1].given, "upstream")
		}
		im.describe(row, r)
		rows = append(rows, row)
	}
	return rows
}

func (im *inventoryImport) describe(row *hostRow, r *host.Resolver) {
	row.cells = Cells{
		"software": profile.ForRelease(r.Software, r.Version), "validation": r.Validation, "updates": r.Updates,
	}
	if r.Strict {
		row.cells["forwarding"] = "strict"
	}
	if r.EDNS > 0 {
		row.cells["edns"] = strconv.Itoa(r.EDNS)
	}
	if r.NoTCP {
		row.cells["tcp"] = "false"
	}
	if r.MaxTTL > 0 {
		row.cells["max_ttl"] = input.FormatDuration(r.MaxTTL)
	}
	if r.Updates != "" && r.Updates != host.Automatic {
		im.disprove(row)
	}
	doubts := r.Doubts
	if r.NeedsEveryAlgorithm && r.Validation != host.Off && im.changesAlgorithm() {
		doubts = append(doubts,
			"it wants a signature for every algorithm among its anchors, which a row cannot describe")
	}

	// A row with doubts still shows the keys that were found, for its owner to complete.
	var reason string
	var candidates []string
	switch {
	case r.State != nil:
		reason, candidates = im.describeState(row, r), eitherWay
	case r.BuiltIn || len(r.Anchors) > 0:
		reason, candidates = im.describeAnchors(row, r)
	}
	if len(doubts) > 0 {
		row.unread(strings.Join(doubts, "; "))
		return
	}
	row.notes = append(row.notes, r.Remarks...)
	switch {
	case reason != "":
		row.opaque(reason, candidates)
	case r.Updates == host.Automatic && r.State == nil:
		row.cells["updates"] = ""
		row.cells.assume("updates")
		row.notes = append(row.notes, "no state came with it, so it is assumed to follow RFC 5011")
	}
}

func (im *inventoryImport) changesAlgorithm() bool {
	if im.Plan == nil {
		return false
	}
	keys := slices.Collect(maps.Values(im.Plan.Keys))
	return slices.ContainsFunc(keys, func(key dnskey.Key) bool { return key.Algorithm != keys[0].Algorithm })
}

// name returns a key's name, or population.OtherKey.
func (im *inventoryImport) name(row *hostRow, key dnskey.Key) string {
	if name := im.ofKey(key); name != "" {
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
	for _, key := range keys {
		names = append(names, im.name(row, key))
		if key.PublicKey == "" {
			row.cells["anchor_form"] = "ds"
		}
	}
	return sortedSet(names)
}

func sortedSet(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// describeAnchors is for a resolver without stored state. It says why the row is opaque, if it is.
func (im *inventoryImport) describeAnchors(row *hostRow, r *host.Resolver) (reason string, candidates []string) {
	anchors := im.anchorNames(row, r.Anchors)
	if r.BuiltIn && im.Plan != nil {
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
	case r.BuiltIn:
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
	return !within(im.Plan.KeyNames(), anchors) && (!r.Lone || !r.BuiltIn || !early)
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
	reason = im.stuck(r.State, saved, slices.AppendSeq(slices.Clone(trusted), maps.Keys(pending)))

	image := im.image(trusted, latest(saved, im.Observed))
	switch {
	case reason != "":
		im.disprove(row)
		if !strings.EqualFold(row.given["updates"], host.Automatic) {
			image = trusted // One that is stuck has no use for its state, and keeps what it trusts today.
		}
		reason += ", so it may be stuck"
	case len(r.Anchors) > 0 && !r.BuiltIn:
		image = im.anchorNames(row, r.Anchors)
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
