package lab

import (
	"slices"

	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

// linkCaveats lists what the lab cannot reproduce about a resolver or a cache above it.
var linkCaveats = []struct {
	text    string
	applies func(rig.Link) bool
}{
	{"The lab loses no packets at random.", func(l rig.Link) bool { return l.LossPPB > 0 }},
	{
		"The lab leaves each cache's forwarding as its software has it.",
		func(l rig.Link) bool { return l.Strict != l.Profile.Strict },
	},
	{"Only Unbound and BIND can forward first.", func(l rig.Link) bool {
		return l.ForwardFirst && l.Program != "unbound" && l.Program != "bind"
	}},
	{"The lab loses fragments only between the root and the resolver that asks it.", func(l rig.Link) bool {
		return !l.Fragments && l.Upstream != population.None
	}},
	{"Over loopback, systemd-resolved uses a larger buffer than it would elsewhere.", func(l rig.Link) bool {
		return l.Program == "resolved" && (!l.TCP || !l.Fragments)
	}},
}

func (c *Case) caveats() (caveats []string) {
	for _, caveat := range linkCaveats {
		if slices.ContainsFunc(c.Chain, caveat.applies) {
			caveats = append(caveats, caveat.text)
		}
	}
	caches := c.Chain[:len(c.Chain)-1]
	undependable := func(cache rig.Link) bool { return cache.Program == "dnsmasq" || cache.Program == "resolved" }
	if slices.ContainsFunc(caches, undependable) {
		caveats = append(caveats,
			"Neither the lab nor the model is dependable with dnsmasq or systemd-resolved as a shared cache.")
	}
	if slices.ContainsFunc(caches, func(cache rig.Link) bool { return len(cache.Outages) > 0 }) {
		caveats = append(caveats,
			"While its cache is off, it really answers nothing. The model counts that only once its key set expires.")
	}
	if slices.ContainsFunc(c.Model, func(r verdict.Record) bool { return r.Cause == verdict.Overload }) {
		caveats = append(caveats, "The lab's root is never overloaded.")
	}
	return caveats
}
