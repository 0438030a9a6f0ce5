package capture

import (
	"bufio"
	"compress/bzip2"
	"errors"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/ulikunitz/xz"

	"halvard.example/rollcall/internal/base/parallel"
)

const bufferBytes = 256 << 10

// compressions holds a reader for each, by the bytes with which it begins.
var compressions = map[string]func(io.Reader) (io.Reader, error){
	"\x1f\x8b":         func(r io.Reader) (io.Reader, error) { return gzip.NewReader(r) },
	"\xfd7zXZ":         func(r io.Reader) (io.Reader, error) { return xz.NewReader(r) },
	"BZh":              func(r io.Reader) (io.Reader, error) { return bzip2.NewReader(r), nil },
	"\x04\x22\x4d\x18": func(r io.Reader) (io.Reader, error) { return lz4.NewReader(r), nil },
	"\x28\xb5\x2f\xfd": newZstdReader,
	"\x50\x2a\x4d\x18": newZstdReader, // pzstd begins with a frame to be skipped.
}

// newZstdReader starts no goroutine, so it needs no closing. It allows the window that the zstd program does.
func newZstdReader(r io.Reader) (io.Reader, error) {
	return zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(128<<20))
}

// A format reads a whole file, and returns nil at its proper end.
type format func(*decoder, *bufio.Reader) error

var formats = map[string]format{
	"\xa1\xb2\xc3\xd4": (*decoder).readPcap,
	"\xd4\xc3\xb2\xa1": (*decoder).readPcap,
	"\xa1\xb2\x3c\x4d": (*decoder).readPcap,
	"\x4d\x3c\xb2\xa1": (*decoder).readPcap,
	"\x0a\x0d\x0d\x0a": (*decoder).readPcapng,
	// The escape of a control frame, and the top of its length.
	"\x00\x00\x00\x00\x00\x00": (*decoder).readDnstap,
}

func formatOf(content *bufio.Reader) format { return byMagic(formats, content) }

func byMagic[T any](choices map[string]T, content *bufio.Reader) (none T) {
	for magic, choice := range choices {
		if start, _ := content.Peek(len(magic)); string(start) == magic {
			return choice
		}
	}
	return none
}

// decompressed returns a stream's content, which another goroutine unpacks until stop is called.
func decompressed(r io.Reader) (content *bufio.Reader, stop func()) {
	packed := bufio.NewReaderSize(r, bufferBytes)
	unpack := byMagic(compressions, packed)
	if unpack == nil {
		return packed, func() {}
	}
	out, in := io.Pipe()
	go func() {
		in.CloseWithError(parallel.Catch(func() error {
			plain, err := unpack(packed)
			for block := make([]byte, bufferBytes); err == nil; {
				var filled, n int
				for ; filled < len(block) && err == nil; filled += n {
					n, err = plain.Read(block[filled:])
				}
				if _, closed := in.Write(block[:filled]); closed != nil {
					return closed
				}
			}
			return err
		}))
	}()
	return bufio.NewReaderSize(out, bufferBytes), func() { _ = out.Close() }
}

// eachRecord calls next until the content ends. An end within a record is io.ErrUnexpectedEOF.
func eachRecord(content *bufio.Reader, next func() error) error {
	for {
		if _, err := content.Peek(1); err != nil {
			return unlessEnd(err)
		}
		if err := next(); err != nil {
			return unexpected(err)
		}
	}
}

func unlessEnd(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
