package zone

import (
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/miekg/dns"
	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/keyset"
)

// Keyring is a folder of throwaway keys. Making an RSA key takes longer than a
// whole scenario, and a device under test must find the same anchor tomorrow.
type Keyring string

// UserKeyring returns the keyring in the user's cache folder.
func UserKeyring() (Keyring, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", fault.BadInputf("there is no folder for throwaway keys: %w", err).WithFix("name one with --keys")
	}
	return Keyring(filepath.Join(cache, "rollcall", "lab-keys")), nil
}

// Prepare makes those of a timeline's keys that the ring lacks.
func (ring Keyring) Prepare(timeline *keyset.Timeline) error {
	_, err := ring.keysFor(timeline)
	return err
}

type key struct {
	record dns.DNSKEY
	signer crypto.Signer
}

// as returns the key's record with the flags of one role, on which its tag depends.
func (k key) as(flags uint16) *dns.DNSKEY {
	record := k.record
	record.Flags = flags
	return &record
}

// otherKey names the anchor that matches no key of the plan. It sorts last, and no plan can use it.
const otherKey = "~ other"

// keys stands in for a plan's keys, by their names. It is a keyset.Keyring.
type keys map[string]key

func (k keys) PublicKey(name string, _ dnskey.Key) (string, error) {
	return k[name].record.PublicKey, nil
}

func (k keys) Sign(name string, _ dnskey.Key, sig *dns.RRSIG, rrset []dns.RR) error {
	return sig.Sign(k[name].signer, rrset)
}

func (ring Keyring) keysFor(timeline *keyset.Timeline) (keys, error) {
	planned := map[string]dnskey.Key{otherKey: {Algorithm: dns.ECDSAP256SHA256, Bits: 256}}
	for _, k := range timeline.Keys {
		planned[k.Name] = k.Key
	}
	for _, k := range timeline.ZoneKeys {
		planned[k.Name] = k.Key
	}
	// Resolvers treat colliding tags specially, and the signing library refuses tag zero.
	all, taken := keys{}, map[uint16]bool{0: true}
	for _, name := range slices.Sorted(maps.Keys(planned)) {
		k, err := ring.keyWithFreeTags(name, planned[name], taken)
		if err != nil {
			return nil, err
		}
		all[name] = k
	}
	return all, nil
}

func (ring Keyring) keyWithFreeTags(name string, like dnskey.Key, taken map[uint16]bool) (key, error) {
	if like.Algorithm >= dns.ED448 || like.Algorithm < dns.ECDSAP256SHA256 && like.Bits < 1024 {
		return key{}, fault.BadInputf("the lab cannot make a key like %s (%s)", name, like.Kind()).
			WithFix("use RSA of at least 1024 bits, ECDSA or ED25519")
	}
	for attempt := 0; ; attempt++ {
		file := fmt.Sprintf("%x-%d-%d-%d.json", xxh3.HashString(name), like.Algorithm, like.Bits, attempt)
		k, err := loadOrCreate(filepath.Join(string(ring), file), like.Algorithm, like.Bits)
		if err != nil {
			return key{}, fmt.Errorf("throwaway key for %s: %w", name, err)
		}
		zsk := k.as(dnskey.ZSK).KeyTag()
		ksk := k.as(dnskey.KSK).KeyTag()
		revoked := k.as(dnskey.Revoked).KeyTag()
		if !taken[zsk] && !taken[ksk] && !taken[revoked] {
			taken[zsk] = true
			taken[ksk] = true
			taken[revoked] = true
			return k, nil
		}
	}
}

// storedKey holds both halves in BIND's text formats.
type storedKey struct {
	Public  string `json:"public"`
	Private string `json:"private"`
}

func loadOrCreate(path string, algorithm uint8, bits int) (key, error) {
	k, err := load(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return k, err
	}
	if err := create(path, algorithm, bits); err != nil && !errors.Is(err, fs.ErrExist) {
		return key{}, err
	}
	return load(path)
}

func load(path string) (key, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return key{}, err
	}
	var stored storedKey
	if err := json.Unmarshal(data, &stored); err != nil {
		return key{}, fmt.Errorf("%s: %w", path, err)
	}
	rr, _ := dns.NewRR(stored.Public)
	record, ok := rr.(*dns.DNSKEY)
	if !ok {
		return key{}, fmt.Errorf("%s holds no public key", path)
	}
	private, err := record.ReadPrivateKey(strings.NewReader(stored.Private), path)
	if err != nil {
		return key{}, err
	}
	if rsaKey, ok := private.(interface{ Precompute() }); ok {
		rsaKey.Precompute()
	}
	return key{*record, private.(crypto.Signer)}, nil
}

// create links a finished file into place, so that of several processes
// which make the same key at once, all go on to use the first one's.
func create(path string, algorithm uint8, bits int) error {
	record := dns.DNSKEY{Hdr: header(".", dns.TypeDNSKEY, 0), Flags: dns.ZONE, Protocol: 3, Algorithm: algorithm}
	private, err := record.Generate(bits)
	if err != nil {
		return err
	}
	return atomicfile.Create(path, func(draft *os.File) error {
		return json.NewEncoder(draft).Encode(storedKey{record.String(), record.PrivateKeyString(private)})
	})
}
