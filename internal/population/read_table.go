package population

import (
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/value"
)

// ReadTable reads an inventory that only adds to other rows. It returns each id's cells as text, by their columns.
// No two of its ids have one Name.
func ReadTable(path string) (map[string]map[string]string, error) {
	if !inventory.IsNamed(path) {
		return nil, fault.BadInputf("a table must be CSV or JSON Lines").At(path, 0).
			WithFix("save it as CSV, with headings such as id,owner,users")
	}
	r := newReader(Source{Name: path})
	if err := r.readAll(); err != nil {
		return nil, err
	}
	rows := inventory.Merge(r.gathered.Batches)
	table := make(map[string]map[string]string, len(rows))
	spellings := make(map[Name]string, len(rows))
	for i, row := range rows {
		if err := r.checkID(rows, i); err != nil {
			return nil, err
		}
		if err := CheckID(row.ID); err != nil {
			return nil, err.At(path, int(row.Line))
		}
		name := NameOf(row.ID)
		if other, taken := spellings[name]; taken {
			return nil, fault.BadInputf("%s is another spelling of %s", input.Quote(row.ID), input.Quote(other)).
				At(path, int(row.Line)).WithFix("keep one of the two rows")
		}
		spellings[name] = row.ID
		fields, err := value.DecodeCells([]byte(row.Cells))
		if err != nil {
			return nil, err
		}
		texts := make(map[string]string, len(fields))
		for _, field := range fields {
			texts[field.Name] = inventory.CellText(&field)
		}
		delete(texts, value.FieldNames[value.Source]) // The importer knows these.
		delete(texts, value.FieldNames[value.Stated])
		if row.Unanswered {
			delete(texts, value.FieldNames[value.Updates]) // The other row says what it runs.
		}
		if row.Group != facts.DefaultGroup {
			texts["group"] = row.Group
		}
		table[row.ID] = texts
	}
	return table, nil
}
