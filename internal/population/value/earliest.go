package value

import "math"

// Earliest bounds some times from below, before the plan's start is known. A bound that no time gives is NoTime.
type Earliest struct {
	// Date is in seconds since 1970.
	Date int64 `json:"date"`
	// Offset is for the times that are written as a duration after the start.
	Offset int64 `json:"offset"`
}

// NoTime is later than any date, and exact as a JSON number.
const NoTime = 1 << 40

// Undated is the Earliest of no times at all.
var Undated = Earliest{NoTime, NoTime}

// After returns the bound in seconds after a start, or math.MaxInt64 if there is no time.
func (e *Earliest) After(start int64) int64 {
	if *e == Undated {
		return math.MaxInt64
	}
	return min(e.Date-start, e.Offset)
}

// Add lowers the bounds to every time that an encoded value of a kind can give.
// It leaves a damaged value for the binder to refuse.
func (e *Earliest) Add(k *Kind, encoded string) {
	if k.Dated || k.Item != nil || k.Fields != nil {
		in := CursorAt(encoded)
		e.add(&in, k, 0)
	}
}

// AddCells is Add for all of a group's or a promise's fields.
func (e *Earliest) AddCells(encoded []byte) {
	for f, cell := range Cells(string(encoded)) {
		if f < FieldCount {
			e.Add(Fields[f].Kind, cell)
		}
	}
}

func (e *Earliest) add(in *Cursor, k *Kind, depth int) {
	switch o := Op(in.Byte()); {
	case o <= OpNull:
	case in.Damaged || o >= OpCount || k == nil || depth > MaxDepth:
		in.Damaged = true
	case o == OpNumber && k.Dated:
		e.Offset = min(e.Offset, in.Int())
	case o == OpNumber:
		in.Int()
	case o == OpDate:
		e.Date = min(e.Date, in.Int())
	case o == OpName:
		in.Text()
	case o == OpList:
		for range in.Small(MaxItems) {
			e.add(in, k.Item, depth+1)
		}
	case o == OpRecord:
		for _, f := range k.Fields[:in.Small(len(k.Fields))] {
			e.add(in, f.Kind, depth+1)
		}
	default:
		arguments := Undated
		arguments.add(in, k.Draws[o], depth+1)
		if o == OpLognormal && k.Dated && arguments == Undated { // Without plus, it counts from the start.
			arguments.Offset = 0
		}
		e.Join(arguments)
	}
}

// Join lowers the bounds to those of other times.
func (e *Earliest) Join(other Earliest) {
	e.Date, e.Offset = min(e.Date, other.Date), min(e.Offset, other.Offset)
}
