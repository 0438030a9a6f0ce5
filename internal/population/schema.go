package population

import (
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
)

// op says what a value is. Stored populations hold these numbers, so new ones go at the end.
type op uint8

const (
	opAbsent op = iota // not written
	opNull             // written as null: the default, even in a candidate
	opNumber
	opDate // becomes a number once the plan's start is known
	opName // becomes a number, or opGroup, once it is looked up
	opList
	opRecord
	opMix
	opUniform
	opLognormal
	opZipf
	opGroup
	ops
)

var drawOps = map[string]op{"mix": opMix, "uniform": opUniform, "lognormal": opLognormal, "zipf": opZipf}

// namespace says where a name is looked up.
type namespace uint8

const (
	noNames namespace = iota
	freeText
	keyNames
	siteNames
	softwareNames
	groupNames
	cacheNames
)

// kind describes the values that one place in a population takes.
// The encoder and the binder are both driven by it.
type kind struct {
	// parse reads a number from min to max, and format writes one.
	parse    func(string) (int64, error)
	format   func(int64) string
	min, max int64
	// dated is set for a time, which may also be a date.
	dated bool
	names namespace

	// item is set for a list, which has from min to max of them.
	item *kind
	// single is set where one value need not be a list, and is not stored as one.
	single bool
	// fields is set for a record. The last few, which format 1 lacked at first, are stored only when given.
	fields []field
	added  int
	// example shows a list or record in a message.
	example string

	// draws holds the arguments of each draw that may stand in for a value.
	draws [ops]*kind
}

type field struct {
	name string
	kind *kind
	need need
}

type need uint8

const (
	optional need = iota
	required
	alternative // a record has exactly one of its alternatives
)

// The fields of a resolver. Stored populations hold these numbers, so new ones go at the end.
const (
	fieldOwner = iota
	fieldUsers
	fieldCandidates
	fieldSoftware // from here on, a candidate may have its own
	fieldUpdates
	fieldAnchors
	fieldAnchorForm
	fieldLearned
	fieldInstalls
	fieldState
	fieldReadOnlyFrom
	fieldBorn
	fieldRestarts
	fieldOffline
	fieldClockOffset
	fieldClockDrift
	fieldEDNS
	fieldTCP
	fieldFragments
	fieldLoss
	fieldUpstream
	fieldSite
	fieldForwardFirst
	fieldForwarding
	fieldObservedAt // from here on, a chunk or candidate stores a field only if it or a later one is given
	fieldAnchorRefresh
	fieldRepairAfter
	fieldValidation
	fieldClockSetAfter
	fieldMaxTTL
	fieldAssumed
	fieldSeenBefore
	fieldMaxReply
	fieldCount
)

// The positions of fields in the records below.
const (
	scheduleAt, scheduleEvery, scheduleMeanGap, scheduleOffset, scheduleShare, scheduleFor = 0, 1, 2, 3, 4, 5

	installAt, installAnchors, installShare        = 0, 1, 2
	sightingLearned                                = 3 // after those of an install
	learnedKey, learnedPendingSince                = 0, 1
	refreshEvery, refreshAtStart                   = 0, 1
	branchShare, branchValue                       = 0, 1
	uniformLow, uniformHigh                        = 0, 1
	lognormalMedian, lognormalSigma, lognormalPlus = 0, 1, 2
	zipfAmong, zipfTotal, zipfExponent             = 0, 1, 2
)

// opaque is the value of "updates" that follows Automatic, Package and Manual.
const opaque = 3

// The values of "tcp" and of "forwarding".
const (
	tcpOpen, tcpDisabled           = 1, 2
	forwardStrict, forwardUnsigned = 1, 2
)

var (
	plainShare = &kind{parse: input.ParseShare, format: input.FormatShare, max: draw.Billion}
	sigma      = newSigma()

	durations  = newScale(input.ParseDuration, input.FormatDuration, input.MaxDuration)
	integers   = newScale(input.ParseInt, formatDecimal(1), MaxUsers)
	shares     = newScale(input.ParseChance, input.FormatShare, draw.Billion).between(0, draw.Billion)
	times      = newTime()
	gaps       = durations.between(1, input.MaxDuration)
	flags      = mixable(&kind{parse: parseFlag, format: formatFlag, max: 1})
	keys       = mixable(&kind{names: keyNames})
	cacheGroup = &kind{names: groupNames}
	keySets    = listOf(keys, "[K1, K2]")

	scheduleFields = []field{
		{"at", times, alternative}, {"every", gaps, alternative}, {"mean_gap", gaps, alternative},
		{"offset", times, optional}, {"share", shares, optional},
	}
	restart = recordOf("{at: 30d}, {every: 7d, offset: 2h} or {mean_gap: 50d}", scheduleFields...)
	outage  = recordOf("{at: 30d, for: 2h}, {every: 7d, for: 2h} or {mean_gap: 50d, for: 2h}",
		append(slices.Clone(scheduleFields), field{"for", durations.size, required})...)
	install = recordOf("{at: 30d, anchors: [K1, K2]}",
		field{"at", times, required}, field{"anchors", keySets, required}, field{"share", shares, optional})
	learnedEntry = recordOf("K2 or {key: K2, pending_since: -9d}",
		field{"key", keys, required}, field{"pending_since", times, optional})
	learnedList = listOf(learnedEntry, "[K1, {key: K2, pending_since: -9d}]")
	earlierLook = mixable(&kind{example: "{at: 30d, anchors: [K1]}", added: 1, fields: []field{
		{"at", times, optional}, {"anchors", keySets, optional}, {"share", shares, optional},
		{"learned", learnedList, optional},
	}})
	anchorRefresh = recordOf("{at_start: true, every: 1d}", field{"every", gaps, optional},
		field{"at_start", flags, optional})
	candidate = recordOf("{software: bind, updates: automatic}")

	resolverFields = newResolverFields()
	fieldNames     = namesOf(resolverFields[:])
)

func newResolverFields() [fieldCount]field {
	among := field{
		"among", &kind{
			parse: input.ParseInt, format: formatDecimal(1), min: 1, max: MaxResolvers, names: groupNames,
		}, required,
	}
	users := skewable(integers.between(0, MaxUsers), field{among.name, among.kind, alternative},
		field{"total", &kind{parse: input.ParseInt, format: formatDecimal(1), max: MaxUsers}, alternative})
	cache := skewable(mixable(&kind{names: cacheNames}), field{"among", cacheGroup, required}, field{})
	upstream := skewable(
		mixable(&kind{
			names: cacheNames, item: cache, single: true, max: MaxUpstreams, example: "[caches, spare-caches]",
		}),
		field{"among", cacheGroup, required}, field{})
	// Each cap makes a profile of its own, so there must be only as many as are written.
	ttlCap := mixable(&kind{parse: input.ParseDuration, format: input.FormatDuration, max: input.MaxDuration})
	replyCap := mixable(&kind{parse: input.ParseInt, format: formatDecimal(1), min: 512, max: math.MaxUint16})
	drift := newScale(parseDecimal(1000), formatDecimal(1000), draw.Billion/2)

	fields := [fieldCount]field{
		fieldOwner:        {name: "owner", kind: skewable(mixable(&kind{names: freeText}), among, field{})},
		fieldUsers:        {name: "users", kind: users},
		fieldCandidates:   {name: "candidates", kind: listOf(candidate, "[{software: bind}, {updates: manual}]")},
		fieldSoftware:     {name: "software", kind: mixable(&kind{names: softwareNames})},
		fieldUpdates:      {name: "updates", kind: choice("automatic", "package", "manual", "opaque")},
		fieldAnchors:      {name: "anchors", kind: keySets},
		fieldAnchorForm:   {name: "anchor_form", kind: choice("dnskey", "ds")},
		fieldLearned:      {name: "learned", kind: learnedList},
		fieldInstalls:     {name: "installs", kind: listOf(install, "[{at: 30d, anchors: [K1, K2]}]")},
		fieldState:        {name: "state", kind: choice("kept", "lost", "read-only")},
		fieldReadOnlyFrom: {name: "read_only_from", kind: times},
		fieldBorn:         {name: "born", kind: times},
		fieldRestarts:     {name: "restarts", kind: listOf(restart, "[{mean_gap: 50d}]")},
		fieldOffline:      {name: "offline", kind: listOf(outage, "[{at: 30d, for: 2h}]")},
		fieldClockOffset:  {name: "clock_offset", kind: durations.shift},
		fieldClockDrift:   {name: "clock_drift_ppm", kind: drift.shift},
		fieldEDNS:         {name: "edns", kind: integers.between(512, math.MaxUint16)},
		fieldTCP:          {name: "tcp", kind: mixable(&kind{parse: parseTCP, format: formatTCP, max: tcpDisabled})},
		fieldFragments:    {name: "fragments", kind: flags},
		fieldLoss:         {name: "loss", kind: shares},
		fieldUpstream:     {name: "upstream", kind: upstream},
		fieldSite:         {name: "site", kind: mixable(&kind{names: siteNames})},
		fieldForwardFirst: {name: "forward_first", kind: flags},
		fieldForwarding:   {name: "forwarding", kind: choice("pass", "strict", "unsigned")},

		fieldObservedAt:    {name: "observed_at", kind: times},
		fieldAnchorRefresh: {name: "anchor_refresh", kind: anchorRefresh},
		fieldRepairAfter:   {name: "repair_after", kind: gaps},
		fieldValidation:    {name: "validation", kind: choice("enforcing", "permissive", "off")},
		fieldClockSetAfter: {name: "clock_set_after", kind: gaps},
		fieldMaxTTL:        {name: "max_ttl", kind: ttlCap},
		fieldAssumed:       {name: "assumed", kind: assumedField},
		fieldSeenBefore:    {name: "seen_before", kind: listOf(earlierLook, "[{at: 30d, anchors: [K1]}]")},
		fieldMaxReply:      {name: "max_reply", kind: replyCap},
	}
	fields[fieldCandidates].kind.max = MaxCandidates
	candidate.fields, candidate.added = slices.Clone(fields[fieldSoftware:]), fieldCount-fieldObservedAt
	candidate.fields[fieldUpdates-fieldSoftware].kind = choice("automatic", "package", "manual")
	return fields
}

// Fields returns the names of the fields that a group or an inventory's row may have.
func Fields() []string { return slices.Clone(fieldNames) }

func namesOf(fields []field) (names []string) {
	for _, f := range fields {
		if f.kind != nil {
			names = append(names, f.name)
		}
	}
	return names
}
