package importer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/internal/importer/host"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

// InventoryOptions says how resolvers' files become rows.
type InventoryOptions struct {
	KeyNames
	// Fields are set on every row, over what the files say.
	Fields map[string]string
	// Table has fields for single ids, such as their owners and users, which outrank Fields.
	Table map[string]map[string]string

	// The rest is for hosts' files.

	// Observed, which may be zero, is when the files were copied.
	Observed time.Time
	// Now is the time of the import.
	Now time.Time
	// Upstreams maps forwarders' addresses to ids or groups in other files, or to Sound.
	Upstreams map[string]string
	// Root has a private root's servers.
	Root []host.RootServer
}

// Inventory is rows made from an operator's files.
type Inventory struct {
	Rows []Row `json:"rows"`
	// Notes says what was left out or assumed.
	Notes []string `json:"notes"`
	// Captures is set by an import of traffic.
	Captures []capture.Summary `json:"captures,omitempty"`
}

type inventoryImport struct {
	InventoryOptions
	Inventory
	// states has one element for each phase of the plan, if there is one.
	states []plan.State
	// spellings has the ids of Table.
	spellings map[population.Name]string
}

func newInventoryImport(options InventoryOptions) (*inventoryImport, error) {
	if err := options.Check(); err != nil {
		return nil, err
	}
	options.Fields = maps.Clone(options.Fields)
	for name, value := range options.Fields {
		if known := append(population.Fields(), "group"); !slices.Contains(known, name) {
			return nil, input.Unknown("field", name, known)
		}
		value = strings.TrimSpace(value)
		if value == "" || value == "null" && name != "owner" && name != "group" {
			return nil, fault.BadInputf("--set: %s has no value, which would erase what the files show", name).
				WithFix("give one, or leave the setting out")
		}
		options.Fields[name] = value
	}
	for _, fields := range append(slices.Collect(maps.Values(options.Table)), options.Fields) {
		for _, name := range []string{"owner", "group"} {
			if err := checkNotFormula(fields[name]); err != nil {
				return nil, err.WithFix("choose another %s", name)
			}
		}
	}
	im := &inventoryImport{InventoryOptions: options, Inventory: Inventory{Notes: []string{}}}
	im.spellings = make(map[population.Name]string, len(options.Table))
	for id := range options.Table {
		im.spellings[population.NameOf(id)] = id
	}
	if options.Plan != nil {
		im.states = options.Plan.States()
	}
	return im, nil
}

func (im *inventoryImport) notef(format string, args ...any) {
	im.Notes = append(im.Notes, fmt.Sprintf(format, args...))
}

// checkNotFormula refuses text that a spreadsheet would run. Escaping it would change an id.
func checkNotFormula(text string) *fault.Error {
	if display.IsFormula(strings.TrimSpace(text)) {
		return fault.BadInputf("a spreadsheet would take %s for a formula", input.Quote(text))
	}
	return nil
}

// eitherWay is the candidates of a resolver that may follow RFC 5011 or be stuck.
var eitherWay = []string{"{updates: automatic}", "{updates: manual}"}

func recordList(records []string) string {
	if len(records) == 0 {
		return ""
	}
	return "[" + strings.Join(records, ", ") + "]"
}

// inTable returns an id as the table spells it, or "".
func (im *inventoryImport) inTable(id string) string {
	if len(im.spellings) == 0 {
		return ""
	}
	return im.spellings[population.NameOf(id)]
}

// listed returns the table's row for an id, or nil.
func (im *inventoryImport) listed(id string) map[string]string { return im.Table[im.inTable(id)] }

// given returns a copy of what the user says about one id.
func (im *inventoryImport) given(id string) Cells {
	given := Cells{}
	maps.Copy(given, im.Fields)
	maps.Copy(given, im.listed(id))
	return given
}

// assume records that a field is left at its default for want of input.
func (cells Cells) assume(field string) { cells.list("assumed", field) }

func (cells Cells) list(column, field string) {
	cells[column] = strings.Join(sortedSet(strings.Fields(cells[column]), []string{field}), " ")
}

// state lists the fields in which the user's word departs from what was seen. Labels weigh a row, and its date was
// never seen. A word on updates also silences what the files leave open, so it counts even if they agree.
func (cells Cells) state(given Cells) {
	for field, said := range given {
		if (said != cells[field] || field == "updates") &&
			!slices.Contains([]string{"owner", "users", "observed_at"}, field) {
			cells.list(statedColumn, field)
		}
	}
}

// sign names the source of a complete row. The gate takes its settings for seen only if it says which were not.
func (cells Cells) sign(source string) {
	cells[sourceColumn], cells[statedColumn] = source, cmp.Or(cells[statedColumn], nameList(nil))
}

// complete adds what the user says, and drops the empty cells. A row that is not opaque needs no candidates.
// What the user lists as assumed joins what the import has assumed.
func (cells Cells) complete(given Cells) Cells {
	assumed := strings.Fields(cells["assumed"])
	cells.state(given)
	maps.Copy(cells, given)
	if said := given["assumed"]; said != "" {
		names := sortedSet(assumed, splitNames(strings.ToLower(said)))
		cells["assumed"] = strings.Join(slices.DeleteFunc(names, func(name string) bool { return name == "none" }), " ")
	}
	if !strings.EqualFold(cells["updates"], "opaque") && given["candidates"] == "" {
		delete(cells, "candidates")
	}
	if cells["users"] == "" {
		cells.assume("users")
	}
	maps.DeleteFunc(cells, func(_, text string) bool { return text == "" })
	return cells
}

// splitNames reads a list in any of the ways that a cell may have it.
func splitNames(cell string) []string {
	return strings.FieldsFunc(cell, func(r rune) bool { return strings.ContainsRune(` ,;[]"'`, r) })
}

// noteUsers says which rows have no users, and which of the table's ids have no row.
func (im *inventoryImport) noteUsers() {
	without, unused := 0, maps.Clone(im.Table)
	for _, row := range im.Rows {
		delete(unused, im.inTable(row.ID))
		if row.Cell("users") == "" {
			without++
		}
	}
	if len(unused) > 0 {
		im.notef("The table has %s that nothing was imported for, such as %s.",
			display.Plural(len(unused), "id"), input.Quote(slices.Min(slices.Collect(maps.Keys(unused)))))
	}
	flag := "--owners FILE"
	if im.Captures != nil {
		flag = "--users TOTAL"
	}
	if without > 0 {
		im.notef("For %s no users were given, so they count as one user each. Use %s or --set users=N.",
			display.Plural(without, "resolver"), flag)
	}
}

// finish checks the fields that the user set, by reading the first row back. Its files may have kept out updates.
func (im *inventoryImport) finish() (*Inventory, error) {
	im.noteUsers()
	if err := cmp.Or(checkCells(im.Rows[0].Cells), checkCells(Cells{"updates": im.Fields["updates"]})); err != nil {
		return nil, err
	}
	return &im.Inventory, nil
}

// checkCells leaves out software and upstreams, which may be defined in other files.
func checkCells(cells Cells) error {
	row := Row{ID: "row-1", Cells: maps.Clone(cells)}
	delete(row.Cells, "software")
	delete(row.Cells, "upstream")
	if _, err := population.Parse("row.csv", (&Inventory{Rows: []Row{row}}).CSV()); err != nil {
		return fault.From(err).At("", 0)
	}
	return nil
}

// nameList writes names as a cell. An empty cell would mean the default.
func nameList(names []string) string {
	if len(names) == 0 {
		return "none"
	}
	needsQuotes := func(name string) bool {
		return strings.ContainsAny(name, ` ,;[{"`) || strings.EqualFold(name, "none") || name == "null"
	}
	if slices.ContainsFunc(names, needsQuotes) {
		return jsonText(names)
	}
	return strings.Join(names, " ")
}

func jsonText(value any) string {
	text, _ := json.Marshal(value) // Strings, lists and maps always encode.
	return string(text)
}

// meantForInventory names the subcommand that reads a file, or returns nil if none does.
func meantForInventory(file source) error {
	if _, err := signals.Parse("", bytes.NewReader(file.data)); err == nil {
		return fault.BadInputf("this is a log of key-tag signals").At(file.path, 0).
			WithFix("use `rollcall import signals`")
	}
	if chain, err := host.Read(file.path, host.Surroundings{}, nil); err == nil && chain[0].Software != "" {
		return fault.BadInputf("this is a file of the resolver %s", chain[0].Software).At(file.path, 0).
			WithFix("use `rollcall import state`")
	}
	return nil
}
