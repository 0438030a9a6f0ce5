package traffic

import (
	"net/netip"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/table"
)

// Owners is a table of prefixes. A nil one is empty.
type Owners struct {
	// entries is sorted by first address, and then from the widest.
	entries []owned
}

type owned struct {
	netip.Prefix
	owner string
	line  int
	// within is the position of the longest prefix around it, or -1.
	within int
}

// Of returns the owner of the longest prefix that has an address, or "".
func (o *Owners) Of(address netip.Addr) string {
	if o == nil {
		return ""
	}
	i := sort.Search(len(o.entries), func(i int) bool { return address.Less(o.entries[i].Addr()) }) - 1
	for ; i >= 0; i = o.entries[i].within {
		if o.entries[i].Contains(address) {
			return o.entries[i].owner
		}
	}
	return ""
}

// ReadOwners reads a table with the columns prefix and owner. It passes over any others.
func ReadOwners(path string) (*Owners, error) {
	const mostBytes = 256 << 20
	text, err := input.ReadFile(path, mostBytes)
	if err != nil {
		return nil, err
	}
	return ParseOwners(path, text)
}

// ParseOwners is ReadOwners for text in memory. The name is only for messages.
func ParseOwners(name string, text []byte) (*Owners, error) {
	format := table.Format{
		Headings: []string{"prefix", "owner"}, Example: "192.0.2.0/24,Campus",
		IsData: func(cell string) bool { return parsePrefix(cell).IsValid() },
	}
	o := &Owners{}
	if err := format.Read(name, text, o.add); err != nil {
		return nil, err
	}
	return o, o.arrange(name)
}

func (o *Owners) add(line int, cells []string) error {
	prefix, owner := parsePrefix(cells[0]), cells[1]
	switch {
	case !prefix.IsValid():
		return fault.BadInputf("%s is not a prefix", input.Quote(cells[0])).
			WithFix("write it like 192.0.2.0/24 or 2001:db8::/32")
	case !utf8.ValidString(owner) || display.HasCommand(owner) || strings.Contains(owner, "\n"):
		return fault.BadInputf("the owner %s is not one line of text", input.Quote(owner)).
			WithFix("save the file as UTF-8, and look for a stray quote")
	case display.IsFormula(owner):
		return fault.BadInputf("a spreadsheet would take %s for a formula", input.Quote(owner)).
			WithFix("choose another owner")
	}
	o.entries = append(o.entries, owned{Prefix: prefix, owner: owner, line: line})
	return nil
}

// parsePrefix also takes a single address. What it returns for other text is not valid.
func parsePrefix(text string) netip.Prefix {
	prefix, err := netip.ParsePrefix(text)
	if err != nil {
		address, _ := netip.ParseAddr(text)
		prefix = netip.PrefixFrom(address, address.BitLen())
	}
	if prefix.Addr().Is4In6() {
		prefix = netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-96)
	}
	return prefix.Masked()
}

func (o *Owners) arrange(name string) error {
	slices.SortStableFunc(o.entries, func(a, b owned) int { return a.Compare(b.Prefix) })
	for i := range o.entries {
		e := &o.entries[i]
		e.within = i - 1
		for e.within >= 0 && !o.entries[e.within].Contains(e.Addr()) {
			e.within = o.entries[e.within].within
		}
		if e.within < 0 {
			continue
		}
		switch around := o.entries[e.within]; {
		case around.Prefix != e.Prefix:
		case around.owner == e.owner:
			e.within = around.within
		default:
			return fault.BadInputf("%s has another owner on line %d", e.Prefix, around.line).At(name, e.line).
				WithFix("remove one of the rows")
		}
	}
	return nil
}
