package journal

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

func (l *Ledger) claim(b *runRecord, c Command) error {
	switch claim := *c.Claim; {
	case b.Epoch == claim.After+1 && b.Coordinator == claim.Coordinator:
		return nil
	case b.Epoch != claim.After:
		return b.fenced()
	}
	b.Epoch, b.Coordinator = b.Epoch+1, c.Claim.Coordinator
	l.changed(b, c)
	if b.AwaitsMemory() {
		l.wakeForMemory(b, c)
	}
	return nil
}

// checkEpoch fences off every coordinator but the one who made the last claim.
func (b *runRecord) checkEpoch(epoch uint64) error {
	if epoch == 0 || epoch != b.Epoch {
		return b.fenced()
	}
	return nil
}

func (b *runRecord) fenced() error {
	return fault.Refusedf("run %s is in epoch %d, led by %q", b.Name, b.Epoch, b.Coordinator)
}

func (l *Ledger) alarm(b *runRecord, c Command) error {
	if err := b.checkEpoch(c.Alarm.Epoch); err != nil {
		return err
	}
	l.stop(b, c, c.Alarm.Reason)
	return nil
}

func (l *Ledger) stop(b *runRecord, c Command, reason string) {
	b.Alarm = fmt.Sprintf("%.*s", MaxNoteBytes, reason)
	if reason == "" {
		b.Alarm = "no reason was given"
	}
	b.append(c.At, Entry{Kind: KindAlarm, Actor: b.Coordinator, Epoch: b.Epoch, Reason: b.Alarm})
	l.changed(b, c)
}

func (l *Ledger) seal(b *runRecord, c Command) error {
	if err := b.checkEpoch(c.Sealing.Epoch); err != nil {
		return err
	}
	for _, offered := range c.Sealing.Seals {
		if offered.Phase < 0 || offered.Phase > b.lastReported() || offered.Key != b.Phases[offered.Phase].Key {
			continue
		}
		// A wrong report would come out wrong again, so it stops the run instead of being refused.
		if err := l.sealOne(b, c, offered); err != nil {
			l.stop(b, c, fmt.Sprintf("the report for %s %v", b.Phases[offered.Phase].Step, err))
			break
		}
	}
	return nil
}

// lastReported returns the last phase for which the run takes a report.
func (b *runRecord) lastReported() int {
	if b.Forecasts {
		return len(b.Phases) - 1
	}
	return b.Saved
}

func (l *Ledger) sealOne(b *runRecord, c Command, offered PackedSeal) error {
	phase := b.Phases[offered.Phase]
	counts, hash, err := offered.open()
	if err != nil {
		return fmt.Errorf("cannot be read: %w", err)
	}
	if err := checkCounts(counts, phase.Step, b.Resolvers); err != nil {
		return err
	}
	result := fmt.Sprintf("digest %s (%d validate, %d fail, %d unknown)",
		counts.Digest, counts.Validates, counts.Fails, counts.Unknown)
	if c.Format >= formatCheckedDecisions {
		result += " and the decision " + string(counts.Decision)
	}
	if c.Format >= formatWholeResults && b.modelNumber() >= modelWholeResults {
		result += ", in the report " + hash
	}
	// A fingerprint that an earlier format left ends sooner.
	if first := l.records.Get(resultPrefix + phase.Key); !strings.HasPrefix(result, string(first)) {
		return fmt.Errorf("has %s, but the same inputs gave %s before", result, first)
	}
	if !b.Awaits(offered.Phase) {
		return nil
	}

	l.records.Put(resultPrefix+phase.Key, []byte(result))
	l.attach(hash, offered.Report)
	if Hash(offered.Shares) == offered.SharesHash {
		l.attach(offered.SharesHash, pack(offered.Shares))
	}
	sealed := &Sealed{Report: hash, Digest: counts.Digest, Decision: counts.Decision, SharesHash: offered.SharesHash}
	if c.Format >= formatTurns && counts.Decision == report.Go {
		sealed.FewestUsers = max(counts.Limit.FewestUsers(b.Users), counts.Stressed.FewestUsers(b.Users))
	}
	b.sealPhase(c.At, offered.Phase, Entry{Actor: b.Coordinator, Epoch: b.Epoch, Seal: sealed})
	b.advance(c.At, b.Coordinator)
	l.changed(b, c)
	return nil
}

func (l *Ledger) attach(hash string, packed []byte) {
	if l.records.Get(attachmentPrefix+hash) == nil {
		l.records.Put(attachmentPrefix+hash, packed)
	}
}

// A tally is the part of a report that the ledger reads. Skipping
// the curves and the load per site keeps applying a seal quick.
type tally struct {
	Step     string `json:"step"`
	Complete bool   `json:"complete"`
	report.Counts
	UnknownCauses map[string]int64 `json:"unknown_causes"`
	Decision      report.Decision  `json:"decision"`
	Limit         *report.Limit    `json:"limit"`
	Stressed      *report.Limit    `json:"limit_with_more_overload"`
	Digest        string           `json:"digest"`
}

func (s PackedSeal) open() (counts tally, hash string, err error) {
	encoded, err := unpack(s.Report)
	if err != nil {
		return counts, "", err
	}
	err = json.Unmarshal(encoded, &counts)
	return counts, Hash(encoded), err
}

// checkCounts holds a report to the promise that it accounts for each resolver exactly once.
func checkCounts(counts tally, step string, resolvers int64) error {
	switch counted := counts.Validates + counts.Fails + counts.Unknown; {
	case counts.Step != step:
		return fmt.Errorf("is labelled %q", counts.Step)
	case !counts.Complete || counts.Digest == "" || counts.UnknownCauses[verdict.NotComputed.String()] != 0:
		return errors.New("is not complete")
	case counted != resolvers || min(counts.Validates, counts.Fails, counts.Unknown) < 0:
		return fmt.Errorf("counts %d resolvers, and %d are registered", counted, resolvers)
	}
	return nil
}
