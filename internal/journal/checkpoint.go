package journal

import (
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// The keys of the records in which a ledger is stored.
const (
	formatKey        = "format"
	runPrefix        = "run/"
	attachmentPrefix = "attachment/"
	resultPrefix     = "result/"
	requestPrefix    = "request/"
	answerPrefix     = "answer/"
	deletionPrefix   = "deletion/"
	revocationPrefix = "revocation/"
)

// Checkpoint puts every record that has changed since the last Checkpoint or Restore.
func (l *Ledger) Checkpoint(put func(key string, value []byte)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	put(formatKey, []byte(strconv.Itoa(l.format)))
	for _, key := range slices.Sorted(maps.Keys(l.dirty)) {
		put(key, l.record(key))
	}
	clear(l.dirty)
}

// record returns nil for what has been deleted.
func (l *Ledger) record(key string) []byte {
	if hash, ok := strings.CutPrefix(key, attachmentPrefix); ok {
		return l.attachments[hash]
	}
	if phaseKey, ok := strings.CutPrefix(key, resultPrefix); ok {
		if result, held := l.results[phaseKey]; held {
			return []byte(result)
		}
		return nil
	}
	if id, ok := strings.CutPrefix(key, requestPrefix); ok {
		return []byte(l.requests[id])
	}
	if revoked, ok := strings.CutPrefix(key, revocationPrefix); ok {
		return mustEncode(l.revocations[revoked])
	}
	if intent, ok := strings.CutPrefix(key, answerPrefix); ok {
		return mustEncode(l.answers[intent])
	}
	if strings.HasPrefix(key, deletionPrefix) {
		return mustEncode(l.deletions[slices.IndexFunc(l.deletions, func(d Deletion) bool { return d.key() == key })])
	}
	if b := l.runs[strings.TrimPrefix(key, runPrefix)]; b != nil {
		return pack(mustEncode(b))
	}
	return nil
}

// Restore replaces the ledger's state by that of the records.
func (l *Ledger) Restore(records iter.Seq2[string, []byte]) error {
	restored := NewLedger()
	for key, value := range records {
		if err := restored.restoreRecord(key, value); err != nil {
			return fmt.Errorf("restoring %s: %w", key, err)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.version, l.runs, l.attachments = restored.version, restored.runs, restored.attachments
	l.results, l.requests, l.dirty = restored.results, restored.requests, restored.dirty
	l.deletions, l.revocations, l.format = restored.deletions, restored.revocations, restored.format
	l.answers = restored.answers
	return nil
}

func (l *Ledger) restoreRecord(key string, value []byte) error {
	switch kind, name, _ := strings.Cut(key, "/"); {
	case key == formatKey:
		format, err := strconv.Atoi(string(value))
		if l.format = format; format > CommandFormat {
			return newerFormat("the journal", format, CommandFormat)
		}
		return err
	case kind+"/" == deletionPrefix:
		var deletion Deletion
		err := json.Unmarshal(value, &deletion)
		l.deletions, l.version = append(l.deletions, deletion), max(l.version, deletion.Version)
		return err
	case kind+"/" == revocationPrefix:
		var revocation Revocation
		err := json.Unmarshal(value, &revocation)
		l.revocations[name] = revocation
		return err
	case kind+"/" == answerPrefix:
		var a answer
		err := json.Unmarshal(value, &a)
		l.answers[name], l.version = a, max(l.version, a.Version)
		return err
	case kind+"/" == attachmentPrefix:
		l.attachments[name] = slices.Clone(value)
	case kind+"/" == resultPrefix:
		l.results[name] = string(value)
	case kind+"/" == requestPrefix:
		l.requests[name] = string(value)
	case kind+"/" == runPrefix:
		return l.restoreRun(name, value)
	}
	return nil
}

func (l *Ledger) restoreRun(name string, packed []byte) error {
	encoded, err := unpack(packed)
	if err != nil {
		return err
	}
	b := new(book)
	if err := json.Unmarshal(encoded, b); err != nil {
		return err
	}
	l.runs[name], l.version = b, max(l.version, b.Version)
	return nil
}

// mustEncode is for the ledger's own types, whose every value came out of JSON.
func mustEncode(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}
