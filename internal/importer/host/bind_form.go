package host

import (
	"encoding/base64"
	"math"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/must"
)

// bindForms has each kind of block in named.conf. The kind "foreign" is absent: BIND hands such a block to a library.
var bindForms = sync.OnceValue(func() map[string]*blockKind {
	return parseBlockKinds(string(must.Have(grammarFiles.ReadFile("grammar/bind-statements.txt"))), bindWords)
})

// bindWords has a test for each kind of word. A word comes with its quotes.
var bindWords = map[string]func(word string) bool{
	"word":     func(word string) bool { return word != "!" },
	"quoted":   func(word string) bool { return word[0] == '"' },
	"path":     matching(`"/[^\s?#]*"`),
	"list":     matching(`".*"|.*[a-z].*`),
	"class":    matching(`"?(in|ch|chaos|hs|hesiod|any|class\d+)"?`),
	"boolean":  matching(`yes|no|true|false|1|0`),
	"byte":     unsigned(8),
	"short":    unsigned(16),
	"number":   unsigned(32),
	"percent":  matching(`\d+%`),
	"fraction": matching(`\d{1,5}(\.\d{0,2})?|\.\d{1,2}`),
	"size":     matching(`\d{1,19}|\d{1,16}k|\d{1,13}m|\d{1,10}g`), // It has 64 bits.
	"time": func(word string) bool {
		seconds, ok := bindSeconds(word)
		return ok && seconds <= math.MaxUint32
	},
	"ipv4":   func(word string) bool { return parseAddress(word).Is4() },
	"ipv6":   func(word string) bool { return parseAddress(word).Is6() },
	"prefix": func(word string) bool { return parsePrefix(word).IsValid() },
	"name": func(word string) bool {
		_, ok := dns.IsDomainName(unquoted(word))
		return ok
	},
	"type": func(word string) bool { return isRecordType(unquoted(word)) },
	"algorithm": func(word string) bool {
		return policyAlgorithm(unquoted(word)) != 0 || isOldAlgorithm(unquoted(word))
	},
	"hmac":          matching(`"?hmac-(md5(\.sig-alg\.reg\.int\.?)?|sha(1|224|256|384|512))(-\d+)?"?`),
	"cookie-secret": matching(`"?([[:xdigit:]]{32}|[[:xdigit:]]{40}|[[:xdigit:]]{64})"?`),
	"base64": func(word string) bool {
		_, err := base64.StdEncoding.Strict().DecodeString(strings.Join(strings.Fields(unquoted(word)), ""))
		return err == nil
	},
}

var isOldAlgorithm = matching(`0|nsec3dsa|eccgost|ecc`)

func matching(pattern string) func(string) bool {
	compiled := sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile("^(?i:" + pattern + ")$") })
	return func(word string) bool { return compiled().MatchString(word) }
}

func unsigned(bits int) func(string) bool {
	return func(word string) bool {
		_, err := strconv.ParseUint(word, 10, bits)
		return err == nil
	}
}

// parseAddress returns an address that is not valid for any other text.
func parseAddress(text string) netip.Addr {
	address, _ := netip.ParseAddr(text)
	return address
}

// checkStatement doubts a statement unless it has a form that its place allows, and so has all that it holds.
func (r *resolverDraft) checkStatement(place *blockKind, s setting) {
	r.matchStatement(place, s, func(kind *blockKind, block []setting) {
		for _, inner := range block {
			r.checkStatement(kind, inner)
		}
	})
}

// matchStatement doubts a statement unless it has a form that its place allows. Otherwise it visits each of its blocks.
func (r *resolverDraft) matchStatement(place *blockKind, s setting, visit func(*blockKind, []setting)) {
	const mostWords = 100
	name, expected := s.name, place.formOf(s.name)
	m := match{words: s.spelling}
	if place.entry != nil {
		name, expected = "a list of "+place.name, place.entry
		m.words = slices.Concat(s.leadingWords(), s.spelling)
	}
	if expected == nil {
		r.unknown(s.file, s.name)
		return
	}
	m.kinds = make([]string, len(m.words))
	if len(m.words) > mostWords || !expected(&m, 0, func(end int) bool { return end == len(m.words) }) {
		r.misunderstood(s, name, strings.Join(m.words, " "))
		return
	}
	for at, kind := range m.kinds {
		if inner := bindForms()[kind]; inner != nil {
			opener := at + 1 - (len(m.words) - len(s.spelling))
			visit(inner, slices.DeleteFunc(slices.Clone(s.block), func(s setting) bool { return s.opener != opener }))
		}
	}
}

// leadingWords spells what the parser took for the name of a list's entry.
func (s setting) leadingWords() []string {
	switch {
	case s.quoted:
		return []string{`"` + s.name + `"`}
	case s.name == "{":
		return []string{"{}"}
	case len(s.name) > 1 && s.name[0] == '!':
		return []string{"!", s.name[1:]}
	}
	return []string{s.name}
}
