package traffic

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"net/netip"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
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
	if !bytes.Contains(text, []byte("\n")) {
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	table := findHeadings(text)
	if table == nil {
		return nil, fault.BadInputf(`no row of headings with the columns "prefix" and "owner"`).At(name, 1).
			WithFix("start the file with prefix,owner, and go on like 192.0.2.0/24,Campus")
	}
	o := &Owners{}
	for {
		record, err := table.Read()
		if errors.Is(err, io.EOF) {
			return o, o.arrange(name)
		}
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fault.BadInputf("not valid CSV: %v", syntax.Err).At(name, syntax.StartLine)
		}
		line, _ := table.FieldPos(0)
		entry, problem := table.entry(record)
		if problem != nil {
			return nil, problem.At(name, line)
		}
		if entry.IsValid() {
			entry.line = line
			o.entries = append(o.entries, entry)
		}
	}
}

// An ownerTable is a file after its headings.
type ownerTable struct {
	*csv.Reader
	prefix, owner, columns int
}

func isHeading(name string) func(string) bool {
	return func(cell string) bool { return strings.EqualFold(strings.Trim(cell, " \t\u00a0\ufeff"), name) }
}

// findHeadings passes over a title, but not over a prefix. It returns nil if there are none.
func findHeadings(text []byte) *ownerTable {
	const mostTitleRows = 20
	isPrefix := func(cell string) bool { return parsePrefix(strings.TrimSpace(cell)).IsValid() }
	for _, separator := range ",;\t|" {
		r := csv.NewReader(bytes.NewReader(text))
		r.Comma, r.FieldsPerRecord = separator, -1
		r.TrimLeadingSpace = separator != '\t'
		for range mostTitleRows {
			row, _ := r.Read() // A title need not be CSV.
			prefix, owner := slices.IndexFunc(row, isHeading("prefix")), slices.IndexFunc(row, isHeading("owner"))
			if prefix >= 0 && owner >= 0 {
				return &ownerTable{r, prefix, owner, len(row)}
			} else if slices.ContainsFunc(row, isPrefix) {
				break
			}
		}
	}
	return nil
}

// entry returns no prefix for an empty row, or for headings that are repeated.
func (t *ownerTable) entry(record []string) (owned, *fault.Error) {
	for i := range record {
		record[i] = strings.TrimSpace(record[i])
	}
	if strings.Join(record, "") == "" {
		return owned{}, nil
	}
	if len(record) <= max(t.prefix, t.owner) || strings.Join(record[min(t.columns, len(record)):], "") != "" {
		return owned{}, fault.BadInputf("the row has %s, and there are %d headings",
			display.Plural(len(record), "cell"), t.columns).
			WithFix("give a prefix and an owner, with quotes around a cell that holds %q", t.Comma)
	}
	text, owner := record[t.prefix], record[t.owner]
	switch prefix := parsePrefix(text); {
	case isHeading("prefix")(text):
		return owned{}, nil
	case !prefix.IsValid():
		return owned{}, fault.BadInputf("%s is not a prefix", input.Quote(text)).
			WithFix("write it like 192.0.2.0/24 or 2001:db8::/32")
	case !utf8.ValidString(owner) || display.HasCommand(owner) || strings.Contains(owner, "\n"):
		return owned{}, fault.BadInputf("the owner %s is not one line of text", input.Quote(owner)).
			WithFix("save the file as UTF-8, and look for a stray quote")
	case display.IsFormula(owner):
		return owned{}, fault.BadInputf("a spreadsheet would take %s for a formula", input.Quote(owner)).
			WithFix("choose another owner")
	default:
		return owned{Prefix: prefix, owner: owner}, nil
	}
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
