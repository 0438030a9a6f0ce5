package cli

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/spool"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service/audit"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/transport/pki"
)

// A verification is what `journal --verify` found.
type verification struct {
	OK      bool   `json:"ok"`
	Run     string `json:"run"`
	Entries int    `json:"entries"`
	Head    string `json:"head"`
	Signed  bool   `json:"signed"`
	// Trusted is set if the signature was checked against a certificate from outside the record.
	Trusted   bool             `json:"trusted"`
	Signer    *audit.Signer    `json:"signer,omitempty"`
	Rehearsed *audit.Rehearsed `json:"rehearsed,omitempty"`
}

func (a *app) verifyJournal(ctx context.Context, options journalOptions) error {
	trusted, err := readTrust(options.ca)
	if err != nil {
		return err
	}
	var keep *spool.Spool
	if options.rehearse || options.inputs != "" {
		keep = spool.InBudget()
		defer keep.Reset()
	}
	record, err := readRecord(ctx, options.verify, keep)
	if err != nil {
		return err
	}
	v := verification{
		OK: true, Run: record.Run, Entries: len(record.Entries), Head: record.Head, Trusted: options.ca != "",
	}
	v.Signer, err = record.Verify(trusted)
	if err == nil {
		err = checkHead(record.History, options.head)
	}
	// An earlier head would leave the entries after it to the revoked key.
	if err == nil && v.Signer != nil && v.Signer.Revoked && !strings.EqualFold(options.head, record.Head) {
		err = fault.Refusedf("the record was signed by a key of %s that has been revoked, "+
			"or whose authority was retired without listing it in retired.json", v.Signer.Name).
			WithFix("export it again, or give --head the hash of its last entry, as you noted it at the time")
	}
	v.Signed = v.Signer != nil
	if err == nil && options.rehearse {
		v.Rehearsed, err = record.Rehearse(ctx)
	}
	if err != nil {
		return fault.From(err).At(options.verify, 0)
	}
	load := func(inputs journal.Inputs) (*engine.Job, error) { return jobs.Load(ctx, record, inputs) }
	if err := a.writeInputs(ctx, options.inputs, record.History, load); err != nil {
		return err
	}
	return a.print(v, v.draw)
}

// readTrust reads a ca.pem and the lists beside it, unless the path is empty.
func readTrust(path string) (trust audit.Trust, _ error) {
	if path == "" {
		return trust, nil
	}
	text, err := input.ReadFile(path, input.MaxFileBytes)
	if err != nil {
		return trust, err
	}
	authorities, err := pki.ParseCertificates(text)
	if err != nil || !authorities[0].IsCA {
		return trust, fault.BadInputf("this is not a cluster's public certificate").At(path, 0).
			WithFix("name ca.pem, from a member's folder or from authority/ in the data folder")
	}
	revoked, revokedErr := config.LoadRevoked(filepath.Dir(path))
	retired, signers, err := config.LoadRetired(filepath.Dir(path))
	for _, authority := range retired {
		revoked = append(revoked, pki.KeyID(authority))
	}
	trust = audit.Trust{Authorities: slices.Concat(authorities, retired), Revoked: revoked, Signers: signers}
	return trust, cmp.Or(revokedErr, err)
}

func readRecord(ctx context.Context, path string, keep *spool.Spool) (*audit.Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, input.Unreadable(path, err)
	}
	defer file.Close()
	record, err := audit.Read(ctx, input.Text(file), keep)
	if err != nil {
		return nil, fault.From(err).At(path, 0)
	}
	return record, nil
}

func (v verification) draw(s *screen) {
	s.line(good("Intact: "), "run ", v.Run, ", up to entry ", v.Entries, ".")
	switch {
	case v.Trusted && v.Signer.Revoked:
		s.line(warning("Signed with a revoked key: "), "only the head that you gave vouches for this record.")
	case v.Trusted:
		s.line(good("Signed: "), "by ", v.Signer.Name, " of cluster ", v.Signer.Cluster, ", at ",
			display.Time(v.Signer.SignedAt), ".")
	case v.Signed:
		s.line(warning("Signer not checked: "),
			"anybody could have made this record. Give the cluster's ca.pem with --ca.")
	default:
		s.line(warning("Unsigned: "),
			"anybody could have written this export anew. Give --head a head that you noted earlier.")
	}
	if r := v.Rehearsed; r != nil {
		s.line(good("Rehearsed again: "), display.Plural(len(r.Same), "report"), " with the same digest and decision.")
		if len(r.OtherModel) > 0 {
			s.line(warning("Not rehearsed: "), display.Plural(len(r.OtherModel), "report"),
				" of another release's model.")
		}
	}
	s.line("Head: ", v.Head)
}
