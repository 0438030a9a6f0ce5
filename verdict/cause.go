package verdict

import "strings"

// Cause says why a resolver fails, is at risk or is unknown.
type Cause uint8

// Blocks store these numbers, so new causes go at the end.
const (
	NoCause Cause = iota
	NotComputed
	Opaque
	Offline
	LostState
	MissedSightings
	ShortOverlap
	StaleAnchor
	LateStart
	UnsupportedAlgorithm
	ValidationOff
	ReadOnlyState
	ClockError
	SignatureExpired
	StaleZSK
	ResponseTooLarge
	FragmentsLost
	PacketLoss
	RootOutage
	Overload
	UpstreamDown
	UpstreamFailing
	BadSignatures
	TooManyAnchors
	Timing
	LoadNotPlayed
	// StolenKey is in no Record, whose Trusts shows it. Decisions and lists of owners name it.
	StolenKey
	// Causes is the number of causes.
	Causes
)

type description struct{ name, meaning, remedy string }

var descriptions = [Causes]description{
	NotComputed: {"not-computed", "Its result has not arrived.", "Wait for the report to complete."},
	Opaque: {"opaque", "What is known of it, or of a cache that it depends on, leaves its verdict open.",
		"`rollcall explain` says what would settle it, such as its files, a date or a test."},
	Offline: {"offline", "It never ran in the phase.", "Check its anchors before it is switched on."},
	LostState: {"lost-state", "A restart erased the keys it had learned or its hold-down timer.",
		"Keep its anchor state on storage that survives a restart, or ship the new key in its image."},
	MissedSightings: {"missed-sightings", "It was away or cut off when it had to see the new key.",
		"Install the new key by hand, or keep it online for a whole hold-down before the switch."},
	ShortOverlap: {"short-overlap", "The new key was not published long enough for its hold-down to end.",
		"Switch later."},
	StaleAnchor: {"stale-anchor", "Its configured anchors lack the signing key, and it does not learn keys.",
		"Update its package or add the new key by hand."},
	LateStart: {"late-start", "It was first switched on with an old image, too late to learn the new key.",
		"Put the new key in the image before it ships."},
	UnsupportedAlgorithm: {"unsupported-algorithm",
		"Its software cannot verify the algorithm that signs the key set or the zone's data.",
		"Upgrade its software."},
	ValidationOff: {"validation-off",
		"It answers without validating, because it is set to or has no usable anchor left.",
		"Make it enforce validation with the current key as its anchor, and upgrade software that cannot verify " +
			"that key."},
	ReadOnlyState: {"read-only-state", "It cannot write its anchor state, so it stops or forgets.",
		"Make its anchor directory writable and restart it."},
	ClockError: {"clock-error", "Its clock is outside the signatures' validity period, or was wrong at a start.",
		"Set its clock."},
	SignatureExpired: {"signature-expired", "The root served the key set past its signatures' expiry.",
		"Sign the key set more often, or for longer."},
	StaleZSK: {"stale-zsk", "Its cached key set and zone data come from different sides of a ZSK roll.",
		"Lengthen the ZSK overlap."},
	ResponseTooLarge: {"response-too-large", "The response exceeds its UDP buffer, and TCP does not get through.",
		"Allow TCP to port 53."},
	FragmentsLost: {"fragments-lost", "The response is fragmented, and the fragments do not get through.",
		"Lower its EDNS buffer to 1232 bytes and allow TCP to port 53."},
	PacketLoss: {"packet-loss", "Every try of a fetch was lost.", "Repair its network path."},
	RootOutage: {
		"root-outage", "Every root site that it tried was out of service.", "Let it reach more than one site.",
	},
	Overload: {"overload", "The root sites that it tried were over capacity.",
		"Add capacity, shrink the response, or spread the fleet's restarts."},
	UpstreamDown: {"upstream-down", "None of its shared caches was running.",
		"Let it fall back to the root, or make the cache redundant."},
	UpstreamFailing: {"upstream-failing", "Its shared cache could not fetch the key set, or withheld it.",
		"Repair the cache."},
	BadSignatures: {"bad-signatures",
		"The root served the key set with signatures that no key verifies, or only with those of revoked keys.",
		"Verify each key set before it leaves the signer."},
	TooManyAnchors: {"too-many-anchors", "It has more anchors than its software will consider.",
		"Remove the anchors that it no longer needs."},
	Timing: {"timing", "Its program is known, but the outcome turns on when it asks, or on which server answers.",
		"Leave more time around the step, or remove the race that `rollcall explain` names."},
	LoadNotPlayed: {"load-not-played",
		"Overload could decide its verdict, but was not played: the play had ended, or it is that of denials over TCP.",
		"Give the sites the capacity that they need, or rehearse with `--play-all` if the play had ended."},
	StolenKey: {"stolen-key", "It still trusts a stolen key, so the thief can forge any answer for it.",
		"Take that key out of its anchors and its image."},
}

// CauseNamed returns the cause that String names so, or NoCause.
func CauseNamed(name string) Cause {
	for cause := range Causes {
		if cause.String() == name {
			return cause
		}
	}
	return NoCause
}

// String returns the name used in reports and exports. It is empty for NoCause.
func (c Cause) String() string { return descriptions[c].name }

// Meaning says in one sentence what happened.
func (c Cause) Meaning() string { return descriptions[c].meaning }

// Possibility is Meaning for a resolver that is at risk, as it is if any one of its candidates is.
func (c Cause) Possibility() string {
	first, rest, _ := strings.Cut(c.Meaning(), " ")
	return "It may be that " + strings.ToLower(first) + " " + rest
}

// Remedy says in one sentence what would prevent it.
func (c Cause) Remedy() string { return descriptions[c].remedy }

// IsUnknown reports whether the cause belongs to the verdict Unknown.
func (c Cause) IsUnknown() bool { return c == NotComputed || c == Offline || c.IsDoubt() }

// IsDoubt reports whether the cause is that of a running resolver which may or may not be failing.
func (c Cause) IsDoubt() bool { return c == Opaque || c == Timing || c == LoadNotPlayed }

// IsSilence reports whether the cause is that no key set arrives.
func (c Cause) IsSilence() bool {
	switch c {
	case ResponseTooLarge, FragmentsLost, PacketLoss, RootOutage, Overload, UpstreamDown, UpstreamFailing:
		return true
	default:
		return false
	}
}

// IsFailure reports whether the cause belongs to the verdict Fails, or to a risk.
func (c Cause) IsFailure() bool { return AnyFailure.Has(c) }
