package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// Journal is a run's journal as one client saw it.
type Journal struct {
	Entries       []Entry `json:"entries"`
	LastSafePoint string  `json:"last_safe_point"`
}

// Entry is one entry of a journal.
type Entry struct {
	Seq        int      `json:"seq"`
	Kind       string   `json:"kind"`
	Step       string   `json:"step,omitempty"`
	Actor      string   `json:"actor"`
	SavedAt    string   `json:"saved_at"`
	Note       string   `json:"note,omitempty"`
	Plan       string   `json:"plan"`
	Population string   `json:"population"`
	Seed       uint64   `json:"seed"`
	Through    string   `json:"through,omitempty"`
	Parent     string   `json:"parent,omitempty"`
	ParentHead string   `json:"parent_head,omitempty"`
	Epoch      int      `json:"epoch,omitempty"`
	Supersedes []int    `json:"supersedes,omitempty"`
	Seal       Seal     `json:"seal,omitzero"`
	Actual     bool     `json:"actual,omitempty"`
	Performed  string   `json:"performed_at,omitempty"`
	Reason     string   `json:"reason,omitempty"`
	Loosens    []string `json:"loosens,omitempty"`
	Changes    []string `json:"changes,omitempty"`
	Routine    bool     `json:"routine,omitempty"`
	NotRoutine []string `json:"not_routine,omitempty"`
	Amendment  string   `json:"amendment,omitempty"`
	Approves   string   `json:"approves,omitempty"`
	Approvers  []string `json:"approvers,omitempty"`
	MayLack    []string `json:"may_lack,omitempty"`
	Watch      []Look   `json:"watch,omitempty"`
	Hash       string   `json:"hash"`

	text string // as received, without white space
}

// Seal is what a report entry or a safe point vouches for.
type Seal struct {
	Digest   string `json:"digest"`
	Decision string `json:"decision"`
}

// UnmarshalJSON keeps the entry's text too, since its hash also covers fields that no check reads.
func (e *Entry) UnmarshalJSON(data []byte) (err error) {
	type fields Entry
	e.text, err = decodeKeepingText(data, (*fields)(e))
	return err
}

// link computes the entry's hash as docs/reference/journal.md defines it.
func (e *Entry) link(run, previous string) string {
	unhashed := strings.Replace(e.text, `"hash":"`+e.Hash+`"`, `"hash":""`, 1)
	return fmt.Sprintf("%x", sha256.Sum256([]byte(run+"\n"+previous+"\n"+unhashed)))
}

// Report is a run's report as one client saw it.
type Report struct {
	Seed       uint64      `json:"seed"`
	Resolvers  int         `json:"resolvers"`
	Decision   string      `json:"decision"`
	Seal       string      `json:"seal"`
	Stopped    string      `json:"stopped"`
	Amendments []Amendment `json:"amendments"`
	Phases     []Phase     `json:"phases"`
	Forecast   []Phase     `json:"forecast"`

	Seeds       []SeedOutcome `json:"seeds,omitempty"`
	Watch       []Look        `json:"watch,omitempty"`
	Objections  []string      `json:"objections,omitempty"`
	PlayedUntil string        `json:"played_until,omitempty"`
	CertainNoGo *Outlook      `json:"certain_no_go,omitempty"`
}

// Look is what was found at a site of the real root.
type Look struct {
	Site string `json:"site"`
	At   string `json:"at"`
}

// Outlook names a phase that is a no-go however the rest of the play goes.
type Outlook struct {
	Step string `json:"step"`
}

// SeedOutcome is what a report says of one of its run's seeds.
type SeedOutcome struct {
	Seed     uint64 `json:"seed"`
	Decision string `json:"decision"`
	Open     bool   `json:"open"`
	Forecast string `json:"forecast"`
	Reason   string `json:"reason"`
}

// Amendment is one that a report shows because it made a go easier to get.
type Amendment struct {
	Changes    []string `json:"changes"`
	NotRoutine bool     `json:"not_routine,omitempty"`
}

func (r *Report) everyPhase() []Phase { return slices.Concat(r.Phases, r.Forecast) }

// Complete reports whether every phase is complete, in the forecast too.
func (r *Report) Complete() bool {
	return !slices.ContainsFunc(r.everyPhase(), func(p Phase) bool { return !p.Complete })
}

// Whole reports whether it is Complete, and does not say that some objections could not be looked for just then.
func (r *Report) Whole() bool {
	return r.Complete() && !strings.Contains(strings.Join(r.Objections, " "), "read the report again for its seal")
}

func allGo(phases []Phase) bool {
	return !slices.ContainsFunc(phases, func(p Phase) bool { return !p.Complete || p.Decision != "go" })
}

// Standing is a run as the API sums it up.
type Standing struct {
	Name   string `json:"name"`
	Head   string `json:"head"`
	Saved  int    `json:"saved"`
	Halted string `json:"halted"`
	// These come only with a read of the progress.
	Fraction    float64  `json:"fraction"`
	CertainNoGo *Outlook `json:"certain_no_go,omitempty"`
}

// Deletion is the note that a deleted run leaves.
type Deletion struct {
	Name  string `json:"name"`
	Actor string `json:"actor"`
	Note  string `json:"note"`
}

// Phase is one phase of a report.
type Phase struct {
	Step      string `json:"step"`
	Complete  bool   `json:"complete"`
	Validates int    `json:"validates"`
	Fails     int    `json:"fails"`
	Unknown   int    `json:"unknown"`
	Digest    string `json:"digest"`
	Decision  string `json:"decision"`

	whole uint64 // a hash of every field, so that two equal values are equal reports
}

// UnmarshalJSON also hashes the fields that Phase does not name.
func (p *Phase) UnmarshalJSON(data []byte) error {
	type fields Phase
	text, err := decodeKeepingText(data, (*fields)(p))
	p.whole = xxh3.HashString(text)
	return err
}

func decodeKeepingText(data []byte, into any) (string, error) {
	var text bytes.Buffer
	if err := json.Compact(&text, data); err != nil {
		return "", err
	}
	return text.String(), json.Unmarshal(text.Bytes(), into)
}

// Export sums up the exported verdicts of one phase.
type Export struct {
	Rows, Distinct            int // Distinct counts ids
	Validates, Fails, Unknown int
	NotComputed               int
	IDs, Records              uint64 // sums of hashes, the same in any order
}

// The columns of a CSV export that the checks read.
const idColumn, verdictColumn, causeColumn, columns = 0, 4, 5, 12

// ReadExport sums up a CSV export.
func ReadExport(r io.Reader) (*Export, error) {
	rows := csv.NewReader(r)
	rows.ReuseRecord, rows.FieldsPerRecord = true, columns
	if _, err := rows.Read(); err != nil {
		return nil, fmt.Errorf("reading the header: %w", err)
	}
	var export Export
	var ids []uint64
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			slices.Sort(ids)
			export.Distinct = len(slices.Compact(ids))
			return &export, nil
		}
		if err != nil {
			return nil, err
		}
		ids = append(ids, export.add(row))
	}
}

func (e *Export) add(row []string) (id uint64) {
	id = xxh3.HashString(row[idColumn])
	e.Rows++
	e.IDs += id
	e.Records += xxh3.HashString(strings.Join(row, "\x00"))
	switch row[verdictColumn] {
	case "validates":
		e.Validates++
	case "fails":
		e.Fails++
	case "unknown":
		e.Unknown++
	}
	if row[verdictColumn] == "unknown" && row[causeColumn] == "not-computed" {
		e.NotComputed++
	}
	return id
}
