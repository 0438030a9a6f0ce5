package census

import (
	"reflect"
	"slices"

	"halvard.example/rollcall/internal/population"
)

// Alike reports whether a census would come out the same with the resolvers of one shard in the place of another's.
// Each has its own population's Taker.
func Alike(a *Taker, ofA *population.Shard, b *Taker, ofB *population.Shard) (bool, error) {
	if !slices.Equal(a.grains, b.grains) || a.patience != b.patience {
		return false, nil
	}
	one, err := a.part(ofA)
	if err != nil {
		return false, err
	}
	other, err := b.part(ofB)
	return reflect.DeepEqual(one, other), err
}

// A part is all that Tally reads of a sheet.
type part struct {
	heading
	columns [][][]byte
}

func (t *Taker) part(shard *population.Shard) (part, error) {
	p := part{heading{candidates: 1}, make([][][]byte, 2*len(t.grains))}
	data, err := t.Take(shard)
	if err == nil {
		err = p.read(data, p.columns)
	}
	return p, err
}
