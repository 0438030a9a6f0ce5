package journal

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// The keys of the records in which a ledger is stored.
const (
	formatKey         = "format"
	versionKey        = "version"
	restoredKey       = "restored"
	forgottenKey      = "forgotten"
	forgottenIDsKey   = "forgotten-ids"
	forgottenIDPrefix = "forgotten-id/" // fingerprints of request ids
	runPrefix         = "run/"
	attachmentPrefix  = "attachment/" // a packed report or small shares, by hash; runs share them
	resultPrefix      = "result/"     // a fingerprint of the first report sealed under a key, in any run
	requestPrefix     = "request/"    // a receipt of format 1 or 2
	receiptPrefix     = "receipt/"
	answerPrefix      = "answer/"
	deletionPrefix    = "deletion/"
	revocationPrefix  = "revocation/"
)

// Checkpoint puts all that has changed into the records, and lets go of the runs that were in use.
func (l *Ledger) Checkpoint() {
	l.putChanges()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dirty, l.active = map[string]bool{}, map[string]*runRecord{}
}

// putChanges lets readers go on, who find a run that is in use without the records.
func (l *Ledger) putChanges() {
	l.mu.RLock()
	defer l.mu.RUnlock()
	l.records.Put(formatKey, []byte(strconv.Itoa(l.format)))
	if l.format >= formatDatedReceipts {
		l.records.Put(versionKey, mustEncode(l.version))
		l.records.Put(forgottenKey, mustEncode(l.forgotten.before))
	}
	if l.isRestored {
		l.records.Put(restoredKey, mustEncode(true))
	}
	for key := range l.dirty {
		l.records.Put(key, l.record(key))
	}
}

// record returns nil for what has been deleted.
func (l *Ledger) record(key string) []byte {
	if id, ok := strings.CutPrefix(key, requestPrefix); ok {
		if l.format >= formatDatedReceipts {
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
	if b := l.active[strings.TrimPrefix(key, runPrefix)]; b != nil {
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

// Restore replaces the ledger's state by that of the records, which it goes on using.
func (l *Ledger) Restore(records *disk.Section) error {
	restored := NewLedger()
	restored.records = records
	var runs []string
	for _, key := range records.Keys("") {
		switch kind, name, _ := strings.Cut(key, "/"); kind + "/" {
		case attachmentPrefix, resultPrefix, forgottenIDPrefix:
		case runPrefix:
			runs = append(runs, name)
		default:
			value := records.Get(key)
			if err := cmp.Or(records.Err(), restored.restoreRecord(key, value)); err != nil {
				return fmt.Errorf("restoring %s: %w", key, err)
			}
		}
	}
	if err := restored.summarise(runs); err != nil {
		return err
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
			return newerLog("the journal", format)
		}
		return err
	case key == versionKey:
		return json.Unmarshal(value, &l.version)
	case key == restoredKey:
		l.isRestored = true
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
	case kind+"/" == requestPrefix:
		l.receipts[name] = receipt{Run: string(value)}
	}
	return nil
}

// NewerLog is the code of the error for a command or a checkpoint that a later release has written.
const NewerLog fault.Code = "newer-log"

func newerLog(what string, format int) error {
	return fault.From(newerFormat(what, format, CommandFormat)).WithCode(NewerLog)
}

// summarise reads each run once.
func (l *Ledger) summarise(names []string) error {
	summaries := make([]*Summary, len(names))
	parallel.For(len(names), func(i int) {
		if b := l.load(names[i]); b != nil {
			summaries[i] = b.summary()
		}
	})
	if err := l.records.Err(); err != nil {
		return err
	}
	for i, s := range summaries {
		l.runs[names[i]], l.version = s, max(l.version, s.version)
	}
	return nil
}

// mustEncode is for the ledger's own types, whose every value came out of JSON.
func mustEncode(value any) []byte { return must.Have(json.Marshal(value)) }
