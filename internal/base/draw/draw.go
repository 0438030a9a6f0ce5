// Package draw provides addressed randomness: each draw is a pure function of the
// seed, a resolver's id, a purpose and a counter. It uses integers only, so every
// processor draws the same bits.
package draw

import (
	"math/bits"

	"github.com/zeebo/xxh3"
)

// Key addresses a family of draws.
type Key uint64

// Purpose tells one use of a resolver's randomness from another.
type Purpose uint64

// NewKey returns the key of one resolver under one seed.
func NewKey(seed uint64, id []byte) Key { return Key(xxh3.HashSeed(id, seed)) }

// NewPurpose names a purpose. Call it once, outside any hot loop.
func NewPurpose(name string) Purpose { return Purpose(xxh3.HashString(name)) }

// For narrows the key to one purpose.
func (k Key) For(p Purpose) Key { return Key(mix(uint64(k) ^ uint64(p))) }

// At returns the n-th draw, uniform over all 64-bit values.
func (k Key) At(n int64) uint64 { return mix(uint64(k) + uint64(n)*0x9e3779b97f4a7c15) }

// Below returns the n-th draw, uniform from zero up to, not including, limit.
func (k Key) Below(n, limit int64) int64 {
	high, _ := bits.Mul64(k.At(n), uint64(limit))
	return int64(high)
}

// Billion is the whole of a share given in parts per billion.
const Billion = 1_000_000_000

// Chance reports whether the n-th draw falls within a share given in parts per billion.
func (k Key) Chance(n, ppb int64) bool { return k.Below(n, Billion) < ppb }

// mix is the SplitMix64 finaliser.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
