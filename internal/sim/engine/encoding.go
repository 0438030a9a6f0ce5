package engine

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/load"
)

// Tasks and results are read only by processes of one Version, and never enter the journal.

var errDamaged = errors.New("damaged task or result")

func appendCounts(data []byte, counts ...int) []byte {
	for _, n := range counts {
		data = binary.AppendUvarint(data, uint64(n))
	}
	return data
}

func appendField[T string | []byte](data []byte, field T) []byte {
	return append(appendCounts(data, len(field)), field...)
}

// withFields is appendField for several long ones, which it copies only once.
func withFields(data []byte, fields [][]byte) []byte {
	pieces := [][]byte{data}
	for _, field := range fields {
		pieces = append(pieces, appendCounts(nil, len(field)), field)
	}
	return slices.Concat(pieces...)
}

// MarshalBinary encodes the task.
func (t *Task) MarshalBinary() ([]byte, error) {
	data := appendCounts(nil, t.shards, t.firstPhase, t.unfinished, int(t.kind), t.byHome, int(t.spared))
	most := 0
	if t.lottery.Most {
		most = 1
	}
	data = appendCounts(t.look.Append(data), t.lottery.Number, t.lottery.Candidate, most, len(t.shares))
	var packed []byte
	var err error
	if t.errand != nil {
		packed, err = pack(&t.errand)
	}
	return withFields(data, append(slices.Clip(t.shares), packed)), err
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (t *Task) UnmarshalBinary(data []byte) error {
	in := varint.Reader[[]byte]{Rest: slices.Clone(data)}
	*t = Task{shards: int(in.Uint()), firstPhase: int(in.Uint()), unfinished: int(in.Uint())}
	t.kind = taskKind(in.UpTo(int64(in.Uint()), int(forLoad)))
	t.byHome, t.spared = int(in.Uint()), homes(in.Uint())
	t.look = census.ReadLook(&in)
	t.lottery = load.Lottery{Number: int(in.Uint()), Candidate: int(in.Uint()), Most: in.Uint() == 1}
	for range in.Count() {
		t.shares = append(t.shares, in.Take(int64(in.Uint())))
	}
	packed := in.Take(int64(in.Uint()))
	if !in.Done() || uint(t.byHome) > uint(len(t.shares)) || len(packed) > 0 && unpack(packed, &t.errand) != nil {
		return errDamaged
	}
	return nil
}

// MarshalBinary encodes the result.
func (r *Result) MarshalBinary() ([]byte, error) {
	data := appendCounts(nil, len(r.covered))
	for _, covered := range r.covered {
		data = appendCounts(data, covered.From, covered.To)
	}
	all := slices.Clone(r.tallies)
	data = appendCounts(data, len(r.byHome))
	for _, key := range slices.SortedFunc(maps.Keys(r.byHome), homeTally.compare) {
		data, all = appendCounts(data, key.phase, int(key.home)), append(all, r.byHome[key])
	}
	tallies := make([][]byte, len(all))
	err := parallel.Try(len(tallies), func(part int) (err error) {
		tallies[part], err = all[part].MarshalBinary()
		return err
	})
	if err != nil {
		return nil, err
	}
	data = appendCounts(data, len(tallies))
	for _, encoded := range tallies {
		data = appendField(data, encoded)
	}
	data = appendCounts(data, len(r.sheets))
	for _, shard := range slices.Sorted(maps.Keys(r.sheets)) {
		data = appendField(appendCounts(data, shard), r.sheets[shard])
	}
	data = appendCounts(data, len(r.hashes))
	for _, shard := range slices.Sorted(maps.Keys(r.hashes)) {
		data = appendCounts(data, shard)
		for _, hash := range r.hashes[shard] {
			data = append(data, hash[:]...)
		}
	}
	return data, nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (r *Result) UnmarshalBinary(data []byte) error {
	in := varint.Reader[[]byte]{Rest: data}
	*r = Result{hashes: map[int][][32]byte{}, sheets: map[int][]byte{}}
	for range in.Count() {
		r.covered = append(r.covered, Range{int(in.Uint()), int(in.Uint())})
	}
	keys := make([]homeTally, in.Count())
	for i := range keys {
		keys[i] = homeTally{int(in.Uint()), homes(in.Uint())}
	}
	tallies := make([][]byte, in.Count())
	if len(tallies) < len(keys) {
		return errDamaged
	}
	for phase := range tallies {
		tallies[phase] = in.Take(int64(in.Uint()))
	}
	r.tallies = make([]*judge.Tally, len(tallies))
	err := parallel.Try(len(tallies), func(phase int) error {
		r.tallies[phase] = new(judge.Tally)
		return r.tallies[phase].UnmarshalBinary(tallies[phase])
	})
	if err != nil {
		return err
	}
	phases := len(tallies) - len(keys)
	for i, key := range keys {
		*r.homeTally(key) = *r.tallies[phases+i]
	}
	r.tallies = r.tallies[:phases]
	for range in.Count() {
		shard := int(in.Uint())
		r.sheets[shard] = in.Take(int64(in.Uint()))
	}
	for range in.Count() {
		shard, hashes := int(in.Uint()), make([][32]byte, len(r.tallies))
		for phase := range hashes {
			copy(hashes[phase][:], in.Take(int64(len(hashes[phase]))))
		}
		r.hashes[shard] = hashes
	}
	if !in.Done() {
		return errDamaged
	}
	return nil
}
