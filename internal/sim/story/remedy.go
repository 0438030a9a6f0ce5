package story

import (
	"fmt"
	"slices"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

// remedies lists what would have prevented each kind of trouble, the most concrete first.
// An opaque resolver's records have the details of its first candidate, and so do its remedies.
func (s Setting) remedies(drawn *population.Resolver, records []verdict.Record) []string {
	remedies := []string{}
	last := len(records) - 1
	var told keyset.Keys
	for phase, r := range records {
		set := s.Sets[s.SetAt(r.FirstFailure)]
		signers, cause := set.Signers&^set.Revoked, r.Cause
		if r.Verdict == verdict.Fails && s.cannotVerify(&drawn.Behaviours[0], signers) &&
			(lacksKey(cause) || cause == verdict.ValidationOff) {
			cause = verdict.UnsupportedAlgorithm // no anchor would help
		}
		if lacksKey(cause) && signers&^told != 0 {
			told |= signers
			remedies = appendNew(remedies, s.supply(&drawn.Behaviours[0], signers, s.World.Phases[phase].From, r))
		}
		if cause != verdict.NoCause && (cause != verdict.Offline || !drawn.Opaque && phase == last) {
			remedies = appendNew(remedies, cause.Remedy())
		}
	}
	r := records[last]
	if r.AtRisk() && r.Risk != verdict.UnsupportedAlgorithm {
		next := s.keys(s.World.Phases[last].NextSigners)
		place := anchorsThatCount(&drawn.Behaviours[0], r.Risk)
		remedies = appendNew(remedies, fmt.Sprintf("Put %s in %s before the switch.", next, place))
	}
	return appendNew(remedies, r.Risk.Remedy())
}

// cannotVerify reports whether some keys sign, but none of an algorithm that the software knows.
func (s Setting) cannotVerify(b *population.Behaviour, signers keyset.Keys) bool {
	for i, key := range s.Keys {
		if signers&(1<<i) != 0 && b.Profile.Algorithms.Has(key.Algorithm) {
			return false
		}
	}
	return signers != 0
}

// supply says where and when the signers would have prevented a failure in the phase that begins at from.
func (s Setting) supply(b *population.Behaviour, signers keyset.Keys, from int64, r verdict.Record) string {
	place := anchorsThatCount(b, r.Cause)
	for _, install := range slices.Backward(b.Installs) {
		// An install replaces the image, whatever was put there before.
		if place == image && from <= install.At && install.At <= r.FirstFailure {
			return fmt.Sprintf("Put %s in the image that is installed on %s.", s.keys(signers), s.date(install.At))
		}
	}
	return fmt.Sprintf("Put %s in %s before %s.", s.keys(signers), place, s.date(from))
}

// The two places in which a resolver has anchors.
const (
	image       = "its image"
	storedState = "its stored anchor state"
)

// anchorsThatCount says where a key must be for a resolver to go on trusting it. One that
// loses its state forgets even a key that it trusted, and one that keeps it may ignore its image.
func anchorsThatCount(b *population.Behaviour, cause verdict.Cause) string {
	if b.State == population.Lost || cause == verdict.StaleAnchor || cause == verdict.LateStart {
		return image
	}
	return storedState
}

// lacksKey reports whether a cause says why a resolver does not hold the signing key.
func lacksKey(cause verdict.Cause) bool {
	return slices.Contains([]verdict.Cause{
		verdict.LostState, verdict.MissedSightings, verdict.ShortOverlap, verdict.StaleAnchor, verdict.LateStart,
	}, cause)
}

// appendNew appends those of the texts that say something new.
func appendNew(list []string, texts ...string) []string {
	for _, text := range texts {
		if text != "" && !slices.Contains(list, text) {
			list = append(list, text)
		}
	}
	return list
}
