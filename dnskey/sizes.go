package dnskey

import (
	"fmt"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
)

// Sizes gives the bytes of a public key and of a signature, which is all that a rehearsal needs of an algorithm.
type Sizes struct{ Key, Signature int }

// MaxSize bounds both. A denial has three signatures, and must fit a DNS message.
const MaxSize = 20_000

// NewSized returns a key of any algorithm, by its sizes. If the algorithm is a known one, they must be its own.
func NewSized(number uint8, sizes Sizes) (Key, error) {
	if min(sizes.Key, sizes.Signature) < 1 || max(sizes.Key, sizes.Signature) > MaxSize {
		return Key{}, fault.BadInputf("a key cannot have %d bytes and signatures of %d", sizes.Key, sizes.Signature).
			WithFix("give both in bytes, from 1 to %d", MaxSize)
	}
	if !IsKnown(number) {
		return Key{Algorithm: number, Sizes: sizes}, nil
	}
	key, err := New(number, 0)
	if own := (Sizes{key.publicKeyLen(), key.SignatureLen()}); own != sizes {
		return Key{}, fault.BadInputf("%s keys have %d bytes and signatures of %d",
			AlgorithmName(number), own.Key, own.Signature).WithFix("leave out either the sizes or the algorithm")
	}
	return key, err
}

// IsKnown reports whether an algorithm's keys need no Sizes.
func IsKnown(number uint8) bool {
	_, err := lookUp(number)
	return err == nil
}

// Kind names the key's algorithm, and its size where that varies.
func (k Key) Kind() string {
	name := AlgorithmName(k.Algorithm)
	switch {
	case k.IsRSA():
		return name + ", " + display.Plural(k.Bits, "bit")
	case !IsKnown(k.Algorithm):
		return fmt.Sprintf("algorithm %s, %s with signatures of %s",
			name, display.Plural(k.Sizes.Key, "byte"), display.Count(k.Sizes.Signature))
	}
	return name
}
