package store

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population/value"
)

// Sections that are too short for a frame, and some that take several blocks, move the frames' ends about.
func TestTheFirstFieldsOpenAloneAsTheyDoWithTheRest(t *testing.T) {
	random, shortened := rand.New(rand.NewPCG(1, 2)), 0
	for range 100 {
		rows, width := make([]Row, 1+random.IntN(MaxRows)), 1<<random.IntN(8)
		for i := range rows {
			rows[i] = Row{ID: fmt.Sprintf("r%05d", i), Group: fmt.Sprint("g", random.IntN(width)), Place: int32(i)}
			var cells []byte
			for f := range 6 {
				cells = value.AppendCell(cells, f, strings.Repeat(fmt.Sprint(random.IntN(1000)), 1+random.IntN(width)))
			}
			rows[i].Cells = string(cells)
		}
		stored := Pack(rows, func(*Columns) {})
		hash, fields := sha256.Sum256(stored), value.FieldSet(1+random.IntN(7))
		whole := must.Have(Open(Chunks{hash: stored}, hash, len(rows)))
		first := must.Have(OpenFirst(Chunks{hash: stored}, hash, len(rows), fields))
		want := must.Have(Splice(value.AllFields, whole.Excerpt(0, len(rows))))
		for f := range want {
			if fields&(1<<f) == 0 {
				want[f] = Column{}
			}
		}
		if !reflect.DeepEqual(must.Have(Splice(fields, first.Excerpt(0, len(rows)))), want) {
			t.Fatalf("the fields %b of %d rows differ", fields, len(rows))
		}
		if first.Bytes() < whole.Bytes() {
			shortened++
		}
	}
	if shortened < 50 {
		t.Errorf("only %d chunks were cut short", shortened)
	}
}
