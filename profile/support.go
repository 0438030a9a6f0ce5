package profile

import "slices"

// SupportedByAll reports whether every built-in profile can verify an algorithm.
func SupportedByAll(algorithm uint8) bool {
	return !slices.ContainsFunc(builtins, func(p *Profile) bool { return !p.Algorithms.Has(algorithm) })
}

// Excludes reports whether a custom profile's changes take an algorithm away,
// or make it matter in an anchor that does not sign.
func Excludes(changes map[string]string, algorithm uint8) bool {
	derived, err := Derive("", rfc5011(), changes)
	return err != nil || derived.NeedsEveryAlgorithm || !derived.Algorithms.Has(algorithm)
}
