package life

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// A Change gives one setting, from a second on, the value that it has in a behaviour.
type Change struct {
	At    int64
	Field int
	To    *Behaviour
}

// At returns the behaviour as its mends have left it in a second.
func (b *Behaviour) At(second int64) *Behaviour {
	then := b
	for i := 0; i < len(b.Mends) && b.Mends[i].At <= second; i++ {
		then = &b.Mends[i].Then
	}
	return then
}

// Altered returns a copy with some change, which outlasts its mends.
func (b *Behaviour) Altered(change func(*Behaviour)) *Behaviour {
	b = new(*b)
	b.Mends = slices.Clone(b.Mends)
	change(b)
	for i := range b.Mends {
		change(&b.Mends[i].Then)
	}
	return b
}

// Harm orders the values of a setting from the best.
func (b *Behaviour) Harm(field int) int64 {
	count := func(fault bool) int64 {
		if fault {
			return 1
		}
		return 0
	}
	return [value.FieldCount]int64{
		value.Validation: int64(b.Validation), value.State: int64(b.State),
		value.ClockOffset: max(2*b.ClockOffset, 1-2*b.ClockOffset),
		value.ClockDrift:  max(2*b.ClockDriftPPB, 1-2*b.ClockDriftPPB),
		value.TCP:         count(!b.TCP) + count(b.RefusesTCP), value.Fragments: count(!b.Fragments),
		value.Loss: b.LossPPB, value.RepairAfter: cmp.Or(b.RepairAfter, keyset.Never),
		value.EDNS: -int64(b.EDNS), value.MTU: -int64(b.Unfragmented()),
	}[field]
}

// SetExactly is set for what no promise can do: give clients TCP again, or start to follow RFC 5011.
func (b *Behaviour) SetExactly(field int, to *Behaviour) {
	switch field {
	case value.TCP:
		b.RefusesTCP = false
	case value.Updates:
		b.Updates = to.Updates
	}
	b.Set(field, to)
}

// Undergo adds the changes up to a second to the behaviour's mends, and returns the others.
func (b *Behaviour) Undergo(changes []Change, until int64) []Change {
	for ; len(changes) > 0 && changes[0].At <= until; changes = changes[1:] {
		was := b.At(keyset.Never)
		m := Mended{At: changes[0].At, Then: *was, Fact: true}
		is := &m.Then
		is.Mends = nil
		is.SetExactly(changes[0].Field, changes[0].To)
		onPath := slices.Contains([]int{value.TCP, value.Fragments, value.Loss, value.MTU}, changes[0].Field)
		m.Restarts = !onPath && is.RepairAfter == was.RepairAfter || is.RefusesTCP != was.RefusesTCP
		b.Mends = append(b.Mends, m)
	}
	return changes
}

// Set takes over one field of a promise or a change, if that is a setting.
func (b *Behaviour) Set(field int, promised *Behaviour) {
	switch field {
	case value.RepairAfter:
		b.RepairAfter = promised.RepairAfter
	case value.Validation:
		b.Validation = promised.Validation
	case value.State:
		b.State = promised.State
	case value.ClockOffset:
		b.ClockOffset = promised.ClockOffset
	case value.ClockDrift:
		b.ClockDriftPPB = promised.ClockDriftPPB
	case value.TCP:
		b.TCP, b.RefusesTCP = promised.TCP, promised.RefusesTCP || b.RefusesTCP && !promised.TCP
	case value.Fragments:
		b.Fragments = promised.Fragments
	case value.Loss:
		b.LossPPB = promised.LossPPB
	case value.EDNS:
		b.EDNS = promised.EDNS
	case value.MTU:
		b.MTU = promised.MTU
	}
}

// ConfiguredAs compares the settings that take a restart to change.
func (b *Behaviour) ConfiguredAs(other *Behaviour) bool {
	return b.Validation == other.Validation && b.State == other.State &&
		b.ClockOffset == other.ClockOffset && b.ClockDriftPPB == other.ClockDriftPPB &&
		b.TCP == other.TCP && b.RefusesTCP == other.RefusesTCP &&
		b.Fragments == other.Fragments && b.LossPPB == other.LossPPB
}

// ForgoHelp takes away its helper and its repairs, since what those bring may come before the change and be lost.
func (b *Behaviour) ForgoHelp() {
	b.RepairAfter, b.AnchorRefresh = 0, AnchorRefresh{}
	for i := range b.Mends {
		b.Mends[i].Then.ForgoHelp()
	}
}
