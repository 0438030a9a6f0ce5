package importer

import (
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/importer/host"
	"halvard.example/rollcall/internal/population"
)

// Where a host's files do not list its image, that has a key only if its release shipped it, or if it is the oldest
// of the plan. That a key signs when the plan begins is no evidence, since the host may be failing already.

// publicName returns the plan's name for a key of the public root, or "".
func (im *inventoryImport) publicName(tag uint16) string {
	name, _ := im.OfTag(tag) // Two keys with one tag have no name.
	return name
}

// cameWithKeys reports whether a resolver has keys of this root from its program. Private servers may serve a copy of
// the public root.
func (im *inventoryImport) cameWithKeys(r *host.Resolver) bool {
	// A stored state shows that it has got hold of the keys somehow, perhaps from a build of its own.
	hasOwnKeys := r.State == nil && im.Plan != nil &&
		!slices.ContainsFunc(im.Plan.Initial.Established(), func(name string) bool {
			return !im.Plan.Keys[name].Real()
		})
	private := hasOwnKeys || host.Surroundings{Root: im.Root}.HasPrivateRoot()
	isNamed := func(tag uint16) bool { return im.publicName(tag) != "" }
	return r.BuiltIn && (!private || slices.ContainsFunc(host.PublicTags, isNamed))
}

// oldestKeys returns the plan's keys that any image is taken to have. There are none if it begins with the public
// root's newest key, which releases that are still in use lack.
func (im *inventoryImport) oldestKeys() []string {
	first, last := im.states[0], im.states[len(im.states)-1]
	for i, tag := range host.PublicTags {
		switch name := im.publicName(tag); {
		case !slices.Contains(im.Plan.KeyNames(), name):
		case i == len(host.PublicTags)-1:
			return nil
		default:
			return []string{name}
		}
	}
	retired := without(first.Published, last.Published)
	for _, state := range im.states {
		retired = without(retired, state.Signers)
	}
	signers := im.Plan.Initial.Established()
	for _, keys := range [][]string{retired, without(signers, last.Signers)} {
		if len(keys) > 0 {
			return keys
		}
	}
	return signers
}

// builtInKeys returns the plan's keys that came with a resolver's program, and those that may have.
func (im *inventoryImport) builtInKeys(r *host.Resolver) (sure, possible []string) {
	sure, possible = im.oldestKeys(), im.Plan.KeyNames()
	for _, tag := range host.PublicTags {
		name := []string{im.publicName(tag)}
		switch has, known := r.Ships(tag); {
		case !known || !within(name, possible):
		case has:
			sure = sortedSet(sure, name)
		default:
			sure, possible = without(sure, name), without(possible, name)
		}
	}
	return sure, possible
}

// describeBuiltIn is describeAnchors for a resolver that has keys from its program, beside any of its own.
func (im *inventoryImport) describeBuiltIn(row *hostRow, r *host.Resolver, own []string) (string, []string) {
	const depends = "it trusts the keys that came with its program, which depend on the version"
	row.guessedImage = true
	if im.Plan == nil {
		row.setAnchors(own)
		return depends + " (give --plan)", nil
	}
	sure, possible := im.builtInKeys(r)
	if r.Updates == host.Automatic { // Its state may come from any earlier release.
		sure, possible = without(sure, without(sure, im.oldestKeys())), im.Plan.KeyNames()
	}
	sure, possible = orOther(sortedSet(sure, own)), sortedSet(possible, own)
	row.setAnchors(sure)
	every := "{updates: package, anchors: " + jsonText(possible) + "}"
	switch {
	case r.Updates == host.Automatic && !within(im.Plan.Initial.Established(), sure):
		return stateless, append(slices.Clone(eitherWay), every)
	case r.Updates == host.Automatic && im.needsState(r, sure):
		return stateless, eitherWay
	case r.Updates == "":
		return depends, []string{"{updates: package}", every, "{updates: automatic}"}
	case r.Updates == host.Automatic:
		return "", nil
	case !within(possible, sure):
		return depends, []string{"{updates: package}", every}
	}
	row.guessedImage = false
	im.date(row, im.Observed)
	return "", nil
}

// guessImage returns what lost state would go back to, for a resolver that is seen to trust some keys on a date.
func (im *inventoryImport) guessImage(r *host.Resolver, trusted, pending []string, date time.Time) []string {
	if im.Plan == nil || len(without(trusted, im.Plan.KeyNames())) == len(trusted) {
		return trusted
	}
	image := im.oldestKeys()
	if r.BuiltIn {
		image, _ = im.builtInKeys(r)
	}
	// It has dropped a key that is revoked by now, but its image has not.
	return orOther(without(image, without(slices.Concat(im.stateAt(date).Published, pending), trusted)))
}

// noteFetched marks a row with a new key in a file that a helper wrote. That key may go with the state, which anybody
// can later say is lost. Without a plan, any key may be new.
func (im *inventoryImport) noteFetched(row *hostRow) {
	if row.resolver.Fetched && row.given["anchor_refresh"] == "" && (im.Plan == nil ||
		!within(strings.Fields(row.cells["anchors"]), append(im.oldestKeys(), population.OtherKey))) {
		row.cells.assume("anchor_refresh")
	}
}

func orOther(names []string) []string {
	if len(names) == 0 {
		return []string{population.OtherKey}
	}
	return names
}

func without(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}
