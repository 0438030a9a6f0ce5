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
		if count(s) == 0 {
			return tile{"good", label, "0", "none"}
		}
		note := display.Percent(count(s), whole)
		if len(steps) > 1 {
			note += ", highest in " + s.Step
		}
		return tile{class, label, display.Count(count(s)), note}
	}
	return []tile{
		most("bad", "Resolvers failing", v.Run.Resolvers, func(s step) int64 { return s.Fails }),
		most("bad", "Users failing", v.Run.Users, func(s step) int64 { return s.UsersFailing }),
		most("warn", "Resolvers at risk", v.Run.Resolvers, func(s step) int64 { return s.AtRisk }),
		most("quiet", "Resolvers unknown", v.Run.Resolvers, func(s step) int64 { return s.Unknown }),
		sizeTile(steps),
		v.overloadTile(),
	}
}

func sizeTile(steps []step) tile {
	largest := slices.MaxFunc(steps, func(a, b step) int { return cmp.Compare(a.ResponseBytes, b.ResponseBytes) }).ResponseBytes
	t := tile{"good", "Largest response", display.Count(largest), "bytes, within " + display.Count(check.CommonBuffer)}
	if largest > check.CommonBuffer {
		t.Class, t.Note = "warn", "bytes, over "+display.Count(check.CommonBuffer)
	}
	return t
}

func (v *view) overloadTile() tile {
	sites := v.siteLoads()
	var overloaded, longest int64
	for _, site := range sites {
		if seconds := max(site.Lanes[0].OverloadedSeconds, site.Lanes[1].OverloadedSeconds); seconds > 0 {
			overloaded, longest = overloaded+1, max(longest, seconds)
		}
	}
	t := tile{"good", "Sites overloaded", display.Count(overloaded) + " of " + display.Count(len(sites)), "all within capacity"}
	if overloaded > 0 {
		t.Class, t.Note = "bad", "for up to "+display.Duration(longest)
	}
	return t
}
