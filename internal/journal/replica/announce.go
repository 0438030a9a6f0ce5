package replica

import (
	"encoding/gob"
	"io"
	"strings"
)

// Announced returns the host:port at which the sender of a post to Path says that it listens, if it says so.
func Announced(body io.Reader) string {
	var b struct{ Address string } // The rest of the batch is skipped.
	if gob.NewDecoder(io.LimitReader(body, maxBatch)).Decode(&b) != nil {
		return ""
	}
	return strings.TrimPrefix(b.Address, "https://")
}
