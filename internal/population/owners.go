package population

import (
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/population/value"
)

// ReadTable reads an inventory that only adds to other rows. It returns each id's cells as text, by their columns.
func ReadTable(path string) (map[string]map[string]string, error) {
	if !IsNamed(path) {
		return nil, fault.BadInputf("a table must be CSV or JSON Lines").At(path, 0).
			WithFix("save it as CSV, with headings such as id,owner,users")
	}
	r := newReader(Source{Name: path})
	if err := r.readAll(); err != nil {
		return nil, err
	}
	rows := mergeBatches(r.gathered.Batches)
	table := make(map[string]map[string]string, len(rows))
	for i, row := range rows {
		if err := r.checkID(rows, i); err != nil {
			return nil, err
		}
		fields, err := value.DecodeCells([]byte(row.cells))
		if err != nil {
			return nil, err
		}
		texts := make(map[string]string, len(fields))
		for _, field := range fields {
			texts[field.Name] = cellText(&field)
		}
		delete(texts, value.FieldNames[value.Source]) // The importer knows these.
		delete(texts, value.FieldNames[value.Stated])
		if row.unanswered {
			delete(texts, value.FieldNames[value.Updates]) // The other row says what it runs.
		}
		if row.group != DefaultGroup {
			texts["group"] = row.group
		}
		table[row.id] = texts
	}
	return table, nil
}
