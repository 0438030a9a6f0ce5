package disk

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/bbolt"
)

// Pieces.
//
// bbolt puts a value on consecutive pages, and grows the file if its free ones are too scattered for that. But they all
// count as room. So where the volume cannot spare a value's pages, it is cut into pieces that fit any page. Its bucket
// then has those under their numbers, in place of largeKey.

const (
	// A value of up to onePage bytes fits one page as it is, with its headers.
	onePage      = pageSize - 64
	pieceKeySize = 4
	// Four pieces fill a page, and bbolt splits no leaf of so few.
	pieceSize = (pageSize-pageHeaderSize)/4 - elementSize - pieceKeySize - 1
)

func putPieces(own *bbolt.Bucket, stored []byte) error {
	own.FillPercent = 1
	var number uint32
	for piece := range slices.Chunk(stored, pieceSize) {
		if err := own.Put(binary.BigEndian.AppendUint32(nil, number), piece); err != nil {
			return err
		}
		number++
	}
	return nil
}

func joinPieces(own *bbolt.Bucket) (stored []byte) {
	cursor := own.Cursor()
	for key, piece := cursor.First(); len(key) == pieceKeySize; key, piece = cursor.Next() {
		stored = append(stored, piece...)
	}
	return stored
}

// needsPieces reports whether a batch must make do with the file's free pages.
func (f *File) needsPieces(batch []Record) bool {
	var size int64
	for _, r := range batch {
		if len(r.Value) > onePage {
			size += int64(len(r.Value))
		}
	}
	return size > 0 && size > f.roomToGrow()
}
