package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/spool"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

// Read reads a record or an unsigned export in one pass, and checks every hash in it. Its signature is left to Verify.
// The blobs go into keep, which may be nil unless the record is to be rehearsed or asked for a Blob.
func Read(ctx context.Context, exported io.Reader, keep *spool.Spool) (*Record, error) {
	r := reader{
		Record: &Record{kept: keep, places: map[hashSum]place{}},
		// The reader finds repeated names itself, without holding each as text.
		decoder: jsontext.NewDecoder(exported, jsontext.AllowDuplicateNames(true)),
		history: map[string]jsontext.Value{}, members: map[string]bool{},
		held: contents{}, named: contents{}, gists: map[hashSum]gist{},
	}
	err := r.eachMember(func(name string) error { return r.readMember(ctx, name) })
	if _, end := r.decoder.ReadToken(); err == nil && !errors.Is(end, io.EOF) {
		err = errors.New("something follows its end")
	}
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case fault.KindOf(err) == fault.Unavailable:
		return nil, err
	case err != nil:
		return nil, fault.BadInputf("this is not an exported journal, or not a whole one: %w", err)
	}
	history, err := json.Marshal(r.history, jsontext.AllowDuplicateNames(true))
	if err == nil {
		r.History, err = journal.ReadHistory(history)
	}
	if err := cmp.Or(err, r.flaw); err != nil {
		return nil, err
	}
	if len(r.held) == 0 && r.Signature == (service.Signature{}) {
		return r.Record, nil
	}
	return r.Record, cmp.Or(r.checkContents(), r.checkSeals())
}

// MayBeRecord reports whether a text that begins so may be an export, however damaged or rearranged.
func MayBeRecord(head []byte) bool {
	found := 0
	for _, name := range []string{"entries", "seq", "saved_at", "last_safe_point", "authority", "chunks"} {
		if bytes.Contains(head, []byte(`"`+name+`":`)) {
			found++
		}
	}
	return found > 1
}

// A reader takes the members of a record in any order.
type reader struct {
	*Record
	decoder *jsontext.Decoder
	members map[string]bool
	// history holds those that belong to the journal.History, or to nothing.
	history map[string]jsontext.Value
	// held has the blobs that have come, and named those that must.
	held, named contents
	gists       map[hashSum]gist
	// flaw is the first edit that was found. It waits, since the file may turn out to be no record of this release.
	flaw error
}

// A gist is what a report's seal says of it.
type gist struct {
	Step     string          `json:"step"`
	Digest   string          `json:"digest"`
	Decision report.Decision `json:"decision"`
}

// eachMember reads an object. Read takes each member's value.
func (r *reader) eachMember(read func(name string) error) error {
	token, err := r.decoder.ReadToken()
	if err == nil && token.Kind() != '{' {
		return errors.New("an object is missing")
	}
	for err == nil {
		token, err = r.decoder.ReadToken()
		if err != nil || token.Kind() == '}' {
			break
		}
		err = read(token.String())
	}
	return err
}

func (r *reader) readMember(ctx context.Context, name string) error {
	r.noteRepeat(r.members[name], name)
	r.members[name] = true
	switch s := slices.Index(sectionNames, name); {
	case s >= 0:
		return r.eachMember(func(hash string) error { return cmp.Or(ctx.Err(), r.readBlob(section(s), hash)) })
	case name == "authority":
		return json.UnmarshalDecode(r.decoder, &r.Authority)
	case name == "signature":
		return json.UnmarshalDecode(r.decoder, &r.JWS)
	}
	value, err := r.decoder.ReadValue()
	r.history[name] = value.Clone()
	return err
}

func (r *reader) noteRepeat(repeated bool, name string) {
	if repeated && r.flaw == nil {
		r.flaw = fault.Refusedf("the export was edited: it has the member %.64q twice", name)
	}
}

func (r *reader) readBlob(s section, hash string) (err error) {
	var blob []byte
	if s.isText() {
		var text string
		err = json.UnmarshalDecode(r.decoder, &text)
		blob = []byte(text)
	} else {
		err = json.UnmarshalDecode(r.decoder, &blob)
	}
	sum := sumOf(hash)
	r.noteRepeat(r.held.has(s, sum), hash)
	r.flaw = cmp.Or(r.flaw, checkHash(hash, blob))
	if err != nil || r.flaw != nil {
		return err
	}
	r.held.add(s, sum)
	var said gist
	switch {
	case s == populations:
		r.flaw = r.named.addChunks(blob)
	case s == reports && json.Unmarshal(blob, &said) == nil:
		r.gists[sum] = said
	}
	if r.kept != nil && s != reports && s != logs {
		r.places[sum] = place{r.kept.Size(), int64(len(blob))}
		_, err = r.kept.Write(blob)
	}
	return err
}

// checkContents demands that each blob stands where it is named, and that nothing else does.
func (r *reader) checkContents() error {
	r.named.addEntries(r.History)
	for sum := range r.named {
		if r.held[sum] == 0 {
			return lacks(sum)
		}
	}
	if !maps.Equal(r.held, r.named) {
		return fault.Refusedf("the record holds a plan, population, chunk, log or report that no entry names as such")
	}
	return nil
}

// checkSeals demands that each seal says what its report does, and that a safe point rests on a sealed report.
func (r *reader) checkSeals() error {
	sealed := map[journal.Sealed]bool{}
	for _, entry := range r.Entries {
		switch seal := entry.Seal; {
		case seal == nil:
		case entry.Kind != journal.KindSafePoint:
			if said, ok := r.gists[sumOf(seal.Report)]; !ok || said != (gist{entry.Step, seal.Digest, seal.Decision}) {
				return fault.Refusedf("the report that entry %d seals says something else than its seal", entry.Seq)
			}
			sealed[*seal] = true
		case !sealed[*seal]:
			return fault.Refusedf("the safe point in entry %d rests on no report that was sealed", entry.Seq)
		}
	}
	return nil
}
