package importer

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
)

// InventoryOptions says how resolvers' files become rows.
type InventoryOptions struct {
	// Plan, which may be nil, names the keys. Keys that it does not have are left out.
	Plan *plan.Plan
	// Names maps key tags to names, for a plan whose keys are not real ones.
	Names map[string]string
	// Fields are set on every row, over what the files say.
	Fields map[string]string
}

// Inventory is rows made from an operator's files.
type Inventory struct {
	Rows []Row `json:"rows"`
	// Notes says what was left out or assumed.
	Notes []string `json:"notes"`
}

// Row maps an inventory's columns to their text.
type Row map[string]string

// CSV returns the rows under the headings that any of them uses.
func (inv *Inventory) CSV() []byte {
	headings := slices.DeleteFunc(append([]string{"id", "group"}, population.Fields()...), func(name string) bool {
		return !slices.ContainsFunc(inv.Rows, func(row Row) bool { return row[name] != "" })
	})
	var out bytes.Buffer
	w, record := csv.NewWriter(&out), make([]string, len(headings))
	_ = w.Write(headings) // A Buffer takes every write.
	for _, row := range inv.Rows {
		for i, name := range headings {
			record[i] = row[name]
		}
		_ = w.Write(record)
	}
	w.Flush()
	return out.Bytes()
}

type inventoryImport struct {
	InventoryOptions
	Inventory
	// leftOut counts the resolvers that hold each key without a name.
	leftOut map[uint16]int
	// named is set once any key has a name.
	named bool
}

func newInventoryImport(options InventoryOptions) (*inventoryImport, error) {
	im := &inventoryImport{InventoryOptions: options, Inventory: Inventory{Notes: []string{}}, leftOut: map[uint16]int{}}
	for tag, name := range options.Names {
		if _, err := strconv.ParseUint(tag, 10, 16); err != nil {
			return nil, fault.BadInputf("--key: %s is not a key tag", input.Quote(tag)).WithFix("write it like --key 20326=K1")
		}
		if options.Plan != nil && !slices.Contains(options.Plan.KeyNames(), name) {
			return nil, input.Unknown("key", name, options.Plan.KeyNames())
		}
	}
	for name, text := range options.Fields {
		if known := append(population.Fields(), "group"); !slices.Contains(known, name) {
			return nil, input.Unknown("field", name, known)
		}
		if name == "owner" || name == "group" {
			if err := checkNotFormula(text); err != nil {
				return nil, err.WithFix("choose another %s", name)
			}
		}
	}
	return im, nil
}

func (im *inventoryImport) notef(format string, args ...any) {
	im.Notes = append(im.Notes, fmt.Sprintf(format, args...))
}

// checkNotFormula refuses text that a spreadsheet would run. Escaping it would change an id.
func checkNotFormula(text string) *fault.Error {
	if strings.IndexAny(strings.TrimSpace(text), "=+-@") == 0 {
		return fault.BadInputf("a spreadsheet would take %s for a formula", input.Quote(text))
	}
	return nil
}

// nameOf returns the name of the key with a tag. A real key of the plan must also pass matches.
func (im *inventoryImport) nameOf(tag uint16, matches func(dnskey.Key) bool) (name string, ok bool) {
	if name, ok = im.Names[strconv.Itoa(int(tag))]; ok {
		return name, true
	}
	if im.Plan == nil {
		return dnskey.Name(tag), true
	}
	for _, name := range im.Plan.KeyNames() {
		if key := im.Plan.Keys[name]; key.Real() && matches(key) || !key.Real() && name == dnskey.Name(tag) {
			return name, true
		}
	}
	return "", false
}

// add finishes a row. Once the user says how it updates, it needs no candidates.
func (im *inventoryImport) add(row Row) {
	if updates, ok := im.Fields["updates"]; ok && !strings.EqualFold(updates, "opaque") {
		delete(row, "candidates")
	}
	maps.Copy(row, im.Fields)
	maps.DeleteFunc(row, func(_, text string) bool { return text == "" })
	im.Rows = append(im.Rows, row)
}

// finish notes the keys that were left out, and checks the fields that the user set.
func (im *inventoryImport) finish() (*Inventory, error) {
	var tags []string
	commonFirst := func(a, b uint16) int { return cmp.Or(cmp.Compare(im.leftOut[b], im.leftOut[a]), cmp.Compare(a, b)) }
	for _, tag := range slices.SortedFunc(maps.Keys(im.leftOut), commonFirst) {
		tags = append(tags, strconv.Itoa(int(tag)))
	}
	const mostListed = 8
	if len(tags) > mostListed {
		tags = append(tags[:mostListed], "...")
	}
	if len(tags) > 0 && !im.named {
		return nil, fault.BadInputf("the plan has none of these keys: %s", strings.Join(tags, ", ")).
			WithFix("say which is which, like --key %s=%s", tags[0], im.anyKeyName())
	}
	if len(tags) > 0 {
		im.notef("Left out keys that take no part in the rollover: %s. Use --key TAG=NAME to keep one.",
			strings.Join(tags, ", "))
	}
	return &im.Inventory, im.checkFields()
}

func (im *inventoryImport) anyKeyName() string {
	if im.Plan == nil {
		return "K1"
	}
	return im.Plan.KeyNames()[0]
}

// checkFields reads the first row back. Software and upstreams may be defined in other files, so it leaves those out.
func (im *inventoryImport) checkFields() error {
	row := maps.Clone(im.Rows[0])
	delete(row, "software")
	delete(row, "upstream")
	_, err := population.Parse("row.csv", (&Inventory{Rows: []Row{row}}).CSV())
	if err != nil {
		return fault.From(err).At("", 0)
	}
	return nil
}

// keyList writes names as a cell. An empty cell would mean the default.
func keyList(names []string) string {
	if len(names) == 0 {
		return "none"
	}
	if slices.ContainsFunc(names, func(name string) bool { return strings.ContainsAny(name, ` ,;[{"`) }) {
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
	firstLine, _, _ := bytes.Cut(file.data, []byte("\n"))
	if (signals{}).add(strings.Fields(string(firstLine))) == nil {
		return fault.BadInputf("this is a log of key-tag signals").At(file.path, 0).WithFix("use `rollcall import signals`")
	}
	if state, err := parseAnchorFile(string(file.data)); err == nil && state.software != "" {
		return fault.BadInputf("this is an anchor file of %s", state.software).At(file.path, 0).
			WithFix("use `rollcall import state`")
	}
	return nil
}
