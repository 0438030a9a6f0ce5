// Package plan reads, validates and writes rollover plans.
//
// A plan that could not be carried out, such as one that signs with a destroyed
// key, is bad input. One that is merely unwise is valid: package check judges it.
//
// Times are whole seconds after the plan's start, durations are seconds, and
// shares are parts per billion.
package plan

import (
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/input"
)

// Limits on one plan.
const (
	MaxLength  = 6*input.Year + 2*input.Day // six calendar years
	MaxSteps   = 64
	MaxKeys    = 32
	MaxSites   = 64
	MaxOutages = 1000 // and freezes and changes, for each site; and faults
	MaxSeries  = 16
	MaxRolls   = 1000 // listed for each series
	MaxKeySets = 20_000
)

// Baseline names the phase before the first step.
const Baseline = "baseline"

// Plan is a schedule of changes to the root's key-signing keys.
type Plan struct {
	Name    string
	Start   time.Time
	End     int64
	Zone    Zone
	Keys    map[string]dnskey.Key
	Initial Initial
	// Sites has at least one element.
	Sites []Site
	// Steps is in strict order of time, from 0 up to but not including End.
	Steps []Step
	// Limits is nil if the plan sets none.
	Limits *Limits

	unsaid unsaid
	// givenShares has each site's share as the file gave it, or nil.
	givenShares []*int64
}

// Zone says how the key set is signed.
type Zone struct {
	DNSKEYTTL int64
	// A signature is valid from InceptionOffset before it is made until SignatureValidity after.
	SignatureValidity, InceptionOffset int64
	ResignEvery                        int64
	// MaxTTL is the longest TTL of signed zone data.
	MaxTTL int64
	ZSK    []Series
	Faults []Fault `json:",omitempty"`
}

// Period is a time that begins at From and lasts For.
type Period struct{ From, For int64 }

// Fault is a period in which the signer goes wrong.
type Fault struct {
	Period
	// Kind is SignerStopped, BadSignatures or BadDataSignatures.
	Kind string
}

// While the signer is stopped nothing is signed anew, and a step takes effect only when it resumes.
// While its signatures are bad, the key set is served with signatures that no key verifies.
// While its data signatures are bad, the key set is sound, and no key verifies the RRSIGs of the zone's other data.
const (
	BadDataSignatures = "bad-data-signatures"
	SignerStopped     = "signer-stopped"
	BadSignatures     = "bad-signatures"
)

// Series is a succession of zone-signing keys of one algorithm and size.
//
// It is published and signs from From up to Until. Where one series ends just
// as another begins, the change is a roll like any other, with overlap.
type Series struct {
	Algorithm uint8
	Bits      int
	// Sizes is zero if they follow from the algorithm.
	Sizes dnskey.Sizes `json:",omitzero"`
	// From and Until are nil for a series without that bound.
	From, Until *int64
	// PublishedFrom and PublishedUntil bound the time in which the series' keys are in the key set.
	// Each is nil where that follows from the time in which they sign.
	PublishedFrom, PublishedUntil *int64
	// SignsKeySet is set if the key that signs the zone's data signs the key set too.
	SignsKeySet bool
	// FirstRoll and RollEvery give endless rolls, unless RollEvery is 0.
	FirstRoll, RollEvery int64
	// Rolls gives exact rolls instead, in order.
	Rolls   []Roll
	Overlap int64
}

// Shape returns what all its keys have in common.
func (s Series) Shape() dnskey.Key {
	return dnskey.Key{Algorithm: s.Algorithm, Bits: s.Bits, Sizes: s.Sizes}
}

// Roll is the moment At which the next zone-signing key takes over.
// Both keys are published from From up to Until.
type Roll struct{ At, From, Until int64 }

// Initial is the key set at the start.
type Initial struct {
	Publish, Sign []string
	// PublishedSince has a time for each key that is published but does not sign, or that signs beside an older one.
	PublishedSince map[string]int64
}

// Established returns the signers that resolvers are taken to have had all along: those without a PublishedSince.
func (i Initial) Established() []string {
	return slices.DeleteFunc(slices.Clone(i.Sign), func(name string) bool {
		_, dated := i.PublishedSince[name]
		return dated
	})
}

// Site is one place that serves the root.
type Site struct {
	Name string
	// From is when it goes into service, or nil if it always has been. The sites are in that order.
	From *int64 `json:",omitempty"`
	// Share is the part of the resolvers that call this site home. Those of the sites without a From add up to
	// input.Whole. Any other takes its own from the rest, in proportion.
	Share int64
	// UDPPerSecond and TCPPerSecond are nil where there is no limit.
	UDPPerSecond, TCPPerSecond *int64
	// TCPConnections is the most that it holds open, or nil. It then closes one that has been idle for TCPIdle.
	TCPConnections *int64 `json:",omitempty"`
	TCPIdle        int64  `json:",omitempty"`
	Propagation    int64
	// MaxReply is the most bytes that the site sends over UDP. In a plan built in code, zero is DefaultMaxReply.
	MaxReply int
	// NoCookies is set if the site answers a DNS cookie (RFC 7873) without one of its own.
	NoCookies bool
	Outages   []Outage
	// Frozen holds the periods in which it goes on serving what it had.
	Frozen []Period `json:",omitempty"`
	// Changes is in strict order of time.
	Changes []Change `json:",omitempty"`
}

// DefaultMaxReply is the size above which NSD, BIND and Knot DNS truncate a reply unless they are told otherwise.
const DefaultMaxReply = 1232

// DefaultTCPIdle is that of BIND.
const DefaultTCPIdle = 30

// Change gives a site new settings from At on. One that is nil or zero stays as it was.
type Change struct {
	At                         int64
	UDPPerSecond, TCPPerSecond *int64
	// Propagation holds for what is signed from then on.
	Share, Propagation, TCPConnections *int64 `json:",omitempty"`
	TCPIdle                            int64  `json:",omitempty"`
	MaxReply                           int    `json:",omitempty"`
	Cookies                            *bool  `json:",omitempty"`
}

// Outage is a time in which a site does not answer.
type Outage struct {
	From, For int64
	// Transport is "udp", "tcp", or empty for both.
	Transport string
}

// Step is one change. Its actions apply in the order of the fields, and each list is sorted.
type Step struct {
	ID      string
	At      int64
	Publish []string
	// Sign is the whole new list of signers, or empty for no change.
	Sign                    []string
	Revoke, Remove, Destroy []string
	// Compromise holds the keys that somebody else can sign with from now on. It changes nothing in the zone.
	Compromise []string `json:",omitempty"`
	// DNSKEYTTL is the new TTL, or 0 for no change.
	DNSKEYTTL int64
}

// Irreversible reports whether no later step can undo this one.
func (s Step) Irreversible() bool { return len(s.Revoke) > 0 || len(s.Destroy) > 0 }

// Time returns the date of a moment of the plan.
func (p *Plan) Time(at int64) time.Time { return time.Unix(p.Start.Unix()+at, 0).UTC() }

// Date writes a moment of the plan the way a plan file would.
func (p *Plan) Date(at int64) string { return input.FormatDate(p.Time(at)) }

// StepIndex returns the position of the step with the given id, or -1.
func (p *Plan) StepIndex(id string) int {
	return slices.IndexFunc(p.Steps, func(s Step) bool { return s.ID == id })
}

// StepIDs returns the ids of the steps, in order.
func (p *Plan) StepIDs() []string {
	ids := make([]string, len(p.Steps))
	for i, step := range p.Steps {
		ids[i] = step.ID
	}
	return ids
}

// CheckPhase accepts the name of one of the plan's phases, or none.
func (p *Plan) CheckPhase(name string) error {
	names := append([]string{Baseline}, p.StepIDs()...)
	if name != "" && !slices.Contains(names, name) {
		return input.Unknown("step", name, names)
	}
	return nil
}

// KeyNames returns the names of the keys, sorted.
func (p *Plan) KeyNames() []string { return slices.Sorted(maps.Keys(p.Keys)) }

// Propagation is the delay of the slowest site at any time.
func (p *Plan) Propagation() int64 { return p.PropagationBy(Never) }

// PropagationBy is the longest delay that any site has had by a moment.
func (p *Plan) PropagationBy(at int64) (slowest int64) {
	for _, site := range p.Sites {
		if site.Arrives() <= at {
			slowest = max(slowest, site.Propagation)
		}
		for _, c := range site.Changes {
			if c.Propagation != nil && c.At <= at {
				slowest = max(slowest, *c.Propagation)
			}
		}
	}
	return slowest
}

// Lookback is how long before the start the root served what a cache may still hold.
func (p *Plan) Lookback() int64 {
	var stuckSince int64
	for _, fault := range p.Zone.Faults {
		stuckSince = min(stuckSince, fault.From)
	}
	for _, site := range p.Sites {
		for _, frozen := range site.Frozen {
			stuckSince = min(stuckSince, frozen.From)
		}
	}
	return max(p.Zone.DNSKEYTTL, p.Zone.MaxTTL) + p.PropagationBy(-1) - stuckSince
}
