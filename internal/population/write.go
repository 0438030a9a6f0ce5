package population

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/value"
)

// YAML writes all but the inventory's rows as a file of groups. It is empty if there is nothing else.
func (m *Manifest) YAML() ([]byte, error) {
	files, err := m.yamlFiles(math.MaxInt)
	return files[0], err
}

// yamlFiles is YAML in one file or more, each of which keeps within a size if its items do.
func (m *Manifest) yamlFiles(size int) ([][]byte, error) {
	files, lastHeading := [][]byte{nil}, ""
	var item bytes.Buffer
	add := func(heading string) {
		if n := len(files[len(files)-1]); n > 0 && n+len(heading)+item.Len() > size {
			files, lastHeading = append(files, nil), ""
		}
		file := &files[len(files)-1]
		if heading != lastHeading {
			*file, lastHeading = append(*file, heading...), heading
		}
		*file = append(*file, item.Bytes()...)
		item.Reset()
	}
	for _, p := range m.Profiles {
		fmt.Fprintf(&item, "  %s:\n    base: %s\n", value.QuoteIfNeeded(p.Name), p.Base)
		for _, name := range slices.Sorted(maps.Keys(p.Settings)) {
			fmt.Fprintf(&item, "    %s: %s\n", name, value.QuoteIfNeeded(p.Settings[name]))
		}
		add("profiles:\n")
	}
	for _, g := range m.Groups {
		if g.Count == 0 {
			continue
		}
		fmt.Fprintf(&item, "  - name: %s\n    count: %d\n", value.QuoteIfNeeded(g.Name), g.Count)
		if err := writeFields(&item, "    ", g.Fields); err != nil {
			return files, err
		}
		add("groups:\n")
	}
	for _, promise := range m.Promises {
		item.WriteString("  - owners:\n")
		for _, owner := range promise.Owners {
			fmt.Fprintf(&item, "      - %s\n", value.QuoteIfNeeded(owner))
		}
		err := errors.Join(writeTerms(&item, promise.Terms), writeFields(&item, "    ", promise.Fields))
		if err != nil {
			return files, err
		}
		add("mends:\n")
	}
	return files, nil
}

func writeFields(out *bytes.Buffer, indent string, encoded []byte) error {
	fields, err := value.DecodeCells(encoded)
	for _, f := range fields {
		fmt.Fprintf(out, "%s%s: %s\n", indent, f.Name, f.Flow())
	}
	return err
}

func writeTerms(out *bytes.Buffer, encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	in := value.CursorAt(string(encoded))
	terms, _ := value.DecodeValue(&in, value.PromiseTerms, 0)
	if !in.Done() {
		return value.Damaged()
	}
	for _, term := range terms.Children {
		fmt.Fprintf(out, "    %s: %s\n", term.Name, term.Flow())
	}
	return nil
}

// WithYAML returns the manifest with what an edited copy of its YAML says, and its own inventory.
// If it has an inventory, the copy must keep the names of the groups.
func (m *Manifest) WithYAML(data []byte) (*Manifest, error) {
	r := newReader(Source{Name: "population.yaml", Data: append([]byte{}, data...)})
	if err := r.readAll(); err != nil {
		return nil, err
	}
	for _, g := range m.Groups {
		if g.Rows > 0 {
			r.gathered.Counts[g.Name] = g.Rows
		}
	}
	if err := r.finish(); err != nil {
		return nil, err
	}
	r.Manifest.Format = m.Format
	r.Manifest.Inventory, r.Manifest.Caches = m.Inventory, m.Caches
	r.Manifest.Facts, r.Manifest.CacheFacts = m.Facts, m.CacheFacts
	return r.Manifest, nil
}

// Files writes a population. The first file is all that Read needs: population.csv if there is only an inventory,
// and otherwise population.yaml, which names inventory.csv and any groups that one file has no room for.
func (r *Roster) Files(ctx context.Context) ([]Source, error) {
	if r.generated == 0 && len(r.manifest.Profiles) == 0 && len(r.promises) == 0 {
		rows, err := r.writeInventory(ctx)
		return []Source{{"population.csv", rows}}, err
	}
	const roomForNames = 16 << 10
	texts, err := r.manifest.yamlFiles(input.MaxFileBytes - roomForNames)
	if err != nil {
		return nil, err
	}
	files := []Source{{Name: "population.yaml"}}
	var head string
	if len(r.manifest.Inventory) > 0 {
		rows, err := r.writeInventory(ctx)
		if err != nil {
			return nil, err
		}
		files, head = append(files, Source{"inventory.csv", rows}), "inventories: [inventory.csv]\n"
	}
	var names []string
	for i, text := range texts[1:] {
		names = append(names, fmt.Sprintf("population-%d.yaml", i+2))
		files = append(files, Source{names[i], text})
	}
	if len(names) > 0 {
		head += "include: [" + strings.Join(names, ", ") + "]\n"
	}
	files[0].Data = append([]byte(head), texts[0]...)
	return files, nil
}

// writeInventory holds only a few chunks at a time, beside the text.
func (r *Roster) writeInventory(ctx context.Context) ([]byte, error) {
	fields, unlike, err := r.survey(ctx)
	if err != nil {
		return nil, err
	}
	headings := []string{inventory.ColumnNames[inventory.ColumnID], inventory.ColumnNames[inventory.ColumnGroup]}
	for _, f := range fields {
		headings = append(headings, inventory.ColumnNames[f])
	}
	if unlike {
		headings = append(headings, inventory.NoTotals)
	}
	parts := make([][]byte, 1+len(r.manifest.Inventory))
	parts[0] = []byte(strings.Join(headings, ",") + "\n")
	err = parallel.Each(ctx, len(r.manifest.Inventory), func(i int) (err error) {
		parts[1+i], err = r.writeChunk(i, fields, len(headings))
		return err
	})
	return slices.Concat(parts...), err
}

// survey lists the fields that some row has, and reports whether any ids are unlike each other.
func (r *Roster) survey(ctx context.Context) (fields []int, unlike bool, _ error) {
	var used [value.FieldCount]atomic.Bool
	var odd atomic.Bool
	err := parallel.Each(ctx, len(r.manifest.Inventory), func(i int) error {
		t, err := r.openInventory(i)
		if err != nil {
			return err
		}
		for f := range t.columns {
			used[f].CompareAndSwap(false, len(t.columns[f].Values) > 0)
		}
		first := inventory.ShapeOf(r.manifest.Inventory[0].FirstID)
		isOdd := func(id string) bool { return inventory.ShapeOf(id) != first }
		odd.CompareAndSwap(false, slices.ContainsFunc(t.ids, isOdd))
		return nil
	})
	for f := range used {
		if used[f].Load() {
			fields = append(fields, f)
		}
	}
	return fields, odd.Load(), err
}

func (r *Roster) writeChunk(chunk int, fields []int, width int) ([]byte, error) {
	t, err := r.openInventory(chunk)
	if err != nil {
		return nil, err
	}
	var texts [value.FieldCount][]string // by pick
	for _, f := range fields {
		texts[f] = []string{""}
		if f == value.Software {
			texts[f][0] = "null" // A blank would say that it is not known.
		}
		for _, stored := range t.columns[f].Values {
			value, err := value.DecodeCell(f, stored)
			if err != nil {
				return nil, err
			}
			texts[f] = append(texts[f], inventory.GuardedValue(f, &value))
		}
	}
	var out bytes.Buffer
	var cells []string
	table := csv.NewWriter(&out)
	for i, id := range t.ids {
		cells = append(cells[:0], inventory.Guarded(id), inventory.Guarded(r.groupNames[t.groups[i]]))
		for _, f := range fields {
			cells = append(cells, texts[f][t.columns[f].Pick(i)])
		}
		if len(cells) < width {
			cells = append(cells, "")
		}
		_ = table.Write(cells) // A buffer takes everything.
	}
	table.Flush()
	return slices.Clone(out.Bytes()), table.Error()
}
