package importer

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/host"
	"halvard.example/rollcall/population"
)

// hostRow is a row in the making.
type hostRow struct {
	id    string
	cells Cells
	notes []string
	// named is set if any of its keys has a name, and otherTags are those of the rest.
	named     bool
	otherTags []uint16

	addresses, forwarders []string
	forwardFirst          bool
}

// opaque says that the files leave a verdict open. Without candidates, they leave every verdict open.
func (im *inventoryImport) opaque(row *hostRow, reason, candidates string) {
	if im.Fields["updates"] != "" {
		row.notes = append(row.notes, "taken as you set it, although "+reason)
		return
	}
	row.cells["updates"], row.cells["candidates"] = "opaque", candidates
	row.cells[noteColumn] = "Opaque: " + reason
	row.notes = append(row.notes, "opaque, because "+reason)
}

func (im *inventoryImport) describe(id string, r *host.Resolver) *hostRow {
	row := &hostRow{
		id: id, cells: Cells{"software": r.Software, "validation": r.Validation, "updates": r.Updates},
		addresses: r.Addresses, forwarders: r.Forwarders, forwardFirst: r.ForwardFirst,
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
	doubts := r.Doubts
	if r.NeedsEveryAlgorithm && r.Validation != host.Off && im.changesAlgorithm() {
		doubts = append(doubts, "it wants a signature for every algorithm among its anchors, which a row cannot describe")
	}
	if len(doubts) > 0 {
		im.opaque(row, strings.Join(doubts, "; "), "")
	} else {
		row.notes = append(row.notes, r.Remarks...)
	}

	// A row with doubts still shows the keys that were found, for its owner to complete.
	reason, candidates := "", ""
	switch {
	case r.State != nil:
		reason, candidates = im.describeState(row, r), eitherWay
	case r.BuiltIn || len(r.Anchors) > 0:
		reason, candidates = im.describeAnchors(row, r)
	}
	if reason != "" && len(doubts) == 0 {
		im.opaque(row, reason, candidates)
	}
	return row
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
	row.otherTags = append(row.otherTags, key.Tag())
	return population.OtherKey
}

func (im *inventoryImport) anchorNames(row *hostRow, keys []dnskey.Key) (names []string) {
	for _, key := range keys {
		if names = append(names, im.name(row, key)); key.PublicKey == "" {
			row.cells["anchor_form"] = "ds"
		}
	}
	return sortedSet(names)
}

func sortedSet(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// describeAnchors is for a resolver without stored state. It says why the row is opaque, if it is.
func (im *inventoryImport) describeAnchors(row *hostRow, r *host.Resolver) (reason, candidates string) {
	anchors := im.anchorNames(row, r.Anchors)
	if r.BuiltIn {
		return im.describeBuiltIn(row, r, anchors)
	}
	row.cells["anchors"] = nameList(anchors)
	if r.Updates == host.Automatic {
		row.notes = append(row.notes, noState)
		return "", ""
	}
	im.date(row, im.Observed)
	if r.Updates == "" {
		return "its records do not show how they are updated (if you know, use --set updates=automatic or manual)", eitherWay
	}
	return "", ""
}

const noState = "no state file came with it, so it is taken to have followed RFC 5011 so far"

// describeBuiltIn is for anchors that came with the program. Those have the keys that sign today,
// or it would be failing already. Whether they have the later ones depends on its version.
func (im *inventoryImport) describeBuiltIn(row *hostRow, r *host.Resolver, configured []string) (reason, candidates string) {
	var known []string
	if im.Plan != nil {
		known = sortedSet(im.Plan.Initial.Sign, configured)
		row.cells["anchors"] = nameList(known)
	}
	const depends = "it trusts the keys that came with its program, which depend on the version"
	switch {
	case r.Updates == host.Automatic:
		row.notes = append(row.notes, noState)
		return "", ""
	case im.Plan == nil && len(configured) > 0:
		row.cells["anchors"] = nameList(configured)
		return depends + " (give --plan)", ""
	case im.Plan == nil:
		return depends, "[{updates: package}, {software: rfc5011, updates: automatic}]"
	}
	every := sortedSet(known, im.Plan.KeyNames())
	if slices.Equal(known, every) && r.Updates != "" {
		return "", ""
	}
	list := []map[string]any{{"updates": host.Package}, {"updates": host.Package, "anchors": every}}
	if r.Updates == "" {
		list = append(list, map[string]any{"updates": host.Automatic})
	}
	return depends, jsonText(list)
}

// describeState is for a resolver whose own record of its keys is at hand. It says why that is no proof that it tracks them, if it is not.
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

	image := im.image(trusted)
	switch {
	case reason != "":
		if !strings.EqualFold(im.Fields["updates"], host.Automatic) {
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
func (im *inventoryImport) image(trusted []string) []string {
	if im.Plan == nil {
		return trusted
	}
	signers := slices.DeleteFunc(slices.Clone(trusted), func(name string) bool {
		return !slices.Contains(im.Plan.Initial.Sign, name)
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
		words, items = append(words, name+"@"+since), append(items, map[string]string{"key": name, "pending_since": since})
	}
	if short := nameList(words); short[0] != '[' && strings.Count(short, "@") == len(pending) {
		return short
	}
	return jsonText(items)
}
