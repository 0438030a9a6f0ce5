package store

import "halvard.example/rollcall/internal/population/value"

// Rows is an open chunk. Its columns have yet to be read.
type Rows struct {
	IDs []string
	// Groups holds each row's position in GroupNames. Format 1 has no names, and counts the population's groups.
	GroupNames []string
	Groups     []int32
	// Places holds each row's Place. In format 1, that is its position among all the inventory's rows.
	Places []int32
	Format byte

	columns value.Cursor
}

// Open fetches a chunk of so many rows, and reads who is in it.
func Open(from Source, hash Hash, rows int) (*Rows, error) {
	return open(from, hash, rows, allFrames)
}

// OpenFirst is Open for a reader of only some fields.
func OpenFirst(from Source, hash Hash, rows int, fields value.FieldSet) (*Rows, error) {
	return open(from, hash, rows, sectionsBeforeColumns+fields.End()*sectionsInColumn)
}

func open(from Source, hash Hash, rows, frames int) (*Rows, error) {
	in, format, err := fetch(from, hash, frames)
	if err != nil {
		return nil, err
	}
	if rows < 1 || rows > MaxRows {
		return nil, value.Damaged()
	}
	r := &Rows{IDs: make([]string, rows), Groups: make([]int32, rows), Places: make([]int32, rows), Format: format}
	readTexts(&in, r.IDs, format)
	r.readPlaces(&in)
	if in.Damaged || !ascend(r.IDs) {
		return nil, value.Damaged()
	}
	r.columns = in
	return r, nil
}

func ascend(ids []string) bool {
	for i := 1; i < len(ids); i++ {
		if ids[i-1] >= ids[i] {
			return false
		}
	}
	return true
}

func (r *Rows) readPlaces(in *value.Cursor) {
	place := 0
	if r.Format == 1 {
		for i := range r.IDs {
			r.Groups[i] = int32(in.Small(value.MaxResolvers))
			place += in.Small(value.MaxResolvers - place)
			r.Places[i] = int32(place)
		}
		return
	}
	r.GroupNames = make([]string, in.Small(len(r.IDs)))
	for i := range r.GroupNames {
		r.GroupNames[i] = in.Text()
	}
	for i := range r.IDs {
		r.Groups[i] = int32(in.Small(len(r.GroupNames) - 1))
	}
	for i := range r.IDs {
		place = in.UpTo(int64(place)+in.Int(), MaxRows-1)
		r.Places[i] = int32(place)
	}
}

// Bytes estimates the memory that it holds.
func (r *Rows) Bytes() int {
	const rowBytes = 100
	return len(r.IDs)*rowBytes + len(r.columns.Rest)
}

// Excerpt returns the rows from first up to end.
func (r *Rows) Excerpt(first, end int) Excerpt {
	return Excerpt{columns: r.columns, format: r.Format, rows: len(r.IDs), first: first, end: end}
}
