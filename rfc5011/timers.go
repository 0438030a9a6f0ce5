package rfc5011

import "halvard.example/rollcall/internal/base/input"

// HoldDown is the remove hold-down time of RFC 5011 section 2.4.2, and the least add hold-down, in seconds.
const HoldDown = 30 * input.Day

// AddHoldDown is the add hold-down time of RFC 5011 section 2.4.1,
// given the TTL of the first key set in which the new key was seen.
func AddHoldDown(ttl int64) int64 { return max(HoldDown, ttl) }

// QueryInterval is the time until the next probe after one that validates (RFC 5011 section 2.3).
// With [keyset.Never] for the time left of the signature, it is the modifiedQueryInterval of
// RFC 7583 section 3.3.4.1: the longest gap between two probes.
func QueryInterval(ttl, signatureLeft int64) int64 {
	return max(input.Hour, min(15*input.Day, ttl/2, signatureLeft/2))
}

// RetryTime is the time until the next probe after one that fails (RFC 5011 section 2.3).
// Its arguments are those of the last probe that validated.
func RetryTime(ttl, signatureLeft int64) int64 {
	return max(input.Hour, min(input.Day, ttl/10, signatureLeft/10))
}
