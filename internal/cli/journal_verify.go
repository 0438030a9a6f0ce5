package cli

import (
	"context"
	"crypto/x509"
	"os"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/spool"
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
	trusted, err := readAuthorities(options.ca)
	if err != nil {
		return err
	}
	var keep *spool.Spool
	if options.rehearse || options.inputs != "" {
		keep = spool.InBudget()
		defer keep.Reset()
	}
	record, err := limited(ctx, a, "reading the export", func(ctx context.Context) (*audit.Record, error) {
		return readRecord(ctx, options.verify, keep)
	})
	if err != nil {
		return err
	}
	v := verification{
		OK: true, Run: record.Run, Entries: len(record.Entries), Head: record.Head, Trusted: trusted != nil,
	}
	v.Signer, err = record.Verify(trusted...)
	if err == nil {
		err = checkHead(record.History, options.head)
	}
	v.Signed = v.Signer != nil
	if err == nil && options.rehearse {
		v.Rehearsed, err = limited(ctx, a, "rehearsing it again", record.Rehearse)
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

// readAuthorities returns nil for no path.
func readAuthorities(path string) ([]*x509.Certificate, error) {
	if path == "" {
		return nil, nil
	}
	text, err := input.ReadFile(path, input.MaxFileBytes)
	if err != nil {
		return nil, err
	}
	authorities, err := pki.ParseCertificates(text)
	if err != nil || !authorities[0].IsCA {
		return nil, fault.BadInputf("this is not a cluster's public certificate").At(path, 0).
			WithFix("name ca.pem, from a member's folder or from authority/ in the data folder")
	}
	return authorities, nil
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
