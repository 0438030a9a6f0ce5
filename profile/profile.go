// Package profile describes resolver software as settings of the one state machine.
//
// The rfc5011 profile is the RFC to the letter. Each way in which a real program
// departs from it is a named setting, so that users can describe their own.
package profile

// Profile is how one program treats trust anchors, caches and the network.
// Durations are seconds. Settings describes each field under the name that users give it.
type Profile struct {
	Name string
	// Haste is no setting. It is for replays at other hours.
	Haste struct {
		OfCache, OfProbes Haste
		// OfJitter lessens ProbeJitterPPB, so that probes come later.
		OfJitter Haste
	}

	// Learning keys.
	TracksKeys                bool
	AddHoldDown               int64
	HoldDownCoversTTL         bool
	RemoveHoldDown            int64
	RemoveHoldDownWhileAbsent bool
	NeedsTwoSightings         bool
	PromotesUnverified        bool
	PromotesAtStart           bool
	DistrustsLaterKeys        bool
	StatelessUntilVerified    bool
	TrustsAllAtFirstStart     bool
	DropsUnpublishedDS        bool
	SavesOnlyPublished        bool
	KeepsAbsentPending        bool
	UnverifiedResetsTimers    bool
	KeepsMissingFor           int64
	InstallsReseed            bool
	AfterPause                PauseRule
	WhenReadOnly              ReadOnlyRule
	LearnsOnlyWhatItWrites    bool
	StaticNeedsWritableState  bool
	WritesOnceVerified        bool

	// Key-tag signals (RFC 8145).
	SendsSignals         bool
	SignalsOnlyPublished bool

	// Revocation.
	RevocationNeedsOtherSigner bool
	IgnoresRevokedDS           bool
	RevocationResetsPending    bool
	UnrevokedRestartsTimer     bool
	StaticDropsRevoked         bool
	WhenAllRevoked             RevokedRule
	FloodWhenRevoked           int64

	// Probing.
	ProbeJitterPPB       int64
	ProbeUsesCappedTTL   bool
	ProbeUsesStoredTTL   bool
	ProbeIgnoresExpiry   bool
	ProbeRetry           int64
	RetriesOnlySilence   bool
	StallsWithoutState   bool
	StallsAtRemoval      bool
	KeepsProbeTime       bool
	MayProbeWhenStatic   bool
	ProbeWhileMissing    int64
	WakesAtHoldDown      bool
	KeepsFirstReply      bool
	HandsOnFirstReply    bool
	FailedProbe          ProbeRule
	ClientFetchesAreSeen bool
	ProbesFollowClock    bool

	// Validating and caching.
	Algorithms              Algorithms
	MaxTTL                  int64
	BogusTTL                int64
	RetryWhenFailing        int64
	UserQueryGap            int64
	QueriesWithoutTCP       int
	MostWithoutTCP          int
	SkewPPB                 int64
	MinSkew, MaxSkew        int64
	SkewAtExpiry            bool
	WaitsForClock           bool
	CacheFollowsClock       bool
	FailureFollowsClock     bool
	ForwarderRetriesExpired bool
	KeepsExpiredSet         bool
	KeepsUncheckedCopy      bool
	RepeatsReplyFor         int64
	MostAnchors             int
	MostSignatures          int
	KeepsTwiceBadSet        bool
	ErraticAsCache          bool
	NeedsEveryAlgorithm     bool
	Strict                  bool
	NeedsValidUpstream      bool
	DropsCDWhenOff          bool
	SetsCDWhenOff           bool
	AsksWithoutCDFirst      bool
	AsksAnyUpstream         bool
	TakesFirstError         bool
	GivesUpOnSlowCache      bool
	FallsBackWhenBogus      bool
	FallsBackAfter          int64
	ShunsUpstreamFor        int64

	// Transport.
	EDNS                 int
	MaxReply             int
	Tries                int
	TriesWhenBogus       int
	TryGap               int64
	QueriesPerTry        int
	KeepsConnectionFor   int64
	ShrinksOnTimeout     bool
	ShrinksTo            int
	TCPAfterTimeouts     int
	FallbackAddresses    int
	StaysOnTCP           bool
	WaitsForTCP          bool
	PassesOnSilence      bool
	RelaysTransport      bool
	CookieBytes          int
	GivesUpOnSilentSites bool
}

// MaxTries is the most tries that one fetch may make.
const MaxTries = 24

// ReadOnlyRule says what a program does when it cannot write its anchor state.
type ReadOnlyRule uint8

// A program that Exits or RefusesToStart never starts on a read-only state.
const (
	Continues ReadOnlyRule = iota
	RefusesToStart
	Exits
)

// RevokedRule says what a program does once every anchor is revoked.
type RevokedRule uint8

// StopsValidating is RFC 5011 section 5. StopsAtRestart does so only if no key is pending.
const (
	StopsValidating RevokedRule = iota
	StopsAtRestart
	StaysBogus
)

// PauseRule says what becomes of the stored state while validation is off.
type PauseRule uint8

// MayForgetState takes the worse of the other two, which depends on the state and the image.
const (
	KeepsState PauseRule = iota
	ForgetsState
	MayForgetState
)

// ProbeRule says what a failed probe does to the cached key set.
type ProbeRule uint8

// OverwritesCache loses the set to a bogus reply. EvictsCache loses it to a timeout too.
const (
	LeavesCache ProbeRule = iota
	OverwritesCache
	EvictsCache
)

// Algorithms is a set of DNSSEC algorithm numbers below 32.
type Algorithms uint32

// Has reports whether the set holds an algorithm.
func (a Algorithms) Has(algorithm uint8) bool { return a>>algorithm&1 != 0 }

// Skew returns how far outside a validity period of the given length a signature is still accepted.
func (p *Profile) Skew(validity int64) (beforeInception, afterExpiry int64) {
	skew := min(max(validity*p.SkewPPB/1e9, p.MinSkew), p.MaxSkew)
	if p.SkewAtExpiry {
		return skew, skew
	}
	return skew, 0
}

// HoldDown returns the add hold-down of a key first seen in a set with the given TTL (RFC 5011 section 2.4.1).
func (p *Profile) HoldDown(ttl int64) int64 {
	if p.HoldDownCoversTTL {
		return max(p.AddHoldDown, ttl)
	}
	return p.AddHoldDown
}

// CappedTTL returns how long the program caches a record with the given TTL.
func (p *Profile) CappedTTL(ttl int64) int64 {
	if p.MaxTTL > 0 {
		ttl = min(ttl, p.MaxTTL)
	}
	return p.Haste.OfCache.Shorten(ttl)
}

// Haste is the parts per billion by which a timer ends early.
type Haste int64

// Shorten returns what it leaves of a time.
func (h Haste) Shorten(seconds int64) int64 { return seconds - seconds*int64(h)/(10*tenth) }

// SetsCD reports whether it forwards with the CD bit, while its validation is off or on.
func (p *Profile) SetsCD(off bool) bool {
	if off {
		return p.SetsCDWhenOff || !p.NeedsValidUpstream && !p.DropsCDWhenOff
	}
	return !p.NeedsValidUpstream
}
