package rfc5011

import "halvard.example/rollcall/keyset"

// record is what a store keeps of one key, besides its state.
type record struct {
	// since is when it entered state AddPend, Missing or Revoked, or Valid if the program goes by that.
	since int32
	// vouchers holds the anchors that verified the set in which a pending key was first seen.
	vouchers keyset.Keys
	// ttl is that with which it was stored, if the program probes by it. It is zero for a configured key.
	ttl int32
}

// fewKeys is more than nearly any plan has.
const fewKeys = 4

// records has one for each key. Stores are copied and compared all the time, so only the first
// few are in place. The rest are shared between copies, and replaced instead of changed.
type records struct {
	rest  *[keyset.MaxKeys - fewKeys]record
	first [fewKeys]record
}

func (rs *records) get(key int) record {
	switch {
	case key < fewKeys:
		return rs.first[key]
	case rs.rest == nil:
		return record{}
	}
	return rs.rest[key-fewKeys]
}

func (rs *records) set(key int, r record) {
	switch {
	case key < fewKeys:
		rs.first[key] = r
	case r != rs.get(key):
		rest := new([keyset.MaxKeys - fewKeys]record)
		if rs.rest != nil {
			*rest = *rs.rest
		}
		rest[key-fewKeys], rs.rest = r, rest
	}
}
