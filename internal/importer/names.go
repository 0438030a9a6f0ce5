package importer

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/miekg/dns"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/plan"
)

// KeyNames says what a rehearsal calls the keys that resolvers hold.
type KeyNames struct {
	// Plan names the keys that it has. If it is nil, each key is named after its tag.
	Plan *plan.Plan
	// Tags maps key tags to names, for a plan whose keys are not real ones.
	Tags map[string]string
}

// Check refuses a tag that is no tag, and a name that the plan lacks.
func (n KeyNames) Check() error {
	for _, tag := range slices.Sorted(maps.Keys(n.Tags)) {
		if _, err := strconv.ParseUint(tag, 10, 16); err != nil {
			return fault.BadInputf("--key: %s is not a key tag", input.Quote(tag)).
				WithFix("write it like --key 20326=K1")
		}
		if n.Plan != nil && !slices.Contains(n.Plan.KeyNames(), n.Tags[tag]) {
			return input.Unknown("key", n.Tags[tag], n.Plan.KeyNames())
		}
	}
	return nil
}

// OfTag returns the name of the key with a tag, or "". It refuses a tag that two of the plan's keys have.
func (n KeyNames) OfTag(tag uint16) (string, error) {
	names := n.matching(tag, func(key dnskey.Key) bool { return key.Tag() == tag })
	switch len(names) {
	case 0:
		return "", nil
	case 1:
		return names[0], nil
	}
	return "", fault.BadInputf("the plan has two keys with the tag %d, which a signal cannot tell apart", tag).
		WithFix("choose one with --key %d=NAME", tag)
}

// onceRevoked names the key, of the plan or the Tags, that may get a tag by the REVOKE flag, with or without a carry.
func (n KeyNames) onceRevoked(tag uint16) string {
	for _, plain := range []uint16{tag - dns.REVOKE, tag - dns.REVOKE - 1} {
		if name, _ := n.OfTag(plain); name != "" && (n.Plan != nil || n.Tags[strconv.Itoa(int(plain))] != "") {
			return name
		}
	}
	return ""
}

// CheckCounts refuses a log in which a count may be the tag of a key. Without a plan, that is any that is signalled.
func (n KeyNames) CheckCounts(log *signals.Log) error {
	holders := sync.OnceValue(log.Holders)
	return log.CheckCounts(func(tag uint16) bool {
		if _, given := n.Tags[strconv.Itoa(int(tag))]; n.Plan == nil && !given {
			return holders()[tag] > 0
		}
		name, err := n.OfTag(tag)
		return name != "" || err != nil
	})
}

// OfKey returns the name of a key, or "". One that is not Real is known by its tag and algorithm.
func (n KeyNames) OfKey(key dnskey.Key) string {
	tag := key.Tag()
	names := n.matching(tag, func(other dnskey.Key) bool {
		return key.Same(other) || !key.Real() && other.Tag() == tag && other.Algorithm == key.Algorithm
	})
	if len(names) != 1 || names[0] == n.contradicted(key) {
		return ""
	}
	return names[0]
}

// byTagAlone reports whether a key has its name only by its tag, because the plan has a digest of another type.
func (n KeyNames) byTagAlone(key dnskey.Key, name string) bool {
	if n.Plan == nil || !key.Real() || !n.Plan.Keys[name].Real() {
		return false
	}
	own := n.Plan.Keys[name]
	return key.PublicKey == "" && own.PublicKey == "" && key.Digest.Type != own.Digest.Type
}

// contradicted returns the name of a real key of the plan that has this key's tag and yet is another, or "".
func (n KeyNames) contradicted(key dnskey.Key) (name string) {
	if n.Plan == nil || !key.Real() {
		return ""
	}
	for candidate, other := range n.Plan.Keys {
		if other.Same(key) {
			return ""
		}
		if other.Real() && other.Tag() == key.Tag() {
			name = max(name, candidate)
		}
	}
	return name
}

func (n KeyNames) matching(tag uint16, matches func(dnskey.Key) bool) (names []string) {
	if name, ok := n.Tags[strconv.Itoa(int(tag))]; ok {
		return []string{name}
	}
	if n.Plan == nil {
		return []string{dnskey.Name(tag)}
	}
	for name, key := range n.Plan.Keys {
		// K20326 is named after its tag, but K1 and K2 are only numbered.
		if key.Real() && matches(key) || !key.Real() && name == dnskey.Name(tag) && tag > plan.MaxKeys {
			names = append(names, name)
		}
	}
	return names
}

// NoneNamed reports that no key among the tags, the most common first, has a name.
func (n KeyNames) NoneNamed(tags []uint16) error {
	example := "K1"
	if n.Plan != nil {
		example = n.Plan.KeyNames()[0]
	}
	return fault.BadInputf("the plan has none of these keys: %s", listTags(tags)).
		WithFix("say which is which, like --key %d=%s", tags[0], example)
}

func listTags(tags []uint16) string {
	const mostListed = 8
	var words []string
	for _, tag := range display.First(tags, mostListed) {
		words = append(words, strconv.Itoa(int(tag)))
	}
	if len(tags) > mostListed {
		words = append(words, "...")
	}
	return strings.Join(words, ", ")
}
