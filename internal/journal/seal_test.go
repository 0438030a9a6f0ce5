package journal_test

import (
	"encoding/base64"
	"math/rand/v2"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

// swell gives a report this many bytes that do not compress.
func swell(seal *journal.Seal, size int) {
	noise := make([]byte, size)
	must.Have(rand.NewChaCha8([32]byte{}).Read(noise))
	seal.Report.Groups = []report.Group{{Name: base64.StdEncoding.EncodeToString(noise)}}
}

func TestReportsThatDoNotFitOneWriteAreSealedInSeveral(t *testing.T) {
	r := newRollover(journal.CommandFormat, "publish,switch")
	seals := computed(r.run())
	for i := range seals {
		swell(&seals[i], journal.MaxOfferBytes/4)
	}
	for _, awaited := range [][]journal.Seal{seals, seals[2:]} {
		command := offer("real", r.run().Epoch, awaited)
		if size := len(must.Have(command.Encode())); size > journal.MaxOfferBytes {
			t.Errorf("a write has %d bytes", size)
		}
		must.Have(r.apply(command))
	}
	if !r.run().Complete() {
		t.Error("two writes did not seal three reports")
	}
	swell(&seals[0], journal.MaxOfferBytes)
	if _, err := (journal.Sealing{Seals: seals}).Pack(); fault.KindOf(err) != fault.BadInput {
		t.Errorf("a report that fits no write gives %v", err)
	}
}
