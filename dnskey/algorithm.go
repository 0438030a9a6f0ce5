// Package dnskey describes public DNSSEC keys and reads them from files.
// It never accepts a private key.
package dnskey

import (
	"errors"
	"strconv"
	"strings"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// The sizes that RFC 3110 allows an RSA modulus, and the usual one.
const (
	minRSABits     = 512
	maxRSABits     = 4096
	defaultRSABits = 2048
)

// MLDSA44 is the number of ML-DSA-44. Other stands for an algorithm that has no number yet, and is the highest that a
// key may have.
const (
	MLDSA44 uint8 = 18
	Other   uint8 = 31
)

const otherName = "OTHER"

// algorithm is a signing algorithm. The lengths are in bytes, and zero for RSA, where they vary.
type algorithm struct {
	number               uint8
	name                 string
	bits                 int
	keyLen, signatureLen int
}

// The lengths are those of RFC 6605 section 4, RFC 8080 sections 3 and 4, and FIPS 204.
var algorithms = []algorithm{
	{number: dns.RSASHA1, name: "RSASHA1"},
	{number: dns.RSASHA1NSEC3SHA1, name: "RSASHA1-NSEC3-SHA1"},
	{number: dns.RSASHA256, name: "RSASHA256"},
	{number: dns.RSASHA512, name: "RSASHA512"},
	{number: dns.ECDSAP256SHA256, name: "ECDSAP256SHA256", bits: 256, keyLen: 64, signatureLen: 64},
	{number: dns.ECDSAP384SHA384, name: "ECDSAP384SHA384", bits: 384, keyLen: 96, signatureLen: 96},
	{number: dns.ED25519, name: "ED25519", bits: 256, keyLen: 32, signatureLen: 64},
	{number: dns.ED448, name: "ED448", bits: 456, keyLen: 57, signatureLen: 114},
	{number: MLDSA44, name: "ML-DSA-44", keyLen: 1312, signatureLen: 2420},
}

func (a algorithm) isRSA() bool { return a.number != 0 && a.keyLen == 0 }

var errUnsupported = errors.New("not supported")

func lookUp(number uint8) (algorithm, error) {
	for _, a := range algorithms {
		if a.number == number {
			return a, nil
		}
	}
	return algorithm{}, fault.BadInputf("algorithm %d is %w", number, errUnsupported).
		WithFix("use one of %s", strings.Join(AlgorithmNames(), ", "))
}

// AlgorithmNames lists the supported algorithms by their IANA mnemonics.
func AlgorithmNames() []string {
	names := make([]string, len(algorithms))
	for i, a := range algorithms {
		names[i] = a.name
	}
	return names
}

// AlgorithmName returns an algorithm's mnemonic, or its number if it is not supported.
func AlgorithmName(number uint8) string {
	if a, err := lookUp(number); err == nil {
		return a.name
	}
	if number == Other {
		return otherName
	}
	return strconv.Itoa(int(number))
}

var punctuation = strings.NewReplacer("-", "", "_", "", "/", "", " ", "")

// ParseAlgorithm reads a mnemonic such as RSASHA256 or RSA/SHA-256, or a number such as 8.
func ParseAlgorithm(text string) (uint8, error) {
	for _, a := range algorithms {
		if strings.EqualFold(punctuation.Replace(text), punctuation.Replace(a.name)) ||
			text == strconv.Itoa(int(a.number)) {
			return a.number, nil
		}
	}
	return 0, input.Unknown("algorithm", text, AlgorithmNames())
}

// ParseAnyAlgorithm is ParseAlgorithm, but also reads those whose keys need Sizes: OTHER, or a number up to that.
func ParseAnyAlgorithm(text string) (uint8, error) {
	if strings.EqualFold(text, otherName) {
		return Other, nil
	}
	number, err := strconv.ParseUint(text, 10, 8)
	if err == nil && number > uint64(dns.ED448) && number <= uint64(Other) {
		return uint8(number), nil
	}
	return ParseAlgorithm(text)
}
