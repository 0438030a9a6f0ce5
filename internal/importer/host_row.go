package importer

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/host"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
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
	// ifLate is the note for a state that would be stuck, had it been copied at the latest moment possible.
	ifLate string
	// earlier is another date of which its state may speak, if there is one.
	earlier string
	// mayHaveState is set if its files do not show whether it keeps one.
	mayHaveState bool
	// guessedImage is set if its files do not show all its anchors.
	guessedImage bool
	// unsure holds the names of the anchors that could be compared with the plan's keys only by their tags.
	unsure []string

	resolver *host.Resolver
	// next is the id of the resolver on the same machine that it forwards to, if any.
	next string
}

// opaque says that the files leave open how it updates, unless the user has said so. That word does not date a state.
func (row *hostRow) opaque(reason string, candidates []string) {
	if rest, isList := strings.CutPrefix(row.given["candidates"], "["); isList && row.earlier != "" {
		row.given["candidates"] = "[{updates: automatic, observed_at: " + row.earlier + "}, " + rest
	}
	if said := row.given["updates"]; said != "" {
		if row.earlier == "" || strings.EqualFold(said, "opaque") {
			row.notes = append(row.notes, "taken as you set it, although "+reason)
			return
		}
		way := "{updates: " + strings.ToLower(said)
		if ways := []string{way + "}", way + ", observed_at: " + row.earlier + "}"}; !slices.Equal(ways, candidates) {
			candidates = ways
			row.cells.list(statedColumn, "updates")
		}
		delete(row.given, "updates")
	}
	row.cells["updates"], row.candidates = "opaque", candidates
	row.explain(reason)
}

// unread leaves every verdict open. Knowing how the resolver updates would not settle that.
func (row *hostRow) unread(reason string) {
	delete(row.given, "updates")
	row.opaque(reason, nil)
}

// isFixed reports whether a value of updates plainly says that only an install changes the anchors.
func isFixed(updates string) bool {
	return strings.EqualFold(updates, host.Manual) || strings.EqualFold(updates, host.Package)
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
func (im *inventoryImport) describeChain(id string, chain []*host.Resolver) (rows []*hostRow, err error) {
	for i, r := range chain {
		row := &hostRow{id: id, given: im.given(id), resolver: r}
		if i > 0 {
			row.id = id + "/" + r.Software
			row.given = im.givenForMachine(id)
			row.given["users"] = "0"
			maps.Copy(row.given, im.listed(row.id))
			rows[i-1].next = row.id
			delete(rows[i-1].given, "upstream")
		}
		dated, err := im.datedBy(row.given)
		if err != nil {
			return nil, err
		}
		dated.describe(row, r)
		rows = append(rows, row)
	}
	return rows, nil
}

// machineFields are those that hold for every resolver on a machine. The rest describe one program.
var machineFields = []string{
	"group", "owner", "state", "read_only_from", "born", "restarts", "offline", "clock_offset", "clock_drift_ppm",
	"clock_set_after", "tcp", "fragments", "loss", "upstream", "site", "observed_at", "repair_after",
}

// givenForMachine returns what the user says of a host that also holds for its further resolvers.
func (im *inventoryImport) givenForMachine(id string) Cells {
	given := Cells{}
	maps.Copy(given, im.Fields)
	for _, field := range machineFields {
		if value := im.listed(id)[field]; value != "" {
			given[field] = value
		}
	}
	return given
}

func (im *inventoryImport) describe(row *hostRow, r *host.Resolver) {
	row.cells = Cells{
		"software": profile.ForRelease(r.Software, r.Version), "validation": r.Validation, "updates": r.Updates,
	}
	row.describeService(r)
	if r.EDNS > 0 {
		row.cells["edns"] = strconv.Itoa(r.EDNS)
	}
	if r.MaxTTL > 0 {
		row.cells["max_ttl"] = input.FormatDuration(r.MaxTTL)
	}
	if r.Updates != "" && r.Updates != host.Automatic || r.Untracked != "" {
		im.disprove(row)
	}
	doubts := slices.Clip(r.Doubts)
	if r.NeedsEveryAlgorithm && r.Validation != host.Off && im.changesAlgorithm() {
		doubts = append(doubts,
			"it wants a signature for every algorithm among its anchors, which a row cannot describe")
	}

	if im.outlastsKeySet(r.MinTTL) {
		doubts = append(doubts, "its least TTL is above that of the key set, which a row cannot describe")
	}
	if !im.Observed.IsZero() {
		row.cells["observed_at"] = input.FormatDate(im.Observed)
	}

	// A row with doubts still shows the keys that were found, for its owner to complete.
	var reason string
	var candidates []string
	switch {
	case r.State != nil:
		reason, candidates = im.describeState(row, r, &doubts)
	case r.BuiltIn || len(r.Anchors) > 0:
		reason, candidates = im.describeAnchors(row, r)
	}
	row.guessedImage = row.guessedImage || r.Partial
	im.preferFiles(row)
	row.sayIfStateless(reason, len(doubts) > 0)
	if len(doubts) > 0 {
		row.unread(strings.Join(doubts, "; "))
		return
	}
	row.notes = append(row.notes, r.Remarks...)
	if r.DropIns {
		row.cells.assume("drop-ins")
	}
	switch {
	case reason != "":
		row.opaque(reason, candidates)
	case r.Untracked != "" && r.Validation != host.Off:
		row.opaque(r.Untracked, eitherWay)
	case r.Updates == host.Automatic && r.State == nil:
		row.assumeTracking("no state came with it, so it is assumed to follow RFC 5011")
	case row.ifLate != "" && row.given["updates"] == "":
		row.assumeTracking(row.ifLate)
	case row.ifLate == "" && r.State != nil && strings.EqualFold(row.given["updates"], row.cells["updates"]):
		delete(row.given, "updates") // Its files show as much, so the gate may take it for seen.
	}
	im.undateImage(row)
	im.noteFetched(row)
	switch {
	case len(row.unsure) == 0 || r.State != nil:
	case row.given["anchors"] == "":
		im.doubtDigests(row)
	default: // The user's word settles it, even if the cell stays the same.
		row.cells.list(statedColumn, "anchors")
	}
}

// sayIfStateless marks a row whose program may have a state that did not come, so that an update keeps any that
// was read before. reason says why the row is opaque, if it is.
func (row *hostRow) sayIfStateless(reason string, doubted bool) {
	switch r := row.resolver; {
	case r.State != nil:
	case r.Updates == host.Automatic && (doubted || reason+r.Untracked+row.given["updates"] != ""):
		row.cells.assume("learned") // Its state could show that it fails today.
	case isFixed(r.Updates) && !r.Partial && row.cells["anchors"] != "" && row.cells["observed_at"] != "":
		// Fixed anchors have no state, so their files are the look.
	case doubted || r.Updates == "":
		row.mayHaveState = true
	}
}

// source tells a finished row that shows what the host trusts from one that lacks the state.
func (row *hostRow) source() facts.Source {
	assumed := strings.Fields(row.cells["assumed"])
	mayTrack := (row.mayHaveState || slices.Contains(assumed, "updates")) && !isFixed(row.cells["updates"])
	if row.cells["learned"] == "" && (mayTrack || slices.Contains(assumed, "learned")) {
		return facts.Configuration
	}
	return facts.Files
}

// describeService says how it treats those who forward to it. That goes into its own row, since they may be in any
// other file.
func (row *hostRow) describeService(r *host.Resolver) {
	switch {
	case r.NoSignatures:
		row.cells["forwarding"] = "unsigned"
	case r.Strict:
		row.cells["forwarding"] = "strict"
	}
	if r.MaxReply > 0 {
		row.cells["max_reply"] = strconv.Itoa(r.MaxReply)
	}
	if r.NoTCP {
		row.cells["tcp"] = value.TCPDisabled
	}
}

func (row *hostRow) assumeTracking(note string) {
	row.cells["updates"] = ""
	row.cells.assume("updates")
	row.notes = append(row.notes, note)
}

// widen makes a row opaque, with the candidates that it has so far, and reports whether more of them would count.
func (row *hostRow) widen(reason string) bool {
	updates := cmp.Or(row.given["updates"], row.cells["updates"], host.Automatic)
	switch {
	case row.given["updates"]+row.cells["updates"] == "" && strings.Contains(row.cells["assumed"], "updates"):
		row.candidates = eitherWay // That assumption would not be shown once the field is written.
		row.cells.assume("learned")
	case !strings.EqualFold(updates, "opaque"):
		row.candidates = []string{"{updates: " + updates + "}"}
	case len(row.candidates) == 0:
		return false
	}
	delete(row.given, "updates")
	row.cells["updates"] = "opaque"
	row.explain(reason)
	return true
}

// doubtDigests adds the candidate that the anchors which have only the right tags are wrong.
func (im *inventoryImport) doubtDigests(row *hostRow) {
	if !row.widen("the plan has another type of digest for " + strings.Join(row.unsure, " and ") +
		", so only the tag could be compared (give the plan the whole key)") {
		return
	}
	sure := slices.DeleteFunc(strings.Fields(row.cells["anchors"]), func(name string) bool {
		return slices.Contains(row.unsure, name)
	})
	row.candidates = append(slices.Clone(row.candidates), "{updates: "+cmp.Or(row.resolver.Updates, host.Manual)+
		", anchors: "+jsonText(sortedSet(sure, []string{population.OtherKey}))+"}")
}

// writeDefaults spells out what a configuration leaves at its default. An empty cell would give an update nothing,
// so that a setting which the owner has taken out would stay in the record.
func (row *hostRow) writeDefaults() {
	r, defaults := row.resolver, Cells{}
	if r.Configured || len(r.Doubts) > 0 {
		defaults["validation"] = "enforcing"
	}
	if row.cells["anchors"] != "" && (r.State == nil || r.Configured) {
		defaults["anchor_form"] = "dnskey"
	}
	if r.Validation == host.Off {
		defaults["updates"] = host.Automatic
	}
	if r.Configured && len(r.Doubts) == 0 {
		defaults["tcp"], defaults["forward_first"] = "true", "false"
		// The user's own profile or candidates have defaults of their own.
		software, builtIn := profile.Builtin(strings.ToLower(cmp.Or(row.given["software"], row.cells["software"])))
		if builtIn && row.given["candidates"] == "" {
			defaults["edns"], defaults["max_ttl"] = strconv.Itoa(software.EDNS), input.FormatDuration(software.MaxTTL)
			defaults["max_reply"] = strconv.Itoa(software.MaxReply)
			defaults["forwarding"] = map[bool]string{false: "pass", true: "strict"}[software.Strict]
		}
	}
	for field, value := range defaults {
		row.cells[field] = cmp.Or(row.cells[field], value)
	}
}

func (im *inventoryImport) changesAlgorithm() bool {
	if im.Plan == nil {
		return false
	}
	keys := slices.Collect(maps.Values(im.Plan.Keys))
	return slices.ContainsFunc(keys, func(key dnskey.Key) bool { return key.Algorithm != keys[0].Algorithm })
}
