package conform

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/keyset"
)

// compareKeys holds the key-signing keys against those of a planned set.
func (r *Reference) compareKeys(result *Result, seen *examined, planned keyset.KeySet) {
	keys := r.nameByShape(result, seen.keys, planned)
	result.Tags = map[string]uint16{}
	names := func(wanted func(key) bool) []string {
		list := []string{}
		for _, k := range keys {
			if k.name == "" {
				k.name = fmt.Sprintf("key %d", k.tag)
			} else {
				result.Tags[k.name] = k.tag
			}
			if wanted(k) {
				list = append(list, k.name)
			}
		}
		slices.Sort(list)
		return list
	}
	result.Published = names(func(k key) bool { return !k.revoked })
	result.Revoked = names(func(k key) bool { return k.revoked })
	result.Signers = names(func(k key) bool { return k.signs })
	check := func(kind, verb string, got []string, keys keyset.Keys) {
		if want := r.timeline.Names(keys); !slices.Equal(got, want) {
			result.Departf(kind, "it %s %s, where the plan has %s", verb, listed(got), listed(want))
		}
	}
	check("keys", "publishes", result.Published, planned.Published)
	check("keys", "revokes", result.Revoked, planned.Revoked)
	check("signers", "is signed by", result.Signers, planned.Signers)
}

// compareZoneKeys goes by shapes, which is all that a plan says of them.
func (r *Reference) compareZoneKeys(result *Result, seen *examined, planned keyset.KeySet) {
	var want []string
	for _, k := range r.timeline.PublishedZoneKeys(planned.From) {
		want = append(want, shapeOf(k.Key))
	}
	slices.Sort(want)
	if !slices.Equal(seen.zoneKeys, want) {
		result.Departf("keys", "for signing the zone it has %s, where the plan has %s",
			listed(seen.zoneKeys), listed(want))
	}
}

func listed(names []string) string {
	if len(names) == 0 {
		return "no key"
	}
	return strings.Join(names, " and ")
}

// unidentified returns the plan's keys of which only the shape is known.
func (r *Reference) unidentified() []keyset.Key {
	given := slices.Collect(maps.Values(r.names.Tags))
	return slices.DeleteFunc(slices.Clone(r.timeline.Keys), func(k keyset.Key) bool {
		tag, err := strconv.ParseUint(strings.TrimPrefix(k.Name, "K"), 10, 16)
		byTag, _ := r.names.OfTag(uint16(tag)) // Two keys with one tag are both real.
		return k.Real() || slices.Contains(given, k.Name) || err == nil && byTag == k.Name
	})
}

// nameByShape gives the keys without a name those of the unidentified ones, in the way that fits a set best.
func (r *Reference) nameByShape(result *Result, keys []key, planned keyset.KeySet) []key {
	keys = slices.Clone(keys)
	all := r.unidentified()
	free, unsure := slices.Clone(all), false
	for _, fits := range []func(k key, bit keyset.Keys) bool{
		func(k key, bit keyset.Keys) bool {
			return k.revoked == (planned.Revoked&bit != 0) && k.revoked != (planned.Published&bit != 0) &&
				k.signs == (planned.Signers&bit != 0)
		},
		func(_ key, bit keyset.Keys) bool { return (planned.Published|planned.Revoked)&bit != 0 },
		func(key, keyset.Keys) bool { return true },
	} {
		for i, k := range keys {
			match := slices.IndexFunc(free, func(f keyset.Key) bool {
				return k.name == "" && shapeOf(f.Key) == k.shape && fits(k, r.timeline.Named(f.Name))
			})
			if match >= 0 {
				keys[i].name = free[match].Name
				free = slices.Delete(free, match, match+1)
				unsure = unsure || slices.ContainsFunc(all, func(other keyset.Key) bool {
					return other.Name != keys[i].name && shapeOf(other.Key) == k.shape
				})
			}
		}
	}
	if unsure {
		result.Doubts = append(result.Doubts, "The plan gives only the shape of its keys, so one could stand in for "+
			"another unseen. Put the real keys into the plan, or use --key TAG=NAME.")
	}
	return keys
}
