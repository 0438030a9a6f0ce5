package console

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/base/display"
)

// A tile is one headline figure.
type tile struct{ Class, Label, Value, Note string }

// Tiles returns the highest figures of the phases in view.
func (v *view) Tiles() []tile {
	steps := v.Computed()
	if len(steps) == 0 {
		return nil
	}
	most := func(class, label string, whole int64, count func(step) int64) tile {
		s := slices.MaxFunc(steps, func(a, b step) int { return cmp.Compare(count(a), count(b)) })
		if count(s) == 0 && !v.PlayedUntil().IsZero() {
			return tile{"warn", label, "?", "not played to the end"}
		}
		if count(s) == 0 {
			return tile{"good", label, "0", "none"}
		}
		note := display.Percent(count(s), whole)
		if len(steps) > 1 {
			note += ", highest in " + s.Name()
		} else if s.Forecast {
			note += ", forecast"
		}
		if class == "bad" && !v.PlayedUntil().IsZero() {
			note += ", as far as played"
		}
		return tile{class, label, display.Count(count(s)), note}
	}
	tiles := []tile{
		most("bad", "Resolvers affected", v.Run.Resolvers, func(s step) int64 { return s.Fails }),
		most("bad", "Users affected", v.Shown.Users, func(s step) int64 { return s.UsersFailing }),
		most("warn", "Resolvers at risk", v.Run.Resolvers, func(s step) int64 { return s.AtRisk }),
		most("quiet", "Resolvers unknown", v.Run.Resolvers, func(s step) int64 { return s.Unknown }),
		sizeTile(steps),
		v.overloadTile(),
	}
	if last := steps[len(steps)-1]; last.Exposed != nil {
		tiles = slices.Insert(tiles, 0, exposureTile(last))
	}
	// Good news of only some phases may stand under a no-go that is certain in another.
	for i := range tiles {
		if tiles[i].Class == "good" && v.Focus == nil && len(steps) < len(v.Steps) {
			tiles[i].Class, tiles[i].Note = "quiet", tiles[i].Note+" so far"
		}
	}
	return tiles
}

func exposureTile(s step) tile {
	t := tile{"good", "Users exposed", display.Count(s.Exposed.Users), "trust a stolen key at the end of " + s.Name()}
	if s.Exposed.Unknown > 0 {
		t.Class, t.Note = "warn", t.Note+", and "+display.Count(s.Exposed.UsersUnknown)+" may"
	}
	if s.Exposed.Resolvers > 0 {
		t.Class = "bad"
	}
	return t
}

func sizeTile(steps []step) tile {
	s := slices.MaxFunc(steps, func(a, b step) int { return cmp.Compare(a.ResponseBytes, b.ResponseBytes) })
	largest := s.ResponseBytes
	t := tile{"good", "Largest response", display.Count(largest), "bytes, within " + display.Count(check.CommonBuffer)}
	if largest > check.CommonBuffer {
		t.Class, t.Note = "warn", "bytes, over "+display.Count(check.CommonBuffer)
	}
	if s.Forecast {
		t.Note += " (forecast)"
	}
	return t
}

// overloadTile is green only if every site has a capacity to be within.
func (v *view) overloadTile() tile {
	sites := v.siteLoads()
	var overloaded, longest, unset int64
	for _, site := range sites {
		udp, tcp := site.Lanes[0], site.Lanes[1]
		if seconds := max(udp.OverloadedSeconds, tcp.OverloadedSeconds); seconds > 0 {
			overloaded, longest = overloaded+1, max(longest, seconds)
		}
		for _, l := range site.Lanes {
			if l.Tightest.Capacity == nil {
				unset++
			}
		}
	}
	t := tile{
		"good", "Sites overloaded", display.Count(overloaded) + " of " + display.Count(len(sites)),
		"all within capacity",
	}
	switch {
	case overloaded > 0:
		t.Class, t.Note = "bad", "for up to "+display.Duration(longest)
		if !v.PlayedUntil().IsZero() {
			t.Note = "the worst for at least " + display.Duration(longest)
		}
		if v.ForecastFrom() != nil {
			t.Note += ", with the forecast"
		}
	case !v.PlayedUntil().IsZero():
		t.Class, t.Note = "warn", "not played to the end"
	case unset == 2*int64(len(sites)):
		t.Class, t.Note = "quiet", "no capacity is set"
	case unset > 0:
		t.Class, t.Note = "quiet", "some have no capacity set"
	}
	return t
}

// Long reports whether the value needs smaller type to stay on one line.
func (t tile) Long() bool { return len(t.Value) > len("9,999,999") }
