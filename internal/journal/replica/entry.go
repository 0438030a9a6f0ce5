package replica

import "encoding/binary"

type entryKind byte

const (
	commandEntry  entryKind = iota + 1 // for the state machine
	blobEntry                          // immutable bytes, kept under their hash
	markerEntry                        // ends its proposer's recovery
	changeEntry                        // a Change on its way to the leader, and in the log the Roster that it leaves
	declinedEntry                      // answers a Change that changes nothing
)

// entry is the content of a log entry. Its boot and serial lead the result back to the proposer.
type entry struct {
	kind         entryKind
	boot, serial uint64
	body         []byte
}

const entryHeader = 1 + 8 + 8

func (e entry) encode() []byte {
	data := append(make([]byte, 0, entryHeader+len(e.body)), byte(e.kind))
	data = binary.BigEndian.AppendUint64(data, e.boot)
	data = binary.BigEndian.AppendUint64(data, e.serial)
	return append(data, e.body...)
}

func decodeEntry(data []byte) (entry, bool) {
	if len(data) < entryHeader {
		return entry{}, false
	}
	return entry{
		kind:   entryKind(data[0]),
		boot:   binary.BigEndian.Uint64(data[1:]),
		serial: binary.BigEndian.Uint64(data[9:]),
		body:   data[entryHeader:],
	}, true
}
