package story

import (
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// An advice is one thing to do about a cause.
type advice struct {
	cause verdict.Cause
	text  string
}

// remedies lists what would prevent each kind of trouble: first a leading risk, then the causes of
// failure from the longest to the shortest, then what is unknown. For each, the most concrete comes first.
// An opaque resolver's records have the details of its first candidate, and so do its remedies.
func (s Setting) remedies(
	drawn *population.Resolver, records []verdict.Record, spells []spell, lessons []advice,
) []string {
	remedies := []string{}
	last := len(records) - 1
	if phase, ok := leadingRisk(records); ok {
		risk := records[phase].Risk
		if risk != verdict.UnsupportedAlgorithm {
			next := s.keys(s.World.Phases[phase].NextSigners)
			place := anchorsThatCount(&drawn.Behaviours[0], risk)
			remedies = append(remedies, fmt.Sprintf("Put %s in %s before the switch.", next, place))
		}
		remedies = append(remedies, risk.Remedy())
	}
	supplies, advices := s.advise(drawn, spells)
	advices = append(advices, lessons...)
	for _, longest := range longestFirst(spells) {
		if longest.cause.LacksKey() {
			remedies = appendNew(remedies, supplies...)
		}
		for _, a := range advices {
			if a.cause == longest.cause {
				remedies = appendNew(remedies, a.text)
			}
		}
	}
	for phase, r := range records {
		if r.Cause == verdict.Opaque && s.awaitsObservation(drawn, phase) {
			remedies = appendNew(remedies, "Ask its owner when it got the key, and give that date in installs.")
		} else if r.Verdict == verdict.Unknown && (r.Cause != verdict.Offline || !drawn.Opaque && phase == last) {
			remedies = appendNew(remedies, r.Cause.Remedy())
		}
	}
	return remedies
}

// awaitsObservation reports whether nothing but a later observation can have put a resolver in doubt in a phase.
func (s Setting) awaitsObservation(drawn *population.Resolver, phase int) bool {
	if drawn.Opaque {
		return false
	}
	b := &drawn.Behaviours[0]
	return b.Updates != population.Automatic && len(b.Upstreams) == 0 && b.ObservedAt > s.World.Phases[phase].From
}

// advise says where and when each key that was lacking should have been supplied, and what else to do about each spell.
func (s Setting) advise(drawn *population.Resolver, spells []spell) (supplies []string, advices []advice) {
	var told keyset.Keys
	for _, failing := range spells {
		b, cause := &drawn.Behaviours[0], failing.cause
		set := s.Sets[s.SetAt(failing.from)]
		signers := set.Signers &^ set.Revoked
		if s.cannotVerify(b, signers) && (cause.LacksKey() || cause == verdict.ValidationOff) {
			advices = append(advices, advice{cause, verdict.UnsupportedAlgorithm.Remedy()}) // No anchor would help.
			continue
		}
		if cause.LacksKey() && signers&^told != 0 {
			told |= signers
			supplies = append(supplies, s.supply(b, signers, failing))
		}
		advices = append(advices, advice{cause, cause.Remedy()})
	}
	return supplies, advices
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

// supply says where and when the signers would have prevented a spell of failure.
func (s Setting) supply(b *population.Behaviour, signers keyset.Keys, failing spell) string {
	place, from := anchorsThatCount(b, failing.cause), s.World.Phases[failing.phase].From
	for _, install := range slices.Backward(b.Installs) {
		// An install replaces the image, whatever was put there before.
		if place == image && from <= install.At && install.At <= failing.from {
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

// appendNew appends those of the texts that say something new.
func appendNew(list []string, texts ...string) []string {
	for _, text := range texts {
		if text != "" && !slices.Contains(list, text) {
			list = append(list, text)
		}
	}
	return list
}
