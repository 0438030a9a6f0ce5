package keyset

import (
	"fmt"
	"slices"

	"halvard.example/rollcall/plan"
)

// PublishedZoneKeys returns the zone-signing keys in a set that leaves the signer at the given moment.
func (t *Timeline) PublishedZoneKeys(at int64) (keys []ZoneKey) {
	for i := range t.ZoneKeys {
		if t.ZoneKeys[i].Published.Contains(at) {
			keys = append(keys, t.ZoneKeys[i])
		}
	}
	return keys
}

// SigningZoneKeys returns the keys that sign zone data which leaves the signer at the given moment.
func (t *Timeline) SigningZoneKeys(at int64) (keys []ZoneKey) {
	for i := range t.ZoneKeys {
		if t.ZoneKeys[i].Signing.Contains(at) {
			keys = append(keys, t.ZoneKeys[i])
		}
	}
	return keys
}

// VerifiableZoneKeys returns the keys that both sign and are published at a moment. A valid plan always has one.
func (t *Timeline) VerifiableZoneKeys(at int64) []ZoneKey {
	return slices.DeleteFunc(t.SigningZoneKeys(at), func(key ZoneKey) bool { return !key.Published.Contains(at) })
}

func (k *ZoneKey) signsSetAt(at int64) bool { return k.SignsKeySet && k.Signing.Contains(at) }

// zoneSignerChanged reports whether any of some keys has begun or ceased to sign the key set since the last was made.
func (t *Timeline) zoneSignerChanged(keys []ZoneKey, at int64) bool {
	last := t.Sets[len(t.Sets)-1].From
	return slices.ContainsFunc(keys, func(key ZoneKey) bool { return key.signsSetAt(at) != key.signsSetAt(last) })
}

// zoneKeys returns the keys of every series that are published or sign at some moment of served.
func zoneKeys(zone plan.Zone, served Span) (keys []ZoneKey) {
	stopped := faults(zone, plan.SignerStopped)
	for s, series := range zone.ZSK {
		rolls := zone.RollsOf(series, served.To)
		for i, in := range rolls[:len(rolls)-1] {
			out := rolls[i+1]
			key := ZoneKey{
				Name:        fmt.Sprintf("ZSK %d.%d", s+1, i+1),
				Key:         series.Shape(),
				Published:   Span{From: resumed(stopped, in.From), To: resumed(stopped, out.Until)},
				Signing:     Span{From: resumed(stopped, in.At), To: resumed(stopped, out.At)},
				SignsKeySet: series.SignsKeySet,
			}
			if min(key.Published.From, key.Signing.From) < served.To &&
				max(key.Published.To, key.Signing.To) > served.From {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// ZoneSigned returns the time in which the zone's data carries a signature by one of a set's zone-signing keys,
// for a program that verifies only some algorithms: each is rolled by itself (RFC 7583 section 5), and one
// good path is enough (RFC 6840 section 5.11). If it can use none of the keys, no roll concerns it.
func (t *Timeline) ZoneSigned(set *KeySet, verifies func(algorithm uint8) bool) Span {
	signed := Span{From: Never, To: Always}
	for i := range t.ZoneKeys {
		if key := &t.ZoneKeys[i]; key.Published.Contains(set.From) && verifies(key.Algorithm) {
			signed = Span{From: min(signed.From, key.Signing.From), To: max(signed.To, key.Signing.To)}
		}
	}
	if signed.From == Never {
		return Span{From: Always, To: Never}
	}
	if !slices.ContainsFunc(t.ZoneKeys,
		func(key ZoneKey) bool { return key.Signing.Contains(signed.From-1) && verifies(key.Algorithm) }) {
		signed.From = Always // It could use no earlier data, so it has cached none.
	}
	return signed
}
