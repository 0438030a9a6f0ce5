package holdings

import (
	"encoding/binary"
	"sort"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A Holding is what a resolver holds from one second until that of the next Holding.
type Holding struct {
	From int64
	resolver.Holding
}

// A Course is all that its signals can show of one of a resolver's behaviours.
type Course struct {
	// These two are its profile's.
	SendsSignals, SignalsOnlyPublished bool
	// Switches has the seconds at which its validation goes off, and on again, in turn.
	Switches []int64
	Holdings []Holding
}

// IsOff reports whether it does not validate at some second.
func (c *Course) IsOff(second int64) bool {
	return sort.Search(len(c.Switches), func(i int) bool { return c.Switches[i] > second })%2 == 1
}

// A Life is a resolver's courses, encoded one after the other.
type Life string

func twoFlags(first, second bool) (flags byte) {
	if first {
		flags = 1
	}
	if second {
		flags |= 2
	}
	return flags
}

// Append adds the course to the text of a Life.
func (c *Course) Append(life []byte) []byte {
	life = append(life, twoFlags(c.SendsSignals, c.SignalsOnlyPublished))
	life = binary.AppendUvarint(life, uint64(len(c.Switches)))
	for _, at := range c.Switches {
		life = binary.AppendVarint(life, at)
	}
	life = binary.AppendUvarint(life, uint64(len(c.Holdings)))
	for _, h := range c.Holdings {
		life = binary.AppendUvarint(binary.AppendVarint(life, h.From), uint64(h.Trusts))
		life = append(life, twoFlags(h.Running, h.Open))
	}
	return life
}

// Courses decodes the life.
func (l Life) Courses() (courses []Course) {
	for in := (&reader{Rest: string(l)}); in.Rest != ""; {
		flags := in.Byte()
		c := Course{SendsSignals: flags&1 != 0, SignalsOnlyPublished: flags&2 != 0}
		for range in.Count() {
			c.Switches = append(c.Switches, in.Int())
		}
		c.Holdings = make([]Holding, in.Count())
		for i := range c.Holdings {
			h := &c.Holdings[i]
			h.From, h.Trusts = in.Int(), keyset.Keys(in.Uint())
			flags = in.Byte()
			h.Running, h.Open = flags&1 != 0, flags&2 != 0
		}
		courses = append(courses, c)
	}
	return courses
}

// A Route is the ids of the caches that a resolver asks, encoded one after the other. It goes by the first candidate,
// as load does.
type Route string

// With returns the route with one more cache.
func (r Route) With(id string) Route { return Route(appendText([]byte(r), id)) }

// Caches yields the ids.
func (r Route) Caches(yield func(id string) bool) {
	for in := (&reader{Rest: string(r)}); in.Rest != ""; {
		if !yield(text(in)) {
			return
		}
	}
}
