package plan

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// HashBefore hashes what the zone and the sites do before a moment. An outage, fault, roll, site or
// change that begins later does not reach it, and nor does the length of one that is still going on.
func (p *Plan) HashBefore(at int64) [sha256.Size]byte {
	return sha256.Sum256([]byte(strings.Join(append(p.zoneBefore(at), p.sitesBefore(at)...), "\n")))
}

// facts describes the past in lines, whose order does not matter.
type facts struct {
	before int64
	lines  []string
}

func (f *facts) add(values ...any) { f.lines = append(f.lines, fmt.Sprintf("%#v", values)) }

// addPeriod adds the part of a period that is past.
func (f *facts) addPeriod(from, length int64, what ...any) {
	if from < f.before {
		f.add(what, from, min(from+length, f.before))
	}
}

func (f *facts) sorted() []string { return slices.Sorted(slices.Values(f.lines)) }

func (p *Plan) zoneBefore(at int64) []string {
	z, f := p.Zone, facts{before: at}
	f.add(z.DNSKEYTTL, z.SignatureValidity, z.InceptionOffset, z.ResignEvery, z.MaxTTL)
	for _, series := range z.ZSK {
		rolls := z.RollsOf(series, at)
		for i, in := range rolls[:len(rolls)-1] {
			out := rolls[i+1]
			if min(in.From, in.At) < at {
				f.add(series.Shape(), series.SignsKeySet && in.At < at,
					min(in.From, at), min(in.At, at), min(out.At, at), min(out.Until, at))
			}
		}
	}
	for _, fault := range z.Faults {
		f.addPeriod(fault.From, fault.For, fault.Kind)
	}
	return f.sorted()
}

func (p *Plan) sitesBefore(at int64) []string {
	f := facts{before: at}
	for i, s := range p.Sites {
		if s.Arrives() >= at {
			break
		}
		if s.From != nil {
			f.add(i, "from", *s.From)
		}
		f.add(i, s.Name, s.Share, s.Propagation, cmp.Or(s.MaxReply, DefaultMaxReply), s.NoCookies,
			formatCapacity(s.UDPPerSecond), formatCapacity(s.TCPPerSecond))
		if s.TCPConnections != nil {
			f.add(i, "connections", *s.TCPConnections, cmp.Or(s.TCPIdle, DefaultTCPIdle))
		}
		for _, outage := range s.Outages {
			f.addPeriod(outage.From, outage.For, i, "outage", outage.Transport)
		}
		for _, frozen := range s.Frozen {
			f.addPeriod(frozen.From, frozen.For, i, "frozen")
		}
		for _, change := range s.Changes {
			f.addPeriod(change.At, 0, i, formatCapacity(change.UDPPerSecond), formatCapacity(change.TCPPerSecond))
			if change.reshapes() {
				written, _ := json.Marshal(p.changeFile(change)) // It has only strings, numbers and flags.
				f.addPeriod(change.At, 0, i, string(written))
			}
		}
	}
	return f.sorted()
}

func formatCapacity(perSecond *int64) string {
	if perSecond == nil {
		return ""
	}
	return strconv.FormatInt(*perSecond, 10)
}
