package importer_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/importer"
)

func TestSignedSetsAsToolsWriteThem(t *testing.T) {
	const key = ". 60 IN DNSKEY 257 3 15 AAAA\n"
	for text, count := range map[string]int{
		key + "a. 0 ANY TSIG hmac-sha256. 1 300 3 AAAA 7 NOERROR 0\n":                                       1,
		"a. 60 IN NEWER ( 1\n 2 )\n 60 IN DNSKEY 257 3 15 BBBB\n" + key:                                     1,
		";; SignedKeyResponse 1.0 100 ()\n" + key + ";; SignedKeyResponse 1.0 200 ()\n" + key + ";; done\n": 2,

		";; SignedKeyResponse 1.0 19700101000140 ()\n" + key + ";; SignedKeyResponse 1.0 19700101000320 ()\n" + key +
			";; SignedKeyResponse 1.0 generated at 19700101000000 by 9.20.4\n": 2,
	} {
		sets, err := importer.ParseSignedSets("f", []byte(text))
		if err != nil || len(sets) != count || len(sets[0].Keys) != 1 || count > 1 && sets[1].From.Unix() != 200 {
			t.Errorf("%q: got %v and %v", text, sets, err)
		}
	}
}

func TestASlotWithoutATimeIsRefused(t *testing.T) {
	_, err := importer.ParseSignedSets("f", []byte("\n;; SignedKeyResponse 1.0 2026-06-01\n. 60 IN DNSKEY 257 3 15 AAAA\n"))
	if err == nil || !strings.Contains(err.Error(), `f:2: "2026-06-01" is not the time`) {
		t.Errorf("got %v", err)
	}
}
