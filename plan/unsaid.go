package plan

import (
	"maps"
	"slices"

	"halvard.example/rollcall/dnskey"
)

// unsaid holds the fields that a plan's file left to follow from other fields. The plan is written without each of
// them for as long as it has the value that follows. So editing what was written gives what editing the file would.
type unsaid map[place]bool

// A place is a field of the zone, of a key, of a series or of one of its rolls.
type place struct {
	field, key   string
	series, roll int
}

var maxTTL = place{field: "max_ttl"}

// SpelledOut returns the same plan, to be written with every default. Format 1 was first stored in that way.
func (p *Plan) SpelledOut() *Plan {
	full := *p
	full.unsaid, full.givenShares = nil, nil
	return &full
}

// GivenMaxTTL returns Zone.MaxTTL, or 0 if that follows Zone.DNSKEYTTL.
func (p *Plan) GivenMaxTTL() int64 {
	if p.unsaid[maxTTL] && p.Zone.MaxTTL == p.Zone.DNSKEYTTL {
		return 0
	}
	return p.Zone.MaxTTL
}

// GiveMaxTTL sets Zone.MaxTTL as a file would. After 0, Validated fills in the default.
func (p *Plan) GiveMaxTTL(seconds int64) {
	p.Zone.MaxTTL, p.unsaid = seconds, maps.Clone(p.unsaid)
	delete(p.unsaid, maxTTL)
}

// keyFile leaves out a size that follows from the algorithm.
func (u unsaid) keyFile(key dnskey.Key, bits place) keyFile {
	file := newKeyFile(key)
	if usual, err := dnskey.New(key.Algorithm, 0); u[bits] && err == nil && key == usual {
		file.Bits = 0
	}
	return file
}

// shares returns those to write for the sites: the file's, unless they have been changed since.
func (p *Plan) shares() []*int64 {
	shares := make([]*int64, len(p.Sites))
	for i := range p.Sites {
		shares[i] = &p.Sites[i].Share
	}
	balanced, _ := balance(p.givenShares)
	first := slices.DeleteFunc(slices.Clone(p.Sites), func(s Site) bool { return s.From != nil })
	if slices.EqualFunc(balanced, first, func(share int64, s Site) bool { return share == s.Share }) {
		copy(shares, p.givenShares)
	}
	return shares
}
