package journal

import "halvard.example/rollcall/internal/base/fault"

// Limits on studies.
const (
	maxStudyBytes   = 8 << 20
	maxStudiesOfRun = 8
)

// A Study is the result of a search about a run, such as its remedies. It is advice that can be
// worked out again, so it is no part of the hash chain, and a newer one of its kind replaces it.
type Study struct {
	// Document is the Hash of its JSON.
	Document string `json:"document"`
	// Of is where the run stood. Once it has moved on, the study is out of date.
	Of Position `json:"of"`
}

// KeepStudy puts a study beside a run.
type KeepStudy struct {
	Kind   string   `json:"kind"`
	Of     Position `json:"of"`
	Hash   string   `json:"hash"`
	Packed []byte   `json:"packed"`
}

// NewKeepStudy packs a study's JSON.
func NewKeepStudy(kind string, of Position, document []byte) (*KeepStudy, error) {
	if CheckName(kind) != nil {
		return nil, fault.BadInputf("a study needs a kind, such as remedy")
	}
	return &KeepStudy{kind, of, Hash(document), pack(document)}, checkLength("study", string(document), maxStudyBytes)
}

func (l *Ledger) keepStudy(b *runRecord, c Command) error {
	s, shown := c.KeepStudy, b.Run
	if owner := l.ownerOf(b); owner != nil && c.Format >= formatFollowingTwins {
		shown = shown.Following(owner.Run)
	}
	if !s.Of.Names(shown.Inputs) || s.Of.Saved != shown.Saved {
		return ErrStale
	}
	if _, replaces := b.Studies[s.Kind]; !replaces && len(b.Studies) >= maxStudiesOfRun {
		return fault.Refusedf("run %s has %d kinds of study, which is the limit", b.Name, maxStudiesOfRun)
	}
	l.records.Put(attachmentPrefix+s.Hash, s.Packed)
	b.Studies = with(b.Studies, s.Kind, Study{s.Hash, shown.Position()})
	l.changed(b, c)
	return nil
}
