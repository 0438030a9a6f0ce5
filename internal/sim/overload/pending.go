package overload

import (
	"math/bits"
	"slices"
)

// pending adds up changes by their source and second. It is a hash table that holds each sum in its own slot, since a
// count can have a million, and a map would then cost three cache misses for each term instead of one.
type pending struct {
	// slots has a length that is a power of two. A slot holds its source plus one, or zero if it is free.
	slots []sourceChange
	used  int
}

func (p *pending) add(source, at int32, by *level) {
	if *by == (level{}) {
		return
	}
	if 4*p.used >= 3*len(p.slots) {
		p.grow()
	}
	slot := p.find(source+1, at)
	if slot.source == 0 {
		slot.source, slot.at = source+1, at
		p.used++
	}
	slot.level = slot.plus(*by)
}

// find returns the slot of a key, or the free one where it belongs.
func (p *pending) find(source, at int32) *sourceChange {
	const golden = 0x9e3779b97f4a7c15
	i, _ := bits.Mul64((uint64(source)<<32^uint64(at))*golden, uint64(len(p.slots)))
	for ; ; i++ {
		slot := &p.slots[i&uint64(len(p.slots)-1)]
		if slot.source == 0 || slot.source == source && slot.at == at {
			return slot
		}
	}
}

func (p *pending) grow() {
	const fewestSlots = 1 << 8
	old := p.slots
	p.slots = make([]sourceChange, max(2*len(old), fewestSlots))
	for i := range old {
		if slot := &old[i]; slot.source != 0 {
			*p.find(slot.source, slot.at) = *slot
		}
	}
}

// take returns the sums in no order, and leaves the table empty.
func (p *pending) take() []sourceChange {
	sums := slices.DeleteFunc(p.slots, func(slot sourceChange) bool { return slot.source == 0 })
	for i := range sums {
		sums[i].source--
	}
	*p = pending{}
	return sums
}
