package traffic

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// fewestMerged is the fewest addresses that are taken for one resolver on the move.
const fewestMerged = 3

// A likeness is all that addresses must share to be merged. So no address hides behind a healthier one.
type likeness struct {
	owner, signal string
	buffer        uint16
	tcp           TCP
	fetches       bool
}

// MergeShortLived makes one source of the short-lived addresses of a prefix, if they are alike and follow each other.
// It leaves the members of fleets alone, and returns how many addresses went into how many sources.
func (t *Traffic) MergeShortLived(ttl int64, owners *Owners) (addresses, sources int) {
	covered := t.Covered()
	for rest := t.Sources; len(rest) > 0; {
		prefix := population.PrefixOf(rest[0].Address.Addr())
		var brief []*Source
		for ; len(rest) > 0 && prefix.Contains(rest[0].Address.Addr()); rest = rest[1:] {
			if s := rest[0]; s.Fleet == nil && s.isShortLived(covered, ttl) {
				brief = append(brief, s)
			}
		}
		if len(brief) < fewestMerged {
			continue
		}
		if chain := t.longestChain(brief, owners); len(chain) >= fewestMerged {
			chain[0].absorb(chain[1:])
			addresses, sources = addresses+len(chain), sources+1
		}
	}
	t.Sources = slices.DeleteFunc(t.Sources, func(s *Source) bool { return s.Queries == 0 })
	return addresses, sources
}

// isShortLived tells an address that came and went from one that is only quiet. A validator that stays must come
// back within a TTL. Its form is no evidence, since a lasting IPv6 address may look random too (RFC 7217).
func (s *Source) isShortLived(covered capture.Coverage, ttl int64) bool {
	first, last := int64(s.First), int64(s.Last)
	if last-first > input.Day {
		return false
	}
	return max(covered.Seconds(keyset.Always, first), covered.Seconds(last+1, keyset.Never)) >= max(ttl, 2*input.Day)
}

// longestChain returns the most sources that are alike, and of which each came after the one before had gone.
func (t *Traffic) longestChain(sources []*Source, owners *Owners) (longest []*Source) {
	slices.SortStableFunc(sources, func(a, b *Source) int { return cmp.Compare(a.Last, b.Last) })
	chains := map[likeness][]*Source{}
	for _, s := range sources {
		like := likeness{owner: owners.Of(s.Address.Addr()), buffer: s.Buffer(), fetches: s.FetchesKeys()}
		tcp := t.TCP(s)
		if tcp.HasDoubt() { // Each doubt keeps its days.
			continue
		}
		like.tcp = tcp.Use
		for i, sent := range s.signals {
			if i == 0 || sent.Label != s.signals[i-1].Label {
				like.signal += sent.Label
			}
		}
		chain := chains[like]
		if len(chain) > 0 && chain[len(chain)-1].Last >= s.First {
			continue
		}
		chains[like] = append(chain, s)
		if len(chain) >= len(longest) {
			longest = chains[like]
		}
	}
	return longest
}

// absorb takes over the queries of later sources that are like it.
func (s *Source) absorb(others []*Source) {
	s.Addresses = int32(1 + len(others))
	for _, other := range others {
		s.Queries, other.Queries = s.Queries+other.Queries, 0
		s.Last, s.sites = other.Last, s.sites|other.sites
		for _, at := range other.asked {
			s.ask(at)
		}
		for _, sent := range other.signals {
			s.signal(sent)
		}
	}
}
