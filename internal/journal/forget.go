package journal

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
)

// Every replica must forget the same things, so these are part of CommandFormat.
const (
	// rememberedVersions is how long an answer is kept at least. A rehearsal takes about a dozen.
	rememberedVersions = 1 << 16
	// forgetEvery is the number of versions whose answers are dropped together.
	forgetEvery = 1 << 12
)

// ErrForgotten answers a request that is too old to be told from one that was answered.
// It is no refusal, since an earlier copy may have been saved.
var ErrForgotten = fault.Unavailablef("the journal no longer knows whether a request this old was saved").
	WithCode("forgotten").
	WithFix("read the run, and if need be ask again with a new request id, such as since-VERSION-RANDOM")

const otherModel fault.Code = "other-model"

// CannotTell reports whether the ledger has answered that a write may have been saved. Asking again will not help.
func CannotTell(err error) bool {
	code := fault.CodeOf(err)
	return code == ErrForgotten.Code || code == otherModel
}

// forgotten is what a ledger keeps of the answers that it has dropped: enough to never act on such a request again.
//
// A request that says when it began is simply too old. One that does not has only its id, so
// those ids leave a fingerprint of 80 bits in the records: 16 choose a record, which holds the rest.
type forgotten struct {
	// before is the version below which answers have been dropped.
	before uint64
	// ids is the filter in which format 3 kept them, which may turn a new id away. It is nil until it is needed.
	// A checkpoint may hold it, so it is replaced and never changed.
	ids []byte
}

// NewRequestID returns a random id that says which version its sender had seen, and so leaves no trace once it is old.
func NewRequestID(since uint64) string { return fmt.Sprint("since-", since, "-", rand.Text()) }

// dateOf returns the version in an id that NewRequestID might have made.
func dateOf(requestID string) (since uint64, dated bool) {
	rest, marked := strings.CutPrefix(requestID, "since-")
	digits, _, _ := strings.Cut(rest, "-")
	since, err := strconv.ParseUint(digits, 10, 64)
	return since, marked && err == nil
}

// mayHaveForgotten reports whether a command that has no receipt may be a copy of one that was answered.
func (l *Ledger) mayHaveForgotten(c Command) bool {
	f := l.forgotten
	if c.Attempt.Intent != "" && c.Attempt.Since < f.before {
		return true
	}
	if since, dated := dateOf(c.RequestID); dated {
		return since < f.before
	}
	if c.RequestID == "" || f.before == 0 {
		return false
	}
	key, rest := fingerprint(c.RequestID)
	for held := range slices.Chunk(l.records.Get(key), len(rest)) {
		if bytes.Equal(held, rest) {
			return true
		}
	}
	return f.filterHolds(c.RequestID)
}

// fingerprint returns the key of the record for a forgotten id, and what stands for the id in it.
func fingerprint(requestID string) (key string, rest []byte) {
	sum := sha256.Sum256([]byte(requestID))
	return fmt.Sprintf("%s%x", forgottenIDPrefix, sum[:2]), sum[2:10]
}

// forget drops the answers and receipts that have grown old.
func (l *Ledger) forget() {
	if l.version < l.forgotten.before+rememberedVersions+forgetEvery {
		return
	}
	before := l.version - rememberedVersions
	l.forgotten.before = before
	for intent, a := range l.answers {
		if a.Version < before {
			delete(l.answers, intent)
			l.dirty[answerPrefix+intent] = true
		}
	}
	var undated []string
	for id, r := range l.receipts {
		since, dated := dateOf(id)
		if r.Version >= before || dated && since >= before {
			continue
		}
		delete(l.receipts, id)
		l.dirty[receiptPrefix+id] = true
		if !dated {
			undated = append(undated, id)
		}
	}
	if l.format < formatIDFingerprints && len(undated) > 0 {
		l.forgotten.add(undated)
		l.dirty[forgottenIDsKey] = true
		return
	}
	for _, id := range slices.Sorted(slices.Values(undated)) {
		key, rest := fingerprint(id)
		l.records.Put(key, slices.Concat(l.records.Get(key), rest))
	}
}
