// Package verdictblock reads and writes the bytes in which records are stored and sent.
package verdictblock

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A block holds one shard's records for one phase:
//
//	format | heading | names of the trusted keys | records
//
// Its bytes depend only on what the records say, so its hash can stand for them.
// That is why it names keys, whose bits shift when an amendment adds one.
const format = 1

const (
	verdictBits  = 0b11
	failingAtEnd = 1 << (iota + 1)
	newlyFailing
	usedTCP
	atRisk
	laterCauses
	openAtEnd
	uncertainTime
)

// Append appends a block. The heading identifies the phase and the resolvers.
func Append(block, heading []byte, keys []keyset.Key, records []verdict.Record) []byte {
	var named keyset.Keys
	for i := range records {
		named |= records[i].Trusts
	}
	block = appendText(append(block, format), heading)
	block = append(block, byte(bits.OnesCount32(uint32(named))))
	for i := range keys {
		if named&(1<<i) != 0 {
			block = appendText(block, []byte(keys[i].Name))
		}
	}
	for i := range records {
		block = appendRecord(block, &records[i], named)
	}
	return block
}

func appendText(block, text []byte) []byte {
	return append(binary.AppendUvarint(block, uint64(len(text))), text...)
}

func appendRecord(block []byte, r *verdict.Record, named keyset.Keys) []byte {
	flags := uint64(r.Verdict) | flag(r.FailingAtEnd, failingAtEnd) | flag(r.NewlyFailing, newlyFailing) |
		flag(r.UsedTCP, usedTCP) | flag(r.Risk != verdict.NoCause, atRisk) | flag(r.Later != "", laterCauses) |
		flag(r.OpenAtEnd, openAtEnd) | flag(r.MayFailLonger+r.MayFailLess > 0, uncertainTime)
	block = binary.AppendUvarint(binary.AppendUvarint(block, flags), uint64(squeeze(r.Trusts, named)))
	if flags&atRisk != 0 {
		block = append(block, byte(r.Risk))
	}
	if r.Verdict != verdict.Validates {
		block = append(block, byte(r.Cause))
	}
	if r.Verdict == verdict.Fails {
		block = binary.AppendUvarint(block, uint64(r.FirstFailure))
		block = binary.AppendUvarint(block, uint64(r.SecondsFailing))
	}
	if flags&uncertainTime != 0 {
		block = binary.AppendUvarint(binary.AppendUvarint(block, uint64(r.MayFailLonger)), uint64(r.MayFailLess))
	}
	if r.Later != "" {
		block = append(block, byte(r.Later.Len()))
		for cause, seconds := range r.Later.All() {
			block = binary.AppendUvarint(append(block, byte(cause)), uint64(seconds))
		}
	}
	return block
}

func flag(set bool, bit uint64) uint64 {
	if set {
		return bit
	}
	return 0
}

// squeeze renumbers keys by their position among the named ones.
func squeeze(keys, named keyset.Keys) (squeezed keyset.Keys) {
	if named&(named+1) == 0 {
		return keys
	}
	for ; keys != 0; keys &= keys - 1 {
		squeezed |= 1 << bits.OnesCount32(uint32(named&(keys&-keys-1)))
	}
	return squeezed
}

// ErrDamaged is returned for bytes that are not a block of the expected records.
var ErrDamaged = errors.New("damaged verdict block")

// Heading returns that of a sound block.
func Heading(block []byte) []byte {
	in := varint.Reader[[]byte]{Rest: block[1:]}
	return in.Take(int64(in.Uint()))
}

// Read fills records from a block that holds exactly that many.
func Read(block []byte, keys []keyset.Key, records []verdict.Record) error {
	in := varint.Reader[[]byte]{Rest: block}
	if in.Uint() != format {
		return ErrDamaged
	}
	in.Take(int64(in.Uint()))
	named := make([]keyset.Keys, min(in.Uint(), keyset.MaxKeys))
	for i := range named {
		name := string(in.Take(int64(in.Uint())))
		bit := slices.IndexFunc(keys, func(k keyset.Key) bool { return k.Name == name })
		if bit < 0 {
			return ErrDamaged
		}
		named[i] = 1 << bit
	}
	var heads heads
	for i := 0; i < len(records); i++ {
		i += heads.readKnown(&in, records[i:])
		if i < len(records) {
			rest := in.Rest
			records[i] = readRecord(&in, named)
			heads.note(rest[:len(rest)-len(in.Rest)], &records[i])
		}
	}
	if !in.Done() {
		return ErrDamaged
	}
	return nil
}

func readRecord(in *varint.Reader[[]byte], named []keyset.Keys) verdict.Record {
	flags, trusts := in.Uint(), in.Uint()
	r := verdict.Record{
		Verdict:      verdict.Verdict(flags & verdictBits),
		FailingAtEnd: flags&failingAtEnd != 0, NewlyFailing: flags&newlyFailing != 0, UsedTCP: flags&usedTCP != 0,
		OpenAtEnd: flags&openAtEnd != 0,
	}
	for i, key := range named {
		if trusts&(1<<i) != 0 {
			r.Trusts |= key
		}
	}
	if flags&atRisk != 0 {
		r.Risk = verdict.Cause(in.Uint())
	}
	if r.Verdict != verdict.Validates {
		r.Cause = verdict.Cause(in.Uint())
	}
	if r.Verdict == verdict.Fails {
		r.FirstFailure, r.SecondsFailing = int64(in.Uint()), int64(in.Uint())
	}
	if flags&uncertainTime != 0 {
		r.MayFailLonger, r.MayFailLess = int32(in.Uint()), int32(in.Uint())
	}
	if flags&laterCauses != 0 {
		for range min(in.Uint(), uint64(verdict.Causes)) {
			cause := verdict.Cause(in.Uint())
			r.Later = r.Later.With(cause, int64(in.Uint()))
			in.Damaged = in.Damaged || cause >= verdict.Causes
		}
	}
	in.Damaged = in.Damaged || r.Verdict > verdict.Fails || max(r.Cause, r.Risk) >= verdict.Causes
	return r
}
