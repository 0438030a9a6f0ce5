package wire

import (
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/klauspost/compress/s2"
)

// One connection carries only a few hundred megabytes a second, whatever the cores. Its answers are compressed side
// by side.
const (
	compression, compressedBlockBytes = "s2", 256 << 10
	// compressors keep up with one connection.
	compressors = 3
	// lengthHeader gives the length of a compressed answer as it was before.
	lengthHeader = "Rollcall-Length"
)

// WriteLarge answers with so many bytes, which write gives piece by piece. If they are repetitive, a Client gets them
// compressed.
func WriteLarge(w http.ResponseWriter, r *http.Request, bytes int, repetitive bool, write func(io.Writer) error) error {
	w.Header().Set("Content-Type", "application/octet-stream")
	if !repetitive || r.Header.Get("Accept-Encoding") != compression {
		w.Header().Set("Content-Length", strconv.Itoa(bytes))
		return write(w)
	}
	w.Header().Set("Content-Encoding", compression)
	w.Header().Set(lengthHeader, strconv.Itoa(bytes))
	packer := s2.NewWriter(w, s2.WriterConcurrency(compressors), s2.WriterBlockSize(compressedBlockBytes))
	return errors.Join(write(packer), packer.Close())
}

// decoded returns what the body of a response holds, and the length of that if it is told.
func decoded(response *http.Response, body io.ReadCloser) (_ io.ReadCloser, length int64) {
	if response.Header.Get("Content-Encoding") != compression {
		return body, response.ContentLength
	}
	length, _ = strconv.ParseInt(response.Header.Get(lengthHeader), 10, 64) // It only saves a copy.
	return struct {
		io.Reader
		io.Closer
	}{s2.NewReader(body, s2.ReaderMaxBlockSize(compressedBlockBytes)), body}, length
}
