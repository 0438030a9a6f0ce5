package value

import (
	"math"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
)

// Limits on values.
const (
	MaxResolvers  = 50_000_000
	MaxCandidates = 16
	MaxUpstreams  = 4
	// MaxChanges is how many entries settings_before may have.
	MaxChanges = 160
	MaxUsers   = 100_000_000_000
	// MaxDepth bounds the nesting of a stored value.
	MaxDepth = 128

	MaxTextBytes = 1024
)

// Op says what a value is. Stored populations hold these numbers, so new ones go at the end.
type Op uint8

// The ops.
const (
	OpAbsent Op = iota // not written
	OpNull             // written as null: the default, even in a candidate
	OpNumber
	OpDate // becomes a number once the plan's start is known
	OpName // becomes a number, or OpGroup, once it is looked up
	OpList
	OpRecord
	OpMix
	OpUniform
	OpLognormal
	OpZipf
	OpGroup
	OpCount
)

// DrawOps holds the draws by name.
var DrawOps = map[string]Op{"mix": OpMix, "uniform": OpUniform, "lognormal": OpLognormal, "zipf": OpZipf}

// namespace says where a name is looked up.
type namespace uint8

// The namespaces.
const (
	NoNames namespace = iota
	FreeText
	KeyNames
	SiteNames
	SoftwareNames
	GroupNames
	CacheNames
)

// Kind describes the values that one place in a population takes.
// The encoder and the binder are both driven by it.
type Kind struct {
	// Parse reads a number from min to max, and format writes one.
	Parse    func(string) (int64, error)
	format   func(int64) string
	Min, Max int64
	// Dated is set for a time, which may also be a date.
	Dated bool
	Names namespace

	// Item is set for a list, which has from min to max of them.
	Item *Kind
	// Single is set where one value need not be a list, and is not stored as one.
	Single bool
	// Fields is set for a record. The last few, which format 1 lacked at first, are stored only when given.
	Fields []Field
	Added  int
	// example shows a list or record in a message.
	example string
	// ofWords is set for a list whose items a cell may separate by spaces.
	ofWords bool

	// Draws holds the arguments of each draw that may stand in for a value.
	Draws [OpCount]*Kind
}

// A Field is one named place in a record.
type Field struct {
	Name string
	Kind *Kind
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
	Owner = iota
	Users
	Candidates
	Software // from here on, a candidate may have its own
	Updates
	Anchors
	AnchorForm
	Learned
	Installs
	State
	ReadOnlyFrom
	Born
	Restarts
	Offline
	ClockOffset
	ClockDrift
	EDNS
	TCP
	Fragments
	Loss
	Upstream
	Site
	ForwardFirst
	Forwarding
	ObservedAt // from here on, a chunk or candidate stores a field only if it or a later one is given
	AnchorRefresh
	RepairAfter
	Validation
	ClockSetAfter
	MaxTTL
	Assumed
	SeenBefore
	MaxReply
	MTU
	Source         // only an inventory's row has this one
	SettingsBefore // no candidate has this one
	Stated         // only an inventory's row has this one
	KnownBefore    // and this one
	FieldCount
)

// A FieldSet has a bit for each field.
type FieldSet uint64

// AllFields has every field of a resolver.
const AllFields FieldSet = 1<<FieldCount - 1

// Provenance has the fields that say where a row's values come from, and nothing of its resolver.
const Provenance FieldSet = 1<<Source | 1<<Stated

// OnlyInRows has the fields that no group has.
const OnlyInRows = Provenance | 1<<KnownBefore

// End returns the field after its last.
func (s FieldSet) End() int { return bits.Len64(uint64(s)) }

// The positions of the fields of a schedule.
const (
	ScheduleAt = iota
	ScheduleEvery
	ScheduleMeanGap
	ScheduleOffset
	ScheduleShare
	ScheduleFor
)

// The positions of the fields of an install, and of an earlier look.
const (
	InstallAt = iota
	InstallAnchors
	InstallShare
	SightingLearned
	SightingUntil
)

// The positions of the fields of a learned key.
const (
	LearnedKey = iota
	LearnedPendingSince
	LearnedAsForecast
)

// The positions of the fields of anchor_refresh.
const (
	RefreshEvery = iota
	RefreshAtStart
)

// The positions of the fields of one branch of a mix.
const (
	BranchShare = iota
	BranchValue
)

// The positions of the fields of a uniform draw.
const (
	UniformLow = iota
	UniformHigh
)

// The positions of the fields of a lognormal draw.
const (
	LognormalMedian = iota
	LognormalSigma
	LognormalPlus
)

// The positions of the fields of a zipf draw.
const (
	ZipfAmong = iota
	ZipfTotal
	ZipfExponent
)

// Opaque is the value of "updates" that follows Automatic, Package and Manual.
const Opaque = 3

// The values of "tcp" and of "forwarding".
const (
	TCPOpen         = 1
	TCPRefused      = 2
	ForwardStrict   = 1
	ForwardUnsigned = 2
)

// The kinds from which the fields are built.
var (
	plainShare = &Kind{Parse: input.ParseShare, format: input.FormatShare, Max: draw.Billion}
	sigma      = newSigma()

	durations  = newScale(input.ParseDuration, input.FormatDuration, input.MaxDuration)
	integers   = newScale(input.ParseInt, formatDecimal(1), MaxUsers)
	shares     = newScale(input.ParseChance, input.FormatShare, draw.Billion).between(0, draw.Billion)
	times      = newTime()
	gaps       = durations.between(1, input.MaxDuration)
	flags      = mixable(&Kind{Parse: parseFlag, format: formatFlag, Max: 1})
	keys       = mixable(&Kind{Names: KeyNames})
	cacheGroup = &Kind{Names: GroupNames}
	keySets    = listOf(keys, "[K1, K2]")

	scheduleFields = []Field{
		{"at", times, alternative}, {"every", gaps, alternative}, {"mean_gap", gaps, alternative},
		{"offset", times, optional}, {"share", shares, optional},
	}
	restart = recordOf("{at: 30d}, {every: 7d, offset: 2h} or {mean_gap: 50d}", scheduleFields...)
	outage  = recordOf("{at: 30d, for: 2h}, {every: 7d, for: 2h} or {mean_gap: 50d, for: 2h}",
		append(slices.Clone(scheduleFields), Field{"for", durations.size, required})...)
	install = recordOf("{at: 30d, anchors: [K1, K2]}",
		Field{"at", times, required}, Field{"anchors", keySets, required}, Field{"share", shares, optional})
	LearnedEntry = mixable(&Kind{example: "K2 or {key: K2, pending_since: -9d}", Added: 1, Fields: []Field{
		{"key", keys, required}, {"pending_since", times, optional}, {"as_forecast", flags, optional},
	}})
	learnedList = listOf(LearnedEntry, "[K1, {key: K2, pending_since: -9d}]")
	EarlierLook = mixable(&Kind{example: "{at: 30d, anchors: [K1]}", Added: 2, Fields: []Field{
		{"at", times, optional}, {"anchors", keySets, optional}, {"share", shares, optional},
		{"learned", learnedList, optional}, {"until", times, optional},
	}})
	anchorRefresh = recordOf("{at_start: true, every: 1d}", Field{"every", gaps, optional},
		Field{"at_start", flags, optional})
	candidate = recordOf("{software: bind, updates: automatic}")

	Fields     = newResolverFields()
	FieldNames = NamesOf(Fields[:])
)

// PromiseTerms holds the fields that only a promise has.
var PromiseTerms = newPromiseTerms()

func newPromiseTerms() *Kind {
	terms := recordOf("{from: 30d, add_keys: [K2], share: 90%}",
		Field{"from", times, optional}, Field{"add_keys", keySets, optional}, Field{"share", shares, optional},
		Field{"spread_restarts", gaps, optional})
	terms.Added = 1
	return terms
}

// observed_at, seen_before and signal gave a row's source in format 2.
var assumedField = wordList("users", "updates", "upstream", "learned", "drop-ins", "observed_at", "seen_before",
	"signal", "volume", "tcp", "edns", "path", "software", "no-tcp", "anchor_refresh")

// wordList is a list of some of the words, none of which may be drawn.
func wordList(words ...string) *Kind {
	name := choice(words...)
	name.Draws[OpMix] = nil
	return &Kind{Item: name, Max: MaxItems, example: "[updates, upstream]", ofWords: true}
}

func newResolverFields() [FieldCount]Field {
	among := Field{
		"among", &Kind{
			Parse: input.ParseInt, format: formatDecimal(1), Min: 1, Max: MaxResolvers, Names: GroupNames,
		}, required,
	}
	users := skewable(integers.between(0, MaxUsers), Field{among.Name, among.Kind, alternative},
		Field{"total", &Kind{Parse: input.ParseInt, format: formatDecimal(1), Max: MaxUsers}, alternative})
	cache := skewable(mixable(&Kind{Names: CacheNames}), Field{"among", cacheGroup, required}, Field{})
	upstream := skewable(
		mixable(&Kind{
			Names: CacheNames, Item: cache, Single: true, Max: MaxUpstreams, example: "[caches, spare-caches]",
		}),
		Field{"among", cacheGroup, required}, Field{})
	// Each cap makes a profile of its own, so there must be only as many as are written.
	ttlCap := mixable(&Kind{Parse: input.ParseDuration, format: input.FormatDuration, Max: input.MaxDuration})
	replyCap := mixable(&Kind{Parse: input.ParseInt, format: formatDecimal(1), Min: 512, Max: math.MaxUint16})
	drift := newScale(parseDecimal(1000), formatDecimal(1000), draw.Billion/2)

	fields := [FieldCount]Field{
		Owner:        {Name: "owner", Kind: skewable(mixable(&Kind{Names: FreeText}), among, Field{})},
		Users:        {Name: "users", Kind: users},
		Candidates:   {Name: "candidates", Kind: listOf(candidate, "[{software: bind}, {updates: manual}]")},
		Software:     {Name: "software", Kind: mixable(&Kind{Names: SoftwareNames})},
		Updates:      {Name: "updates", Kind: choice("automatic", "package", "manual", "opaque")},
		Anchors:      {Name: "anchors", Kind: keySets},
		AnchorForm:   {Name: "anchor_form", Kind: choice("dnskey", "ds")},
		Learned:      {Name: "learned", Kind: learnedList},
		Installs:     {Name: "installs", Kind: listOf(install, "[{at: 30d, anchors: [K1, K2]}]")},
		State:        {Name: "state", Kind: choice("kept", "lost", "read-only")},
		ReadOnlyFrom: {Name: "read_only_from", Kind: times},
		Born:         {Name: "born", Kind: times},
		Restarts:     {Name: "restarts", Kind: listOf(restart, "[{mean_gap: 50d}]")},
		Offline:      {Name: "offline", Kind: listOf(outage, "[{at: 30d, for: 2h}]")},
		ClockOffset:  {Name: "clock_offset", Kind: durations.shift},
		ClockDrift:   {Name: "clock_drift_ppm", Kind: drift.shift},
		EDNS:         {Name: "edns", Kind: integers.between(512, math.MaxUint16)},
		TCP:          {Name: "tcp", Kind: mixable(&Kind{Parse: parseTCP, format: formatTCP, Max: TCPRefused})},
		Fragments:    {Name: "fragments", Kind: flags},
		Loss:         {Name: "loss", Kind: shares},
		Upstream:     {Name: "upstream", Kind: upstream},
		Site:         {Name: "site", Kind: mixable(&Kind{Names: SiteNames})},
		ForwardFirst: {Name: "forward_first", Kind: flags},
		Forwarding:   {Name: "forwarding", Kind: choice("pass", "strict", "unsigned")},

		ObservedAt:    {Name: "observed_at", Kind: times},
		AnchorRefresh: {Name: "anchor_refresh", Kind: anchorRefresh},
		RepairAfter:   {Name: "repair_after", Kind: gaps},
		Validation:    {Name: "validation", Kind: choice("enforcing", "permissive", "off")},
		ClockSetAfter: {Name: "clock_set_after", Kind: gaps},
		MaxTTL:        {Name: "max_ttl", Kind: ttlCap},
		Assumed:       {Name: "assumed", Kind: assumedField},
		SeenBefore:    {Name: "seen_before", Kind: listOf(EarlierLook, "[{at: 30d, anchors: [K1]}]")},
		MaxReply:      {Name: "max_reply", Kind: replyCap},
		MTU:           {Name: "mtu", Kind: integers.between(576, math.MaxUint16)},
		Source:        {Name: "source", Kind: choice("operator", "files", "configuration", "signal", "traffic")},
	}
	fields[SettingsBefore] = Field{Name: "settings_before", Kind: earlierSettings(&fields)}
	// A word is stored as its position: 0 for the group, and one more than its number for a field.
	fields[Stated] = Field{Name: "stated", Kind: wordList(append([]string{"group"}, NamesOf(fields[:])...)...)}
	fields[Candidates].Kind.Max = MaxCandidates
	candidate.Fields, candidate.Added = slices.Clone(fields[Software:]), FieldCount-ObservedAt
	candidate.Fields[Updates-Software].Kind = choice("automatic", "package", "manual")
	clear(candidate.Fields[Source-Software:])
	fields[KnownBefore] = Field{Name: "known_before", Kind: formerRows(fields)}
	return fields
}

// FormerUntil is the position of the date in an entry of known_before. Each other field has its own number.
const FormerUntil = 0

// formerRows describes known_before. The caches of two dates could form a loop, so an entry names none: it has the
// upstream of its row, or an empty one.
func formerRows(fields [FieldCount]Field) *Kind {
	fields[Upstream].Kind = &Kind{Item: flags, example: "none, or leave it out for the row's own"}
	way := &Kind{example: candidate.example, Fields: slices.Clone(candidate.Fields), Added: candidate.Added}
	way.Fields[Upstream-Software] = fields[Upstream]
	fields[Candidates].Kind = &Kind{Item: way, Max: MaxCandidates, example: fields[Candidates].Kind.example}
	date := &Kind{Dated: true, format: times.format, Min: times.Min, Max: times.Max}
	fields[FormerUntil] = Field{"until", date, required}
	fields[Users], fields[Source] = Field{}, Field{}
	entry := &Kind{example: "{until: 60d, updates: opaque}", Fields: fields[:Stated], Added: Stated - 1}
	return &Kind{Item: entry, Max: MaxChanges, example: "[" + entry.example + "]"}
}

// Changeable lists the settings that can change while a resolver is simulated.
var Changeable = [...]int{Validation, State, ClockOffset, ClockDrift, TCP, Fragments, Loss, RepairAfter, EDNS, MTU}

// Setup lists those that cannot, but for Upstream: earlier and later caches could form a loop.
var Setup = [...]int{
	Software, Updates, AnchorForm, Installs, ReadOnlyFrom, Born, Restarts, Offline, Site, ForwardFirst, Forwarding,
	AnchorRefresh, ClockSetAfter, MaxTTL, MaxReply,
}

var earlierFields = slices.Concat(Changeable[:], Setup[:])

// EarlierPosition returns that of a field in an entry of settings_before, if it has one.
func EarlierPosition(field int) (position int, has bool) {
	i := slices.Index(earlierFields, field)
	return EarlierFirst + i, i >= 0
}

// The positions of the fields of an entry in settings_before. Those of Changeable and Setup lie between.
const (
	EarlierAt = iota
	EarlierChangedBy
	EarlierFirst
	EarlierForwarder = EarlierFirst + len(Changeable) + len(Setup)
)

func earlierSettings(fields *[FieldCount]Field) *Kind {
	entry := recordOf("{at: 30d, changed_by: 60d, tcp: false}",
		Field{"at", times, optional}, Field{"changed_by", times, required})
	for _, f := range earlierFields {
		field := fields[f]
		if f == Updates {
			field.Kind = choice("automatic", "package", "manual")
		}
		entry.Fields = append(entry.Fields, field)
	}
	entry.Fields = append(entry.Fields, Field{Name: "upstream", Kind: choice("unidentified")})
	entry.Added = len(Setup) + 1
	list := listOf(entry, "["+entry.example+"]")
	list.Max = MaxChanges
	return list
}

// NamesOf lists the names of some fields.
func NamesOf(fields []Field) (names []string) {
	for _, f := range fields {
		if f.Kind != nil {
			names = append(names, f.Name)
		}
	}
	return names
}
