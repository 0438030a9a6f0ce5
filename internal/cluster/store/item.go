package store

import (
	"encoding/binary"
	"hash/crc32"
)

// An item is its length, its index, its data, and a CRC-32C of those three.
const (
	headerBytes   = 8
	checksumBytes = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendItem(buf []byte, index int, data []byte) []byte {
	start := len(buf)
	buf = binary.LittleEndian.AppendUint32(buf, uint32(len(data)))
	buf = binary.LittleEndian.AppendUint32(buf, uint32(index))
	buf = append(buf, data...)
	return binary.LittleEndian.AppendUint32(buf, crc32.Checksum(buf[start:], castagnoli))
}

// readItems adds the items before the first damaged one, and returns how many bytes they take.
func readItems(buf []byte, items map[int][]byte) (intact int) {
	for len(buf) >= headerBytes+checksumBytes {
		length := int64(binary.LittleEndian.Uint32(buf))
		if length > int64(len(buf)-headerBytes-checksumBytes) {
			break
		}
		end := headerBytes + int(length)
		if crc32.Checksum(buf[:end], castagnoli) != binary.LittleEndian.Uint32(buf[end:]) {
			break
		}
		items[int(binary.LittleEndian.Uint32(buf[4:]))] = buf[headerBytes:end:end]
		buf = buf[end+checksumBytes:]
		intact += end + checksumBytes
	}
	return intact
}
