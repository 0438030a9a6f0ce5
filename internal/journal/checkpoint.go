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
	versionKey       = "version"
	forgottenKey     = "forgotten"
	forgottenIDsKey  = "forgotten-ids"
	runPrefix        = "run/"
	attachmentPrefix = "attachment/"
	resultPrefix     = "result/"
	requestPrefix    = "request/" // a receipt of format 1 or 2
	receiptPrefix    = "receipt/"
	answerPrefix     = "answer/"
	deletionPrefix   = "deletion/"
	revocationPrefix = "revocation/"
)

// Checkpoint puts every record that has changed since the last Checkpoint or Restore.
func (l *Ledger) Checkpoint(put func(key string, value []byte)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	put(formatKey, []byte(strconv.Itoa(l.format)))
	if l.format > 2 {
		put(versionKey, mustEncode(l.version))
		put(forgottenKey, mustEncode(l.forgotten.before))
	}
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
		if l.format > 2 {
			return nil
		}
		return []byte(l.receipts[id].Run)
	}
	if id, ok := strings.CutPrefix(key, receiptPrefix); ok {
		return encodeIfHeld(l.receipts, id)
	}
	if key == forgottenIDsKey {
		return pack(l.forgotten.ids)
	}
	if revoked, ok := strings.CutPrefix(key, revocationPrefix); ok {
		return mustEncode(l.revocations[revoked])
	}
	if intent, ok := strings.CutPrefix(key, answerPrefix); ok {
		return encodeIfHeld(l.answers, intent)
	}
	if strings.HasPrefix(key, deletionPrefix) {
		return mustEncode(l.deletions[slices.IndexFunc(l.deletions, func(d Deletion) bool { return d.key() == key })])
	}
	if b := l.runs[strings.TrimPrefix(key, runPrefix)]; b != nil {
		return pack(mustEncode(b))
	}
	return nil
}

func encodeIfHeld[V any](records map[string]V, key string) []byte {
	if value, held := records[key]; held {
		return mustEncode(value)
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
	l.contents = restored.contents
	return nil
}

func (l *Ledger) restoreRecord(key string, value []byte) error {
	switch kind, name, _ := strings.Cut(key, "/"); {
	case key == formatKey:
		format, err := strconv.Atoi(string(value))
		l.format = format
		if format > CommandFormat {
			return newerFormat("the journal", format, CommandFormat)
		}
		return err
	case key == versionKey:
		return json.Unmarshal(value, &l.version)
	case key == forgottenKey:
		return json.Unmarshal(value, &l.forgotten.before)
	case key == forgottenIDsKey:
		ids, err := unpack(value)
		l.forgotten.ids = ids
		return err
	case kind+"/" == receiptPrefix:
		var r receipt
		err := json.Unmarshal(value, &r)
		l.receipts[name] = r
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
		l.receipts[name] = receipt{Run: string(value)}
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
	b := new(runRecord)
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
