package importer

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/host"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// setForAll returns what the user says of a field in every row, unless they say more about this one.
func (im *inventoryImport) setForAll(row *hostRow, field string) string {
	if im.listed(row.id)[field] != "" {
		return ""
	}
	return row.given[field]
}

// disprove withdraws the word that all hosts follow RFC 5011, or may do so, from one whose own files show otherwise.
func (im *inventoryImport) disprove(row *hostRow) {
	for _, field := range []string{"updates", "candidates"} {
		if said := im.setForAll(row, field); said != "" && !isFixed(said) && im.listed(row.id)["updates"] == "" {
			row.contradict(field)
		}
	}
}

func (row *hostRow) contradict(field string) {
	row.noteOnce("its files contradict --set " + field + "=" + row.given[field] + " (to overrule them, use --owners)")
	delete(row.given, field)
}

// preferFiles withdraws what the user says of all hosts wherever this one's files show something that may be worse.
func (im *inventoryImport) preferFiles(row *hostRow) {
	for _, field := range slices.Sorted(maps.Keys(row.given)) {
		said, shown := im.setForAll(row, field), row.cells[field]
		if said != "" && shown != "" && !strings.EqualFold(said, shown) && !row.hidesNothing(field, said, shown) {
			row.contradict(field)
		}
	}
}

// hidesNothing reports whether a value is no better than a cell, or the files do not settle that cell.
func (row *hostRow) hidesNothing(field, said, shown string) bool {
	switch word := strings.ToLower(said); field {
	case "updates", "candidates", "upstream", "assumed", "observed_at": // Each is weighed where it is read.
		return true
	case "tcp": // Files show no firewall.
		return !row.resolver.NoTCP
	case "anchors": // Fewer are no worse, since one of the others may be stolen.
		return row.guessedImage
	case "software": // A release that the files leave open, or a profile of the user's own.
		_, builtIn := profile.Builtin(word)
		return !builtIn || row.resolver.Version == "" && strings.HasPrefix(word, row.resolver.Software)
	case "edns", "max_reply":
		bytes, err := strconv.Atoi(said)
		most, _ := strconv.Atoi(shown) // The import wrote it.
		// A small buffer of its own spares it the fragments that its path may lose.
		return err == nil && bytes < most && (field == "max_reply" || most <= keyset.UnfragmentedBytes)
	case "validation":
		return word == host.Off || word == host.Permissive && shown != host.Off
	case "forwarding":
		return word == "unsigned" || word == "strict" && shown == "pass"
	case "anchor_form":
		return word == "ds"
	case "forward_first":
		fallsBack, err := input.ParseBool(said)
		return err == nil && !fallsBack || len(row.resolver.Forwarders) == 0 && row.next == ""
	}
	return false
}
