package census

import (
	"encoding/binary"
	"slices"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A Look says which load a census counts, and how closely. The zero value is the first, which takes in all of it.
type Look struct {
	// Closer is by how many steps its sample is denser than usual, at the sites that are in view.
	Closer int
	// Views holds that of the past, and then of each phase up to the last that has any.
	Views []View
	// Whole has each query count as one, however briefly it holds a connection.
	Whole bool
	// Patient follows the restless to the end, whatever that costs.
	Patient bool
}

// A View is some lanes in a part of a phase. The zero value has none.
type View struct {
	keyset.Span
	// Sites has a bit for each, by transport.
	Sites [keyset.Transports]uint64
}

// Everywhere returns a view of all lanes.
func Everywhere(span keyset.Span) View { return View{span, [...]uint64{^uint64(0), ^uint64(0)}} }

// At returns a look at nothing but a view in one phase.
func At(phase int, v View) Look { return Look{Views: append(make([]View, 1+phase), v)} }

func (v *View) has(site int, transport keyset.Transport) bool { return v.Sites[transport]>>site&1 == 1 }

func (v *View) sites() uint64 { return v.Sites[keyset.UDP] | v.Sites[keyset.TCP] }

// shows reports whether any of some tries may load its lanes.
func (v *View) shows(t *load.Tries) bool {
	return int64(t.First) < v.To && int64(t.Last) >= v.From &&
		(t.Way&load.OverUDP != 0 && v.has(int(t.Site), keyset.UDP) ||
			t.Way&load.OverTCP != 0 && v.has(int(t.Site), keyset.TCP))
}

// views returns those of the past and of every phase.
func (l Look) views(s *load.Schedule) []View {
	views := make([]View, 1+len(s.Phases))
	copy(views, l.Views)
	for i := 0; i < len(views) && l.Views == nil; i++ {
		views[i] = Everywhere(s.SpanOf(i - 1))
	}
	return views
}

// sampledWith returns a bit for each site in view, and for each that must have the same grain as one of those.
func (v *View) sampledWith(t *keyset.Timeline) (sites uint64) {
	var shared uint64
	for i := range t.Sites {
		if !isApart(&t.Sites[i]) {
			shared |= 1 << i
		}
	}
	if v.sites()&shared != 0 {
		return v.sites() | shared
	}
	return v.sites()
}

// Append encodes the look.
func (l Look) Append(data []byte) []byte {
	data = must.Have(binary.Append(append(data, byte(l.Closer)), binary.LittleEndian, []bool{l.Whole, l.Patient}))
	data = binary.AppendUvarint(data, uint64(len(l.Views)))
	for _, v := range l.Views {
		data = binary.AppendVarint(binary.AppendVarint(data, v.From), v.To)
		data = binary.AppendUvarint(binary.AppendUvarint(data, v.Sites[keyset.UDP]), v.Sites[keyset.TCP])
	}
	return data
}

// ReadLook reads what Append wrote.
func ReadLook(in *varint.Reader[[]byte]) Look {
	flag := func() bool { return in.UpTo(int64(in.Byte()), 1) == 1 }
	l := Look{Closer: in.UpTo(int64(in.Byte()), closest), Whole: flag(), Patient: flag()}
	for range in.Count() {
		l.Views = append(l.Views, View{keyset.Span{From: in.Int(), To: in.Int()}, [...]uint64{in.Uint(), in.Uint()}})
	}
	return l
}

// Doubting returns a census that knows only a phase's Unsure view, for Sharpen.
func Doubting(phase int, v View) *Census {
	never := func() []int64 { return slices.Repeat([]int64{keyset.Never}, 2+phase) }
	c := &Census{ShortFrom: never(), MostFrom: never(), OverFrom: never()}
	c.Doubts, c.Unsure = At(phase, v).Views, At(phase, v).Views
	c.MostFrom[1+phase] = v.From
	return c
}

// Sharpen has denser samples decide where a site is short only for want of one. What a phase gets from them depends on
// no later phase. The figures stay those of the first look, so that they depend on no capacity.
func (c *Census) Sharpen(t *keyset.Timeline, affords func(Look) bool, count func(Look) (*Census, error)) error {
	doubts := c.Doubts
	for closer := 1; closer <= closest; closer++ {
		left, next := slices.Clone(doubts), make([]View, len(doubts))
		for first := range left {
			if left[first] == (View{}) {
				continue
			}
			look := Look{Closer: closer, Views: takeAlike(t, left, left[first].sampledWith(t))}
			if !affords(look) {
				continue
			}
			found, err := count(look)
			if err != nil {
				return err
			}
			for i, v := range look.Views {
				if v != (View{}) {
					over := min(c.OverFrom[i], found.OverFrom[i])
					c.ShortFrom[i], c.MostFrom[i] = min(found.ShortFrom[i], over), min(found.MostFrom[i], over)
					c.OverFrom[i], next[i] = over, found.Doubts[i]
					if over == keyset.Never {
						c.Unsure[i] = found.Unsure[i]
					} else {
						c.Unsure[i] = View{}
					}
				}
			}
		}
		doubts = next
	}
	return nil
}

// takeAlike moves the views that call for one sample to a list of their own.
func takeAlike(t *keyset.Timeline, views []View, sites uint64) (alike []View) {
	for i := range views {
		if views[i].sampledWith(t) == sites {
			alike = append(append(alike, make([]View, i-len(alike))...), views[i])
			views[i] = View{}
		}
	}
	return alike
}
