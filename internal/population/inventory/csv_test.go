package inventory

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
)

func TestRowsWithoutQuotesAreSplitAsTheyWouldBeParsed(t *testing.T) {
	r := rand.New(rand.NewPCG(87, 1))
	pick := func(values ...string) string { return values[r.IntN(len(values))] }
	sound := 0
	for range 2000 {
		separator := pick(",", ";", "\t", "|")
		f, text := new(csvFormat), ""
		if _, err := f.start([]byte(strings.Join([]string{"id", "owner", "users", "upstream\n"}, separator))); err != nil {
			t.Fatal(err)
		}
		for range r.IntN(5) {
			cells := []string{
				pick("a", " b ", "é", "c", "d", "e", "id", ""), pick("", "x, y", " ", "\u00a0z", "w", "v"),
				pick("", "1", " 7\t", "22", "3", "many"), pick("", "a", "b c"), "",
			}
			text += strings.Join(cells[:[]int{0, 2, 4, 4, 4, 4, 5}[r.IntN(7)]], separator) + pick("\n", "\r\n", "\n\n")
		}
		text = text[:max(len(text)-r.IntN(3), 0)]
		read := func(rows func([]byte, *batch) *fault.Error) []any {
			b, block := newBatch(4), []byte(text)
			b.begin(Origin{Line: 9})
			err := rows(block, b)
			all := b.sorted()
			clear(block)
			return []any{all, b.Upstreams, err}
		}
		got, want := read(f.rows), read(f.parseRows)
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("%q gives %v, not %v", text, got, want)
		}
		if f.splitRows([]byte(text), newBatch(4)) {
			sound++
		}
	}
	if sound < 500 {
		t.Errorf("only %d blocks were split", sound)
	}
}
