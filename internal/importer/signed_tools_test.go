package importer_test

import (
	"testing"

	"halvard.example/rollcall/internal/importer"
)

func TestSignedSetsAsToolsWriteThem(t *testing.T) {
	const key = ". 60 IN DNSKEY 257 3 15 AAAA\n"
	for text, count := range map[string]int{
		key + "a. 0 ANY TSIG hmac-sha256. 1 300 3 AAAA 7 NOERROR 0\n":                                       1,
		"a. 60 IN NEWER ( 1\n 2 )\n 60 IN DNSKEY 257 3 15 BBBB\n" + key:                                     1,
		";; SignedKeyResponse 1.0 100 ()\n" + key + ";; SignedKeyResponse 1.0 200 ()\n" + key + ";; done\n": 2,
	} {
		sets, err := importer.ParseSignedSets("f", []byte(text))
		if err != nil || len(sets) != count || len(sets[0].Keys) != 1 || count > 1 && sets[1].From.Unix() != 200 {
			t.Errorf("%q: got %v and %v", text, sets, err)
		}
	}
}
