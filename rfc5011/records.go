package rfc5011

import (
	"unique"

	"halvard.example/rollcall/keyset"
)

// record is what a store keeps of one key, besides its state and its time.
type record struct {
	// vouchers holds the anchors that verified the set in which a pending key was first seen.
	vouchers keyset.Keys
	// ttl is that with which it was stored, if the program probes by it. It is zero for a configured key.
	ttl int32
}

// fewKeys is more than nearly any plan has.
const fewKeys = 4

// records has one for each key. Stores are copied and compared all the time, so only the first
// few are in place. The rest are shared between all stores that have the same.
type records struct {
	rest  unique.Handle[laterRecords]
	first [fewKeys]record
}

type laterRecords [keyset.MaxKeys - fewKeys]record

func (rs *records) later() laterRecords {
	if rs.rest == (unique.Handle[laterRecords]{}) {
		return laterRecords{}
	}
	return rs.rest.Value()
}

func (rs *records) get(key int) record {
	if key < fewKeys {
		return rs.first[key]
	}
	return rs.later()[key-fewKeys]
}

func (rs *records) set(key int, r record) {
	switch {
	case key < fewKeys:
		rs.first[key] = r
	case r != rs.get(key):
		rest := rs.later()
		rest[key-fewKeys] = r
		rs.rest = unique.Make(rest)
	}
}

// stamps holds when each key entered state AddPend, Missing or Revoked, or Valid if the program goes by that.
// Those that are not in place are shared between copies, and replaced instead of changed.
type stamps struct {
	rest  *[keyset.MaxKeys - fewKeys]int32
	first [fewKeys]int32
}

func (ss *stamps) get(key int) int64 {
	switch {
	case key < fewKeys:
		return int64(ss.first[key])
	case ss.rest == nil:
		return 0
	}
	return int64(ss.rest[key-fewKeys])
}

func (ss *stamps) set(key int, since int32) {
	switch {
	case key < fewKeys:
		ss.first[key] = since
	case int64(since) != ss.get(key):
		rest := new([keyset.MaxKeys - fewKeys]int32)
		if ss.rest != nil {
			*rest = *ss.rest
		}
		rest[key-fewKeys], ss.rest = since, rest
	}
}
