package lab

import (
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/profile"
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
		func(l rig.Link) bool { return l.Strict != l.Profile.Strict || l.Unsigned },
	},
	{"The lab leaves TCP open to the clients of a cache with tcp: disabled.", func(l rig.Link) bool {
		return l.RefusesTCP
	}},
	{"The lab runs no helper that refreshes anchors, and no owner repairs anything.", func(l rig.Link) bool {
		return l.AnchorRefresh != population.AnchorRefresh{} || l.RepairAfter > 0
	}},
	{"The lab restarts a resolver to give it the state that was observed.", func(l rig.Link) bool {
		return l.HasLearned && l.Observed || len(l.SeenBefore) > 0
	}},
	{"Where a promise adds keys, the lab writes a new state from the image.", func(l rig.Link) bool {
		return slices.ContainsFunc(l.Mends, func(m population.Mended) bool { return m.Keys != 0 })
	}},
	{"Only Unbound can be permissive.", func(l rig.Link) bool {
		return l.Validation == population.Permissive && l.Program != "unbound"
	}},
	{"Only Unbound and BIND can forward first.", func(l rig.Link) bool {
		return l.ForwardFirst && l.Program != "unbound" && l.Program != "bind"
	}},
	{"The lab loses fragments only between the root and the resolver that asks it.", func(l rig.Link) bool {
		return !l.Fragments && len(l.Upstreams) > 0
	}},
	{"The lab cannot apply max_ttl to dnsmasq or systemd-resolved.", func(l rig.Link) bool {
		return !rig.CapsTTL(l.Program) && l.OwnMaxTTL() != 0
	}},
	{"Over loopback, systemd-resolved uses a larger buffer than it would elsewhere.", func(l rig.Link) bool {
		return l.Program == "resolved" && (!l.TCP || !l.Fragments)
	}},
}

func (c *Case) caveats() (caveats []string) {
	for _, caveat := range linkCaveats {
		if slices.ContainsFunc(c.Links, caveat.applies) {
			caveats = append(caveats, caveat.text)
		}
	}
	if slices.ContainsFunc(c.Model, func(r verdict.Record) bool { return r.Cause == verdict.Overload }) {
		caveats = append(caveats, "The lab's root is never overloaded.")
	}
	if c.FirstDate() < -rig.LongestPast {
		caveats = append(caveats, fmt.Sprintf("The lab begins only %s before the start.", duration(rig.LongestPast)))
	}
	if len(rig.OpenSites(c.Timeline)) > rig.MostSites {
		caveats = append(caveats, fmt.Sprintf("The lab serves only the first %d sites.", rig.MostSites))
	}
	return caveats
}

// releaseCaveats names each link whose profile differs from that of the build which the lab runs for it.
func (c *Case) releaseCaveats(release rig.Release) (caveats []string) {
	for _, link := range c.Links {
		run, _ := profile.Builtin(release.Profile(link.Program))
		modelled := *link.Profile
		modelled.Name, modelled.MaxTTL = run.Name, run.MaxTTL
		caveat := fmt.Sprintf("The lab runs %s, where the model has %s.", run.Name, link.Profile.Name)
		if modelled != *run && !slices.Contains(caveats, caveat) {
			caveats = append(caveats, caveat)
		}
	}
	return caveats
}
