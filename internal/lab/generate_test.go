package lab

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/keyset"
)

func generated(t *testing.T, seed uint64, release rig.Release, software string, number int) Case {
	t.Helper()
	s := Generate(seed, release, software, number)
	c, err := s.Case()
	if err != nil {
		t.Fatalf("%v\n%s\n%s", err, s.Plan, s.Population)
	}
	return c
}

func TestScenariosFollowTheirSeed(t *testing.T) {
	scenario := func(seed uint64) Scenario { return Generate(seed, rig.Releases[0], "knot", 7) }
	if first, again := scenario(1), scenario(1); first != again {
		t.Error("one seed gave two scenarios")
	}
	if scenario(1).Plan == scenario(2).Plan {
		t.Error("two seeds gave one plan")
	}
}

func TestScenariosKeepOffKnifeEdges(t *testing.T) {
	for _, software := range rig.Programs() {
		for number := range 50 {
			c := generated(t, 1, rig.Release{}, software, number)
			moments, ttl := momentsOf(c), c.Timeline.Sets[0].TTL
			for i, earlier := range moments {
				for _, later := range moments[i+1:] {
					if gap := later - earlier; gap <= ttl || gap >= holdDown-ttl && gap <= holdDown+ttl {
						t.Errorf("%s: things happen at both %s and %s", c.Name, duration(earlier), duration(later))
					}
				}
			}
		}
	}
}

func TestScenariosDrawEverySituation(t *testing.T) {
	var text strings.Builder
	for _, software := range rig.Programs() {
		for number := range 170 {
			s := Generate(1, rig.Releases[0], software, number)
			text.WriteString(s.Plan + s.Population)
		}
	}
	for _, pattern := range []string{
		`installs: \[\{at: -`, `offline: \[\{at: -`, `born: -`, `from: -.*add_keys`, `from: -.*state: kept`,
		`outages: \[\{from: -`, `sign: \[K1, K2\], published_since`, `observed_at: -`, `observed_at: \d`,
		`seen_before`, `pending_since`, `name: cache\n.*\n.*resolved`, `S7\]`, `clock_offset: -5d\n.*set_after`,
		`clock_offset: 6d\n.*set_after`, `clock_offset: -\dd\d+h\w*\n +[^c ]`, `signer-stopped`, `out-9`,
		`out-12`, `site-13`, `max_reply`, `cookies`, `mtu`, `signs_key_set`, `bad-data-signatures`, `transport: tcp`,
		`from: .*validation: off`,
	} {
		if !regexp.MustCompile(pattern).MatchString(text.String()) {
			t.Errorf("no scenario matches %s", pattern)
		}
	}
}

func momentsOf(c Case) []int64 {
	moments := []int64{c.Timeline.End}
	for _, phase := range c.Timeline.Phases {
		if phase.Step != republishAtOnce.id {
			moments = append(moments, phase.From)
		}
	}
	for _, link := range c.Links {
		moments = append(append(moments, link.Born, link.ReadOnlyFrom), link.Restarts.Times...)
		for _, outage := range link.Outages {
			moments = append(moments, outage.From)
			if outage.To-outage.From >= day {
				moments = append(moments, outage.To)
			}
		}
		for _, install := range link.Installs {
			moments = append(moments, install.At)
		}
	}
	slices.Sort(moments)
	return slices.DeleteFunc(slices.Compact(moments), func(at int64) bool { return at == keyset.Always })
}
